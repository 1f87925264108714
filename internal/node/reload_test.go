package node

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestReloadAcceptsOnlyValidSuccessors(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
	require.NoError(t, first.Save(path))
	reloader := newReloader(path, first, 0, slog.New(slog.DiscardHandler))
	var versions []uint64
	reloader.subscribers = append(reloader.subscribers, func(cluster *config.Cluster) { versions = append(versions, cluster.Version) })
	reloader.reloadFile()
	require.Nil(t, reloader.alarm.Load())

	second := first.Clone()
	second.AddToken("new", config.ScopeRead)
	resharded := first.Clone()
	resharded.Version, resharded.ShardCount = 9, 3
	for expected, content := range map[string][]byte{
		"expected more than the running version": second.Encode(), "shard_count is 3": resharded.Encode(), "decode JSON": {},
	} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		reloader.reloadFile()
		require.Contains(t, *reloader.alarm.Load(), expected)
		require.Same(t, first, reloader.current.Load())
	}

	second.Version++
	require.NoError(t, second.Save(path))
	reloader.reloadFile()
	require.Nil(t, reloader.alarm.Load())
	history := reloader.current.Load().History
	require.Len(t, history, 1)
	require.Contains(t, history[0].Description, `create token "new"`)
	require.Equal(t, second.ReplaceHistory(history), reloader.current.Load())
	require.Equal(t, []uint64{second.Version}, versions)
	// The same file may be distributed again, without the history.
	require.NoError(t, second.Save(path))
	reloader.reloadFile()
	require.Nil(t, reloader.alarm.Load())

	fromPeer := reloader.current.Load().NewSuccessor()
	reloader.adoptCluster(fromPeer)
	reloader.reloadFile()
	stored, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, fromPeer, stored)
	require.NoError(t, second.Save(path))
	reloader.reloadFile()
	require.Contains(t, *reloader.alarm.Load(), "version is 1")

	forged := fromPeer.NewSuccessor().ReplaceHistory([]config.Change{{TokenName: "forged"}})
	require.NoError(t, reloader.applyCluster(t.Context(), forged, "admin"))
	require.Equal(t, history, reloader.current.Load().History)
	require.ErrorContains(t, reloader.applyCluster(t.Context(), fromPeer, "admin"), "version is 2, expected 4")
}

func TestNoFileUndoesARevocation(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
	secret := first.AddToken("leaked", config.ScopeWrite)
	require.NoError(t, first.Save(path))
	reloader := newReloader(path, first, 0, slog.New(slog.DiscardHandler))
	revoked, outdated := first.NewSuccessor(), first.NewSuccessor().NewSuccessor()
	revoked.Tokens = nil
	for _, file := range []*config.Cluster{revoked, outdated} {
		require.NoError(t, file.Save(path))
		reloader.reloadFile()
		_, isAccepted := reloader.current.Load().Authenticate(secret)
		require.False(t, isAccepted)
	}
	require.Contains(t, *reloader.alarm.Load(), `token "leaked" is revoked`)

	// A change from a peer replaces the rejected file, but never one of an unknown format.
	reloader.adoptCluster(revoked.NewSuccessor())
	reloader.reloadFile()
	stored, err := config.Load(path)
	require.NoError(t, err)
	require.Empty(t, stored.Tokens)
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 99}`), 0o600))
	reloader.adoptCluster(stored.NewSuccessor())
	reloader.reloadFile()
	_, err = config.Load(path)
	require.ErrorContains(t, err, "format_version is 99")
}

func TestMembershipChangeNeedsTheCoordinator(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 6, 3, "us")
	reloader := newReloader(path, first, 0, slog.New(slog.DiscardHandler))
	committed, concurrent := first.NewRegionSuccessor(0), first.NewRegionSuccessor(0)
	committed.GetNode(1).State, concurrent.GetNode(2).State = config.NodeDraining, config.NodeDraining
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, reloader.applyCluster(canceled, concurrent, "admin"), "has not committed version 1")
	require.Equal(t, first.Clone(), reloader.current.Load().ReplaceHistory(nil))
	require.Equal(t, "propose membership version 1 of region us: mark us-3 as draining", reloader.current.Load().History[0].Description)
	require.Equal(t, concurrent.Clone(), reloader.proposal.Load())

	reloader.adoptCluster(committed)
	require.ErrorIs(t, reloader.commitMembership(t.Context(), concurrent), config.ErrConcurrentChange)
	require.ErrorIs(t, reloader.applyCluster(t.Context(), concurrent, "admin"), config.ErrConcurrentChange)
	require.NoError(t, reloader.applyCluster(t.Context(), committed, "admin"))
}

// newStoredReloader returns a reloader whose file has a token "reports" with the scope read.
func newStoredReloader(t *testing.T) *reloader {
	path, cluster := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
	cluster.AddToken("reports", config.ScopeRead)
	require.NoError(t, cluster.Save(path))
	return newReloader(path, cluster.Clone(), 0, slog.New(slog.DiscardHandler))
}

func replaceInFile(t *testing.T, path, previous, next string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), previous)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(previous), []byte(next), 1), 0o600))
}

func TestRejectedEditStaysRejectedAfterARestart(t *testing.T) {
	r := newStoredReloader(t)
	replaceInFile(t, r.path, `"scope": "read"`, `"scope": "write"`)
	r.reloadFile()
	cluster, err := config.LoadAccepted(r.path, time.Now())
	require.NoError(t, err)
	r = newReloader(r.path, cluster, 0, r.logger)
	r.reloadFile()
	require.Equal(t, config.ScopeRead, r.current.Load().Tokens[0].Scope)
	require.Contains(t, *r.alarm.Load(), "expected more than the running version")

	replaceInFile(t, r.path, `"version": 0`, `"version": 1`)
	r.reloadFile()
	require.Equal(t, config.ScopeWrite, r.current.Load().Tokens[0].Scope)
	entries, err := os.ReadDir(filepath.Dir(r.path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestEditOfAStoppedNodeIsInTheHistory(t *testing.T) {
	r := newStoredReloader(t)
	cluster, err := config.LoadAccepted(r.path, time.Now())
	require.NoError(t, err)
	require.Empty(t, cluster.History)
	replaceInFile(t, r.path, `"scope": "read"`, `"scope": "write"`)
	cluster, err = config.LoadAccepted(r.path, time.Now())
	require.NoError(t, err)
	newReloader(r.path, cluster, 0, r.logger).reloadFile()
	stored, err := config.Load(r.path)
	require.NoError(t, err)
	require.Len(t, stored.History, 1)
	require.Regexp(t, `change token "reports" .* to scope write`, stored.History[0].Description)
}

func TestFailedWriteOfTheFileIsRepeated(t *testing.T) {
	r := newStoredReloader(t)
	// The name of the temporary file is too long with this one, also for root. The content stays the same.
	writablePath := r.path
	r.path = filepath.Join(filepath.Dir(r.path), string(bytes.Repeat([]byte("c"), 255)))
	require.NoError(t, os.Link(writablePath, r.path))
	revoked := r.current.Load().NewSuccessor()
	revoked.Tokens = nil
	r.adoptCluster(revoked)
	r.reloadFile()
	require.Contains(t, *r.alarm.Load(), "cannot store version 1")

	r.path = writablePath
	r.reloadFile()
	require.Nil(t, r.alarm.Load())
	stored, err := config.Load(r.path)
	require.NoError(t, err)
	require.Empty(t, stored.Tokens)
}

func TestProcessesThatShareAFileKeepEachOthersChanges(t *testing.T) {
	const changeCount = 20
	first, deadline := newStoredReloader(t), time.Now().Add(time.Minute)
	var processes sync.WaitGroup
	for index, r := range []*reloader{first, newReloader(first.path, first.current.Load(), 1, first.logger)} {
		processes.Go(func() {
			for number := range changeCount {
				current := r.current.Load()
				next := current.NewSuccessor()
				next.AddToken(fmt.Sprint("token-", index, "-", number), config.ScopeRead)
				r.adoptCluster(next.RecordChanges(current, next, "admin", time.Now()))
				// A poll that times out on the other process's lock leaves the change to the next one.
				for r.reloadFile(); !r.lockFailureTime.IsZero() && time.Now().Before(deadline); {
					r.reloadFile()
				}
				if r.alarm.Load() != nil {
					t.Error(*r.alarm.Load())
				}
			}
		})
	}
	processes.Wait()
	stored, err := config.Load(first.path)
	require.NoError(t, err)
	require.Len(t, stored.Tokens, 2*changeCount+1)
}

func TestRelayedChangeIsNotAttributedToItsCarrier(t *testing.T) {
	r := newStoredReloader(t)
	first := r.current.Load().NewSuccessor()
	first.AddToken("first", config.ScopeRead)
	first = first.RecordChanges(r.current.Load(), first, "author", time.Now().Add(-time.Second))
	second := first.NewSuccessor()
	second.AddToken("second", config.ScopeRead)
	require.NoError(t, r.applyCluster(t.Context(), second, "carrier"))
	history := r.current.Load().History
	require.Regexp(t, `"first".*as relayed by token "carrier"`, history[0].Description)
	require.Equal(t, "author", history[0].TokenName)
	require.NotContains(t, history[1].Description, "relayed")
	r.adoptCluster(first)
	require.Equal(t, first.History[0], r.current.Load().History[0])
}

func TestNodeRestartsAfterAnInvalidEditWithLaterChanges(t *testing.T) {
	r := newStoredReloader(t)
	replaceInFile(t, r.path, `"scope": "read"`, `"scope": "wrte"`)
	r.reloadFile()
	revoked := r.current.Load().NewSuccessor()
	revoked.Tokens = nil
	r.adoptCluster(revoked)
	r.reloadFile()
	cluster, err := config.LoadAccepted(r.path, time.Now())
	require.NoError(t, err)
	require.Empty(t, cluster.Tokens)
}

func TestLogHasTheChangesThatExceedTheHistory(t *testing.T) {
	var output bytes.Buffer
	r := newStoredReloader(t)
	r.logger = slog.New(slog.NewTextHandler(&output, nil))
	next := r.current.Load().NewSuccessor()
	for index := range config.MaxHistoryLength + 1 {
		next.AddToken(fmt.Sprint("token-", index), config.ScopeRead)
	}
	require.NoError(t, r.applyCluster(t.Context(), next, "author"))
	require.Equal(t, config.MaxHistoryLength+1, bytes.Count(output.Bytes(), []byte(`token_name=author change="create token`)))
}

func TestLaterChangesRemoveNoRecord(t *testing.T) {
	const floodSize = 2*config.MaxHistoryLength + 1
	accepting, peer := newStoredReloader(t), newStoredReloader(t)
	addTokens := func(author string, count int) {
		next := accepting.current.Load().NewSuccessor()
		for index := range count {
			next.AddToken(fmt.Sprint(author, index), config.ScopeRead)
		}
		require.NoError(t, accepting.applyCluster(t.Context(), next, author))
		peer.adoptCluster(accepting.current.Load())
		peer.reloadFile()
	}
	countRecords := func(r *reloader, author string) int {
		changes, isListed := r.current.Load().History, map[uint64]bool{}
		for offset, isLast := int64(0), false; !isLast; isLast = offset == 0 {
			page, nextOffset, err := config.NewOlderHistory(r.path).ReadPage(offset)
			require.NoError(t, err)
			changes, offset = slices.Concat(changes, page), nextOffset
		}
		for _, change := range changes {
			if change.TokenName == author {
				isListed[change.ID] = true
			}
		}
		return len(isListed)
	}
	addTokens("alice", 1)
	require.NoFileExists(t, string(config.NewOlderHistory(accepting.path)))
	require.NoError(t, os.WriteFile(string(config.NewOlderHistory(accepting.path)), []byte("\n{\"id\": \"torn"), 0o600))
	addTokens("thief", floodSize)
	require.Equal(t, 1, countRecords(accepting, "alice"))
	require.Equal(t, 1, countRecords(peer, "alice"))
	require.Equal(t, floodSize, countRecords(accepting, "thief"))
}

func TestProcessesThatShareAFileCannotRevokeBothAdminTokens(t *testing.T) {
	path, cluster := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
	cluster.AddToken("first", config.ScopeAdmin)
	cluster.AddToken("second", config.ScopeAdmin)
	require.NoError(t, cluster.Save(path))
	revokeToken := func(index int) error {
		next := cluster.NewSuccessor()
		next.Tokens = slices.Delete(next.Tokens, index, index+1)
		return newReloader(path, cluster.Clone(), 0, slog.New(slog.DiscardHandler)).applyCluster(t.Context(), next, "admin")
	}
	require.NoError(t, revokeToken(0))
	require.ErrorIs(t, revokeToken(1), config.ErrLastAdmin)
}

func TestMergeByAnotherProcessNeedsNoNewVersion(t *testing.T) {
	r := newStoredReloader(t)
	initial := r.current.Load()
	own, concurrent := initial.NewSuccessor(), initial.NewSuccessor()
	own.AddToken("own", config.ScopeRead)
	concurrent.AddToken("concurrent", config.ScopeRead)
	require.NoError(t, r.applyCluster(t.Context(), own, "admin"))
	require.NoError(t, r.current.Load().Merge(concurrent.RecordChanges(initial, concurrent, "admin", time.Now())).Save(r.path))
	r.reloadFile()
	require.Nil(t, r.alarm.Load())
	require.Len(t, r.current.Load().Tokens, 3)
}

func TestMembershipOfAnotherRegionIsAcceptedOnlyIfRelayed(t *testing.T) {
	cluster, path := configtest.NewCluster(1, 3, 3, "us", "eu"), filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, cluster.Save(path))
	r := newReloader(path, cluster, 0, slog.New(slog.DiscardHandler))
	next := cluster.NewRegionSuccessor(1)
	next.Regions[1].Nodes = append(next.Regions[1].Nodes, config.Node{
		Name: "eu-4", Zone: "zone-1", PeerAddress: "127.0.0.2:1", HTTPAddress: "127.0.0.2:2", GRPCAddress: "127.0.0.2:3",
	})
	require.ErrorContains(t, r.applyCluster(t.Context(), next, "admin"), "expected only a node of eu")
	require.NoError(t, r.relayCluster(t.Context(), next, "admin"))
	stored, err := config.Load(path)
	require.NoError(t, err)
	require.NotNil(t, stored.GetNode(config.NewNodeID(1, 3)))

	shrunk := stored.NewRegionSuccessor(1)
	shrunk.Regions[1].Nodes = shrunk.Regions[1].Nodes[:3]
	require.ErrorContains(t, r.relayCluster(t.Context(), shrunk, "admin"), "a removed node keeps its entry")
}
