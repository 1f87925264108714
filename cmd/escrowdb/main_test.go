package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownSubcommandFails(t *testing.T) {
	for _, parent := range newRootCommand().Commands() {
		if !parent.HasSubCommands() {
			continue
		}
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs([]string{parent.Name(), "revok", "name"})
		require.ErrorContains(t, root.ExecuteContext(t.Context()), `unknown command "revok"`, parent.Name())
	}
}
