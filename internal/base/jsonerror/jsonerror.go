// Package jsonerror restates the errors of encoding/json in terms of the input, instead of Go's types and parser states.
package jsonerror

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"
)

const maxExcerptSize = 32

// embeddedTypePattern matches the name of an embedded struct, which encoding/json puts in the path of a field.
var embeddedTypePattern = regexp.MustCompile(`\b[A-Z]\w*\.`)

// Explain returns an error that names the position and the expected form, if err is from decoding content. Any other
// error, and nil, is returned unchanged.
func Explain(content []byte, err error) error {
	if err == nil {
		return nil
	}
	if syntaxError, found := errors.AsType[*json.SyntaxError](err); found && !isTruncated(content) {
		index := max(0, int(syntaxError.Offset)-1)
		return fmt.Errorf("%s: unexpected %q, expected one JSON object", formatPosition(content[:index]),
			content[index:min(len(content), index+maxExcerptSize)])
	} else if found || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%s: the text ends, expected a complete JSON object", formatPosition(content))
	}
	if typeError, found := errors.AsType[*json.UnmarshalTypeError](err); found {
		if typeError.Field == "" {
			return fmt.Errorf("the text is a JSON %s, expected a JSON object", typeError.Value)
		}
		return fmt.Errorf("%s: %s is a JSON %s, expected %s", formatPosition(content[:min(len(content), int(typeError.Offset))]),
			embeddedTypePattern.ReplaceAllString(typeError.Field, ""), typeError.Value, describeType(typeError.Type))
	}
	// This error has no type of its own.
	if name, found := strings.CutPrefix(err.Error(), "json: unknown field "); found {
		return fmt.Errorf("unknown field %s", name)
	}
	return err
}

// isTruncated is needed because json.Unmarshal, unlike a Decoder, reports an early end as a syntax error.
func isTruncated(content []byte) bool {
	err := json.NewDecoder(bytes.NewReader(content)).Decode(new(json.RawMessage))
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

func formatPosition(preceding []byte) string {
	return fmt.Sprintf("line %d, column %d", bytes.Count(preceding, []byte("\n"))+1, len(preceding)-bytes.LastIndexByte(preceding, '\n'))
}

func describeType(target reflect.Type) string {
	textType := reflect.TypeFor[encoding.TextUnmarshaler]()
	switch zero := reflect.Zero(target); {
	case target.Kind() == reflect.String || target.Implements(textType) || reflect.PointerTo(target).Implements(textType):
		return "a string"
	case target.Kind() == reflect.Bool:
		return "true or false"
	case zero.CanInt():
		return fmt.Sprintf("an integer of %d bits", target.Bits())
	case zero.CanUint():
		return fmt.Sprintf("an integer from 0 to %d", uint64(1)<<target.Bits()-1)
	case zero.CanFloat():
		return "a number"
	case target.Kind() == reflect.Slice:
		return "an array"
	default:
		return "an object"
	}
}
