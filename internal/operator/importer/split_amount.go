package importer

import (
	"encoding/csv"
	"fmt"
	"regexp"
)

var (
	digitGroupPattern = regexp.MustCompile(`^\d{3}(\.\d+)?$`)
	decimalsPattern   = regexp.MustCompile(`^\d{1,2}$`)
)

// splitAmountDetector finds an unquoted "1,250" or "12,50" in a row that omits its empty last cell, and so has as many cells as the header.
//
// Such a row is ambiguous, unless another row proves that the next column holds groups of three digits: it has one after an
// amount that cannot be a leading group. Any amount can precede a decimal comma, so nothing proves that.
type splitAmountDetector struct {
	// firstErrors has a key for each column in which a group of three digits followed the amount. Its value is the first
	// ambiguous row, or nil after a proof.
	firstErrors map[string]*RowError
	// firstDecimalError is the first row whose amount may have a decimal comma.
	firstDecimalError *RowError
}

// observeRow takes the cells of a valid row, which are the last record of records.
func (d *splitAmountDetector) observeRow(records *csv.Reader, h *header, line int, cells []string) {
	index := h.cellIndexes[balanceColumn]
	if records.Comma != ',' || index+1 == len(cells) {
		return
	}
	// The column frozen rejects all decimals but 0 and 1.
	hasDecimals := d.firstDecimalError == nil && index+1 != h.cellIndexes[frozenColumn] && decimalsPattern.MatchString(cells[index+1])
	if !hasDecimals && !digitGroupPattern.MatchString(cells[index+1]) {
		return
	}
	if d.firstErrors == nil {
		d.firstErrors = map[string]*RowError{}
	}
	amount, nextName := cells[index], h.names[index+1]
	_, amountOffset := records.FieldPos(index)
	_, nextOffset := records.FieldPos(index + 1)
	// Quotes around the amount, or a space after the comma, increase the distance.
	isAdjacent := nextOffset-amountOffset == len(amount)+1
	newError := func() *RowError {
		return &RowError{line, index + 1, fmt.Errorf(
			"%s,%s is either one amount, or the opening_balance %[1]s and the column %[3]q; remove the comma, quote %[1]q, or pass --expect-total",
			amount, cells[index+1], nextName)}
	}
	switch _, isKnown := d.firstErrors[nextName]; {
	case hasDecimals:
		if isAdjacent {
			d.firstDecimalError = newError()
		}
	case !isAdjacent || len(amount) > 3 || amount[0] == '0':
		d.firstErrors[nextName] = nil
	case !isKnown:
		d.firstErrors[nextName] = newError()
	}
}

// listErrors returns the ambiguous rows, once all rows have been observed.
func (d *splitAmountDetector) listErrors() (errs []*RowError) {
	if d.firstDecimalError != nil {
		errs = append(errs, d.firstDecimalError)
	}
	for _, err := range d.firstErrors {
		if err != nil {
			errs = append(errs, err)
		}
	}
	return errs
}
