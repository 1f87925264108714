package accounts

func (t *Table) CountHintEntries() int { return len(t.hints) + t.hintExpiries.Len() }
