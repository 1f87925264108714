package server

import (
	"encoding/json"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/api"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestEveryRouteAcceptsOnlyItsDocumentedQueryParameters(t *testing.T) {
	var document struct {
		Paths map[string]map[string]struct{ Parameters []struct{ Name, In string } }
	}
	require.NoError(t, json.Unmarshal(api.OpenAPIDocument, &document))
	require.NotEmpty(t, document.Paths)
	queries := map[string]url.Values{"GET " + statementCSVPath: {"start_time": {""}, "end_time": {""}}}
	for path, operations := range document.Paths {
		for method, operation := range operations {
			query := url.Values{}
			for _, parameter := range operation.Parameters {
				if parameter.In == "query" {
					query.Set(parameter.Name, "")
				}
			}
			queries[strings.ToUpper(method)+" "+path] = query
		}
	}
	f := startFixture(t, &fixedBackend{response: &wire.Response{Code: wire.Code_UNAVAILABLE}}, nil)
	pathVariable := regexp.MustCompile(`\{\w+\}`)
	for pattern, query := range queries {
		route := pathVariable.ReplaceAllString(pattern, "us.a")
		expectedStatus, expectedBody := f.sendHTTP(t, route, "")
		httpStatus, body := f.sendHTTP(t, route+"?"+query.Encode(), "")
		require.Equal(t, expectedStatus, httpStatus, route)
		require.Equal(t, expectedBody, body, route)

		query.Set("undeclared", "1")
		httpStatus, body = f.sendHTTP(t, route+"?"+query.Encode(), "")
		require.Equal(t, http.StatusBadRequest, httpStatus, route)
		require.Contains(t, body, `unknown query parameter \"undeclared\"`, route)
	}
}

func TestRequestWithUnknownQueryParameterIsNotExecuted(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{}}
	f := startFixture(t, backend, nil)
	const accountRoute = "GET /v1/accounts/us.a"
	for _, test := range []struct{ route, body, expectedMessage string }{
		{accountRoute + "/statement?start=2027-01-01T00:00:00Z", "", `"start": this route takes start_time, end_time, page_size, page_token, newest_first`},
		{accountRoute + "/statement.csv?page_token=x", "", `"page_token": this route takes start_time, end_time`},
		{accountRoute + "/entries?cursor=", "", `"cursor": this route takes page_size, page_token, newest_first`},
		{accountRoute + "/balance?account_id=us.b", "", `"account_id": this route takes time`},
		{accountRoute + "?consistency_token=x", "", `"consistency_token": send a consistency token in the Consistency-Token header`},
		{transferRoute + "?local_only=true", `{"id":"us.k","to":"us.b","amount":1}`, `"local_only": this route takes no query parameters`},
	} {
		httpStatus, body := f.sendHTTP(t, test.route, test.body)
		require.Equal(t, http.StatusBadRequest, httpStatus, test.route)
		var decoded struct{ Message string }
		require.NoError(t, json.Unmarshal([]byte(body), &decoded))
		require.Equal(t, "unknown query parameter "+test.expectedMessage, decoded.Message)
		require.Nil(t, backend.getLastRequest(), test.route)
	}
}

func TestQueryParametersAcceptSnakeCaseAndCamelCase(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{}}
	f := startFixture(t, backend, nil)
	for query, expectedPageSize := range map[string]int{"page_size=7": 7, "pageSize=8": 8} {
		httpStatus, body := f.sendHTTP(t, "GET /v1/accounts/us.a/entries?"+query, "")
		require.Equal(t, http.StatusOK, httpStatus, body)
		require.EqualValues(t, expectedPageSize, backend.getLastRequest().PageSize)
	}
}
