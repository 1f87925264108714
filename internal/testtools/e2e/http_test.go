package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

var retryableStatusCodes = []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}

type jsonObject = map[string]any

// httpRequest is a POST if it has a body, and a GET otherwise.
type httpRequest struct {
	region, path     string
	body             jsonObject
	consistencyToken string
}

type httpResponse struct {
	statusCode int
	body       jsonObject
}

// sendHTTP calls the JSON API without the SDK. It repeats the request on the region's nodes until the answer is final.
func (c *devCluster) sendHTTP(t *testing.T, request httpRequest) httpResponse {
	t.Helper()
	method, content := http.MethodGet, []byte(nil)
	if request.body != nil {
		var err error
		method = http.MethodPost
		content, err = json.Marshal(request.body)
		require.NoError(t, err)
	}
	ctx, nodes, attempt := newContext(t), c.endpoints.Regions[request.region].Nodes, 0
	var result httpResponse
	waitUntil(t, request.path+" has a final answer in "+request.region, func() bool {
		attempt++
		outgoing, err := http.NewRequestWithContext(ctx, method, nodes[attempt%len(nodes)].HTTP+request.path, bytes.NewReader(content))
		require.NoError(t, err)
		outgoing.Header.Set("Authorization", "Bearer "+c.endpoints.Token)
		if request.consistencyToken != "" {
			outgoing.Header.Set("Consistency-Token", request.consistencyToken)
		}
		response, err := http.DefaultClient.Do(outgoing)
		if err != nil {
			t.Log(err)
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || slices.Contains(retryableStatusCodes, response.StatusCode) {
			t.Logf("%s: %s %s (read error: %v)", outgoing.URL, response.Status, body, err)
			return false
		}
		result.statusCode = response.StatusCode
		require.NoError(t, json.Unmarshal(body, &result.body), "%s", body)
		return true
	})
	return result
}

// requireConfirmed returns the write's consistency token.
func (c *devCluster) requireConfirmed(t *testing.T, request httpRequest) string {
	t.Helper()
	response := c.sendHTTP(t, request)
	require.Equal(t, http.StatusOK, response.statusCode, "%+v: %v", request, response.body)
	require.Equal(t, "confirmed", response.body["status"])
	require.Equal(t, request.body["id"], response.body["id"])
	token, _ := response.body["consistency_token"].(string)
	require.NotEmpty(t, token)
	return token
}

func (c *devCluster) requireRefused(t *testing.T, request httpRequest, expectedReason string) {
	t.Helper()
	response := c.sendHTTP(t, request)
	require.Equal(t, http.StatusPaymentRequired, response.statusCode, "%+v: %v", request, response.body)
	require.Equal(t, "refused", response.body["status"])
	require.Equal(t, expectedReason, response.body["reason"])
}

func (c *devCluster) requireBalance(t *testing.T, region, accountID, consistencyToken string, expected int64) {
	t.Helper()
	response := c.sendHTTP(t, httpRequest{region: region, path: "/v1/accounts/" + accountID, consistencyToken: consistencyToken})
	require.Equal(t, http.StatusOK, response.statusCode, "%s in %s: %v", accountID, region, response.body)
	require.Equal(t, formatAmount(expected), response.body["balance"], "%s in %s", accountID, region)
}

func (c *devCluster) openAccount(t *testing.T, region string, balance int64) (accountID string) {
	t.Helper()
	accountID = newID(region)
	c.requireConfirmed(t, httpRequest{region: region, path: "/v1/accounts", body: jsonObject{
		"id": accountID, "currency": "USD", "opening_balance": formatAmount(balance),
	}})
	return accountID
}

// newPayment returns a request with a new ID. collection is deposits, withdrawals or transfers.
func newPayment(region, accountID, collection string, amount int64) httpRequest {
	return httpRequest{
		region: region,
		path:   "/v1/accounts/" + accountID + "/" + collection,
		body:   jsonObject{"id": newID(region), "amount": formatAmount(amount)},
	}
}

func newTransfer(region, payerID, payeeID string, amount int64) httpRequest {
	request := newPayment(region, payerID, "transfers", amount)
	request.body["to"] = payeeID
	return request
}

func (r httpRequest) withRegion(region string) httpRequest {
	r.region = region
	return r
}

func formatAmount(amount int64) string { return strconv.FormatInt(amount, 10) }
