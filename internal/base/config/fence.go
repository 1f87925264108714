package config

// IsFenced reports whether the region was fenced while it was down, and has not been restored since. None of its nodes can run.
func (r *Restore) IsFenced() bool { return r.DownVersion != 0 && r.DownVersion == r.Version }
