package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client/clienttest"
)

func TestFailedOutputNamesTheConfirmedPayment(t *testing.T) {
	cluster := startScriptedCluster(t, func(_ string, node *clienttest.Node) { node.HandleOperation = clienttest.Confirm })
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	command := newRootCommand()
	command.SetOut(writer)
	command.SetErr(io.Discard)
	command.SetArgs([]string{"withdraw", "us.alice", "300", "--data-dir", cluster.directory})
	require.Regexp(t, `(?s)us\.\S+ is confirmed.*--id us\.`, command.ExecuteContext(t.Context()))
}
