package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	absentFreezeUnfreeze = `unfreeze_account {account_id: "us.a" id: "us.refused" freeze_id: "us.review"}`
	// paddingDeposit makes a summarized period long enough for its digest.
	paddingDeposit = `deposit {account_id: "us.a" id: "us.padding" amount: 1 reference: "a reference that leaves room for the digest"}`
)

func (f replayFixture) hasUnreplayedWrites() (found bool) {
	for _, node := range f.regions[regionUS].nodes {
		for _, replica := range f.callNode(node, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetReplicas() {
			found = found || (replica.Role == "leader" && replica.HasUnreplayedWrites)
		}
	}
	return found
}

func TestSummarizedRefusalOfAnyKindNeedsALine(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{
		"freeze":        `freeze_account {account_id: "us.absent" id: "us.refused"}`,
		"unfreeze":      absentFreezeUnfreeze,
		"rights change": `set_rights_regions {account_id: "us.absent" id: "us.refused" rights_regions: "us"}`,
	} {
		for answerName, keepsAnswer := range map[string]bool{"answered": true, "unanswered": false} {
			t.Run(name+"/"+answerName, func(t *testing.T) {
				t.Parallel()
				f := startReplayFixture(t)
				refusal, result := f.executeWrite(text)
				require.Equal(t, pb.Status_refused, refusal.answer.GetStatus(), "%v", result)
				padding := f.confirmWrite(paddingDeposit)
				f.summarizeAndRestore()
				require.Empty(t, f.replayLines(padding))
				require.True(t, f.hasUnreplayedWrites())
				if !keepsAnswer {
					refusal.answer = nil
				}
				require.Subset(t, []string{"unanswered us.refused"}, f.replayLines(refusal, padding))
				require.False(t, f.hasUnreplayedWrites())
				f.runFor(5 * time.Second)
				f.loss.changeIsolation(1)
				f.loseAndRestore()
				require.False(t, f.hasUnreplayedWrites(), "after a restore that loses nothing")
			})
		}
	}
}

func TestRestrictedShardDoesNotDecideARefusedUnfreezeAnew(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	refusal, _ := f.executeWrite(absentFreezeUnfreeze)
	require.Equal(t, pb.Reason_freeze_not_found, refusal.answer.GetReason())
	freeze, padding := f.confirmWrite(`freeze_account {account_id: "us.a" id: "us.review"}`), f.confirmWrite(paddingDeposit)
	f.summarizeAndRestore()
	require.Empty(t, f.replayLines(freeze, padding))
	f.openRegion(regionUS)
	retry, _ := f.executeWrite(absentFreezeUnfreeze)
	knownbugs.ExpectFailure(t, "unreplayed-void-reopens-hold", func(t require.TestingT) { require.NotEqual(t, pb.Status_confirmed, retry.answer.GetStatus()) })
}
