package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
)

func TestNodeOfAnotherRegionServesNoCall(t *testing.T) {
	reports := openClientOfTwoRegions(t, "eu").GetStatus(t.Context())
	require.ErrorContains(t, reports[0].Err, "Unavailable: this is node us-1 of region us, and the client expects region eu")
	// A name that is no region of the cluster is a label of the endpoints file.
	for _, regionName := range []string{"us", "primary", "Zürich"} {
		_, err := openClientOfTwoRegions(t, regionName).Deposit(t.Context(), "us.a", 1, client.WithID("us.k"))
		require.NoError(t, err, regionName)
	}
}
