package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// newResponsiveNode returns the only node of a client that has no goroutine or socket.
func newResponsiveNode() *node {
	c := &Client{options: Options{SilenceTimeout: DefaultSilenceTimeout, AttemptTimeout: DefaultAttemptTimeout}}
	n := newNode(c, 0, "us-1", newUnconnected())
	n.isDirect.Store(true)
	c.nodes.Store(&[]*node{n})
	n.setSelected(true)
	n.handleStreamStart()
	n.takeAnswered(nil, nil)
	n.roundTrip = time.Millisecond
	return n
}

func TestNodeThatSendsALargeResponseIsNotSilent(t *testing.T) {
	n := newResponsiveNode()
	defer n.watchUnaryCall(new(call), func() {})()
	for _, bytesPerTick := range []uint64{1500, 0} {
		for range 2 * DefaultSilenceTimeout / tickInterval {
			n.connection.precedingSize.Add(bytesPerTick)
			n.checkSilence()
		}
		require.Equal(t, bytesPerTick > 0, n.isResponsive())
	}
}

func TestUnaryAttemptOutlastsItsTimeoutOnlyDuringATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newResponsiveNode()
		ctx, endAttempt := n.client.startUnaryAttempt(t.Context(), new(call), n, time.Second)
		defer endAttempt()
		n.connection.transferCount.Add(1)
		for range 10 {
			time.Sleep(700 * time.Millisecond)
			n.connection.receivedSize.Add(minTransferSize)
		}
		require.NoError(t, ctx.Err())
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, ctx.Err(), context.Canceled)
	})
}

func TestLateResultsOfABulkCloseTheWindow(t *testing.T) {
	const operationCount = 8000
	answerAttempts := func(n *node, sent []attempt) {
		for _, next := range sent {
			n.takeAnswered([]*pb.Result{{Tag: next.tag}}, nil)
		}
	}
	for name, finishAttempts := range map[string]func(n *node, sent []attempt){
		"late results": func(n *node, sent []attempt) {
			n.abandonWork(n.silent)
			answerAttempts(n, sent)
		},
		"new stream": func(n *node, _ []attempt) {
			n.abandonWork(n.silent)
			n.handleStreamStart()
		},
		"attempt timeout": func(n *node, sent []attempt) {
			n.removeExpired(time.Now().Add(time.Minute))
			answerAttempts(n, sent)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, now := newResponsiveNode(), time.Now()
			shared := &call{ctx: t.Context(), startTime: now, deadline: now.Add(time.Hour)}
			operations := make([]*operation, operationCount)
			for index := range operations {
				operations[index] = &operation{call: shared, writeID: "us.k", body: make([]byte, 300)}
			}
			require.True(t, n.enqueueOperations(operations, now))
			sent, _ := n.takeUnsent(nil, now)
			require.Len(t, sent, operationCount)
			finishAttempts(n, sent)
			require.True(t, n.enqueueOperations(operations, now))
			sent, _ = n.takeUnsent(nil, now)
			require.Len(t, sent, minWindowSize, name)
		})
	}
}

func TestOtherTrafficDoesNotProlongAUnaryAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newResponsiveNode()
		ctx, endAttempt := n.client.startUnaryAttempt(t.Context(), new(call), n, time.Second)
		defer endAttempt()
		for range 2 {
			time.Sleep(700 * time.Millisecond)
			n.connection.receivedSize.Add(minTransferSize)
		}
		require.ErrorIs(t, ctx.Err(), context.Canceled)
	})
}

func TestDeferredReadWaitsForAResultOrItsExpiry(t *testing.T) {
	n, now := newResponsiveNode(), time.Now()
	shared := &call{ctx: t.Context(), startTime: now, deadline: now.Add(time.Hour)}
	reads := make([]*operation, maxSentReads+2)
	for index := range reads {
		reads[index] = &operation{call: shared}
	}
	require.True(t, n.enqueueOperations(reads, now))
	sent, _ := n.takeUnsent(nil, now)
	require.Len(t, sent, maxSentReads)
	<-n.hasWork
	n.takeAnswered([]*pb.Result{{Tag: sent[0].tag}}, nil)
	require.Len(t, n.hasWork, 1, "the result must wake the sender")
	sent, _ = n.takeUnsent(nil, now)
	require.Len(t, sent, 1)
	require.Len(t, n.removeExpired(now.Add(time.Minute)), maxSentReads+1)
	sent, _ = n.takeUnsent(nil, now)
	require.Empty(t, sent)
}

func TestCanceledReadsKeepTheirShareOfTheWindowUntilTheirResults(t *testing.T) {
	n, now := newResponsiveNode(), time.Now()
	sendReads := func() []attempt {
		reads := make([]*operation, maxSentReads)
		for index := range reads {
			reads[index] = &operation{call: &call{ctx: t.Context(), startTime: now, deadline: now.Add(time.Hour)}}
		}
		require.True(t, n.enqueueOperations(reads, now))
		sent, _ := n.takeUnsent(nil, now)
		require.Len(t, n.removeExpired(now.Add(time.Minute)), maxSentReads)
		return sent
	}
	abandoned := sendReads()
	require.Zero(t, len(sendReads()))
	n.takeAnswered([]*pb.Result{{Tag: abandoned[0].tag}}, nil)
	require.Len(t, sendReads(), 1)
	n.handleStreamStart()
	require.Equal(t, maxSentReads, len(sendReads()))
}
