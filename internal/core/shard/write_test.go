package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestRaisingATokenTwiceKeepsTheWriteTimestamp(t *testing.T) {
	response := &wire.Response{Timestamp: 1}
	raiseTokenTimestamp(response, 2)
	raiseTokenTimestamp(response, 3)
	require.EqualValues(t, 1, response.WriteTimestamp)
	require.EqualValues(t, 3, response.Timestamp)
}
