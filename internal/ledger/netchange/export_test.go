package netchange

func (b *NetBuilder) GetBuffer() []CellAddition { return b.sums.buffer }

func (b *NetBuilder) IsMerging() bool { return b.sums.merge != nil }

func (b *NetBuilder) CountRuns() int { return len(b.sums.runs) }

const MergeCost = mergeCost
