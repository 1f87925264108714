package server

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// slowBackend confirms each write after blocking its connection's goroutine for a millisecond.
type slowBackend struct{}

func (b *slowBackend) Submit(_ []*wire.Request, _ time.Time, done func(int, *wire.Response)) {
	time.Sleep(time.Millisecond)
	done(0, &wire.Response{Timestamp: 1})
}

// Clients would retry rejected calls, and so keep the node behind (journal/input-backlog.md).
func TestOneCoreNodeExecutesABurstOnWhichItIsBehind(t *testing.T) {
	const callCount = 1500
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	f := startFixture(t, new(slowBackend), nil)
	ctx, cancel := context.WithTimeout(withAuthorization(t.Context(), f.writeHeader), time.Minute)
	defer cancel()
	var clients sync.WaitGroup
	var confirmedCount atomic.Int64
	for range callCount {
		clients.Go(func() {
			if _, err := f.client.Deposit(ctx, &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1}); err == nil {
				confirmedCount.Add(1)
			}
		})
	}
	clients.Wait()
	require.EqualValues(t, callCount, confirmedCount.Load())
}
