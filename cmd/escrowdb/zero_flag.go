package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// zeroFlagTexts has the text of the zero value, indexed like expectedFlagForms.
var zeroFlagTexts = map[string]string{"string": "", "int": "0", "uint": "0", "float": "0", "duration": "0s", "stringSlice": "[]"}

// flagsWithValidZero lists the flags for which "" or 0 is an ordinary value.
var flagsWithValidZero = []string{
	"audit-interval", "base-port", "consistency-token", "cursor", "expect-count", "page-token", "random-id-share", "recreate-after",
	"reference", "seed", "surge-start", "two-regions-share",
}

// rejectZeroFlags returns an error for each flag that is set to "" or 0, which commands cannot tell from an omitted flag.
// Otherwise an unset shell variable would select another cluster with --endpoints, or pay twice with --id.
func rejectZeroFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		zero, hasZero := zeroFlagTexts[getFlagKind(flag)]
		switch {
		case !hasZero || flag.Value.String() != zero || slices.Contains(flagsWithValidZero, flag.Name):
		case zero == "" || zero == "[]":
			err = errors.Join(err, fmt.Errorf(`--%s is "", expected a value; set it or omit the flag`, flag.Name))
		default:
			err = errors.Join(err, fmt.Errorf("--%s is %s, expected a positive value; set it or omit the flag", flag.Name, zero))
		}
	})
	return err
}
