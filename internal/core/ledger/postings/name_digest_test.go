package postings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/codec"
)

func TestRemovalOfAnAbsentNameHidesNoOtherName(t *testing.T) {
	for round := range 200 {
		newDeposit := func(index int) *Posting {
			return &Posting{Kind: KindDeposit, Amount: 1, PaymentName: NewName(fmt.Appendf(nil, "name-%d-%d", round, index))}
		}
		const addedCount, absentCount = 200, 100
		digest := new(NameDigest)
		for index := range addedCount {
			digest.AddPosting(newDeposit(index), 1)
		}
		for index := range absentCount {
			digest.AddPosting(newDeposit(addedCount+index), -1)
		}
		reader := codec.NewReader(digest.AppendTo(nil))
		require.Equal(t, digest, ReadNameDigest(&reader))
		for index := range addedCount {
			require.True(t, digest.MayContain(&newDeposit(index).PaymentName), "name %d of round %d", index, round)
		}
	}
}
