package checkpoint

func (f *Files) LoadImageBlock(block []byte) error { return f.loadImageBlock(block) }
