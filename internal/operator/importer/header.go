package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Indexes into columnNames. The columns before frozenColumn are required.
const (
	idColumn = iota
	currencyColumn
	balanceColumn
	frozenColumn
	referenceColumn
	metadataColumn
	rightsRegionsColumn

	requiredColumnCount = frozenColumn
)

// metadataPrefix starts the name of a column that holds one entry of the metadata.
const metadataPrefix = "metadata."

var columnNames = [...]string{"id", "currency", "opening_balance", "frozen", "reference", "metadata", "rights_regions"}

// header maps columns to the indexes of a row's cells.
type header struct {
	names []string
	// cellIndexes is indexed like columnNames, and has -1 for an absent column.
	cellIndexes [len(columnNames)]int
	// metadataKeys has, for each cell, the key of its column if that is named metadata.KEY.
	metadataKeys []string
	// unnamedIndexes lists the cells whose column has no name. They must be blank.
	unnamedIndexes []int
	// unknownNames lists the columns that are neither imported nor ignored.
	unknownNames []string
	// isUpperCase means that no name has a lower-case letter, so the case of a metadata key says nothing.
	isUpperCase bool
}

// normalizeName makes "Opening Balance", "opening-balance" and "openingBalance" equal. It keeps symbols, because
// "opening_balance ($)" is not in minor units. In a metadata key, only the case is insignificant.
func normalizeName(name string) string {
	if name = strings.ToLower(collapseSpaces(name)); strings.HasPrefix(name, metadataPrefix) {
		return name
	}
	return nameSeparatorRemover.Replace(name)
}

var nameSeparatorRemover = strings.NewReplacer(" ", "", "_", "", "-", "", ".", "")

// collapseSpaces also replaces line breaks, so that a column's name can be passed as an argument.
func collapseSpaces(name string) string { return strings.Join(strings.Fields(name), " ") }

// parseHeader also returns how many of the required columns cells has, so that the caller can tell a defective header from a title.
func parseHeader(cells, ignoredColumns []string) (h *header, matchCount int, err error) {
	h = &header{metadataKeys: make([]string, len(cells))}
	h.isUpperCase = !slices.ContainsFunc(cells, func(cell string) bool { return cell != strings.ToUpper(cell) })
	for column := range h.cellIndexes {
		h.cellIndexes[column] = -1
	}
	for _, cell := range cells {
		err = cmp.Or(err, h.addColumn(cell, ignoredColumns))
	}
	if len(h.unknownNames) > 0 {
		err = newUnknownColumnsError(h.unknownNames)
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

func newUnknownColumnsError(names []string) error {
	var flags strings.Builder
	for _, name := range names {
		fmt.Fprintf(&flags, " --ignore-column %q", name)
	}
	return fmt.Errorf("the columns %q are unknown, and may change a balance or restrict an account; rename each to one of %s "+
		"or %sKEY, or, to discard their values, pass%s", names, strings.Join(columnNames[:], ", "), metadataPrefix, flags.String())
}

func (h *header) addColumn(cell string, ignoredColumns []string) error {
	index, name, normalized := len(h.names), collapseSpaces(cell), normalizeName(cell)
	h.names = append(h.names, name)
	isMatch := func(other string) bool { return normalizeName(other) == normalized }
	switch column := slices.IndexFunc(columnNames[:], isMatch); {
	case name == "":
		h.unnamedIndexes = append(h.unnamedIndexes, index)
	case slices.ContainsFunc(ignoredColumns, isMatch):
	case column >= 0:
		if h.cellIndexes[column] >= 0 {
			return fmt.Errorf("the header has the column %q twice; delete or rename one", columnNames[column])
		}
		h.cellIndexes[column] = index
	case !strings.HasPrefix(normalized, metadataPrefix) || normalized == metadataPrefix:
		h.unknownNames = append(h.unknownNames, name)
	case slices.ContainsFunc(h.names[:index], isMatch):
		return fmt.Errorf("the header has the column %q twice, apart from case; delete or rename one", name)
	default:
		// A key is stored as it is written, unless a change of case that has affected the prefix may have affected it too.
		prefix, key, _ := strings.Cut(strings.TrimSpace(cell), ".")
		if h.isUpperCase {
			key = strings.ToLower(key)
		} else if prefix+"." != metadataPrefix && key != strings.ToLower(key) && (prefix != strings.ToUpper(prefix) || key == strings.ToUpper(key)) {
			return fmt.Errorf("the column %q is ambiguous, because metadata keys are case-sensitive; rename it to %q or %q",
				name, normalized, metadataPrefix+key)
		}
		h.metadataKeys[index] = key
	}
	return nil
}

// mayBeTruncated reports whether value, in the unquoted cell at index, may be a prefix of a valid value with another meaning.
func (h *header) mayBeTruncated(index int, value string) bool {
	switch index {
	case h.cellIndexes[idColumn], h.cellIndexes[balanceColumn], h.cellIndexes[referenceColumn], h.cellIndexes[rightsRegionsColumn]:
		return true
	case h.cellIndexes[frozenColumn], h.cellIndexes[metadataColumn]:
		return isBlank(value)
	default:
		return h.metadataKeys[index] != ""
	}
}
