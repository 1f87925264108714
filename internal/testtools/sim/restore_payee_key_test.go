package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// loseOpeningOfPayee has eu place a hold for an account whose opening us loses. It returns the stream of eu from before and after the hold.
func loseOpeningOfPayee(t *testing.T) (run restoreRun, earlier, later *backup.Archive) {
	run, f, loss := startTwoRegionLoss(t)
	f.confirmWrites(regionEU, `deposit {account_id: "us.a" id: "eu.deposit" amount: 7}`)
	earlier = run.newArchive()
	_, err := restorePeers{f.simulation}.FetchStream(earlier, backup.StreamCopy{Region: regionEU, Origin: regionEU})
	require.NoError(t, err)
	f.confirmWrites(regionUS, `create_account {id: "us.b" currency: "USD"}`)
	f.confirmWrites(regionEU, `create_hold {account_id: "us.a" id: "eu.hold" to: "us.b" amount: 5}`)
	later = run.loseRegionUS()
	earlier.RecordRestores(run.cluster)
	later.RecordRestores(run.cluster)
	run.cutPowerOfRegions(regionEU)
	loss.changeIsolation(-1)
	return run, earlier, later
}

// restoreRegionEUAgain restores both regions from first. Only us resumes, and eu is then restored from second.
func (r restoreRun) restoreRegionEUAgain(first, second *backup.Archive) (*backup.RegionReport, []string) {
	isolation := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation, region: regionEU}}
	isolation.changeIsolation(1)
	_, err := r.rebuildTwoRegions(first)
	require.NoError(r.t, err)
	r.runFor(convergenceLimit)
	r.cutPowerOfRegions(regionEU)
	isolation.changeIsolation(-1)
	return r.simulation.restoreRegion(regionEU, []*backup.Archive{second})
}

func TestSecondRestoreVoidsAHoldForALostAccountAgain(t *testing.T) {
	t.Parallel()
	run, _, later := loseOpeningOfPayee(t)
	report, _ := run.restoreRegionEUAgain(later, later)
	require.Len(t, report.Repairs, 1)
	require.Equal(t, rebuild.RepairVoid, report.Repairs[0].Kind)
}

func TestLateDiskAddsNothingOnceAnotherRegionOfItsRestoreHasResumed(t *testing.T) {
	t.Parallel()
	run, earlier, later := loseOpeningOfPayee(t)
	report, warnings := run.restoreRegionEUAgain(earlier, later)
	require.Len(t, warnings, 1)
	require.Empty(t, report.Repairs, "the hold is not part of the history")
}
