package server

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestErrorsNameTheFieldTheValueAndTheExpectedForm(t *testing.T) {
	const (
		accountRoute   = "GET /v1/accounts/us.a"
		expectedTime   = ": expected an RFC 3339 time with a zone, such as 2027-01-31T00:00:00Z, in the years 1 to 9999"
		expectedString = ": expected a string of valid UTF-8"
		expectedCount  = ": expected a non-negative integer within the field's limit"
	)
	backend := &fixedBackend{response: new(wire.Response)}
	f := startFixture(t, backend, nil)
	assertMessage := func(expected, route, body string, headers ...string) {
		httpStatus, responseBody := f.sendHTTP(t, route, body, headers...)
		var decoded struct{ Message string }
		require.NoError(t, json.Unmarshal([]byte(responseBody), &decoded))
		assert.Equal(t, http.StatusBadRequest, httpStatus, responseBody)
		assert.Equal(t, expected, decoded.Message)
	}
	for query, expected := range map[string]string{
		"/statement?start_time=2027-01-01":   `invalid start_time "2027-01-01"` + expectedTime,
		"/statement.csv?endTime=today":       `invalid endTime "today"` + expectedTime,
		"/balance?time=0000-01-01T00:00:00Z": `invalid time "0000-01-01T00:00:00Z"` + expectedTime,
		"/balance?time=2027-01-01T00:00:00+01:00": `invalid time "2027-01-01T00:00:00 01:00"` + expectedTime +
			"; in a query, write + as %2B",
		"/entries?page_size=ten":           `invalid page_size "ten"` + expectedCount,
		"/entries?page_size=99999999999":   `invalid page_size "99999999999"` + expectedCount,
		"/entries?page_size=1&page_size=2": `duplicate query parameter "page_size": expected it at most once`,
		"/entries?page_size=1&pageSize=2":  `duplicate query parameter "page_size": expected it at most once`,
		"/entries?page_size=%zz":           `invalid query "page_size=%zz": expected percent-encoded name=value pairs, separated by &`,
	} {
		assertMessage(expected, accountRoute+query, "")
	}
	for body, expected := range map[string]string{
		`{"metadata":{"mcc":7011}}`:            `invalid metadata["mcc"] 7011` + expectedString,
		`{"metadata":{"mcc":null}}`:            `invalid metadata["mcc"] null` + expectedString,
		`{"metadata":{"a":"","a":""}}`:         `duplicate metadata key "a": expected it at most once`,
		`{"metadata":{"a":"", "\ud800":""}}`:   `invalid metadata key "\ud800"` + expectedString,
		`{"metadata":["a"]}`:                   `invalid metadata ["a"]: expected an object whose values are strings`,
		`{"reference":{"a": 1}}`:               `invalid reference {"a":1}` + expectedString,
		"{\"reference\":\"f\xfcr\"}":           `invalid reference "f\xfcr"` + expectedString,
		`{"payees":{"to":"us.b"}}`:             `invalid payees {"to":"us.b"}: expected an array`,
		`{"payees":[{},"us.b"]}`:               `invalid payees[1] "us.b": expected an object`,
		`{"payees":[{"to":5}]}`:                `invalid payees[0].to 5` + expectedString,
		`{"local_only":"true"}`:                `invalid local_only "true": expected true or false`,
		`{"local_only":true,"localOnly":true}`: `duplicate field "localOnly": expected it at most once`,
		`[]`:                                   `invalid request body []: expected a JSON object`,
		`null`:                                 `invalid request body null: expected a JSON object`,
		`id=us.k`:                              `invalid request body: line 1, column 1: unexpected "id=us.k", expected one JSON object`,
		`{} {}`:                                `invalid request body: line 1, column 4: unexpected "{}", expected one JSON object`,
		`{"id":`:                               `invalid request body: line 1, column 7: the text ends, expected a complete JSON object`,
	} {
		assertMessage(expected, transferRoute, body)
	}
	assertMessage(`invalid duration_seconds -1`+expectedCount, "POST /v1/accounts/us.a/placement-hints", `{"duration_seconds":-1}`)
	assertMessage(`invalid timeout {"seconds":1}: expected a string of seconds, such as "600s"`,
		"POST /v1/accounts/us.a/holds", `{"timeout":{"seconds":1}}`)
	assertMessage(`invalid Consistency-Token "a+b/": token has an unknown format, expected the consistency_token of a response`,
		accountRoute, "", tokenHeader, "a+b/")
	require.Nil(t, backend.getLastRequest())
}
