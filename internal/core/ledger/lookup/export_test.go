package lookup

func (x *Index) CountRetainedEntries() int {
	return len(x.RetainedHolds.byHash) + len(x.RetainedHolds.hashByOffset)
}
