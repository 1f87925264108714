package credit

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// uncommittedCredits holds the proposed batches of one incoming stream, oldest first, until they are applied.
type uncommittedCredits struct{ batches []uncommittedBatch }

type uncommittedBatch struct {
	stream.Batch
	// keys has the accounts of the batch in ascending order. It is nil until a read needs it.
	keys []postings.AccountKey
}

// addBatch requires records that decode, and that stay unmodified.
func (u *uncommittedCredits) addBatch(batch stream.Batch) {
	u.batches = append(u.batches, uncommittedBatch{Batch: batch})
}

// dropApplied takes the offset of the ledger's cursor.
func (u *uncommittedCredits) dropApplied(offset uint64) {
	u.batches = slices.DeleteFunc(u.batches, func(batch uncommittedBatch) bool { return batch.Start.Advance(batch.Records).Offset <= offset })
}

func (u *uncommittedCredits) hasAccount(key postings.AccountKey) bool {
	for index := range u.batches {
		batch := &u.batches[index]
		if batch.keys == nil && batch.decodeKeys() != nil {
			return true
		}
		if _, found := slices.BinarySearch(batch.keys, key); found {
			return true
		}
	}
	return false
}

func (b *uncommittedBatch) decodeKeys() error {
	var credit postings.Posting
	var keys []postings.AccountKey
	err := stream.VisitRecords(b.Records, func(payload []byte) error {
		err := credit.Decode(payload)
		keys = append(keys, credit.Account)
		return err
	})
	if slices.Sort(keys); err == nil {
		b.keys = keys
	}
	return err
}
