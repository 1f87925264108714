package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/node/server"
)

// Row is one account of a file.
type Row struct {
	// Line and IDColumn locate the ID as a RowError does.
	Line, IDColumn int
	ID, Currency   string
	OpeningBalance int64
	Frozen         bool
	Reference      string
	Metadata       map[string]string
	RightsRegions  []string
	// Trimmed is nil unless earlier releases, which trimmed quoted text and converted its line breaks, have imported other values.
	Trimmed *Annotation
}

// Annotation is the text of an account.
type Annotation struct {
	Reference string
	Metadata  map[string]string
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

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

// parseRow returns a *RowError for the first defect of cells.
func (h *header) parseRow(line int, cells []string, schema *Schema) (Row, error) {
	if len(cells) != len(h.names) {
		return Row{}, &RowError{line, min(len(cells), len(h.names)) + 1, fmt.Errorf(
			"the row has %d cells, expected %d as in the header; quote text that contains the delimiter, and write amounts without separators",
			len(cells), len(h.names))}
	}
	row := Row{Line: line, IDColumn: h.cellIndexes[idColumn] + 1}
	for column, index := range h.cellIndexes {
		if index < 0 {
			continue
		}
		if err := row.setColumn(column, strings.TrimSpace(cells[index]), schema); err != nil {
			return Row{}, &RowError{line, index + 1, err}
		}
	}
	for index, key := range h.metadataKeys {
		if key == "" || isBlank(cells[index]) {
			continue
		}
		if err := row.addMetadata(map[string]string{key: strings.TrimSpace(cells[index])}); err != nil {
			return Row{}, &RowError{line, index + 1, err}
		}
	}
	for _, index := range h.unnamedIndexes {
		if !isBlank(cells[index]) {
			return Row{}, &RowError{line, index + 1, fmt.Errorf(
				"%q is in a column without a header; name or delete the column, and write amounts without separators", cells[index])}
		}
	}
	return row, nil
}

func (r *Row) setColumn(column int, value string, schema *Schema) (err error) {
	if !utf8.ValidString(value) {
		return fmt.Errorf("%s is %q, which is not UTF-8; save the file as CSV UTF-8", columnNames[column], value)
	}
	switch column {
	case idColumn:
		if err := validateID(value, schema.Regions); err != nil {
			return fmt.Errorf("id is %q: %w", value, err)
		}
		r.ID = value
	case currencyColumn:
		if r.Currency = strings.ToUpper(value); !money.IsCurrencyCode(r.Currency) {
			return fmt.Errorf("currency is %q, expected three letters such as USD", value)
		}
		if !money.IsISOCurrency(r.Currency) && !slices.ContainsFunc(schema.AllowedCurrencies, func(code string) bool { return strings.EqualFold(code, value) }) {
			return fmt.Errorf("currency is %q, which ISO 4217 does not list; correct it, or pass --allow-currency %s", value, r.Currency)
		}
	case balanceColumn:
		if value == "" {
			return errors.New("opening_balance is empty; write 0 for an account without a balance")
		}
		r.OpeningBalance, err = money.ParseAmount(columnNames[column], value, 0)
	case frozenColumn:
		r.Frozen, err = parseFrozen(value)
	case rightsRegionsColumn:
		r.RightsRegions, err = parseRightsRegions(value, schema.Regions)
	case referenceColumn:
		r.Reference, err = value, validateAnnotation(value, nil)
	case metadataColumn:
		entries, err := parseMetadata(value)
		if err != nil {
			return err
		}
		return r.addMetadata(entries)
	}
	return err
}

func validateID(id string, regions []string) error {
	region, name := ids.Split(id)
	if err := ids.ValidateName(name); err != nil {
		return err
	}
	if !slices.Contains(regions, region) {
		return fmt.Errorf("unknown region prefix, expected one of %s", strings.Join(regions, ", "))
	}
	return nil
}

func parseFrozen(value string) (bool, error) {
	switch strings.ToLower(value) {
	case "true", "t", "yes", "y", "1":
		return true, nil
	case "false", "f", "no", "n", "0", "":
		return false, nil
	default:
		return false, fmt.Errorf("frozen is %q, expected true or false, yes or no, or 1 or 0", value)
	}
}

// parseRightsRegions accepts spaces, commas and semicolons between the names.
func parseRightsRegions(value string, regions []string) (names []string, _ error) {
	for name := range strings.FieldsFuncSeq(strings.ToLower(value), func(r rune) bool { return unicode.IsSpace(r) || r == ',' || r == ';' }) {
		if !slices.Contains(regions, name) || slices.Contains(names, name) {
			return nil, fmt.Errorf("rights_regions is %q, expected distinct regions among %s, separated by spaces", value, strings.Join(regions, ", "))
		}
		names = append(names, name)
	}
	return names, nil
}

// parseMetadata uses protojson because it rejects a repeated key and an unpaired surrogate, which encoding/json accepts.
func parseMetadata(value string) (map[string]string, error) {
	if value == "" {
		return nil, nil
	}
	var object structpb.Struct
	if protojson.Unmarshal([]byte(value), &object) != nil {
		return nil, fmt.Errorf(`metadata is %.80q, expected a JSON object with distinct keys, such as {"tier":"gold"}`, value)
	}
	entries := make(map[string]string, len(object.Fields))
	for key, field := range object.Fields {
		if _, isString := field.Kind.(*structpb.Value_StringValue); !isString {
			return nil, fmt.Errorf("metadata is %.80q, expected a JSON string for the key %q", value, key)
		}
		entries[key] = field.GetStringValue()
	}
	return entries, nil
}

// addMetadata takes ownership of entries.
func (r *Row) addMetadata(entries map[string]string) error {
	if len(entries) == 0 {
		return nil
	}
	for key, value := range r.Metadata {
		if _, exists := entries[key]; exists {
			return fmt.Errorf("the metadata key %q is also in the column metadata", key)
		}
		entries[key] = value
	}
	r.Metadata = entries
	return validateAnnotation("", entries)
}

// validateAnnotation applies the server's limits, so that it rejects no row after other accounts are open.
func validateAnnotation(reference string, metadata map[string]string) error {
	if err := server.ValidateAnnotation(reference, metadata); err != nil {
		return errors.New(status.Convert(err).Message())
	}
	return nil
}
