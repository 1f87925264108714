package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestNodeOnAnEmptyVolumeIsCurrentOnlyWithItsPeersConfiguration(t *testing.T) {
	r, gateway := startGatewayRun(t)
	servers := r.regions[regionUS].servers
	installed, next := gateway.cluster, servers[0].process.host.Cluster.NewSuccessor()
	secret := next.AddToken("later", config.ScopeRead)
	witnesses := slices.DeleteFunc(slices.Clone(r.nodes), func(target *node) bool { return !r.cluster.GetNode(target.id).Witness })
	require.NotEmpty(t, witnesses)
	killProcesses(witnesses...)
	for _, server := range servers {
		server.cluster = next // The command waits until each has stored it.
	}

	// The two nodes reach only each other and the witnesses, which have missed the change.
	emptied := []*node{gateway, servers[2]}
	killProcesses(r.nodes...)
	servers[2].replaceDisk(memfs.New())
	for _, target := range emptied {
		target.cluster = installed
		target.startProcess()
	}
	r.options.SkipWitnessCheck = true // The witnesses then run although the other nodes are down, as after a pause.
	startProcesses(witnesses...)
	r.options.SkipWitnessCheck = false
	r.runFor(5 * time.Second)
	for _, target := range emptied {
		require.False(t, target.process.host.HasCurrentConfiguration(), target.name)
	}

	startProcesses(r.nodes...)
	require.True(t, servers[0].process.host.HasCurrentConfiguration(), "an intact disk needs no peer")
	for range 10_000 {
		r.runFor(time.Millisecond)
		for _, target := range emptied {
			if _, hasToken := target.process.host.Cluster.Authenticate(secret); !hasToken {
				require.False(t, target.process.host.HasCurrentConfiguration(), target.name)
			}
		}
	}
	for _, target := range emptied {
		require.True(t, target.process.host.HasCurrentConfiguration(), target.name)
	}
}

func TestEmptyDiskCountsAsIntactOnlyOnceItsConfigurationIsStored(t *testing.T) {
	r, _ := startGatewayRun(t)
	emptied := r.regions[regionUS].servers[2]
	emptied.killProcess()
	emptied.replaceDisk(memfs.New())
	for _, isStored := range []bool{false, true} {
		emptied.startProcess()
		require.False(t, emptied.process.host.HasCurrentConfiguration())
		emptied.process.host.ObserveConfigurationFile(isStored)
		r.runFor(5 * time.Second)
		require.True(t, emptied.process.host.HasCurrentConfiguration())
		emptied.killProcess()
	}
	emptied.startProcess()
	require.True(t, emptied.process.host.HasCurrentConfiguration())
}
