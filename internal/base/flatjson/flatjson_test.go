package flatjson

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	writeBody = `{"id":"us.k","status":"confirmed","reason":"","consistency_token":"AQEAAAAAAAAAABAAAAAA","cross_region":false,` +
		`"timestamp":"1798761600000000000","lifted_freeze_ids":[],"replicated_regions":[]}`
	accountBody = `{"id":"us.a","currency":"USD","balance":"1500","held":"0","available":"1500",` +
		`"rights":{"af":"100","ap":"200","eu":"300","sa":"400","us":"500"},"frozen":false,"reference":"","metadata":{},"freezes":[],"rights_regions":[],"placement_hints":[]}`
)

var supportedTransfers = []string{
	`{}`, `{"payees":[ ]}`, `{"id":"us.k","to":"eu.b","amount":"9223372036854775807"}`, `{"amount":0,"metadata":{"b":"<&>","":"{"}}`,
	"\t{ \"accountId\" : \"us.a\" ,\r\n\"local_only\": true }\n",
}

var declinedTransfers = []string{
	``, `{`, `{}{}`, `{"id":"a",}`, `{"id":"a","id":"a"}`, `{"local_only":true,"localOnly":true}`, `{"other":1}`, `{"id":null}`,
	`{"id":"\n"}`, `{"id":"é"}`, `{"amount":01}`, `{"amount":1e3}`, `{"amount":"1.0"}`, `{"amount":"1 "}`, `{"amount":""}`, `{"amount":-1}`,
	`{"amount":9223372036854775808}`, `{"local_only":truefalse}`, `{"local_only":}`, `{"metadata":{"a":"","a":""}}`, `{"payees":[{}]}`,
	`{"payees":[}`,
}

func TestOnlyFlatMessagesAreSupported(t *testing.T) {
	for _, body := range slices.Concat(supportedTransfers, declinedTransfers) {
		isSupported := DecodeMessage([]byte(body), new(pb.TransferRequest), protojson.UnmarshalOptions{})
		require.Equal(t, slices.Contains(supportedTransfers, body), isSupported, body)
	}
	for body, message := range map[string]proto.Message{writeBody: new(pb.WriteResponse), accountBody: new(pb.Account)} {
		require.True(t, DecodeMessage([]byte(body), message, protojson.UnmarshalOptions{DiscardUnknown: true}), body)
		encoded, isSupported := AppendMessage(nil, message)
		require.True(t, isSupported, body)
		require.Equal(t, strings.Replace(body, `"reason":""`, `"reason":"none"`, 1), string(encoded), "the body must have every field")
	}
}

func FuzzMatchesProtojson(f *testing.F) {
	for _, body := range slices.Concat(supportedTransfers, declinedTransfers, []string{writeBody, accountBody, `{"status":99}`, `{"regions":{}}`}) {
		f.Add([]byte(body), false)
		f.Add([]byte(body), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, discardsUnknown bool) {
		options := protojson.UnmarshalOptions{DiscardUnknown: discardsUnknown}
		for _, actual := range []proto.Message{new(pb.TransferRequest), new(pb.DepositRequest), new(pb.WriteResponse), new(pb.Account)} {
			expected := proto.Clone(actual)
			err := options.Unmarshal(data, expected)
			if DecodeMessage(data, actual, options) {
				require.NoError(t, err)
				require.True(t, proto.Equal(expected, actual), "expected: %v\nactual: %v", expected, actual)
			}
			if encoded, isSupported := AppendMessage(nil, expected); isSupported {
				reference, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(expected)
				require.NoError(t, err)
				var compact bytes.Buffer
				require.NoError(t, json.Compact(&compact, reference))
				require.Equal(t, compact.String(), string(encoded))
			}
		}
	})
}

func BenchmarkDecodeResponses(b *testing.B) {
	options := protojson.UnmarshalOptions{DiscardUnknown: true}
	for name, decode := range map[string]func([]byte, proto.Message) bool{
		"protojson": func(data []byte, message proto.Message) bool { return options.Unmarshal(data, message) == nil },
		"flatjson":  func(data []byte, message proto.Message) bool { return DecodeMessage(data, message, options) },
	} {
		b.Run(name, func(b *testing.B) {
			for write, account := []byte(writeBody), []byte(accountBody); b.Loop(); {
				require.True(b, decode(write, new(pb.WriteResponse)) && decode(account, new(pb.Account)))
			}
		})
	}
}
