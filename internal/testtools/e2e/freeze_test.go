package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandLineLiftsOneOfTwoFreezes(t *testing.T) {
	c, accountID := getSharedCluster(t), newID("us")
	runAccountCommand := func(verb string, flags ...string) (string, error) {
		arguments := append([]string{"account", verb, accountID, "--data-dir", c.directory, "--timeout", operationTimeout.String()}, flags...)
		output, err := newCommand(t, arguments...).CombinedOutput()
		return string(output), err
	}
	c.requireSuccess(t, "account", "create", accountID, "--currency", "USD", "--frozen")
	c.requireSuccess(t, "account", "freeze", accountID, "--id", "us.court", "--reference", "order 17")

	output, err := runAccountCommand("unfreeze")
	require.Error(t, err)
	require.Contains(t, output, "freeze_id_required")
	output, err = runAccountCommand("unfreeze", "--freeze-id", "")
	require.Error(t, err)
	require.Contains(t, output, `--freeze-id is ""`)
	output, err = runAccountCommand("unfreeze", "--freeze-id", "us.opening-freeze")
	require.NoError(t, err, output)
	require.Contains(t, output, "LIFTED FREEZE\nus.opening-freeze\n")

	output, err = runAccountCommand("get")
	require.NoError(t, err, output)
	require.Regexp(t, `REFERENCE\n\S+ +us\.court +\d{4}-.+ "order 17"\n$`, output)
}
