package main

import (
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"strings"
	"text/tabwriter"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
)

// apiJSON makes encoding/json write a message as the HTTP API does.
type apiJSON struct{ proto.Message }

func (m apiJSON) MarshalJSON() ([]byte, error) { return server.MarshalJSON(m.Message) }

// outputTable is a header row followed by data rows.
type outputTable [][]string

func (t *outputTable) addRow(cells ...any) {
	row := make([]string, len(cells))
	for index, cell := range cells {
		if row[index] = fmt.Sprint(cell); row[index] == "" {
			row[index] = "-"
		}
	}
	*t = append(*t, row)
}

// printOutput prints document under --json, and otherwise the tables that have data rows.
func (f *apiFlags) printOutput(output io.Writer, document any, tables ...outputTable) error {
	if f.asJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(document)
	}
	var text strings.Builder
	for index, table := range tables {
		if index > 0 {
			if len(table) < 2 {
				continue
			}
			text.WriteString("\n")
		}
		for _, row := range table {
			text.WriteString(strings.Join(row, "\t") + "\n")
		}
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(writer, text.String()); err != nil {
		return err
	}
	return writer.Flush()
}

// collectItems returns the items of a listing, up to its first error.
func collectItems[Item any](listing iter.Seq2[Item, error]) (items []Item, _ error) {
	for item, err := range listing {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

func formatReason(reason pb.Reason) string {
	if reason == pb.Reason_none {
		return ""
	}
	return reason.String()
}

func formatTimestamp(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return ""
	}
	return timestamp.AsTime().Format("2006-01-02T15:04:05.000Z")
}

// formatTokenNames takes a payment or an entry.
func formatTokenNames(write interface {
	GetTokenName() string
	GetReplayTokenName() string
},
) string {
	if replayer := write.GetReplayTokenName(); replayer != "" {
		return fmt.Sprintf("%q, replayed by %s", write.GetTokenName(), replayer)
	}
	return write.GetTokenName()
}

func formatPayees(payees []*pb.Payee) string {
	parts := make([]string, len(payees))
	for index, payee := range payees {
		parts[index] = fmt.Sprintf("%s=%d", payee.GetTo(), payee.GetAmount())
	}
	return strings.Join(parts, " ")
}
