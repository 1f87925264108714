package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"
)

// documentedCall is a call of an operation of the OpenAPI document. fields are its body, or else its query.
type documentedCall struct {
	route          *routers.Route
	pathParameters map[string]string
	fields         jsonObject
}

func (call documentedCall) newInput(t *testing.T, c *devCluster) *openapi3filter.RequestValidationInput {
	path, query, body := call.route.Path, url.Values{}, new(bytes.Buffer)
	for name, value := range call.pathParameters {
		path = strings.ReplaceAll(path, "{"+name+"}", value)
	}
	if call.route.Method == http.MethodPost {
		require.NoError(t, json.NewEncoder(body).Encode(call.fields))
	} else {
		for name, value := range call.fields {
			query.Set(name, fmt.Sprint(value))
		}
	}
	address := c.endpoints.Regions["us"].Nodes[0].HTTP + path + "?" + query.Encode()
	request, err := http.NewRequestWithContext(newContext(t), call.route.Method, address, body)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.endpoints.Token}, "Content-Type": {"application/json"}}
	return &openapi3filter.RequestValidationInput{
		Request: request, Route: call.route, PathParams: call.pathParameters,
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
}

// requireAgreement returns the HTTP status. The server must reject the call exactly if the document does, and its
// response must match the document.
func (call documentedCall) requireAgreement(t *testing.T, c *devCluster) int {
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: call.newInput(t, c)}
	var body []byte
	waitUntil(t, "the answer is final", func() bool {
		response, err := http.DefaultClient.Do(call.newInput(t, c).Request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		output.Status, output.Header = response.StatusCode, response.Header
		return !slices.Contains(retryableStatusCodes, response.StatusCode)
	})
	description := fmt.Sprintf("%s with %v returned %s", call.route.Operation.OperationID, call.fields, body)
	err := openapi3filter.ValidateRequest(t.Context(), output.RequestValidationInput)
	require.Equal(t, output.Status == http.StatusBadRequest, err != nil, "%s; the document says: %v", description, err)
	require.NoError(t, openapi3filter.ValidateResponse(t.Context(), output.SetBodyBytes(body)), description)
	return output.Status
}

// loadRoutes returns the operations of the served document, by the name of their method.
func (c *devCluster) loadRoutes(t *testing.T) map[string]*routers.Route {
	content, err := json.Marshal(c.getJSON(t, "us", "/openapi.json"))
	require.NoError(t, err)
	document, err := openapi3.NewLoader().LoadFromData(content)
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	// The document lets responses gain fields. This test must notice one that it lacks. Requests have v1Payee too.
	for name, schema := range document.Components.Schemas {
		if name != "v1Payee" {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	routes := map[string]*routers.Route{}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			for _, statusCode := range retryableStatusCodes {
				require.NotNil(t, operation.Responses.Status(statusCode), "%s lacks status %d", operation.OperationID, statusCode)
			}
			routes[strings.TrimPrefix(operation.OperationID, "Ledger_")] = &routers.Route{
				Spec: document, Path: path, PathItem: item, Method: method, Operation: operation,
			}
		}
	}
	return routes
}

func TestOpenAPIDocumentAgreesWithTheServer(t *testing.T) {
	c := getSharedCluster(t)
	routes, account, other := c.loadRoutes(t), newID("us"), c.openAccount(t, "us", 0)
	uncalledRoutes, values := maps.Clone(routes), strings.NewReplacer("ACCOUNT", account, "OTHER", other)
	pathParameters := map[string]string{"id": account, "account_id": account, "hold_id": "us.hold", "payment_id": "us.hold"}
	for _, step := range []struct {
		method, fields string
		expectedStatus int
	}{
		{"CreateAccount", `{"id": "ACCOUNT", "currency": "USD"}`, 200},
		{"Deposit", `{"id": "us.deposit", "amount": "100"}`, 200},
		{"Withdraw", `{"id": "us.withdrawal", "amount": "1"}`, 200},
		{"Transfer", `{"id": "us.transfer", "to": "OTHER", "amount": "1"}`, 200},
		{"Transfer", `{"id": "us.split", "payees": [{"to": "OTHER", "amount": "1"}], "metadata": {"a": "b"}}`, 200},
		{"Transfer", `{"id": "us.invalid", "payees": [{"to": "OTHER"}]}`, 400},
		{"Transfer", `{"id": "us.invalid", "to": "OTHER", "amount": "1", "memo": ""}`, 400},
		{"Transfer", `{"id": "us.invalid", "payees": [{"to": "OTHER", "amount": "1", "memo": ""}]}`, 400},
		{"Transfer", `{"id": "us.both-forms", "to": "OTHER", "payees": [{"to": "OTHER", "amount": "1"}]}`, 400},
		{"Transfer", `{"id": "us.both-forms", "amount": "1", "payees": [{"to": "OTHER", "amount": "1"}]}`, 400},
		{"CreateTransaction", `{"id": "us.legs", "legs": [{"from": "OTHER", "to": "ACCOUNT", "amount": "1", "up_to": true}], "local_only": true}`, 200},
		{"CreateTransaction", `{"id": "us.unfunded", "legs": [{"from": "OTHER", "to": "ACCOUNT", "amount": "1000"}], "local_only": true}`, 402},
		{"CreateTransaction", `{"id": "us.invalid", "legs": [{"to": "ACCOUNT", "amount": "1"}]}`, 400},
		{"CreateHold", `{"id": "us.hold", "to": "OTHER", "amount": "5"}`, 200},
		{"AdjustHold", `{"id": "us.adjustment", "amount": "6", "timeout": "600s"}`, 200},
		{"CaptureHold", `{"id": "us.split-capture", "payees": [{"to": "OTHER", "amount": "1"}], "keep_open": true}`, 200},
		{"CaptureHold", `{"id": "us.capture", "amount": "1"}`, 200},
		{"VoidHold", `{"id": "us.void"}`, 402},
		{"Refund", `{"id": "us.refund", "payer": "OTHER", "payment_id": "us.absent", "amount": "1"}`, 402},
		{"FreezeAccount", `{"id": "us.freeze"}`, 200},
		{"UnfreezeAccount", `{"id": "us.unfreeze"}`, 200},
		{"SetPlacementHint", `{}`, 200},
		{"SetRightsRegions", `{"id": "us.regions", "rights_regions": ["us"]}`, 200},
		{"CloseAccount", `{"id": "us.invalid"}`, 400},
		{"CloseAccount", `{"id": "us.closure", "successor": "OTHER"}`, 200},
		{"ListConfigurationChanges", `{}`, 200},
		{"BatchGetAccounts", `{"ids": ["ACCOUNT"]}`, 200},
		{"GetBalance", `{"time": "2027-01-01T00:00:00Z"}`, 200},
		{"GetStatement", `{"start_time": "2020-01-01T00:00:00Z", "page_size": 5}`, 200},
		{"GetStatementCsv", `{"end_time": "9999-01-01T00:00:00Z"}`, 200},
		{"ListAccounts", `{"page_size": 50, "time": "2100-01-01T00:00:00Z", "partition": "0/2"}`, 200},
		{"ListChanges", `{"page_size": 50, "start_time": "2020-01-01T00:00:00Z"}`, 200},
		{"GetStatus", `{"hot_account_count": 5}`, 200},
		{"ReplayWrites", `{"writes": [{
			"request": {"deposit": {"account_id": "ACCOUNT", "id": "us.deposit", "amount": "100"}},
			"answer": {"id": "us.deposit", "status": "confirmed", "reason": "", "timestamp": "1", "consistency_token": "",
				"cross_region": false, "lifted_freeze_ids": [], "replicated_regions": []}
		}]}`, 200},
		{"GetAccount", `{}`, 200}, {"GetHold", `{}`, 200}, {"GetPayment", `{}`, 200}, {"ListEntries", `{}`, 200},
		{"GetGatewayRoutes", `{"client_id": "7"}`, 200}, {"ListHolds", `{"page_size": 5}`, 200}, {"ListRefunds", `{"page_size": 5}`, 200},
		{"GetAudit", `{"time": "2027-01-01T00:00:00Z"}`, 200}, {"GetConfiguration", `{}`, 200}, {"ApplyConfiguration", `{}`, 400},
	} {
		require.Contains(t, routes, step.method)
		delete(uncalledRoutes, step.method)
		var fields jsonObject
		require.NoError(t, json.Unmarshal([]byte(values.Replace(step.fields)), &fields))
		call := documentedCall{routes[step.method], pathParameters, fields}
		require.Equal(t, step.expectedStatus, call.requireAgreement(t, c), step.method)
		for name := range fields {
			call.fields = maps.Clone(fields)
			delete(call.fields, name)
			call.requireAgreement(t, c)
		}
	}
	require.Empty(t, slices.Sorted(maps.Keys(uncalledRoutes)))
}
