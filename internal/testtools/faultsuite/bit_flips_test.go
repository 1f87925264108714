//go:build faultsuite

package faultsuite

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// flipBit inverts a bit of a node's file, and returns a function that reports whether it has been restored.
func (c *testCluster) flipBit(name, fileName string, offset int64) (isRestored func() bool) {
	file, err := os.OpenFile(filepath.Join(c.getDiskPath(name), fileName), os.O_RDWR, 0)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, file.Close()) })
	readByte := func() byte {
		var buffer [1]byte
		_, err := file.ReadAt(buffer[:], offset)
		require.NoError(c.t, err)
		return buffer[0]
	}
	original := readByte()
	_, err = file.WriteAt([]byte{original ^ 0x10}, offset)
	require.NoError(c.t, err)
	return func() bool { return readByte() == original }
}

func (c *testCluster) getCounter(name, counter string) uint64 {
	region, _, _ := strings.Cut(name, "-")
	for _, status := range c.getStatuses(region) {
		if status.Name == name {
			return status.Counters[counter]
		}
	}
	return 0
}

// sendLargeDeposits sends depositCount deposits of 1 to an account, with the same IDs at every call.
func (c *testCluster) sendLargeDeposits(accountID string, depositCount int) {
	const workerCount = 200
	metadata := client.WithMetadata(map[string]string{"padding": strings.Repeat("x", 1000)})
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < depositCount; index += workerCount {
				_, err := c.clients["us"].Deposit(c.t.Context(), accountID, 1, client.WithID(fmt.Sprint("us.deposit-", index)), metadata)
				if !assert.NoError(c.t, err) {
					return
				}
			}
		})
	}
	workers.Wait()
}

func TestFlippedBitsOnTwoNodes(t *testing.T) {
	t.Parallel()
	// A shard makes a checkpoint after 8 MiB. Below that, a restart would write its history again.
	const depositCount = 10_000
	c := startCluster(t, 2)
	us := c.clients["us"]
	var accountIDs []string
	for number := 0; len(accountIDs) < 2; number++ {
		if id := fmt.Sprint("us.account-", number); ids.GetShard(id, shardCount) == len(accountIDs) {
			_, err := us.CreateAccount(t.Context(), id, "USD", 0)
			require.NoError(t, err)
			c.sendLargeDeposits(id, depositCount)
			accountIDs = append(accountIDs, id)
		}
	}
	damaged := []string{"us-1", "us-2"}
	for _, name := range damaged {
		c.waitUntil(name+" has a checkpoint of both shards", func() bool { return c.getCounter(name, "checkpoints") >= 2 })
		syncCount := c.getCounter(name, "syncs")
		c.waitUntil(name+" has synced them", func() bool { return c.getCounter(name, "syncs") >= syncCount+2 })
	}

	// us-3 stays down, so each damaged node needs the other for the blocks and for the majority.
	c.applyFaults("kill us-3")
	c.applyToNodes("kill", damaged...)
	flips := []func() bool{
		c.flipBit("us-1", "shard-0.stream-0", 5000), c.flipBit("us-2", "shard-0.stream-0", 50_000),
		c.flipBit("us-1", "shard-1.arrivals", 5000), c.flipBit("us-2", "shard-1.stream-0", 5000),
	}
	for _, name := range damaged {
		segments, err := filepath.Glob(filepath.Join(c.getDiskPath(name), "wal.0*"))
		require.NoError(t, err)
		for _, path := range segments {
			// The kill may have interrupted the creation of a segment.
			if info, err := os.Stat(path); err == nil && info.Size() > 0 {
				c.flipBit(name, filepath.Base(path), 100)
			}
		}
	}
	c.applyToNodes("start", damaged...)
	c.requireAvailable("us")

	for _, id := range accountIDs {
		c.sendLargeDeposits(id, 1000)
		entryCount := 0
		for _, err := range us.IterateEntries(t.Context(), id) {
			require.NoError(t, err)
			entryCount++
		}
		require.Equal(t, 1+depositCount, entryCount)
	}
	for _, isRestored := range flips {
		c.waitUntil("the flipped bit is restored", isRestored)
	}
	for _, name := range damaged {
		c.waitUntil(name+" counts its repairs", func() bool { return c.getCounter(name, "history_repairs") >= 2 })
		require.Positive(t, c.getCounter(name, "wal_repairs"))
		require.Contains(t, c.readLog(name), "repaired history from a peer")
		require.NotContains(t, c.readLog(name), "quarantine_directory")
	}
	c.applyFaults("start us-3")
	c.waitForVoters("us")
	require.NoError(t, c.CheckProcesses())
}
