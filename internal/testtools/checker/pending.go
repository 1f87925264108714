package checker

import (
	"maps"
	"slices"
)

const pendingPageSize = 64

// pendingIDs holds the IDs of the writes without a final answer. Writes are answered roughly in order, so pages of
// consecutive indexes stay in the CPU's cache where the buckets of one map would not.
type pendingIDs map[WriteIndex]*pendingPage

type pendingPage struct {
	ids   [pendingPageSize]string
	count int
}

func (p pendingIDs) add(index WriteIndex, id string) {
	page := p[index/pendingPageSize]
	if page == nil {
		page = new(pendingPage)
		p[index/pendingPageSize] = page
	}
	page.ids[index%pendingPageSize] = id
	page.count++
}

// get requires a pending index.
func (p pendingIDs) get(index WriteIndex) string {
	return p[index/pendingPageSize].ids[index%pendingPageSize]
}

// remove requires a pending index.
func (p pendingIDs) remove(index WriteIndex) {
	page := p[index/pendingPageSize]
	page.ids[index%pendingPageSize] = ""
	if page.count--; page.count == 0 {
		delete(p, index/pendingPageSize)
	}
}

// listIndexes returns the pending indexes in ascending order.
func (p pendingIDs) listIndexes() (indexes []WriteIndex) {
	for _, number := range slices.Sorted(maps.Keys(p)) {
		for offset, id := range &p[number].ids {
			if id != "" {
				indexes = append(indexes, number*pendingPageSize+WriteIndex(offset))
			}
		}
	}
	return indexes
}
