package rawio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sync/errgroup"
)

// connectPair returns a plain connection and its wrapped peer.
func connectPair(t *testing.T) (*net.TCPConn, net.Conn) {
	t.Setenv("ESCROWDB_RAW_IO", "1")
	previous := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	_, isPlain := accepted.(*net.TCPConn)
	require.Equal(t, isSupported, !isPlain)
	return dialed.(*net.TCPConn), accepted
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestWrappedConnectionImplementsNetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		plain, wrapped := connectPair(t)
		return wrapped, WrapConnection(plain), func() { _, _ = plain.Close(), wrapped.Close() }, nil
	})
}

func TestWriteLargerThanTheSocketBufferIsComplete(t *testing.T) {
	plain, wrapped := connectPair(t)
	expected := generateBytes(16 << 20)
	var writer errgroup.Group
	writer.Go(func() error {
		defer wrapped.Close()
		_, err := wrapped.Write(expected)
		return err
	})
	actual, err := io.ReadAll(plain)
	require.NoError(t, err)
	require.NoError(t, writer.Wait())
	require.True(t, bytes.Equal(expected, actual))
}

func TestResetIsReportedAsASocketError(t *testing.T) {
	plain, wrapped := connectPair(t)
	require.NoError(t, plain.SetLinger(0))
	require.NoError(t, plain.Close())
	_, err := wrapped.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.ErrorAs(t, err, new(*net.OpError))
	_, err = wrapped.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
}

func createFileAndWriter(t *testing.T, flags int) (*os.File, *FileWriter) {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "file"), os.O_CREATE|flags, 0o600)
	require.NoError(t, err)
	writer, err := StartFileWriter()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = file.Close(), writer.Close() })
	return file, writer
}

func TestConcurrentWritesDuringGarbageCollectionAndClose(t *testing.T) {
	const blockSize, blockCount = 512, 400
	file, writer := createFileAndWriter(t, os.O_WRONLY)
	expected := generateBytes(blockSize * blockCount)
	var writes errgroup.Group
	writes.SetLimit(2)
	for index := range blockCount {
		if index%10 == 0 {
			go runtime.GC()
		}
		if index == blockCount-10 {
			require.NoError(t, writer.Close())
		}
		writes.Go(func() error {
			block := [blockSize]byte(expected[index*blockSize:])
			_, err := writer.WriteAt(file, block[:], int64(index*blockSize))
			return err
		})
	}
	require.NoError(t, writes.Wait())
	actual, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestWriteErrorsMatchThoseOfTheFile(t *testing.T) {
	file, writer := createFileAndWriter(t, os.O_RDONLY)
	count, err := writer.WriteAt(file, []byte{1}, 0)
	require.Zero(t, count)
	require.ErrorIs(t, err, syscall.EBADF)
	require.ErrorContains(t, err, file.Name())
	require.NoError(t, file.Close())
	_, err = writer.WriteAt(file, []byte{1}, 0)
	require.ErrorIs(t, err, os.ErrClosed)
}
