//go:build linux && (amd64 || arm64)

package rawio

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// waitForBlockedCaller returns the state of the goroutine in function, once it has blocked. The state "syscall" means
// that it kept the processor until the monitor thread took it.
func waitForBlockedCaller(function string) string {
	pattern := regexp.MustCompile(`goroutine \d+ \[(IO wait|syscall).*\n(?:.+\n)*?.*` + regexp.QuoteMeta(function) + `\(`)
	for stacks := make([]byte, 1<<20); ; {
		runtime.Gosched()
		if match := pattern.FindSubmatch(stacks[:runtime.Stack(stacks, true)]); match != nil {
			return string(match[1])
		}
	}
}

func TestBlockedCallReleasesTheProcessor(t *testing.T) {
	useOneProcessor(t)
	path, expected := filepath.Join(t.TempDir(), "fifo"), generateBytes(1<<20)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	var calls errgroup.Group
	var reader *File
	calls.Go(func() (err error) {
		reader, err = OpenFile(path, os.O_RDONLY)
		return err
	})
	state := waitForBlockedCaller("rawio.OpenFile")
	descriptor, err := syscall.Open(path, syscall.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, calls.Wait())
	defer reader.Close()
	require.Equal(t, "IO wait", state, "open")

	output := os.NewFile(uintptr(descriptor), path)
	writer := WrapOutput(output)
	calls.Go(func() error {
		defer output.Close()
		_, err := writer.Write(expected)
		return err
	})
	require.Equal(t, "IO wait", waitForBlockedCaller("rawio.outputWriter.Write"), "write to a full pipe")
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, calls.Wait())
	require.True(t, bytes.Equal(expected, actual))
}

func createFile(t *testing.T, flags int) *File {
	file, err := OpenFile(filepath.Join(t.TempDir(), "file"), os.O_CREATE|flags)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestConcurrentWritesDuringGarbageCollection(t *testing.T) {
	const blockSize, blockCount = 1024, 400
	useOneProcessor(t)
	file, expected := createFile(t, os.O_RDWR), generateBytes(blockSize*blockCount)
	var writes errgroup.Group
	writes.SetLimit(3)
	for index := range blockCount {
		if index%10 == 0 {
			go runtime.GC()
		}
		writes.Go(func() error {
			block := [blockSize]byte(expected[index*blockSize:])
			_, err := file.WriteAt(block[:], int64(index*blockSize))
			return err
		})
	}
	require.NoError(t, writes.Wait())
	actual := make([]byte, len(expected))
	count, err := file.ReadAt(actual, 1)
	require.Equal(t, io.EOF, err)
	require.True(t, bytes.Equal(expected[1:], actual[:count]))
	actual, err = ReadFile(file.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestErrorsMatchThoseOfPackageOS(t *testing.T) {
	useOneProcessor(t)
	file := createFile(t, os.O_RDONLY)
	count, err := file.WriteAt([]byte{1}, 0)
	require.Zero(t, count)
	require.ErrorIs(t, err, syscall.EBADF)
	require.ErrorContains(t, err, file.Name())
	require.NoError(t, file.Close())
	_, err = file.ReadAt([]byte{1}, 0)
	require.ErrorIs(t, err, os.ErrClosed)
	require.ErrorIs(t, file.Close(), os.ErrClosed)

	path := file.Name() + "-missing"
	_, expected := os.Stat(path)
	_, err = GetInfo(path)
	require.Equal(t, expected, err)
	_, expected = os.Open(path)
	_, err = ListDirectory(path)
	require.Equal(t, expected, err)
	require.Equal(t, os.Remove(path), Remove(path))
	require.Equal(t, os.Rename(path, path), Rename(path, path))
}
