package statementcsv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestPagesShareOneHeaderAndOneRowPerBalance(t *testing.T) {
	var output strings.Builder
	writer := NewWriter(&output)
	writePage := func(entry *pb.Entry, nextPageToken string) {
		require.NoError(t, writer.WritePage(&pb.Statement{
			Currency: "USD", OpeningBalance: "100", ClosingBalance: "75", Final: true, EndTime: &timestamppb.Timestamp{Seconds: 60},
			Entries: []*pb.Entry{entry}, NextPageToken: nextPageToken,
		}))
	}
	writePage(&pb.Entry{Kind: pb.PaymentKind_deposit, PaymentId: "us.1", Amount: 5, Balance: new("105"), Reference: "=1,2", DuplicateOf: new("eu.1")}, "next")
	writePage(&pb.Entry{
		Kind: pb.PaymentKind_transfer, PaymentId: "us.2", Amount: -30, Balance: new("75"),
		Payees: []*pb.Payee{{To: "eu.a"}, {To: "eu.b"}}, Metadata: map[string]string{"order": "7"},
	}, "")
	require.Equal(t, byteOrderMark+`time,kind,payment_id,counterparty,related_id,reference,metadata,currency,amount,balance,final,duplicate_of
1970-01-01T00:00:00Z,opening_balance,,,,,,USD,,100,true,
1970-01-01T00:00:00Z,deposit,us.1,,,"'=1,2",,USD,5,105,true,eu.1
1970-01-01T00:00:00Z,transfer,us.2,eu.a eu.b,,,"{""order"":""7""}",USD,-30,75,true,
1970-01-01T00:01:00Z,closing_balance,,,,,,USD,,75,true,
`, output.String())
}
