package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitorSleepsOnlyWhileNoAnswerIsAwaited(t *testing.T) {
	for name, addWork := range map[string]func(c *Client){
		"operation":  func(c *Client) { require.NoError(t, c.reserveCapacity(1, 1)) },
		"unary call": func(c *Client) { c.getNodes()[0].watchUnaryCall(new(call), func() {}) },
		"probe":      func(c *Client) { c.getNodes()[0].requestProbe() },
	} {
		c := newGatewayClient(2, time.Now())
		c.options.MaxPendingOperations, c.monitor.ticker = 1, time.NewTicker(tickInterval)
		c.sleepIfIdle()
		require.True(t, c.monitor.isIdle.Load(), name)
		addWork(c)
		require.False(t, c.monitor.isIdle.Load(), name)
		c.sleepIfIdle()
		require.False(t, c.monitor.isIdle.Load(), name)
	}
}
