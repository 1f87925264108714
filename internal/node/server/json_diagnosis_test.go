package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestEveryFieldOfAJSONRouteHasAValueForm(t *testing.T) {
	var requireForms func(message protoreflect.MessageDescriptor)
	requireForms = func(message protoreflect.MessageDescriptor) {
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			if _, found := findValueForm(field); !found {
				require.NotNil(t, field.Message(), "valueForms lacks the type of %s", field.FullName())
				requireForms(field.Message())
			}
		}
	}
	methods := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger").Methods()
	for index := range methods.Len() {
		if method := methods.Get(index); proto.HasExtension(method.Options(), annotations.E_Http) {
			requireForms(method.Input())
		}
	}
}

func FuzzEveryRejectedBodyIsDiagnosed(f *testing.F) {
	f.Add(`{"id":"us.k","payees":[{"to":"us.b","amount":"1"},null],"metadata":{"a":"b"},"localOnly":true}`)
	f.Add(` {"timeout":"1.5s", "amount":1e3, "reference":null, "reference":"\ud800"} `)
	f.Fuzz(func(t *testing.T, body string) {
		for _, message := range []proto.Message{
			new(pb.TransferRequest), new(pb.CreateHoldRequest), new(pb.PlacementHint), new(pb.BatchGetAccountsRequest),
		} {
			require.NotErrorIs(t, unmarshalStrict([]byte(body), message), errUndiagnosedBody)
		}
	})
}
