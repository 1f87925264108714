package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	// maxTitleLines is how many lines that are not blank may precede a header.
	maxTitleLines = 100
	delimiters    = ",;\t|"
)

// Reader reads accounts from delimited text as spreadsheets save it, or from several such files concatenated. It takes
// the delimiter and the column order from each header, skips title lines and empty rows, and never guesses at a value.
type Reader struct {
	regions, ignoredColumns []string

	lines   *lineScanner
	section *sectionReader
	records *csv.Reader
	// recordsOffset is the number of lines that precede the first line of records.
	recordsOffset int
	header        *header

	// unknownColumns lists the columns that were ignored, although ignoredColumns lacks them.
	unknownColumns []string
	// unterminatedBalanceLine is the last line that ended in an opening_balance without a line break, or 0.
	unterminatedBalanceLine int
	splitAmounts            splitAmountDetector
}

// NewReader finds the first header of input. An ID must start with one of regions. Columns in ignoredColumns are not read.
func NewReader(input io.Reader, regions, ignoredColumns []string) (*Reader, error) {
	r := &Reader{regions: regions, ignoredColumns: ignoredColumns, lines: newLineScanner(input)}
	err := r.startSection()
	if errors.Is(err, io.EOF) {
		err = newHeaderError(errors.New("found no header"))
	}
	return r, err
}

func newHeaderError(cause error) error {
	return fmt.Errorf("%w; expected a CSV file with the columns %s", cause, strings.Join(columnNames[:requiredColumnCount], ", "))
}

// startSection reads up to the next header. It returns io.EOF if only blank lines are left.
func (r *Reader) startSection() error {
	var failure error
	for titleCount := 0; titleCount <= maxTitleLines; {
		line, err := r.lines.readLine()
		if errors.Is(err, io.EOF) && failure != nil {
			break
		} else if err != nil {
			return err
		}
		if line = bytes.ReplaceAll(line, byteOrderMark, nil); isBlank(string(line)) {
			continue
		}
		if titleCount++; failure == nil {
			failure = fmt.Errorf("found no header from line %d on", r.lines.lineNumber)
		}
		for _, delimiter := range delimiters {
			// A line that is not valid CSV is a title, or has another delimiter.
			cells, _ := newCSVReader(bytes.NewReader(line), delimiter).Read()
			switch parsed, matchCount, err := parseHeader(cells, r.ignoredColumns); {
			case err == nil:
				r.section = &sectionReader{lines: r.lines}
				r.records, r.recordsOffset = newCSVReader(r.section, delimiter), r.lines.lineNumber
				r.setHeader(parsed)
				return nil
			case matchCount == requiredColumnCount:
				return fmt.Errorf("line %d: %w", r.lines.lineNumber, err)
			case matchCount == requiredColumnCount-1:
				failure = fmt.Errorf("line %d: %w", r.lines.lineNumber, err)
			case r.isAccountRow(cells):
				return newHeaderError(fmt.Errorf("%w, before the account on line %d", failure, r.lines.lineNumber))
			}
		}
	}
	return newHeaderError(failure)
}

// isAccountRow reports whether skipping cells as a title could drop an account.
func (r *Reader) isAccountRow(cells []string) bool {
	return len(cells) >= requiredColumnCount &&
		slices.ContainsFunc(cells, func(cell string) bool { return validateID(strings.TrimSpace(cell), r.regions) == nil })
}

func (r *Reader) setHeader(parsed *header) {
	r.header = parsed
	for _, name := range parsed.listUnknownColumns() {
		if !slices.Contains(r.unknownColumns, name) {
			r.unknownColumns = append(r.unknownColumns, name)
		}
	}
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	records := csv.NewReader(input)
	// Trimming would swallow the tab before an empty cell.
	records.Comma, records.FieldsPerRecord, records.ReuseRecord, records.TrimLeadingSpace = delimiter, -1, true, delimiter != '\t'
	return records
}

// ReadRow returns the next account, a *RowError, io.EOF, or an error after which the file cannot be read on.
func (r *Reader) ReadRow() (Row, error) {
	for {
		cells, err := r.readCells()
		if err != nil {
			return Row{}, err
		}
		row, rowError := r.header.parseRow(r.getCellLine(0), cells, r.regions)
		if rowError == nil {
			r.splitAmounts.observeRow(r.records, r.header, row.Line, cells)
			return row, r.checkLastCell(cells)
		}
		parsed, matchCount, err := parseHeader(cells, r.ignoredColumns)
		if matchCount < requiredColumnCount {
			return Row{}, rowError
		} else if err != nil {
			return Row{}, fmt.Errorf("line %d: %w", r.getCellLine(0), err)
		}
		r.setHeader(parsed)
	}
}

// readCells returns the next record that is not blank.
func (r *Reader) readCells() ([]string, error) {
	for {
		cells, err := r.records.Read()
		if parseError, found := errors.AsType[*csv.ParseError](err); found {
			return nil, &RowError{r.recordsOffset + parseError.StartLine, len(cells) + 1,
				fmt.Errorf("%w; enclose the cell in quotes, and double each quote in it", parseError.Err)}
		}
		if errors.Is(err, io.EOF) {
			err = r.startSection()
		}
		if err != nil || slices.ContainsFunc(cells, func(cell string) bool { return !isBlank(cell) }) {
			return cells, err
		}
	}
}

func (r *Reader) getCellLine(index int) int {
	line, _ := r.records.FieldPos(index)
	return r.recordsOffset + line
}

// checkLastCell handles a row without a line break, whose last cell may be truncated.
func (r *Reader) checkLastCell(cells []string) error {
	last := len(cells) - 1
	switch line := r.getCellLine(last); {
	case line != r.section.unterminatedLine:
	case last == r.header.cellIndexes[balanceColumn]:
		r.unterminatedBalanceLine = line
	case last == r.header.cellIndexes[frozenColumn] && isBlank(cells[last]):
		return &RowError{line, last + 1, errors.New("frozen is empty and has no line break, so the file may be truncated; write true or false")}
	}
	return nil
}
