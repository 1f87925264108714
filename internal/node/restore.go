package node

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"

	"woodhaven.example/escrowdb/internal/base/config"
)

// UsePeerPort calls serve with a TLS listener on the peer port of a stopped node, which keeps the node from running meanwhile. Like Run, it
// configures the garbage collector.
func UsePeerPort(ctx context.Context, options Options, serve func(id config.NodeID, listener net.Listener) error) error {
	id, identity, err := loadIdentity(options)
	if err != nil {
		return err
	}
	listeners, err := openListeners([]string{options.Cluster.GetNode(id).PeerAddress})
	if err != nil {
		return err
	}
	defer closeListeners(listeners)
	defer runtime.KeepAlive(configureGC(ctx))
	return serve(id, tls.NewListener(listeners[0], identity.NewRestoreServerConfig()))
}
