package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestReleasedCallsAreReusedEmptyUpToTheLimit(t *testing.T) {
	var outbox Outbox
	request, local := &wire.Request{Account: "us.a"}, new(wire.Envelope)
	for range maxSpareCount + 1 {
		local.Calls = append(local.Calls, &wire.Call{Id: 1, Request: request})
	}
	outbox.ReleaseLocal(local)
	require.Len(t, outbox.spareCalls, maxSpareCount)
	reused := outbox.NewCall()
	require.Same(t, local.Calls[maxSpareCount-1], reused)
	require.Zero(t, reused.SizeVT())
	require.NotSame(t, reused, outbox.NewCall())
	require.Equal(t, "us.a", request.Account)
}
