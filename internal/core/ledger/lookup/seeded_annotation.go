package lookup

import (
	"errors"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// ErrOpeningMissing means that a replica lacks an opening, and cannot get it from another region.
var ErrOpeningMissing = errors.New("the opening of the account has not been backfilled yet")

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
	cache := &x.peerLookups.annotations
	for _, generation := range [...]map[string][]byte{cache.current, cache.older} {
		if annotation, found := generation[accountID]; found {
			return annotation, nil
		}
	}
	if miss := cache.pending[accountID]; miss != nil {
		return nil, miss
	}
	if x.peerLookups.findAtPeer == nil {
		return nil, ErrOpeningMissing
	}
	miss, finishMiss := archive.NewPendingMiss(x.shard)
	cache.pending[accountID] = miss
	x.peerLookups.findAtPeer(&wire.KeyQuery{Origin: uint32(origin), AnnotatedAccountId: accountID}, func(found []*wire.FoundPosting, err error) {
		if delete(cache.pending, accountID); len(found) == 1 {
			if cache.current == nil || len(cache.current) >= maxPeerAnswers {
				cache.current, cache.older = map[string][]byte{}, cache.current
			}
			cache.current[accountID] = found[0].Record
			finishMiss(nil)
		} else {
			finishMiss(errors.Join(ErrOpeningMissing, err))
		}
	})
	return nil, miss
}

// AnswerAnnotationQuery answers another region's FindAnnotation, with nil if the history lacks the opening. The error may be an archive.Miss.
func (x *Index) AnswerAnnotationQuery(query *wire.KeyQuery) ([]*wire.FoundPosting, error) {
	var opening postings.Record
	if int(query.Origin) >= x.history.CountRegions() {
		return nil, nil
	}
	found, err := x.FindPayment([]byte(query.AnnotatedAccountId), int(query.Origin), nil, &opening)
	if !found {
		return nil, err
	}
	return []*wire.FoundPosting{{Record: append([]byte(nil), opening.Annotation...)}}, nil
}
