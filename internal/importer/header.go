package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Indexes into columnNames. The columns before frozenColumn are required.
const (
	idColumn = iota
	currencyColumn
	balanceColumn
	frozenColumn
	referenceColumn
	metadataColumn

	requiredColumnCount = frozenColumn
)

var (
	columnNames = [...]string{"id", "currency", "opening_balance", "frozen", "reference", "metadata"}
	// metadataKeyPattern matches the name of a column that holds one entry of the metadata.
	metadataKeyPattern = regexp.MustCompile(`(?i)^metadata\.(.+)$`)
	// freezeTerms are words that other systems use for a frozen account. A column with one is never ignored implicitly.
	freezeTerms = []string{"frozen", "freeze", "blocked", "locked", "suspended"}
)

// header maps columns to the indexes of a row's cells.
type header struct {
	names []string
	// cellIndexes is indexed like columnNames, and has -1 for an absent column.
	cellIndexes [len(columnNames)]int
	// metadataKeys has, for each cell, the key of its column if that is named metadata.KEY.
	metadataKeys []string
	// unknownIndexes lists the cells that are not imported, without those that the caller asked to ignore.
	unknownIndexes []int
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

// parseHeader also returns how many of the required columns cells has, so that the caller can tell a defective header from a title.
func parseHeader(cells, ignoredColumns []string) (h *header, matchCount int, err error) {
	h = &header{metadataKeys: make([]string, len(cells))}
	for column := range h.cellIndexes {
		h.cellIndexes[column] = -1
	}
	for _, cell := range cells {
		err = cmp.Or(err, h.addColumn(strings.TrimSpace(cell), ignoredColumns))
	}
	for column, index := range h.cellIndexes[:requiredColumnCount] {
		if index >= 0 {
			matchCount++
		} else {
			err = fmt.Errorf("the header has no column %q", columnNames[column])
		}
	}
	return h, matchCount, err
}

func (h *header) addColumn(name string, ignoredColumns []string) error {
	index, normalized := len(h.names), normalizeName(name)
	h.names = append(h.names, name)
	isMatch := func(other string) bool { return normalizeName(other) == normalized }
	column, keyMatch := slices.IndexFunc(columnNames[:], isMatch), metadataKeyPattern.FindStringSubmatch(name)
	switch {
	case name != "" && slices.ContainsFunc(ignoredColumns, isMatch):
	case keyMatch != nil:
		if slices.Contains(h.metadataKeys, keyMatch[1]) {
			return fmt.Errorf("the header has the column %q twice", name)
		}
		h.metadataKeys[index] = keyMatch[1]
	case column >= 0:
		if h.cellIndexes[column] >= 0 {
			return fmt.Errorf("the header has the column %q twice", columnNames[column])
		}
		h.cellIndexes[column] = index
	case slices.ContainsFunc(freezeTerms, func(term string) bool { return strings.Contains(normalized, term) }):
		return fmt.Errorf(`the column %q may mark frozen accounts: rename it to "frozen", or pass --ignore-column %[1]q`, name)
	default:
		h.unknownIndexes = append(h.unknownIndexes, index)
	}
	return nil
}

// listUnknownColumns returns the names of the columns that are ignored implicitly.
func (h *header) listUnknownColumns() (names []string) {
	for _, index := range h.unknownIndexes {
		if h.names[index] != "" {
			names = append(names, h.names[index])
		}
	}
	return names
}
