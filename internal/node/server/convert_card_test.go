package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestInvalidCardAndHistoryRequestsNameTheField(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: new(wire.Response)}, nil)
	const account, hold = "/v1/accounts/us.a", `{"id":"us.k","to":"us.b","amount":1,`
	var manyKeys []string
	for index := range MaxMetadataEntries + 1 {
		manyKeys = append(manyKeys, fmt.Sprintf(`"k%d":""`, index))
	}
	for _, test := range []struct{ route, body, expected string }{
		{"POST " + account + "/holds", hold + `"timeout":"0s"}`, `timeout \"0s\"`},
		{"POST " + account + "/holds", hold + `"timeout":"315576000000s"}`, `timeout \"315576000000s\"`},
		{"POST " + account + "/holds", hold + `"timeout":"31622401s"}`, "at most 31622400s"},
		{"POST " + account + "/holds", `{"id":"us.k","to":"us.a","amount":1}`, "must differ from the payer"},
		{"POST " + account + "/holds", hold + `"reference":"` + strings.Repeat("x", MaxReferenceSize+1) + `"}`, "got 257 bytes"},
		{"POST " + account + "/holds", hold + `"metadata":{"":"v"}}`, "metadata key"},
		{"POST " + account + "/holds", hold + `"metadata":{"k":"` + strings.Repeat("x", MaxMetadataSize) + `"}}`, "metadata size 1025"},
		{"POST " + account + "/holds", hold + `"metadata":{` + strings.Join(manyKeys, ",") + `}}`, "metadata length 17"},
		{"POST " + account + "/holds/us.h/captures", `{"id":"us.k"}`, "amount 0"},
		{"POST " + account + "/holds/us.h/captures", `{"id":"eu.k","amount":1}`, "that region owns hold_id"},
		{"POST " + account + "/holds/us.h/captures", `{"id":"us.k","amount":9,"payees":[{"to":"us.b","amount":1}]}`, "expected 1, the sum over payees"},
		{"POST " + account + "/holds/us.h/captures", `{"id":"us.k","payees":[{"to":"us.a","amount":1}]}`, "payees[0]"},
		{"POST " + account + "/holds/us.h/adjustments", `{"id":"us.k"}`, "amount 0"},
		{"POST " + account + "/holds/us.h/adjustments", `{"id":"us.k","amount":1,"timeout":"0s"}`, "invalid timeout"},
		{"POST " + account + "/holds/us.h/adjustments", `{"id":"eu.k","amount":1}`, "that region owns hold_id"},
		{"POST " + account + "/holds/us.h/voids", `{"id":"us.h","allow_missing":true}`, "must differ from hold_id"},
		{"POST " + account + "/holds/us.h/voids", `{"id":"us.k","hold_id":"us.other"}`, "the path names hold"},
		{"POST " + account + "/refunds", `{"id":"us.k","payer":"us.b","payment_id":"eu.p","amount":1}`, "that region owns payment_id"},
		{"POST " + account + "/refunds", `{"id":"us.k","payer":"us.a","payment_id":"us.p","amount":1}`, "invalid payer"},
		{"POST " + account + "/freezes", `{}`, "invalid id"},
		{"POST " + account + "/unfreezes", `{"id":"us.u","freeze_id":""}`, "invalid freeze_id"},
		{"POST " + account + "/unfreezes", `{"id":"us.u","freeze_id":"mars.f"}`, "invalid freeze_id"},
		{"GET " + account + "/balance", "", "invalid time"},
		{"GET " + account + "/statement?start_time=2027-02-01T00:00:00Z&end_time=2027-01-01T00:00:00Z", "", "must be after start_time"},
		{"GET " + account + "/statement.csv?start_time=yesterday", "", "start_time"},
		{"GET " + account + "/statement?page_token=AAAAAAAAAAAAAAAAAAAA", "", "invalid page_token"},
		{"GET /v1/changes?cursor=x", "", "invalid cursor"},
		{"GET /v1/changes?page_size=10001", "", "page_size 10001"},
	} {
		httpStatus, body := f.sendHTTP(t, test.route, test.body)
		require.Equal(t, http.StatusBadRequest, httpStatus, "%s: %s", test.route, body)
		require.Contains(t, body, test.expected, test.route)
	}
}

// The stream's decoder does not check UTF-8, and a stored invalid string would fail every later JSON read of it.
func TestAnnotationMustBeUTF8(t *testing.T) {
	for _, source := range []*pb.DepositRequest{
		{Reference: "\xff"}, {Metadata: map[string]string{"\xff": ""}}, {Metadata: map[string]string{"k": "\xff"}},
	} {
		require.ErrorContains(t, convertAnnotation(source, new(wire.Request)), "UTF-8")
	}
}
