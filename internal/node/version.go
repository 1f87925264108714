package node

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/transport"
)

// describePeerVersions adds the results of the handshakes with peers to status.
func describePeerVersions(status *pb.NodeStatus, cluster *config.Cluster, network *transport.Transport) {
	status.Version.WitnessWireVersions = map[string]version.Number{}
	for id, node := range cluster.IterateNodes() {
		if wireVersion := network.GetWireVersion(id); node.Witness && wireVersion != 0 {
			status.Version.WitnessWireVersions[node.Name] = wireVersion
		}
	}
	if names := network.ListIncompatiblePeers(); len(names) > 0 {
		status.Alarms = append(status.Alarms, transport.DescribeIncompatiblePeers(names...))
	}
}
