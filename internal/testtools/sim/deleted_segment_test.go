package sim

import (
	"errors"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// The open segments are the only copies when the storage fails. A node that discards its disk fails the run.
func TestReopeningRestoresDeletedWAL(t *testing.T) {
	r := startRepairRun(t)
	for server, target := range r.servers {
		for _, name := range r.listFiles(server, "wal.*") {
			require.NoError(t, target.disk.Remove(name))
		}
		target.process.handleError(memfs.ErrInjected)
	}
	r.runFor(fileCheckTimeout)
	r.requireIntactLedger()
}

// The nodes' memory has the only copies.
func TestTruncatedWALSurvivesAFullDisk(t *testing.T) {
	r := startRepairRun(t)
	for server, target := range r.servers {
		for _, name := range r.listFiles(server, "wal.0*") {
			file, err := target.disk.Open(name)
			require.NoError(t, err)
			require.NoError(t, errors.Join(file.Truncate(0), file.Close()))
		}
		target.disk.SetFull(true)
		require.ErrorIs(t, target.process.host.RestoreDeletedFiles(), syscall.ENOSPC)
		target.disk.SetFull(false)
		target.process.handleError(syscall.ENOSPC)
	}
	r.runFor(fileCheckTimeout)
	r.requireIntactLedger()
}

// All nodes lose parts of their logs amid writes. Each rewrites its own at a random point of the online repair, and then loses power.
func TestWALRewriteUnderLoadSurvivesAPowerLoss(t *testing.T) {
	const roundCount, senderCount = 12, 8
	r := startClockRun(t, 1)
	confirmedCount, unknownCount, isSending := 0, 0, true
	var sendDeposit func()
	sendDeposit = func() {
		r.startOperation(regionUS, r.formatPayment("deposit", regionUS, 1), func(outcome string) {
			if outcome == "none" {
				confirmedCount++
			} else {
				unknownCount++
			}
			if isSending {
				r.scheduleAfter(5*time.Millisecond, sendDeposit)
			}
		})
	}
	for range senderCount {
		sendDeposit()
	}
	servers := r.regions[regionUS].servers
	for range roundCount {
		earlierCount := confirmedCount
		r.runUntil(time.Minute, func() bool { return confirmedCount > earlierCount+100 })
		r.waitUntilRecovered()
		for _, target := range servers {
			names, err := target.disk.List()
			require.NoError(t, err)
			for _, name := range names {
				switch {
				case !strings.HasPrefix(name, "wal.") || r.random.IntN(4) == 0:
				case r.random.IntN(3) == 0:
					require.NoError(t, target.disk.Remove(name))
				default:
					file, err := target.disk.Open(name)
					require.NoError(t, err)
					require.NoError(t, errors.Join(file.Truncate(int64(r.random.IntN(len(target.disk.GetContent(name))+1))), file.Close()))
				}
			}
		}
		r.runFor(r.random.drawUniform(1500 * time.Millisecond))
		for _, target := range servers {
			stopped := target.process
			target.disk.SetFull(true)
			if err := stopped.host.RestoreDeletedFiles(); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
			}
			target.disk.SetFull(false)
			stopped.handleError(syscall.ENOSPC)
			target.cutPower()
		}
	}
	isSending = false
	r.waitUntilRecovered()
	r.client.waitForCalls()
	balance, err := strconv.Atoi(r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetBalance())
	require.NoError(t, err)
	require.GreaterOrEqual(t, balance, 1000+confirmedCount)
	require.LessOrEqual(t, balance, 1000+confirmedCount+unknownCount)
}
