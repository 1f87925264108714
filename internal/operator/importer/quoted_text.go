package importer

import (
	"maps"
	"strings"
)

// quotedLine is what package csv does not report of a line that has a part of a quoted cell.
type quotedLine struct{ text, lineBreak string }

// getExactText returns the cell of the last record with its white space and its line breaks as the file has them, if it is quoted.
func (r *Reader) getExactText(cells []string, index int) (text string, isQuoted bool) {
	lineNumber, column := r.records.FieldPos(index)
	lineNumber += r.recordsOffset
	if line := r.section.quotedLines[lineNumber].text; column > len(line) || line[column-1] != '"' {
		return "", false
	}
	parts := strings.Split(cells[index], "\n")
	for offset := range len(parts) - 1 {
		parts[offset] += r.section.quotedLines[lineNumber+offset].lineBreak
	}
	return strings.Join(parts, ""), true
}

// keepQuotedText replaces the trimmed reference and metadata values of row, which parseRow has made of the last record, where those are quoted.
func (r *Reader) keepQuotedText(row *Row, cells []string) error {
	replace := func(index int, current string, set func(text string)) error {
		text, isQuoted := r.getExactText(cells, index)
		if !isQuoted || text == current {
			return nil
		}
		if row.Trimmed == nil {
			row.Trimmed = &Annotation{row.Reference, maps.Clone(row.Metadata)}
		}
		set(text)
		if err := validateAnnotation(row.Reference, row.Metadata); err != nil {
			return &RowError{row.Line, index + 1, err}
		}
		return nil
	}
	if index := r.header.cellIndexes[referenceColumn]; index >= 0 {
		if err := replace(index, row.Reference, func(text string) { row.Reference = text }); err != nil {
			return err
		}
	}
	for index, key := range r.header.metadataKeys {
		if key == "" || cells[index] == "" {
			continue
		}
		// The column metadata may have the key of a blank cell.
		if _, exists := row.Metadata[key]; exists && isBlank(cells[index]) {
			continue
		}
		if err := replace(index, row.Metadata[key], func(text string) {
			if row.Metadata == nil {
				row.Metadata = map[string]string{}
			}
			row.Metadata[key] = text
		}); err != nil {
			return err
		}
	}
	return nil
}
