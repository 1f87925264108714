package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestOnlyAReplayedForwardingTransferMayHaveSuchAnID(t *testing.T) {
	const transfer, answer = `request {transfer {account_id: "us.a" to: "us.b" amount: 1 `, `}} answer {status: confirmed timestamp: 5} `
	for text, expectedError := range map[string]string{
		transfer + `id: "us.forward~5"` + answer + `is_forwarding: true`:                        "",
		transfer + `id: "us.forward~5"` + answer:                                                "invalid id",
		transfer + `id: "us.plain"` + answer + `is_forwarding: true`:                            "is_forwarding",
		transfer + `id: "xx.forward~5"` + answer + `is_forwarding: true`:                        "unknown region prefix",
		transfer + `id: "us.forward~5" match_any_region: true` + answer + `is_forwarding: true`: "is_forwarding",
		transfer + `id: "us.forward~5"}} is_forwarding: true`:                                   "is_forwarding",
		`request {deposit {id: "us.forward~5"` + answer + `is_forwarding: true`:                 "is_forwarding",
		transfer + `id: "us.plain"}} share_forwarding {}`:                                       "no longer supported",
	} {
		source, target := new(pb.AnsweredWrite), new(wire.Request)
		require.NoError(t, prototext.Unmarshal([]byte(text), source))
		if err := NewConverter(newTestCluster(), 0).ConvertReplay(source, target); expectedError != "" {
			require.ErrorContains(t, err, expectedError, text)
		} else {
			require.NoError(t, err)
			require.Equal(t, "us.forward~5", target.PaymentId)
		}
	}
}
