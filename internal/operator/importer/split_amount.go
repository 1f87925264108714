package importer

import (
	"encoding/csv"
	"fmt"
	"regexp"
)

// digitGroupPattern matches what can follow a thousands separator or a decimal comma: a number, and any suffix without digits, such as
// padding, a sign or a currency.
var digitGroupPattern = regexp.MustCompile(`^\d+(\.\d+)?([eE][+-]?\d+)?\D*$`)

// splitAmountDetector finds an unquoted "1,250" or "12,50" in a row that omits its empty last cell, and so has as many cells as the header.
//
// Any amount can precede a decimal comma, and any number of digits can follow it, so no other row proves that they are a cell of their own.
type splitAmountDetector struct {
	// firstError is the first ambiguous row.
	firstError *RowError
}

// observeRow takes the cells of a valid row, which are the last record of records.
func (d *splitAmountDetector) observeRow(records *csv.Reader, h *header, line int, cells []string) {
	index := h.cellIndexes[balanceColumn]
	if records.Comma != ',' || index+1 == len(cells) || d.firstError != nil {
		return
	}
	// The column frozen rejects all decimals but 0 and 1.
	if index+1 == h.cellIndexes[frozenColumn] || !digitGroupPattern.MatchString(cells[index+1]) {
		return
	}
	amount := cells[index]
	_, amountOffset := records.FieldPos(index)
	_, nextOffset := records.FieldPos(index + 1)
	// Quotes around the amount, or a space after the comma, increase the distance.
	if nextOffset-amountOffset == len(amount)+1 {
		d.firstError = &RowError{line, index + 1, fmt.Errorf(
			"%s,%s is either one amount, or the opening_balance %[1]s and the column %[3]q; remove the comma, quote %[1]q, or pass --expect-total",
			amount, cells[index+1], h.names[index+1])}
	}
}
