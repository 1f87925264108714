package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestNodeOfAnotherRegionServesNoCall(t *testing.T) {
	f := startTokenFixture(t, configtest.NewCluster(1, 3, 3, "us", "eu"), testTimestamp)
	node := f.endpoints.Regions["us"]
	openClientOfRegion := func(regionName string) *client.Client {
		f.endpoints.Regions = map[string]client.RegionEndpoints{regionName: node}
		return f.openClient()
	}
	reports := openClientOfRegion("eu").GetStatus(t.Context())
	require.ErrorContains(t, reports[0].Err, "Unavailable: this is node us-1 of region us, and the client expects region eu")
	// A name that is no region of the cluster is a label of the endpoints file.
	for _, regionName := range []string{"us", "primary", "Zürich"} {
		_, err := openClientOfRegion(regionName).Deposit(t.Context(), "us.a", 1, client.WithID("us.k"))
		require.NoError(t, err, regionName)
	}
}
