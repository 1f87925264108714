package node

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
)

// UsePeerPort calls serve with a TLS listener on the peer port of a stopped node, which keeps the node from running meanwhile. Like Run, it
// configures the garbage collector.
func UsePeerPort(ctx context.Context, options Options, serve func(id config.NodeID, listener net.Listener) error) error {
	id, err := findNode(options.Cluster, options.Name)
	if err != nil {
		return err
	}
	identity, err := credentials.Load(options.CredentialsDirectory, options.Cluster, id)
	if err != nil {
		return err
	}
	if err := checkArchiveKey(options.Cluster, id, options.CredentialsDirectory); err != nil {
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
