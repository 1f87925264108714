package bench

import (
	"context"
	"math/bits"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// recordedAccounts is the set of accounts whose openings the record has. A run on 400 million accounts uses few of them, and the record
// of all openings would take 19 GB.
type recordedAccounts struct {
	accountCount int
	// bitmap is nil if the set has every account.
	bitmap []uint64
}

func (s *recordedAccounts) hasAccount(index int) bool {
	return s.bitmap == nil || s.bitmap[index/64]&(1<<(index%64)) != 0
}

func (s *recordedAccounts) addAccount(index int) { s.bitmap[index/64] |= 1 << (index % 64) }

func (s *recordedAccounts) countOmitted() int {
	if s.bitmap == nil {
		return 0
	}
	count := s.accountCount
	for _, word := range s.bitmap {
		count -= bits.OnesCount64(word)
	}
	return count
}

// selectRecordedAccounts returns the accounts that any part's schedule names, and those whose balances the verification reads. Every part
// gets the same set. A closed loop has no schedule, and records all accounts.
func (r *run) selectRecordedAccounts(ctx context.Context) (recordedAccounts, error) {
	set := recordedAccounts{accountCount: r.workload.GetOptions().AccountCount}
	stride := set.accountCount / r.getBalanceCount()
	if r.Spec.ClosedLoop || stride <= 1 {
		return set, nil
	}
	set.bitmap = make([]uint64, set.accountCount/64+1)
	for index := 0; index < set.accountCount; index += stride {
		set.addAccount(index)
	}
	set.addAccount(set.accountCount - 1) // The checker derives its stride from the highest index.
	generator, err := r.workload.NewGenerator(workload.Part{})
	for count := 0; err == nil; count, err = count+1, ctx.Err() {
		operation := generator.GenerateOperation()
		if count >= sampledOperationCount && r.Surge.convertTime(operation.At) >= r.Duration {
			break
		}
		set.addAccount(operation.Account)
		set.addAccount(operation.Payee)
		set.addAccount(operation.SecondPayer)
	}
	return set, err
}
