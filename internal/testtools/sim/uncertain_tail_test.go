package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	walBlockSize       = 4096
	lastFrameAccount   = "us.confirmed"
	uncertainTailAlarm = "the last frame of the write-ahead log is damaged; start all other replicas, or see --skip-witness-check if one is lost"
)

var fillerPattern = bytes.Repeat([]byte{0xF7}, 400)

// lastFrameRun is a stopped region. Only leader and follower have the confirmed lastFrameAccount, and no witness has heard of that write.
type lastFrameRun struct {
	*rollbackRun
	leader, follower, lagging, witness *node
}

// startLastFrameRun takes the first schedule in which no frame follows that of lastFrameAccount. About one in 25 has such a frame.
func startLastFrameRun(t *testing.T) *lastFrameRun {
	const maxDelay = 50 * time.Millisecond
	for delay := time.Duration(0); delay < maxDelay; delay += 7 * time.Millisecond {
		if r := runUntilLastFrame(t, delay); r.findLastFrame(r.follower) != nil {
			return r
		}
	}
	require.FailNow(t, "invalid fixture: in every schedule, another frame follows that of lastFrameAccount")
	return nil
}

// runUntilLastFrame opens lastFrameAccount after delay.
func runUntilLastFrame(t *testing.T, delay time.Duration) *lastFrameRun {
	r := &lastFrameRun{rollbackRun: startRollbackRun(t, 3, 1)}
	r.leader, r.follower, r.lagging, r.witness = r.us[0], r.us[1], r.us[2], r.us[3]
	killProcesses(append([]*node{r.lagging}, r.eu...)...)
	r.runFor(time.Second + delay)
	r.witness.killProcess()
	opening := &wire.Request{Operation: wire.Operation_OPEN, Account: lastFrameAccount, Currency: "USD", TimeoutMs: 1000}
	var response *wire.Response
	r.leader.process.submitRequest(opening, func(answer *wire.Response) {
		response = answer
		r.scheduleAfter(0, func() { killProcesses(r.leader, r.follower) })
	})
	r.runFor(time.Second) // A message in flight would otherwise reach a restarted witness.
	require.Equal(t, wire.Code_OK, response.GetCode())
	return r
}

// findLastFrame returns the block of the write-ahead log that has lastFrameAccount, or nil if another frame follows it.
func (r *lastFrameRun) findLastFrame(target *node) []byte {
	names, err := target.disk.List()
	require.NoError(r.t, err)
	for _, name := range names {
		content := target.disk.GetContent(name)
		if offset := bytes.Index(content, []byte(lastFrameAccount)); offset >= 0 && strings.HasPrefix(name, "wal.") {
			if blocks := content[offset-offset%walBlockSize:]; bytes.Contains(blocks[walBlockSize:][:walBlockSize], fillerPattern) {
				return blocks[:walBlockSize]
			}
			return nil
		}
	}
	require.FailNow(r.t, "no frame has the account")
	return nil
}

// damageLastFrame calls damage with the result of findLastFrame.
func (r *lastFrameRun) damageLastFrame(target *node, damage func(block []byte)) {
	block := r.findLastFrame(target)
	require.NotNil(r.t, block)
	damage(block)
}

func overwriteBytes(block []byte) { copy(block[100:], "overwritten") }

func (r *lastFrameRun) readAccount() wire.Code {
	return r.callNode(r.lagging, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: lastFrameAccount}).GetCode()
}

func (r *lastFrameRun) requireNoLeader() {
	r.runFor(6 * time.Second)
	for _, target := range r.us {
		require.False(r.t, target.process != nil && target.process.host.IsLeading(), target.name)
	}
}

func TestDamagedLastFrameLosesNoPayment(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte){"overwritten": overwriteBytes, "zeroed": func(block []byte) { clear(block) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLastFrameRun(t)
			r.damageLastFrame(r.follower, damage)
			startProcesses(r.follower, r.lagging, r.witness)
			r.runFor(5 * time.Second)
			startProcesses(r.eu...)
			r.runFor(5 * time.Second)
			require.NotEqual(t, wire.Code_NOT_FOUND, r.readAccount())
			require.Contains(t, r.callNode(r.follower, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetAlarms(), uncertainTailAlarm)

			r.follower.cutPower()
			r.follower.startProcess()
			r.requireNoLeader()

			r.leader.startProcess()
			r.waitUntilRecovered()
			require.Equal(t, wire.Code_OK, r.readAccount())
			require.Zero(t, r.counters["sim_discarded_disks"], "no witness may have exposed the disk")

			// The replica has caught up, so its next start needs no report of the former leader.
			killProcesses(r.leader, r.follower)
			r.follower.startProcess()
			r.runFor(3 * time.Second)
			require.Equal(t, wire.Code_OK, r.readAccount())
		})
	}
}

func (r *rollbackRun) salvageCopy(target *node) error {
	return replica.SalvageShards(target.disk.Clone(), r.cluster, "", func(int) *archive.Cache { return nil }, func(replica.SalvagedShard) error { return nil })
}

// Both copies of the write are gone, so the region must not continue by itself.
func TestDamagedLastFrameAndEmptyDiskStopShard(t *testing.T) {
	t.Parallel()
	r := startLastFrameRun(t)
	r.damageLastFrame(r.follower, overwriteBytes)
	require.ErrorContains(t, r.salvageCopy(r.follower), "the last frame of the write-ahead log is damaged")
	r.leader.replaceDisk(memfs.New())
	startProcesses(r.us...)
	r.requireNoLeader()

	r.options.SkipWitnessCheck = true
	r.follower.killProcess()
	startProcesses(append([]*node{r.follower}, r.eu...)...)
	r.waitUntilRecovered()
}

func TestDamageThatRemovesAllFillerLosesNoPayment(t *testing.T) {
	t.Parallel()
	r := startLastFrameRun(t)
	r.damageLastFrame(r.follower, func(block []byte) { clear(block) })
	names, err := r.follower.disk.List()
	require.NoError(t, err)
	for _, name := range names {
		for block := range slices.Chunk(r.follower.disk.GetContent(name), walBlockSize) {
			if strings.HasPrefix(name, "wal.") && bytes.Contains(block, fillerPattern) {
				clear(block)
			}
		}
	}
	startProcesses(r.follower, r.lagging, r.witness)
	r.requireNoLeader()
	startProcesses(append([]*node{r.leader}, r.eu...)...)
	r.waitUntilRecovered()
	require.Equal(t, wire.Code_OK, r.readAccount())
}
