package ledger

// GetShard returns the number of the shard.
func (l *Ledger) GetShard() int { return l.options.Shard }
