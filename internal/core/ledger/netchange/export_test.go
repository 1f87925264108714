package netchange

func (b *Builder) GetBuffer() []CellAddition { return b.sums.buffer }

func (b *Builder) IsMerging() bool { return b.sums.merge != nil }

func (b *Builder) CountRuns() int { return len(b.sums.runs) }

const MergeCost = mergeCost
