package transport

import "woodhaven.example/escrowdb/internal/base/config"

// peerTable is a configuration and its links. It is replaced, never modified, so that Send needs no lock.
type peerTable struct {
	cluster *config.Cluster
	links   [config.MaxRegions][]*[classCount]link // by region and node index
}

// SetCluster switches to a successor of the running configuration. It must not be called concurrently with itself.
func (t *Transport) SetCluster(cluster *config.Cluster) {
	table := &peerTable{cluster: cluster}
	if previous := t.peers.Load(); previous != nil {
		table.links = previous.links
	}
	for region := range cluster.Regions {
		for index := len(table.links[region]); index < len(cluster.Regions[region].Nodes); index++ {
			links := new([classCount]link)
			for classIndex := range links {
				links[classIndex] = link{transport: t, peer: config.NewNodeID(region, index), class: &t.classes[classIndex]}
			}
			table.links[region] = append(table.links[region], links)
		}
	}
	t.peers.Store(table)
	// The identity admits a new peer only once it has a link.
	t.options.Identity.SetCluster(cluster)
	for _, connection := range t.listConnections() {
		if _, err := t.options.Identity.IdentifyPeer(connection.peerState); err != nil {
			connection.close(err)
		}
	}
}

func (t *Transport) getCluster() *config.Cluster { return t.peers.Load().cluster }

func (t *Transport) getLink(peer config.NodeID, classIndex int) *link {
	return &t.peers.Load().links[peer.Region()][peer.Index()][classIndex]
}
