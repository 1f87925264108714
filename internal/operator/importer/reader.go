package importer

import (
	"bytes"
	"cmp"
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
	quoteAdvice   = "enclose the cell in quotes, and double each quote in it"
)

// Schema defines which files are valid.
type Schema struct {
	// Regions are the valid prefixes of an ID.
	Regions []string
	// IgnoredColumns are not read, even if they have the name of an imported column. Any other unknown column is an error.
	IgnoredColumns []string
	// AllowedCurrencies are valid in addition to the codes of ISO 4217.
	AllowedCurrencies []string
}

// Reader reads accounts from delimited text as spreadsheets save it, or from several such files concatenated. It takes
// the delimiter and the column order from each header, skips title lines and empty rows, and never guesses at a value.
type Reader struct {
	schema Schema

	lines   *lineScanner
	section *sectionReader
	records *csv.Reader
	// recordsOffset is the number of lines that precede the first line of records.
	recordsOffset int
	header        *header

	splitAmounts splitAmountDetector
}

// NewReader finds the first header of input.
func NewReader(input io.Reader, schema Schema) (*Reader, error) {
	r := &Reader{schema: schema, lines: newLineScanner(input), section: &sectionReader{}}
	err := r.startSection()
	if errors.Is(err, io.EOF) {
		err = newHeaderError(errors.New("found no header"))
	}
	return r, err
}

func newHeaderError(cause error) error {
	return fmt.Errorf("%w; expected a CSV file with the columns %s", cause, strings.Join(columnNames[:requiredColumnCount], ", "))
}

// preambleLine is a line that is not blank, above the first row of a section.
type preambleLine struct {
	// offset is the line's index in the text of the preamble.
	number, offset int
}

// startSection reads up to the next header. It returns io.EOF if only blank lines are left.
func (r *Reader) startSection() error {
	var failure, markError error
	markLine := r.section.markLine
	var preamble []byte
	// openQuoteLines may each start a record that continues on a later line, or be a title with a stray quote.
	var openQuoteLines []preambleLine
	for lineCount := 0; lineCount <= maxTitleLines; {
		text, err := r.lines.readLine()
		if errors.Is(err, io.EOF) && failure != nil {
			break
		} else if err != nil {
			return err
		}
		if text = bytes.ReplaceAll(text, byteOrderMark, nil); isBlank(string(text)) {
			continue
		}
		line := preambleLine{r.lines.lineNumber, len(preamble)}
		preamble = append(append(preamble, text...), '\n')
		if line.number == markLine {
			markError = fmt.Errorf("line %d has a byte order mark (U+FEFF) before %.20q, which is no header; "+
				"delete the mark, or start a new line there if another file begins", line.number, text)
		}
		if lineCount++; failure == nil {
			failure = fmt.Errorf("found no header from line %d on", line.number)
		}
		for _, start := range append(openQuoteLines, line) {
			switch isHeader, err := r.tryHeader(preamble[start.offset:], start.number, &failure); {
			case isHeader && start.number == markLine:
				return err
			case isHeader || err != nil:
				return cmp.Or(markError, err)
			}
		}
		if bytes.Count(text, []byte{'"'})%2 == 1 {
			openQuoteLines = append(openQuoteLines, line)
		}
	}
	return cmp.Or(markError, newHeaderError(failure))
}

// tryHeader starts a section if text, which begins on the line lineNumber, starts with a valid header. It returns an
// error if text cannot be skipped as a title. If text may be a title or a defective header, it stores the defect in failure.
func (r *Reader) tryHeader(text []byte, lineNumber int, failure *error) (isHeader bool, err error) {
	for _, delimiter := range delimiters {
		cells, syntaxError := newCSVReader(bytes.NewReader(text), delimiter).Read()
		switch parsed, matchCount, err := parseHeader(cells, r.schema.IgnoredColumns); {
		case matchCount == requiredColumnCount && syntaxError == nil && err != nil:
			return true, fmt.Errorf("line %d: %w", lineNumber, err)
		case matchCount == requiredColumnCount && syntaxError == nil:
			r.header, r.section = parsed, &sectionReader{lines: r.lines, quotedLines: map[int]quotedLine{}, firstKeptLine: r.lines.lineNumber}
			r.records, r.recordsOffset = newCSVReader(r.section, delimiter), r.lines.lineNumber
			return true, nil
		case matchCount >= requiredColumnCount-1 && syntaxError != nil:
			*failure = fmt.Errorf("line %d: the header is not valid CSV (%s)", lineNumber, quoteAdvice)
		case matchCount == requiredColumnCount-1:
			*failure = fmt.Errorf("line %d: %w", lineNumber, err)
		case r.isAccountRow(cells):
			return false, newHeaderError(fmt.Errorf("%w, before the account on line %d", *failure, lineNumber))
		}
	}
	return false, nil
}

// isAccountRow reports whether skipping cells as a title could drop an account.
func (r *Reader) isAccountRow(cells []string) bool {
	return len(cells) >= requiredColumnCount && slices.ContainsFunc(cells, func(cell string) bool {
		return validateID(strings.ToLower(strings.TrimSpace(cell)), r.schema.Regions) == nil
	})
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
		r.section.dropLinesBefore(r.getCellLine(0))
		row, rowError := r.header.parseRow(r.getCellLine(0), cells, &r.schema)
		if rowError == nil {
			r.splitAmounts.observeRow(r.records, r.header, row.Line, cells)
			err := r.keepQuotedText(&row, cells)
			return row, cmp.Or(err, r.checkLastCell(cells))
		}
		parsed, matchCount, err := parseHeader(cells, r.schema.IgnoredColumns)
		if matchCount < requiredColumnCount {
			return Row{}, rowError
		} else if err != nil {
			return Row{}, fmt.Errorf("line %d: %w", r.getCellLine(0), err)
		}
		r.header = parsed
	}
}

// readCells returns the next record that is not blank.
func (r *Reader) readCells() ([]string, error) {
	for {
		cells, err := r.records.Read()
		if parseError, found := errors.AsType[*csv.ParseError](err); found {
			return nil, &RowError{r.recordsOffset + parseError.StartLine, len(cells) + 1,
				fmt.Errorf("%w; %s", parseError.Err, quoteAdvice)}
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

// checkLastCell takes a valid row. If that has no line break, and its last cell may be truncated, only control totals can decide an amount,
// and nothing any other value. A closing quote ends a cell as a line break does.
func (r *Reader) checkLastCell(cells []string) error {
	last := len(cells) - 1
	line := r.getCellLine(last)
	if !r.lines.isUnterminated(line) {
		return nil
	}
	switch {
	case r.lines.endsWithQuote || !r.header.mayBeTruncated(last, cells[last]):
		r.lines.removeUnterminated(line)
	case last != r.header.cellIndexes[balanceColumn]:
		return &RowError{line, last + 1, fmt.Errorf(
			"%s is %q and has no line break, so it may be truncated, which no total detects; if it is complete, add the line break",
			r.header.names[last], cells[last])}
	}
	return nil
}
