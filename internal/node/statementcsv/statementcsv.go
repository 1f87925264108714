// Package statementcsv writes a statement as CSV, for the JSON API and the command line.
package statementcsv

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/spreadsheet"
)

// byteOrderMark makes spreadsheets read the file as UTF-8.
const byteOrderMark = "\uFEFF"

var header = []string{
	"time", "kind", "payment_id", "counterparty", "related_id", "reference", "metadata", "currency", "amount", "balance", "final", "duplicate_of",
}

// Writer writes a header, a row with the opening balance, one row per entry, and a row with the closing balance.
type Writer struct {
	output    io.Writer
	isStarted bool
}

// NewWriter returns a Writer for one statement.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// WritePage writes the statement's next page.
func (w *Writer) WritePage(page *pb.Statement) error {
	final := strconv.FormatBool(page.GetFinal())
	newBalanceRow := func(at *timestamppb.Timestamp, kind, balance string) []string {
		return []string{formatTime(at), kind, "", "", "", "", "", page.GetCurrency(), "", balance, final, ""}
	}
	var rows [][]string
	if !w.isStarted {
		if _, err := io.WriteString(w.output, byteOrderMark); err != nil {
			return err
		}
		w.isStarted, rows = true, [][]string{header, newBalanceRow(page.GetStartTime(), "opening_balance", page.GetOpeningBalance())}
	}
	for _, entry := range page.GetEntries() {
		var metadata []byte
		if len(entry.GetMetadata()) > 0 {
			// Encoding a map of strings cannot fail.
			metadata, _ = json.Marshal(entry.GetMetadata())
		}
		rows = append(rows, []string{
			formatTime(entry.GetTime()), entry.GetKind().String(), entry.GetPaymentId(), formatCounterparties(entry), entry.GetRelatedId(),
			spreadsheet.ProtectText(entry.GetReference()), string(metadata), page.GetCurrency(), strconv.FormatInt(entry.GetAmount(), 10),
			entry.GetBalance(), final, entry.GetDuplicateOf(),
		})
	}
	if page.GetNextPageToken() == "" {
		rows = append(rows, newBalanceRow(page.GetEndTime(), "closing_balance", page.GetClosingBalance()))
	}
	return csv.NewWriter(w.output).WriteAll(rows)
}

func formatTime(at *timestamppb.Timestamp) string { return at.AsTime().Format(time.RFC3339Nano) }

func formatCounterparties(entry *pb.Entry) string {
	if entry.GetCounterparty() != "" {
		return entry.GetCounterparty()
	}
	payeeIDs := make([]string, len(entry.GetPayees()))
	for index, payee := range entry.GetPayees() {
		payeeIDs[index] = payee.GetTo()
	}
	return strings.Join(payeeIDs, " ")
}
