package client

import (
	"cmp"
	"context"
	"net"
	"time"
)

// nextAddressDelay is the Connection Attempt Delay of RFC 8305.
const nextAddressDelay = 250 * time.Millisecond

// dialAddress is net.Dialer.DialContext, but starts connectTimeout only after the lookup of the host, which takes 5 s for each silent
// name server. The end of connectTimeout is also the read deadline of the result.
func dialAddress(ctx context.Context, resolver *net.Resolver, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := resolver.LookupHost(ctx, cmp.Or(host, "localhost"))
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(connectTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	plain, err := dialFirstReachable(ctx, hosts, port)
	if err == nil {
		_ = plain.SetReadDeadline(deadline) // It fails only for a closed socket.
	}
	return plain, err
}

// dialFirstReachable dials hosts[0], and also the others once that has failed or taken nextAddressDelay. The caller must then cancel ctx.
func dialFirstReachable(ctx context.Context, hosts []string, port string) (net.Conn, error) {
	type dialResult struct {
		plain net.Conn
		err   error
	}
	results, isFinished := make(chan dialResult), make(chan struct{})
	defer close(isFinished)
	dialHost := func(host string) {
		plain, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, port))
		select {
		case results <- dialResult{plain, err}:
		case <-isFinished:
			if err == nil {
				_ = plain.Close()
			}
		}
	}
	var firstErr error
	for pendingCount := 0; len(hosts) > 0 || pendingCount > 0; {
		var nextAddress <-chan time.Time
		if len(hosts) > 0 {
			go dialHost(hosts[0])
			hosts, pendingCount, nextAddress = hosts[1:], pendingCount+1, time.After(nextAddressDelay)
		}
		select {
		case <-nextAddress:
		case result := <-results:
			if result.err == nil {
				return result.plain, nil
			}
			firstErr, pendingCount = cmp.Or(firstErr, result.err), pendingCount-1
		}
	}
	return nil, firstErr
}
