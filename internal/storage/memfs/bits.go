package memfs

// GetContent returns the current bytes of a file, or nil if it is missing. Changing them damages the file.
func (fs *FS) GetContent(name string) []byte {
	if node, exists := fs.entries[name]; exists {
		return node.data
	}
	return nil
}
