package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
)

func TestPagesOfTheLargestEntriesFitTheDefaultReceiveLimit(t *testing.T) {
	t.Parallel()
	const receiveLimit, region, transferCount, amount = 4 << 20, "sixteen-letter-1", server.MaxPageSize, 1 << 46
	f := startAPIFixture(t, region, "eu")
	formatID := func(index int) string { return fmt.Sprintf("%s.%064d", region, index) }
	payer, metadata := formatID(server.MaxPayees), map[string]string{}
	f.confirmWrites(0, fmt.Sprintf(`create_account {id: %q currency: "USD"}`, payer),
		fmt.Sprintf(`deposit {account_id: %q id: "%s.d" amount: %d}`, payer, region, transferCount*server.MaxPayees*amount))
	var payees []*pb.Payee
	for index := range server.MaxPayees {
		f.confirmWrites(0, fmt.Sprintf(`create_account {id: %q currency: "USD"}`, formatID(index)))
		payees = append(payees, &pb.Payee{To: formatID(index), Amount: amount})
	}
	for index := range server.MaxMetadataEntries {
		metadata[fmt.Sprintf("%02d", index)] = strings.Repeat("v", server.MaxMetadataSize/server.MaxMetadataEntries-2)
	}
	var transfers []*pb.Operation
	for index := range transferCount {
		transfers = append(transfers, &pb.Operation{Request: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{
			AccountId: payer, Id: formatID(100 + index), Payees: payees, Reference: strings.Repeat("r", server.MaxReferenceSize), Metadata: metadata,
		}}})
	}
	for chunk := range slices.Chunk(transfers, 50) {
		f.confirmOperations(0, chunk...)
	}

	requireAllPages := func(readPage func(token string) (size int, paymentIDs []string, next string)) {
		var listedIDs []string
		for token, isFirst := "", true; isFirst || token != ""; isFirst = false {
			size, paymentIDs, next := readPage(token)
			require.Less(t, size, receiveLimit)
			listedIDs, token = append(listedIDs, paymentIDs...), next
		}
		require.Len(t, listedIDs, 2+transferCount)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(listedIDs))), len(listedIDs))
	}
	listIDs := func(entries []*pb.Entry) (paymentIDs []string) {
		for _, entry := range entries {
			paymentIDs = append(paymentIDs, entry.GetPaymentId())
		}
		return paymentIDs
	}
	requireAllPages(func(token string) (int, []string, string) {
		request := &pb.ListEntriesRequest{AccountId: payer, PageSize: server.MaxPageSize, PageToken: token}
		page := executeRead(f, 0, request, (*server.Converter).ConvertListEntries, (*server.Converter).RenderEntries)
		return page.SizeVT(), listIDs(page.GetEntries()), page.GetNextPageToken()
	})
	var balance int64
	requireAllPages(func(token string) (int, []string, string) {
		request := &pb.GetStatementRequest{AccountId: payer, PageSize: server.MaxPageSize, PageToken: token}
		page := executeRead(f, 0, request, (*server.Converter).ConvertGetStatement, (*server.Converter).RenderStatement)
		for _, entry := range page.GetEntries() {
			balance += entry.GetAmount()
			require.Equal(t, fmt.Sprint(balance), entry.GetBalance())
		}
		return page.SizeVT(), listIDs(page.GetEntries()), page.GetNextPageToken()
	})
	requireAllPages(func(cursor string) (size int, paymentIDs []string, next string) {
		request := &pb.ListChangesRequest{PageSize: server.MaxFeedPageSize, Cursor: cursor}
		page := executeRead(f, 0, request, (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges)
		for _, change := range page.GetChanges() {
			if change.GetAccountId() == payer {
				paymentIDs = append(paymentIDs, change.GetId())
			}
		}
		if page.GetHasMore() {
			next = page.GetNextCursor()
		}
		return page.SizeVT(), paymentIDs, next
	})
}
