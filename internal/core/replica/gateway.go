package replica

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/withdrawal"
	"woodhaven.example/escrowdb/internal/core/witness"
)

// The Host of a gateway runs only the router, the outbox and the exchange of configurations (journal/gateway-role.md). It never
// touches Options.FS, so it has no disk to vouch for, and serves as soon as it knows a leader. Its peers are its region's leaders,
// whose notices also bring it the configuration and the time.

// newGatewayDisk returns a disk without a write-ahead log, whose record exists only in memory.
func newGatewayDisk(options *Options) *disk {
	return &disk{record: newNodeRecord(options.Cluster, options.Node), witnessTable: new(witness.Table)}
}

// beginGateway is beginStartup for a gateway.
func (h *Host) beginGateway() error {
	h.directory.StartExchange(h.outbox)
	h.startup = startup{beginTime: h.Now, running: true, isLoaded: true}
	h.verifier.beginWithoutDisk()
	h.withdrawal.gateway = withdrawal.NewGateway(h.Tuning.LatenessPeriod, h.Random.Uint64())
	return h.adoptCluster()
}

// tickGateway asks for the leaders whose notices are missing. That also reaches the nodes with a newer configuration, if the
// gateway's file lacks the leaders, and starts the search for a relay, if a link has failed.
func (h *Host) tickGateway() {
	isRequestDue, hasLeader := h.noticeTimer.TryFire(h.Now, timing.LocalResendInterval), false
	for group := range h.Leaders {
		if h.HasLeader(group) {
			hasLeader = true
		} else if isRequestDue && !h.IsPendingChild(group) {
			h.verifier.requestLeaderNotice(group)
		}
	}
	if h.updatePace(); h.options.Pacer != nil {
		h.options.Pacer.SetServing(hasLeader && !h.isDraining())
	}
	h.router.OfferResends()
	h.Recovery.RunSlice(h.Now, recoveryShare)
}

// followRestore is how a restore of its region fences a gateway: nothing that it has accepted or learned before reaches the
// restored replicas.
func (h *Host) followRestore(restoreVersion uint64) {
	if restoreVersion == h.disk.record.RestoreVersion {
		return
	}
	h.disk.record.RestoreVersion, h.ShardCount = restoreVersion, min(h.ShardCount, h.Cluster.CountRegionShards(h.Region))
	for group := range h.Leaders {
		h.Leaders[group] = turn.Leader{}
	}
	h.router.FailAll("the region was restored during the request; retry it with the same ID")
	h.outbox.DiscardAll()
	h.Counters["gateway_restores"]++
}

// isDraining reports whether this node is a gateway that its clients should leave.
func (h *Host) isDraining() bool {
	return h.isGateway && (h.groupNode.isStopping || h.Cluster.GetNode(h.Node).State == config.NodeDraining)
}
