package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

// configuredRegion has three scripted nodes that store configurations. The last one is down until isLastNodeUp is set.
type configuredRegion struct {
	t            *testing.T
	initial      *config.Cluster
	isLastNodeUp atomic.Bool
	applyCount   atomic.Int64
}

func startConfiguredRegion(t *testing.T) *configuredRegion {
	t.Chdir(t.TempDir())
	r := &configuredRegion{t: t, initial: configtest.NewCluster(1, 3, 3, "us")}
	r.initial.AddToken("application", config.ScopeWrite)
	r.initial.AddToken("other-admin", config.ScopeAdmin)
	ownHash := fmt.Sprintf("%x", sha256.Sum256([]byte(clienttest.Token)))
	r.initial.Tokens = append(r.initial.Tokens, config.Token{Name: "admin", Scope: config.ScopeAdmin, SHA256: ownHash})
	archive := r.initial.EditArchive()
	archive.URLs["us"], archive.KeySHA256 = "s3://old", strings.Repeat("0", 64)
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3"}}
	for index, node := range nodes {
		var running atomic.Pointer[config.Cluster]
		running.Store(r.initial.Clone())
		node.HandleUnary = func(_ context.Context, request any) (any, error) {
			if index == 2 && !r.isLastNodeUp.Load() {
				return nil, status.Error(codes.Unavailable, "the node is down")
			}
			change, isChange := request.(*pb.Configuration)
			if !isChange {
				return &pb.Configuration{Content: string(running.Load().Encode())}, nil
			}
			next, err := config.Parse([]byte(change.GetContent()))
			if err == nil {
				r.applyCount.Add(1)
				running.Store(next.RecordChanges(running.Load(), next, "admin", time.Unix(1, 0)))
			}
			return new(pb.ApplyConfigurationResponse), err
		}
	}
	require.NoError(t, clienttest.StartNodes(t, "us", nodes...).Save("endpoints.json"))
	return r
}

func (r *configuredRegion) runCommand(line string) error {
	_, err := runCommandLine(r.t, line, "--endpoints", "endpoints.json")
	return err
}

// writeEditedFile limits the token with the given name to reads.
func (r *configuredRegion) writeEditedFile(tokenName string) {
	edited := r.initial.NewSuccessor()
	for index := range edited.Tokens {
		if edited.Tokens[index].Name == tokenName {
			edited.Tokens[index].Scope = config.ScopeRead
		}
	}
	require.NoError(r.t, os.WriteFile("edited.json", edited.Encode(), 0o600))
}

func TestRestrictionCanBeRepeatedUntilEveryNodeConfirms(t *testing.T) {
	for _, line := range []string{"cluster apply edited.json", "token revoke application"} {
		r := startConfiguredRegion(t)
		r.writeEditedFile("application")
		for range 2 {
			require.ErrorContains(t, r.runCommand(line), "[us-3]", line)
		}
		r.isLastNodeUp.Store(true)
		r.applyCount.Store(0)
		require.NoError(t, r.runCommand(line), line)
		require.EqualValues(t, 3, r.applyCount.Load(), "a node that runs the change may not have stored it")
	}
}

func TestApplyCannotLimitItsOwnToken(t *testing.T) {
	r := startConfiguredRegion(t)
	r.writeEditedFile("admin")
	require.ErrorContains(t, r.runCommand("cluster apply edited.json"), "authenticates this command")
	require.Zero(t, r.applyCount.Load())
}

func TestMoveOfAnArchiveNeedsEveryNodeOfItsRegion(t *testing.T) {
	r := startConfiguredRegion(t)
	require.NoError(t, r.runCommand("cluster archive --local-history 2MiB"))
	require.ErrorContains(t, r.runCommand("cluster archive --archive s3://new"), "[us-3] have not confirmed the new archive URL")
}

func TestApplyRejectsAnAmbiguousTokenName(t *testing.T) {
	r := startConfiguredRegion(t)
	for name, expected := range map[string]string{"application": "two tokens are named", "first\nsecond": "control character"} {
		edited := r.initial.NewSuccessor()
		edited.AddToken(name, config.ScopeRead)
		require.NoError(t, edited.Save("edited.json"))
		require.ErrorContains(t, r.runCommand("cluster apply edited.json"), expected)
	}
	require.Zero(t, r.applyCount.Load())
}
