package client

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// IterateEntries yields all entries of an account, page by page. An error ends the sequence.
//
// If the region is restored meanwhile, it reads the entries again and skips those that it has yielded, of which it keeps 8
// bytes each. It then ends with [ErrRestored] if the restore lost any of them.
func (c *Client) IterateEntries(ctx context.Context, accountID string, options ...CallOption) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		request, filter := &pb.ListEntriesRequest{AccountId: accountID, PageSize: MaxPageSize}, entryFilter{seed: maphash.MakeSeed()}
		for hasRestarted, options := false, pinRegion(options); ; {
			page, err := c.ListEntries(ctx, request, options...)
			// After the page token, the consistency token can fail once too.
			if errors.Is(err, ErrRestored) && (request.PageToken != "" || hasRestarted) {
				hasRestarted, request.PageToken = request.PageToken != "", ""
				filter.restartListing()
				continue
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range page.GetEntries() {
				if filter.addEntry(entry) && !yield(entry, nil) {
					return
				}
			}
			if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
				break
			}
		}
		if len(filter.unseen) > 0 {
			yield(nil, fmt.Errorf("%w: account %q no longer has %d of the yielded entries", ErrRestored, accountID, len(filter.unseen)))
		}
	}
}

// entryFilter recognizes the entries of an earlier listing.
type entryFilter struct {
	seed    maphash.Seed
	yielded []uint64
	// unseen counts the hashes in yielded that the current listing has not reached.
	unseen map[uint64]int
}

func (f *entryFilter) restartListing() {
	f.unseen = map[uint64]int{}
	for _, hash := range f.yielded {
		f.unseen[hash]++
	}
}

// addEntry reports whether entry is new. It ignores the time, which changes when a lost write is repeated.
func (f *entryFilter) addEntry(entry *pb.Entry) bool {
	type entryKey struct {
		paymentID, counterparty string
		kind                    pb.PaymentKind
		amount                  int64
	}
	hash := maphash.Comparable(f.seed, entryKey{entry.GetPaymentId(), entry.GetCounterparty(), entry.GetKind(), entry.GetAmount()})
	if f.unseen[hash] == 0 {
		f.yielded = append(f.yielded, hash)
		return true
	}
	if f.unseen[hash]--; f.unseen[hash] == 0 {
		delete(f.unseen, hash)
	}
	return false
}
