package storage

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileExceedsLimitOfFileSystem(t *testing.T) {
	fs, err := NewOSFS(t.TempDir())
	require.NoError(t, err)
	defer fs.Close()
	writer, err := fs.Create("log")
	require.NoError(t, err)
	earlyReader, err := fs.Open("log")
	require.NoError(t, err)
	const offset, content = 2*partSize - 3, "abcdef"
	_, err = writer.WriteAt([]byte(content), offset)
	require.NoError(t, errors.Join(err, writer.Sync()))
	lateReader, err := fs.Open("log")
	require.NoError(t, err)
	info, err := fs.Stat("log")
	require.NoError(t, err)

	buffer := make([]byte, len(content))
	for _, file := range []File{writer, earlyReader, lateReader} {
		_, err = file.ReadAt(buffer, offset)
		require.NoError(t, err)
		require.Equal(t, content, string(buffer))
		size, err := file.Size()
		require.NoError(t, err)
		require.Equal(t, FileInfo{file.GetID(), offset + 6}, info)
		require.Equal(t, info.Size, size)
	}
	_, err = writer.ReadAt(buffer, 3*partSize)
	require.ErrorIs(t, err, io.EOF)

	if err = writer.PunchHole(0, offset+4); !errors.Is(err, errors.ErrUnsupported) {
		_, readErr := lateReader.ReadAt(buffer, offset)
		require.NoError(t, errors.Join(err, readErr))
		require.Equal(t, "\x00\x00\x00\x00ef", string(buffer))
	}
	require.NoError(t, writer.Truncate(partSize+1))
	info, err = fs.Stat("log")
	require.NoError(t, err)
	require.Equal(t, FileInfo{writer.GetID(), partSize + 1}, info)
	names, err := fs.List()
	require.NoError(t, err)
	require.Equal(t, []string{"log", "log.part-1"}, names)
}
