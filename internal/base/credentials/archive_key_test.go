package credentials

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveKeyIsNeverReplaced(t *testing.T) {
	directory := t.TempDir()
	expected, err := EnsureArchiveKey(directory)
	require.NoError(t, err)
	actual, err := EnsureArchiveKey(directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	other, err := EnsureArchiveKey(t.TempDir())
	require.NoError(t, err)
	_, err = ReadArchiveKey(directory, other.ComputeSHA256())
	require.ErrorContains(t, err, "does not match archive.key_sha256")

	require.NoError(t, os.WriteFile(GetArchiveKeyPath(directory), []byte("abcd"), 0o600))
	_, err = EnsureArchiveKey(directory)
	require.ErrorContains(t, err, "expected 64 hexadecimal digits")
}
