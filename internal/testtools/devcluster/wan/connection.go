package wan

import (
	"context"
	"net"
	"sync"
	"time"
)

// drainTimeout is how long a socket may stay open after the other side's close was delivered to it.
const drainTimeout = 5 * time.Second

// proxyConnection carries one connection until both sides have closed it or ctx ends.
//
// When one side closes, its socket is released at once and whatever was travelling toward it is discarded. Its own
// last bytes and the close reach the other side like any data, so they wait while that direction is blocked.
// Half-closed connections are not supported: the end of a side's stream counts as its close.
//
// A client that closes before the emulated handshake ends has canceled its dial, so target gets no connection.
func proxyConnection(ctx context.Context, client *net.TCPConn, target string, outbound, inbound *link) {
	toServer, toClient := newPipe(ctx, outbound), newPipe(ctx, inbound)
	handshakeContext, abandonHandshake := context.WithCancel(ctx)
	defer abandonHandshake()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()

	goroutines.Go(func() {
		receiveUntilClose(ctx, client, toServer, toClient)
		abandonHandshake()
	})
	goroutines.Go(func() { toClient.deliverTo(client) })

	server, err := dialAcrossLinks(handshakeContext, target, outbound, inbound)
	if err != nil {
		toServer.cancel()
		toClient.enqueueClose(time.Now())
		return
	}
	goroutines.Go(func() { receiveUntilClose(ctx, server, toClient, toServer) })
	toServer.deliverTo(server)
}

func receiveUntilClose(ctx context.Context, socket *net.TCPConn, outgoing, incoming *pipe) {
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer stop()
	outgoing.receiveFrom(socket)
	incoming.cancel()
	_ = socket.Close()
}

// dialAcrossLinks connects to target after the three one-way trips of a TCP handshake.
func dialAcrossLinks(ctx context.Context, target string, outbound, inbound *link) (*net.TCPConn, error) {
	for _, direction := range []*link{outbound, inbound, outbound} {
		if !sleepUntil(ctx, time.Now().Add(direction.delay)) || !direction.waitUntilPassable(ctx) {
			return nil, ctx.Err()
		}
	}
	var dialer net.Dialer
	server, err := dialer.DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, err
	}
	return server.(*net.TCPConn), nil
}
