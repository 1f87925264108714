package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/money"
)

const (
	// maxTitleLines is how many lines may precede the header.
	maxTitleLines = 100
	maxLineSize   = 64 << 10
	delimiters    = ",;\t|"
)

// The required columns, as indexes into columnNames.
const (
	idColumn = iota
	currencyColumn
	balanceColumn
)

var columnNames = [...]string{"id", "currency", "opening_balance"}

// Row is one account of a file.
type Row struct {
	Line           int
	ID, Currency   string
	OpeningBalance int64
}

// RowError is a defect of one row. Reading can continue after it.
type RowError struct {
	// Line and Column count from 1. Column counts cells, as a spreadsheet does.
	Line, Column int
	Err          error
}

func (e *RowError) Error() string {
	return fmt.Sprintf("line %d, column %d: %v", e.Line, e.Column, e.Err)
}
func (e *RowError) Unwrap() error { return e.Err }

// Reader reads accounts from delimited text as spreadsheets save it. It takes the delimiter and the column order from
// the header, skips title lines and empty rows, and never guesses at a value.
type Reader struct {
	records *csv.Reader
	regions []string
	header  []string
	// headerLine is the line of the header, where records starts.
	headerLine int
	// positions is indexed like columnNames.
	positions [len(columnNames)]int
}

// NewReader finds the header of input, which is UTF-8 unless a byte order mark says otherwise. An ID must start with
// one of regions.
func NewReader(input io.Reader, regions []string) (*Reader, error) {
	lines := bufio.NewScanner(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, maxLineSize), maxLineSize)
	lines.Split(splitLines)
	r := &Reader{regions: regions}
	failure := errors.New("found no header")
	for r.headerLine = 1; r.headerLine <= maxTitleLines+1 && lines.Scan(); r.headerLine++ {
		for _, delimiter := range delimiters {
			r.header, _ = newCSVReader(strings.NewReader(lines.Text()), delimiter).Read()
			matchCount, err := r.locateColumns()
			if err == nil {
				r.records = newCSVReader(&lineReader{lines: lines}, delimiter)
				return r, nil
			}
			if matchCount >= len(columnNames)-1 {
				failure = fmt.Errorf("line %d: %w", r.headerLine, err)
			}
		}
	}
	if err := lines.Err(); err != nil {
		failure = fmt.Errorf("line %d: %w", r.headerLine, err)
	}
	return nil, fmt.Errorf("%w; expected a CSV file with the columns %s", failure, strings.Join(columnNames[:], ", "))
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	records := csv.NewReader(input)
	// Trimming would swallow the tab before an empty cell.
	records.Comma, records.FieldsPerRecord, records.ReuseRecord, records.TrimLeadingSpace = delimiter, -1, true, delimiter != '\t'
	return records
}

// splitLines is bufio.ScanLines, except that a lone carriage return also ends a line.
func splitLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 && end+1 < len(data) && data[end] == '\r' && data[end+1] != '\n' {
		return end + 1, data[:end], nil
	}
	return bufio.ScanLines(data, atEOF)
}

// lineReader joins a scanner's lines with line feeds.
type lineReader struct {
	lines   *bufio.Scanner
	pending bytes.Buffer
}

func (r *lineReader) Read(buffer []byte) (int, error) {
	for r.pending.Len() < len(buffer) && r.lines.Scan() {
		r.pending.Write(r.lines.Bytes())
		r.pending.WriteByte('\n')
	}
	if r.pending.Len() == 0 && r.lines.Err() != nil {
		return 0, r.lines.Err()
	}
	return r.pending.Read(buffer)
}

// normalizeName makes "Opening Balance", "opening-balance" and "openingBalance" equal.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// locateColumns sets positions from header, and returns how many of the required columns it has.
func (r *Reader) locateColumns() (matchCount int, err error) {
	for column, name := range columnNames {
		isMatch := func(cell string) bool { return normalizeName(cell) == normalizeName(name) }
		position := slices.IndexFunc(r.header, isMatch)
		if r.positions[column] = position; position < 0 {
			err = fmt.Errorf("the header has no column %q", name)
			continue
		}
		if matchCount++; slices.ContainsFunc(r.header[position+1:], isMatch) {
			err = fmt.Errorf("the header has the column %q twice", name)
		}
	}
	return matchCount, err
}

// ListIgnoredColumns returns the names of the header's other columns.
func (r *Reader) ListIgnoredColumns() (names []string) {
	for position, name := range r.header {
		if !slices.Contains(r.positions[:], position) && !isBlank(name) {
			names = append(names, name)
		}
	}
	return names
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

// ReadRow returns the next account, a *RowError, io.EOF, or an error after which the file cannot be read on.
func (r *Reader) ReadRow() (Row, error) {
	for {
		cells, err := r.records.Read()
		if parseError, found := errors.AsType[*csv.ParseError](err); found {
			return Row{}, &RowError{r.headerLine + parseError.StartLine, len(cells) + 1, parseError.Err}
		}
		if errors.Is(err, bufio.ErrTooLong) {
			return Row{}, fmt.Errorf("a line exceeds the limit of %d bytes", maxLineSize)
		}
		if err != nil {
			return Row{}, err
		}
		if slices.ContainsFunc(cells, func(cell string) bool { return !isBlank(cell) }) && !slices.Equal(cells, r.header) {
			line, _ := r.records.FieldPos(0)
			return r.parseRow(r.headerLine+line, cells)
		}
	}
}

func (r *Reader) parseRow(line int, cells []string) (row Row, err error) {
	var values [len(columnNames)]string
	for column, position := range r.positions {
		if position >= len(cells) {
			return row, &RowError{line, position + 1, fmt.Errorf("the row ends before its %s", columnNames[column])}
		}
		values[column] = strings.TrimSpace(cells[position])
	}
	// An unquoted "1,250" would otherwise open the account with 1.
	for position, cell := range cells {
		if !isBlank(cell) && (position >= len(r.header) || (position > r.positions[balanceColumn] && isBlank(r.header[position]))) {
			return row, &RowError{line, position + 1, fmt.Errorf(
				"%q is in a column without a header; amounts are whole numbers of minor units without separators", cell)}
		}
	}
	row = Row{Line: line, ID: values[idColumn], Currency: strings.ToUpper(values[currencyColumn])}
	if err := r.validateID(row.ID); err != nil {
		return row, r.newCellError(line, idColumn, fmt.Errorf("id is %q: %w", row.ID, err))
	}
	if !money.IsCurrencyCode(row.Currency) {
		return row, r.newCellError(line, currencyColumn,
			fmt.Errorf("currency is %q, expected three letters such as USD", values[currencyColumn]))
	}
	if values[balanceColumn] != "" {
		if row.OpeningBalance, err = money.ParseAmount(columnNames[balanceColumn], values[balanceColumn], 0); err != nil {
			return row, r.newCellError(line, balanceColumn, err)
		}
	}
	return row, nil
}

func (r *Reader) validateID(id string) error {
	region, name := ids.Split(id)
	if err := ids.ValidateName(name); err != nil {
		return err
	}
	if !slices.Contains(r.regions, region) {
		return fmt.Errorf("unknown region prefix, expected one of %s", strings.Join(r.regions, ", "))
	}
	return nil
}

func (r *Reader) newCellError(line, column int, err error) *RowError {
	return &RowError{line, r.positions[column] + 1, err}
}
