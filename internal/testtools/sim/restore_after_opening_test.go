package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// The lost withdrawal needs rights that have moved to eu. Its replay used to wait for them, and with it all later writes of the record.
func TestOpenRegionListsALostWriteWithoutWaitingForAPeer(t *testing.T) {
	t.Parallel()
	for name, stopPeer := range map[string]func(f replayFixture){
		"unreachable": func(f replayFixture) { f.loss.changeIsolation(1) },
		"closed": func(f replayFixture) {
			restoreRun{f.simulation, f.t}.cutPowerOfRegions(regionEU)
			f.restoreRegion(regionEU, nil)
			f.waitUntilRecovered()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			survivor := formatUnitDeposit("us.survivor")
			f := startReplayFixture(t, survivor)
			writes := []*replayedWrite{
				f.confirmWrite(survivor), f.confirmWrite(`withdraw {account_id: "us.a" id: "us.rent" amount: 500}`), f.confirmWrite(formatUnitDeposit("us.salary")),
			}
			f.loseAndRestore()
			f.setConfiguration(f.cluster.NewRestoreSuccessor(config.RestoreOpen, regionUS))
			f.confirmWrites(regionEU, `set_rights_regions {account_id: "us.a" id: "eu.home" rights_regions: "eu"}`)
			f.runFor(5 * time.Second)
			require.Equal(t, "9001", f.readAccount("us.a").Rights["eu"])
			stopPeer(f)
			f.requireReplay(pb.ReplayOutcome_skipped, writes[0])
			f.requireReplay(pb.ReplayOutcome_lost, writes[1:]...)
			require.Equal(t, "9001", f.readAccount("us.a").Balance)
		})
	}
}

func TestReplayCompletesARestrictedRegionWithoutChangingABalance(t *testing.T) {
	t.Parallel()
	const (
		transfer  = `transfer {account_id: "us.a" id: "us.order" to: "us.b" amount: 100}`
		overdraft = `withdraw {account_id: "us.a" id: "us.overdraft" amount: 20000 local_only: true}`
		capture   = `capture_hold {account_id: "us.a" hold_id: "us.captured" id: "us.charge" amount: 20}`
	)
	f := startReplayFixture(t)
	refusal, _ := f.executeWrite(overdraft)
	writes := []*replayedWrite{refusal, f.confirmWrite(transfer)}
	for _, fields := range []string{`id: "us.open" amount: 60`, `id: "us.captured" amount: 30`, `id: "us.voided" amount: 5`} {
		writes = append(writes, f.confirmWrite(`create_hold {account_id: "us.a" to: "us.b" timeout {seconds: 900} `+fields+`}`))
	}
	f.runFor(5 * time.Second)
	f.loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	f.loss.changeIsolation(1)
	writes = append(writes, f.confirmWrite(capture), f.confirmWrite(`void_hold {account_id: "us.a" hold_id: "us.voided" id: "us.cancel"}`))
	f.loseAndRestore()
	f.openRegion(regionUS)
	f.requireUnknownOutcome(transfer)

	for range 2 {
		require.Equal(t, []string{"lost us.charge", "lost us.cancel"}, f.replayLines(writes...))
		payer := f.readAccount("us.a")
		require.Equal(t, []string{"8900", "90"}, []string{payer.Balance, payer.Held})
	}
	f.confirmWrites(regionUS, transfer, capture)
	retry, _ := f.executeWrite(overdraft)
	require.Equal(t, refusal.answer.Reason, retry.answer.GetReason())
	require.Equal(t, "120", f.readAccount("us.b").Balance)
}
