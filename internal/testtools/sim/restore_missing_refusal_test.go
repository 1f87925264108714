package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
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
	texts := []string{
		absentFreezeUnfreeze, `freeze_account {account_id: "us.late" id: "us.early-freeze"}`,
		`set_rights_regions {account_id: "us.late" id: "us.early-change" rights_regions: "us"}`,
	}
	var refusals []*replayedWrite
	for _, text := range texts {
		refusal, _ := f.executeWrite(text)
		require.Equal(t, pb.Status_refused, refusal.answer.GetStatus(), text)
		refusals = append(refusals, refusal)
	}
	const freezeText = `freeze_account {account_id: "us.a" id: "us.review"}`
	opening := f.confirmWrite(`create_account {id: "us.late" currency: "USD"}`)
	freeze, padding := f.confirmWrite(freezeText), f.confirmWrite(paddingDeposit)
	f.summarizeAndRestore()
	require.Empty(t, f.replayLines(opening, freeze, padding))
	f.openRegion(regionUS)
	for _, text := range texts {
		f.requireUnknownOutcome(text)
	}
	// The digest excludes a new ID, and that of a refusal on another account.
	f.confirmWrites(regionUS, freezeText, `freeze_account {account_id: "us.a" id: "us.new"}`, `freeze_account {account_id: "us.b" id: "us.refused"}`)

	require.Empty(t, f.replayLines(refusals...))
	for index, text := range texts {
		retry, _ := f.executeWrite(text)
		require.Equal(t, refusals[index].answer.GetReason(), retry.answer.GetReason(), text)
	}
}

func TestRestrictedShardWithoutADigestAcceptsAFreezeWithTheSuffix(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	f.omitNameDigests()
	f.executeWrite(absentFreezeUnfreeze)
	f.confirmWrite(`freeze_account {account_id: "us.a" id: "us.review"}`)
	f.confirmWrite(paddingDeposit)
	f.summarizeAndRestore()
	f.openRegion(regionUS)
	f.requireUnknownOutcome(absentFreezeUnfreeze)
	f.confirmWrite(fmt.Sprintf(`freeze_account {account_id: "us.b" id: "us.new-%d"}`, f.cluster.Regions[regionUS].Restore.GetID()))
}
