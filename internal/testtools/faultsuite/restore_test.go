//go:build faultsuite

package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/bench"
)

var restoreRegions = []string{"us", "eu", "sa"}

const (
	restoreAccountCount   = 60
	restoreOpeningBalance = 10_000
)

// thinLoad pays between accounts with small balances from every region, so that rights keep moving. Unlike bench, it
// tolerates the loss of confirmed payments.
type thinLoad struct {
	accountIDs     []string
	confirmedCount atomic.Int64
	stop           func()
}

func (c *testCluster) startThinLoad() *thinLoad {
	load := new(thinLoad)
	var opening errgroup.Group
	for index := range restoreAccountCount {
		region := restoreRegions[index%len(restoreRegions)]
		accountID := fmt.Sprintf("%s.thin-%d", region, index)
		load.accountIDs = append(load.accountIDs, accountID)
		opening.Go(func() error {
			_, err := c.clients[region].CreateAccount(c.t.Context(), accountID, "USD", restoreOpeningBalance)
			return err
		})
	}
	require.NoError(c.t, opening.Wait())
	ctx, cancel := context.WithCancel(c.t.Context())
	var workers sync.WaitGroup
	load.stop = func() { cancel(); workers.Wait() }
	c.t.Cleanup(load.stop)
	for worker := range 30 {
		workers.Go(func() {
			random, ledger := rand.New(rand.NewPCG(*seed, uint64(worker))), c.clients[restoreRegions[worker%len(restoreRegions)]]
			for ticks := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-ticks {
				order := random.Perm(restoreAccountCount)
				response, _ := ledger.Transfer(ctx, load.accountIDs[order[0]], load.accountIDs[order[1]], 1+random.Int64N(300))
				if response.GetStatus() == client.Confirmed {
					load.confirmedCount.Add(1)
				}
			}
		})
	}
	c.waitForPayments(load)
	return load
}

func (c *testCluster) waitForPayments(load *thinLoad) {
	target := load.confirmedCount.Load() + 2000
	c.waitUntil("more payments are confirmed", func() bool { return load.confirmedCount.Load() >= target })
}

func (c *testCluster) destroyDisks(names ...string) {
	c.applyToNodes("kill", names...)
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, name)))
	}
}

// waitForEqualAudits waits until all regions return the same audit twice, since a canceled call may still commit.
func (c *testCluster) waitForEqualAudits() (audit *pb.Audit) {
	c.requireAvailable(restoreRegions...)
	c.waitUntil("the audits are equal and stable", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
		defer cancel()
		previous := audit
		var err error
		audit, err = c.clients.WaitForConvergence(ctx)
		require.NoError(c.t, err)
		time.Sleep(client.DefaultAttemptTimeout)
		return previous.GetDigest() == audit.GetDigest()
	})
	return audit
}

// spendBalances requires that each balance can be withdrawn exactly, and not one unit more, in rotating regions.
func (c *testCluster) spendBalances(accountIDs []string) {
	var spending errgroup.Group
	for index, accountID := range accountIDs {
		ledger := c.clients[restoreRegions[index/len(restoreRegions)%len(restoreRegions)]]
		spending.Go(func() error {
			account, err := ledger.GetAccount(c.t.Context(), accountID)
			if err != nil {
				return err
			}
			balance, err := strconv.ParseInt(account.GetBalance(), 10, 64)
			for _, amount := range []int64{balance + 1, balance, 1} {
				if err != nil || amount == 0 {
					continue
				}
				var response *pb.WriteResponse
				expected := pb.Reason_insufficient_funds
				if amount == balance {
					expected, balance = pb.Reason_none, 0
				}
				if response, err = ledger.Withdraw(c.t.Context(), accountID, amount); errors.Is(err, client.ErrRefused) {
					err = nil
				}
				if err == nil && response.GetReason() != expected {
					err = fmt.Errorf("a withdrawal of %d from %s returned {%v}, expected the reason %v", amount, accountID, response,
						expected)
				}
			}
			return err
		})
	}
	require.NoError(c.t, spending.Wait())
	require.Equal(c.t, "0", c.waitForEqualAudits().GetTotals()[0].GetBalanceSum())
}

func TestRegionIsRebuiltFromPeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, len(restoreRegions))
	load := c.startThinLoad()
	c.destroyDisks(listProcesses("us")...)
	t.Log(c.runCommand("restore us --accept-data-loss"))
	c.runCommand("open us --accept-data-loss")
	c.requireAvailable(restoreRegions...)
	c.waitForPayments(load)
	load.stop()
	c.waitForEqualAudits()
	c.spendBalances(load.accountIDs)
}

func TestRegionIsRebuiltFromBackupAndPeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, len(restoreRegions))
	load, archive := c.startThinLoad(), t.TempDir()
	c.runCommand("backup --region us " + archive)
	// Only the backup has the payments of the partition.
	c.applyFaults("isolate us")
	_, err := c.clients["us"].Deposit(t.Context(), load.accountIDs[0], 7, client.WithID("us.during-partition"))
	require.NoError(t, err)
	c.runCommand("backup --region us " + archive)
	c.destroyDisks(listProcesses("us")...)
	c.applyFaults("heal")
	t.Log(c.runCommand("restore us --accept-data-loss --from " + archive))
	c.runCommand("open us --accept-data-loss")
	load.stop()
	c.waitForEqualAudits()
	payment, err := c.clients["eu"].GetPayment(t.Context(), load.accountIDs[0], "us.during-partition")
	require.NoError(t, err)
	require.Equal(t, client.Confirmed, payment.GetStatus())
	c.spendBalances(load.accountIDs)
}

func TestClusterIsRestoredFromBackupTakenUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, len(restoreRegions))
	load, archive := c.startThinLoad(), t.TempDir()
	earlier, err := c.clients["eu"].GetAudit(t.Context())
	require.NoError(t, err)
	c.runCommand("backup --region eu " + archive)
	c.waitForPayments(load)
	load.stop()
	c.destroyDisks(listProcesses(restoreRegions...)...)
	output := c.runCommand("restore us eu sa --accept-data-loss --from " + archive)
	require.NotRegexp(t, `[1-9]\d* (credits|debits|funding)`, output, "a backup's cut needs no repair")
	c.runCommand("open us eu sa --accept-data-loss")
	audit := c.waitForEqualAudits()
	require.GreaterOrEqual(t, audit.GetPaymentCount(), earlier.GetPaymentCount())
	require.Equal(t, strconv.Itoa(restoreAccountCount*restoreOpeningBalance), audit.GetTotals()[0].GetBalanceSum())
	c.spendBalances(load.accountIDs)
}

// The survivor is in sync when the other two disks are lost, so the checker must find no payment missing.
func TestRegionIsRebuiltFromOneSurvivor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, len(restoreRegions))
	c.runLoad("peak", bench.Options{Interface: bench.InterfaceSDK, Rate: 1000, AccountCount: 10_000, Duration: 25 * time.Second}, func() {
		c.requireConfirmation("us")
		// Without us-1, every commit needs us-3. The first payment after that has brought it up to date.
		c.destroyDisks("us-1")
		c.waitForLeaders("us")
		c.requireAvailable("us")
		c.destroyDisks("us-2")
		t.Log(c.runCommand("restore us --accept-data-loss"))
		c.runCommand("open us --accept-data-loss")
		c.requireConfirmation("us")
		c.requireConfirmation("eu")
	})
}
