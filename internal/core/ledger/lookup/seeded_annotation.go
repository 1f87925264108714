package lookup

import (
	"cmp"
	"errors"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// ErrOpeningMissing means that a replica lacks an opening or a freeze, and cannot get it from another region.
var ErrOpeningMissing = errors.New("the opening or a freeze of the account has not been backfilled yet")

// seededAnnotations has the annotations that a leader has fetched for accounts of its seed, in two generations of maxPeerAnswers.
type seededAnnotations struct {
	pending        map[string]*archive.Miss
	current, older map[string][]byte
}

// FindAnnotation returns that of an account's opening, which origin has posted. A seed has none, so until the backfill it comes from
// another region. The error may be an archive.Miss or ErrOpeningMissing.
func (x *Index) FindAnnotation(accountID string, origin int) ([]byte, error) {
	var opening postings.Record
	if found, err := x.FindPayment([]byte(accountID), origin, nil, &opening); found || err != nil || !x.history.HasSeed() {
		return opening.Annotation, err
	}
	return x.fetchAnnotation(accountID, &wire.KeyQuery{Origin: uint32(origin), AnnotatedAccountId: accountID})
}

// FetchSeededFreeze sets the Annotation and the Author of record to those of a freeze that only the seed has. It gets them from another region,
// and needs cluster version 7. Its errors are those of FindAnnotation.
func (x *Index) FetchSeededFreeze(accountID string, freeze postings.Freeze, record *postings.Record) error {
	answer, err := x.fetchAnnotation(fmt.Sprint(accountID, " ", freeze.Origin, " ", freeze.Name),
		&wire.KeyQuery{Origin: uint32(freeze.Origin), AnnotatedAccountId: accountID, AnnotatedName: []byte(freeze.Name)})
	reader := codec.NewReader(answer)
	record.Annotation = reader.ReadBytes()
	record.Author = reader.GetUnread()
	return cmp.Or(err, reader.Err())
}

// fetchAnnotation returns another region's answer to query, which it caches under key.
func (x *Index) fetchAnnotation(key string, query *wire.KeyQuery) ([]byte, error) {
	cache := &x.peerLookups.annotations
	for _, generation := range [...]map[string][]byte{cache.current, cache.older} {
		if annotation, found := generation[key]; found {
			return annotation, nil
		}
	}
	if miss := cache.pending[key]; miss != nil {
		return nil, miss
	}
	if x.peerLookups.findAtPeer == nil {
		return nil, ErrOpeningMissing
	}
	miss, finishMiss := archive.NewPendingMiss(x.shard)
	cache.pending[key] = miss
	x.peerLookups.findAtPeer(query, func(found []*wire.FoundPosting, err error) {
		if delete(cache.pending, key); len(found) == 1 {
			if cache.current == nil || len(cache.current) >= maxPeerAnswers {
				cache.current, cache.older = map[string][]byte{}, cache.current
			}
			cache.current[key] = found[0].Record
			finishMiss(nil)
		} else {
			finishMiss(errors.Join(ErrOpeningMissing, err))
		}
	})
	return nil, miss
}

// AnswerAnnotationQuery answers another region's FindAnnotation or FetchSeededFreeze, with nil if the history lacks the posting.
// The error may be an archive.Miss.
func (x *Index) AnswerAnnotationQuery(query *wire.KeyQuery) ([]*wire.FoundPosting, error) {
	var record postings.Record
	if int(query.Origin) >= x.history.CountRegions() {
		return nil, nil
	}
	found, err := x.FindPayment([]byte(query.AnnotatedAccountId), int(query.Origin), query.AnnotatedName, &record)
	if !found {
		return nil, err
	}
	if len(query.AnnotatedName) > 0 {
		return []*wire.FoundPosting{{Record: append(codec.AppendBytes(nil, record.Annotation), record.Author...)}}, nil
	}
	return []*wire.FoundPosting{{Record: append([]byte(nil), record.Annotation...)}}, nil
}
