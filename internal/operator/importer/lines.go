package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxLineSize = 64 << 10

var byteOrderMark = []byte("\uFEFF")

// lineScanner splits text at LF, CRLF or CR. The text is UTF-8, unless it starts with another byte order mark.
type lineScanner struct {
	scanner *bufio.Scanner
	// lineNumber is that of the last line returned, from 1.
	lineNumber int
	// lineBreak ends that line.
	lineBreak string
	// unterminatedLines has the numbers of the lines at which the input, or a file that is joined in it, ended without a line break.
	// Reader removes those that are complete.
	unterminatedLines []int
	// endsWithQuote describes the last of them.
	endsWithQuote bool
	// remainder, unless it is nil, is a suffix of the last line that readLine returns next.
	remainder []byte
}

func newLineScanner(input io.Reader) *lineScanner {
	s := &lineScanner{scanner: bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))}
	s.scanner.Buffer(make([]byte, maxLineSize), maxLineSize)
	s.scanner.Split(s.splitLine)
	return s
}

func (s *lineScanner) splitLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	end := bytes.IndexAny(data, "\r\n")
	if end >= 0 && end+1 < len(data) && data[end] == '\r' && data[end+1] != '\n' {
		s.lineBreak = "\r"
		return end + 1, data[:end], nil
	}
	if atEOF && end < 0 && len(data) > 0 {
		s.markUnterminated(s.lineNumber+1, data)
	}
	if s.lineBreak = "\n"; end >= 0 && data[end] == '\r' {
		s.lineBreak = "\r\n"
	}
	return bufio.ScanLines(data, atEOF)
}

func (s *lineScanner) markUnterminated(lineNumber int, text []byte) {
	s.removeUnterminated(lineNumber)
	s.unterminatedLines, s.endsWithQuote = append(s.unterminatedLines, lineNumber), bytes.HasSuffix(text, []byte{'"'})
}

func (s *lineScanner) isUnterminated(lineNumber int) bool {
	return len(s.unterminatedLines) > 0 && s.unterminatedLines[len(s.unterminatedLines)-1] == lineNumber
}

func (s *lineScanner) removeUnterminated(lineNumber int) {
	if s.isUnterminated(lineNumber) {
		s.unterminatedLines = s.unterminatedLines[:len(s.unterminatedLines)-1]
	}
}

// readLine returns the next line without its line break, or io.EOF. The line is valid until the next call.
func (s *lineScanner) readLine() (line []byte, err error) {
	switch {
	case s.remainder != nil:
		line, s.remainder = s.remainder, nil
		return line, nil
	case s.scanner.Scan():
		s.lineNumber++
		return s.scanner.Bytes(), nil
	case errors.Is(s.scanner.Err(), bufio.ErrTooLong):
		return nil, fmt.Errorf("line %d exceeds the limit of %d bytes", s.lineNumber+1, maxLineSize)
	default:
		return nil, cmp.Or(s.scanner.Err(), io.EOF)
	}
}

// sectionReader joins lines with LF up to the next byte order mark outside quotes, where a concatenated file starts.
type sectionReader struct {
	lines      *lineScanner
	pending    bytes.Buffer
	quoteCount int
	// quotedLines is indexed by line number. It lacks those before firstKeptLine.
	quotedLines   map[int]quotedLine
	firstKeptLine int
	// markLine is the number of the last line if the section ended at a byte order mark inside it, and otherwise 0.
	markLine int
	// err is returned once pending is empty.
	err error
}

func (r *sectionReader) Read(buffer []byte) (int, error) {
	for r.pending.Len() < len(buffer) && r.err == nil {
		r.err = r.appendLine()
	}
	if r.pending.Len() == 0 {
		return 0, r.err
	}
	return r.pending.Read(buffer)
}

func (r *sectionReader) appendLine() error {
	line, err := r.lines.readLine()
	if err != nil {
		return err
	}
	defer r.pending.WriteByte('\n')
	if r.quoteCount%2 == 1 || bytes.IndexByte(line, '"') >= 0 {
		r.quotedLines[r.lines.lineNumber] = quotedLine{string(line), r.lines.lineBreak}
	}
	for isLineStart := true; ; isLineStart = false {
		before, after, hasMark := bytes.Cut(line, byteOrderMark)
		r.pending.Write(before)
		if r.quoteCount += bytes.Count(before, []byte{'"'}); !hasMark {
			return nil
		}
		if r.quoteCount%2 == 0 {
			if r.lines.remainder = after; !isLineStart || len(before) > 0 {
				r.markLine = r.lines.lineNumber
				r.lines.markUnterminated(r.markLine, before)
			}
			return io.EOF
		}
		r.pending.Write(byteOrderMark)
		line = after
	}
}

func (r *sectionReader) dropLinesBefore(lineNumber int) {
	for ; r.firstKeptLine < lineNumber; r.firstKeptLine++ {
		delete(r.quotedLines, r.firstKeptLine)
	}
}
