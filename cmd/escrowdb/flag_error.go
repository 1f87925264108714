package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// getFlagKind returns the type of flag without its size in bits.
func getFlagKind(flag *pflag.Flag) string { return strings.TrimRight(flag.Value.Type(), "0123456789") }

// expectedFlagForms is indexed by the result of getFlagKind.
var expectedFlagForms = map[string]string{
	"durability": "one_region or two_regions",
	"partition":  "I/N, such as 0/8, with N from 1 to 1024 and I from 0 to N-1",
	"bool":       "true or false",
	"int":        "an integer",
	"uint":       "a non-negative integer",
	"float":      "a number",
	"size":       "a positive size, such as 512MiB or 20GB",
	"duration":   "a number with one of the units ms, s, m and h, such as 90s",
	"time":       "an RFC 3339 time such as 2027-01-31T00:00:00Z, or a date such as 2027-01-31",
}

// explainFlagError replaces the text of strconv and time in the error for a malformed flag value.
func explainFlagError(_ *cobra.Command, err error) error {
	if invalid, found := errors.AsType[*pflag.InvalidValueError](err); found {
		if form, isKnown := expectedFlagForms[getFlagKind(invalid.GetFlag())]; isKnown {
			return fmt.Errorf("--%s is %q, expected %s", invalid.GetFlag().Name, invalid.GetValue(), form)
		}
	}
	return err
}
