package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestEachConnectionIsOneClient(t *testing.T) {
	backend := new(fixedBackend)
	backend.setResponse(new(wire.Response))
	f := startFixture(t, backend, nil)
	sendDeposit := func(headers ...string) uint32 {
		f.sendHTTP(t, "POST /v1/accounts/us.a/deposits", `{"id":"us.k","amount":"1"}`, headers...)
		return backend.getLastRequest().Client
	}
	first := sendDeposit()
	require.Equal(t, first, sendDeposit("Connection", "close"))
	require.NotEqual(t, first, sendDeposit())
}
