package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
)

func TestQuotedTextIsKeptExactly(t *testing.T) {
	for _, text := range []string{"  0042", "a\u3000", " ", "1 High Street\r\nLondon", "a\rb\nc\r\n\r\n\"d\" "} {
		quoted := `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		for _, lineBreak := range []string{"\n", "\r\n", "\r"} {
			rows, err := readAll(strings.NewReader("Title" + lineBreak + "id,currency,opening_balance,reference,metadata.a,metadata.b" + lineBreak +
				strings.Repeat(`" us.a ",USD,1,`+quoted+", "+quoted+", unquoted "+lineBreak, 500)))
			require.NoError(t, err)
			require.Len(t, rows, 500)
			for _, row := range rows {
				require.Equal(t, []any{"us.a", text, map[string]string{"a": text, "b": "unquoted"}}, []any{row.ID, row.Reference, row.Metadata})
			}
		}
	}
	_, err := readAll(strings.NewReader(addColumn("reference") + `us.a,USD,1,"a` + strings.Repeat(" ", 256) + "\"\n"))
	require.ErrorContains(t, err, "line 2, column 4")
}

func TestRepeatedImportAcceptsTheTrimmedTextOfAnEarlierRelease(t *testing.T) {
	options, _ := newImportOptions(t, addColumn("reference")+"us.a,USD,1,\" a\r\nb\"\nus.b,USD,1,\" c\"\n")
	options.Endpoints = clienttest.StartNodes(t, "us", &clienttest.Node{Name: "us-1", HandleOperation: func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
		if operation.GetCreateAccount().GetReference() != "a\nb" {
			return clienttest.NewErrorResult(codes.AlreadyExists, "another body")
		}
		return clienttest.Confirm(batch, operation)
	}})
	result, err := Run(t.Context(), options)
	require.ErrorContains(t, err, `"us.b" was already opened`)
	require.NotContains(t, err.Error(), "us.a")
	require.Equal(t, 1, result.ConfirmedCount)
}
