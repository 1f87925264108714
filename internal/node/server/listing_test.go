package server

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestListingTokensAreValidForTheirListingOnly(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{
		Listing:   &wire.ListingPage{Next: &wire.ListingPosition{Ordinal: 7}},
		Statement: &wire.StatementPage{Next: &wire.StatementQuery{PostingCount: 7}},
	}}
	f := startFixture(t, backend, nil)
	routes := []string{
		"us.a/holds?", "us.b/holds?", "us.a/payments/us.p/refunds?", "us.a/payments/us.q/refunds?", "us.a/statement?", "us.a/statement?newest_first=true&",
	}
	for _, issuer := range routes {
		_, body := f.sendHTTP(t, "GET /v1/accounts/"+issuer, "")
		var page map[string]any
		require.NoError(t, json.Unmarshal([]byte(body), &page))
		require.NotEmpty(t, page["next_page_token"], issuer)
		for _, route := range routes {
			httpStatus, body := f.sendHTTP(t, "GET /v1/accounts/"+route+"page_token="+page["next_page_token"].(string), "")
			if route == issuer {
				require.Equal(t, http.StatusOK, httpStatus, body)
			} else {
				require.Contains(t, body, "it was not issued for", "the token of %s in %s", issuer, route)
			}
		}
	}
}

func TestReadsOfTheBooksNameABadParameter(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{}}
	f := startFixture(t, backend, nil)
	for path, expected := range map[string]string{
		"audit?time=yesterday": "invalid time", "changes?start_time=2027-01-01T00:00:00Z&cursor=latest": "set either cursor or start_time",
		"accounts/us.a/holds?page_size=1001": "invalid page_size", "accounts/us.a/holds?page_token=x": "invalid page_token",
		"accounts/a/holds": "invalid account_id", "accounts/us.a/payments/p/refunds": "invalid payment_id",
	} {
		httpStatus, body := f.sendHTTP(t, "GET /v1/"+path, "")
		require.Equal(t, http.StatusBadRequest, httpStatus, path)
		require.Contains(t, body, expected, path)
		require.Nil(t, backend.getLastRequest(), path)
	}
}
