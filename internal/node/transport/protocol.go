package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
)

const (
	// noApplicationProtocol is the alert with which a server rejects all offered ALPN identifiers (RFC 7301).
	noApplicationProtocol = tls.AlertError(120)
)

// protocol is an ALPN identifier with its meaning. It puts the wire version and the cluster ID in the TLS handshake, so
// nodes without a common version exchange no frame.
type protocol struct {
	name        string
	wireVersion version.Number
	classIndex  int
	isStandby   bool
}

// listProtocols returns the newest wire version first. A TLS server selects its first protocol that the client offers.
func (t *Transport) listProtocols() (protocols []protocol) {
	for wireVersion := t.options.Versions.Max; wireVersion >= t.options.Versions.Min; wireVersion-- {
		for index := range t.classes {
			name := fmt.Sprintf("escrowdb/%d/%s/%s", wireVersion, t.options.Cluster.ID, t.classes[index].name)
			protocols = append(protocols, protocol{name, wireVersion, index, false}, protocol{name + "/standby", wireVersion, index, true})
		}
	}
	return protocols
}

// listOfferedProtocols returns the ALPN identifiers with which to dial.
func (t *Transport) listOfferedProtocols(class *class, isStandby bool) (names []string) {
	for _, protocol := range t.protocols {
		if &t.classes[protocol.classIndex] == class && protocol.isStandby == isStandby {
			names = append(names, protocol.name)
		}
	}
	return names
}

func (t *Transport) findNegotiatedProtocol(secure *tls.Conn) (protocol, error) {
	name := secure.ConnectionState().NegotiatedProtocol
	index := slices.IndexFunc(t.protocols, func(candidate protocol) bool { return candidate.name == name })
	if index < 0 {
		return protocol{}, fmt.Errorf("protocol is %q, expected one such as %q", name, t.protocols[0].name)
	}
	return t.protocols[index], nil
}

// recordHandshakeError notes whether the peer refused every offered protocol.
func (l *link) recordHandshakeError(err error) {
	// The type of a received alert is not exported.
	if remote, found := errors.AsType[*net.OpError](err); found && remote.Err.Error() == noApplicationProtocol.Error() {
		// The alarm starts unless it is still up.
		if previous := l.refusalTime.Swap(new(time.Now())); previous == nil || time.Since(*previous) >= timing.AlarmLifetime {
			l.transport.options.Logger.Error("alarm", "cause", DescribeIncompatiblePeers(l.transport.getCluster().GetNodeOrTombstone(l.peer).Name))
		}
	}
}

// GetWireVersion returns the version of the live connection to peer, or 0 if there is none.
func (t *Transport) GetWireVersion(peer config.NodeID) version.Number {
	if current := t.getLink(peer, liveClass).current.Load(); current != nil {
		return current.wireVersion
	}
	return 0
}

// ListIncompatiblePeers returns the names of the peers that have no wire version in common with this node, or another
// cluster ID.
func (t *Transport) ListIncompatiblePeers() (names []string) {
	for peer, node := range t.getCluster().IterateNodes() {
		if refusalTime := t.getLink(peer, liveClass).refusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < timing.AlarmLifetime {
			names = append(names, node.Name)
		}
	}
	return names
}

// DescribeIncompatiblePeers returns the text of the alarm for the named peers.
func DescribeIncompatiblePeers(names ...string) string {
	return fmt.Sprintf("incompatible peers, which lack wire version %s or have another cluster ID: %s", version.GetSupported(), strings.Join(names, ", "))
}
