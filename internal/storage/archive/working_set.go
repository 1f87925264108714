package archive

import "slices"

// maxRequestedPages bounds the pages that a WorkingSet holds between two attempts.
const maxRequestedPages = 64

// WorkingSet holds what the last attempt of one reader has read, and the pages that it has missed. So every attempt gets further than
// the one before, whatever other readers evict from the Cache. The zero value is empty.
type WorkingSet struct {
	current, previous attemptData
	// scannedPages has the pages that the recent attempts have used. It is disabled while its maxSize is 0.
	scannedPages generations[pageID]
}

// scannedPageCount is the size of a generation of WorkingSet.scannedPages.
const scannedPageCount = 32

// NewScanWorkingSet returns a WorkingSet for a reader that advances through several logs, and so continues in the pages that it has
// already read from. Without them, each attempt would fetch those pages again while other readers evict them.
func NewScanWorkingSet() WorkingSet {
	return WorkingSet{scannedPages: generations[pageID]{maxSize: scannedPageCount * PageSize}}
}

type attemptData struct {
	excerpts map[excerptID][]byte
	// pages has nil for a page that has not arrived.
	pages map[pageID][]byte
}

// RunAttempt calls read, whose reads of c use and replace the content of set. It empties set unless read fails. c may be nil.
func (c *Cache) RunAttempt(set *WorkingSet, read func() error) error {
	if c == nil {
		return read()
	}
	outer := c.workingSet
	c.workingSet, set.current, set.previous = set, attemptData{}, set.current
	err := read()
	if c.workingSet, set.previous = outer, (attemptData{}); err == nil {
		*set = WorkingSet{scannedPages: generations[pageID]{maxSize: set.scannedPages.maxSize}}
	}
	return err
}

// findExcerpt returns nil unless the Cache or the running attempt has id.
func (c *Cache) findExcerpt(id excerptID) []byte {
	data := c.excerpts.find(id)
	if set := c.workingSet; set != nil && data == nil {
		if data = set.current.excerpts[id]; data == nil {
			data = set.previous.excerpts[id]
		}
	}
	c.workingSet.addExcerpt(id, data)
	return data
}

// findPage returns nil unless the Cache or the running attempt has page.
func (c *Cache) findPage(page pageID) []byte {
	payload, set := c.pages.find(page), c.workingSet
	if set == nil {
		return payload
	}
	if scanned := set.scannedPages.find(page); scanned != nil {
		return scanned
	}
	if payload == nil {
		payload = set.previous.pages[page]
	}
	if payload != nil && set.scannedPages.maxSize > 0 {
		set.scannedPages.add(page, payload)
	}
	return payload
}

// addExcerpt does nothing if s or data is nil.
func (s *WorkingSet) addExcerpt(id excerptID, data []byte) {
	if s == nil || data == nil {
		return
	}
	if s.current.excerpts == nil {
		s.current.excerpts = map[excerptID][]byte{}
	}
	s.current.excerpts[id] = data
}

// requestPages makes the running attempt keep the pages of a missed read, from first to the index last, as they arrive.
func (c *Cache) requestPages(first pageID, last uint64) {
	set := c.workingSet
	if set == nil || len(set.current.pages) >= maxRequestedPages {
		return
	}
	if set.current.pages == nil {
		set.current.pages = map[pageID][]byte{}
	}
	for page := first; page.index <= last; page.index++ {
		set.current.pages[page] = c.findPage(page)
		if running := c.fetches[page]; running != nil && !slices.Contains(running.workingSets, set) {
			running.workingSets = append(running.workingSets, set)
		}
	}
}

// addPage keeps a page that has arrived, if the last attempt has requested it.
func (s *WorkingSet) addPage(page pageID, payload []byte) {
	if _, isRequested := s.current.pages[page]; isRequested {
		s.current.pages[page] = payload
	}
}
