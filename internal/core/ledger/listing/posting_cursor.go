package listing

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// PostingCursor reads the postings of one account in their order of arrival, or in reverse. It is valid until the next Apply.
type PostingCursor struct {
	reader      *Reader
	key         postings.AccountKey
	newestFirst bool
	// nextOrdinal is the ordinal of buffered[0]. It is 0 after the oldest posting if newestFirst is set.
	nextOrdinal uint64
	buffered    []postings.Record
}

// NewPostingCursor returns a cursor at startOrdinal. With 0, it starts at the oldest posting, or at the newest if newestFirst is set.
func (r *Reader) NewPostingCursor(key postings.AccountKey, startOrdinal uint64, newestFirst bool) *PostingCursor {
	if count := r.accounts.GetPostingCount(key); newestFirst && (startOrdinal == 0 || startOrdinal > count) {
		startOrdinal = count
	}
	return &PostingCursor{reader: r, key: key, newestFirst: newestFirst, nextOrdinal: max(startOrdinal, 1)}
}

// ReadPosting returns the next posting and its ordinal, or nil after the last. It reads batchSize postings at a time.
func (c *PostingCursor) ReadPosting(batchSize int) (ordinal uint64, record *postings.Record, err error) {
	if len(c.buffered) == 0 && c.newestFirst {
		count := min(uint64(batchSize), c.nextOrdinal)
		c.buffered, err = c.reader.index.ListPostings(c.key, c.nextOrdinal+1-count, int(count))
		slices.Reverse(c.buffered)
	} else if len(c.buffered) == 0 {
		c.buffered, err = c.reader.index.ListPostings(c.key, c.nextOrdinal, batchSize)
	}
	if len(c.buffered) == 0 {
		return 0, nil, err
	}
	ordinal, record, c.buffered = c.nextOrdinal, &c.buffered[0], c.buffered[1:]
	if c.newestFirst {
		c.nextOrdinal--
	} else {
		c.nextOrdinal++
	}
	return ordinal, record, nil
}
