package main

import (
	"errors"
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
)

func TestAdviceForAnUnknownOutcomeDependsOnItsCause(t *testing.T) {
	getMessage := func(cause string) string {
		command := new(cobra.Command)
		command.SetOut(io.Discard)
		err := new(apiFlags).reportWrite(command, nil, &client.UnknownOutcomeError{ID: "us.a", Cause: errors.New(cause)}, "repeat it")
		require.Error(t, err)
		return err.Error()
	}
	require.Equal(t, "outcome unknown: timeout\nTo retry, repeat it", getMessage("timeout"))
	message := getMessage("Unavailable: " + ids.UnknownOutcomePrefix + "summarized")
	require.Contains(t, message, "To retry, complete the replay first, and then repeat it")
	require.Contains(t, message, "may use another ID")
}
