package sim

import (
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
	servers[0].process.host.SetCluster(next)
	r.runFor(3 * time.Second)

	// The two nodes reach only each other, and agree on the installed file.
	emptied := []*node{gateway, servers[2]}
	killProcesses(r.nodes...)
	servers[2].replaceDisk(memfs.New())
	for _, target := range emptied {
		target.cluster = installed
		target.startProcess()
	}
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
