package rawio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sync/errgroup"
)

func useOneProcessor(t *testing.T) {
	t.Setenv("ESCROWDB_RAW_IO", "")
	previous := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
}

func TestEnabledByDefaultWithOneProcessor(t *testing.T) {
	useOneProcessor(t)
	require.Equal(t, isSupported, IsEnabled())
	runtime.GOMAXPROCS(2)
	require.False(t, IsEnabled())
	runtime.GOMAXPROCS(1)
	t.Setenv("ESCROWDB_RAW_IO", "0")
	require.False(t, IsEnabled())
}

// connectPair returns a plain connection and its wrapped peer.
func connectPair(t *testing.T) (*net.TCPConn, net.Conn) { return connectPairWith(t, WrapConnection) }

func adoptConnection(connection net.Conn) net.Conn {
	adopted, _, _ := AdoptClientConnection(connection.(*net.TCPConn))
	return adopted
}

// runWithEachWrapper runs test for the connections of peers and for those of clients.
func runWithEachWrapper(t *testing.T, test func(t *testing.T, wrap func(net.Conn) net.Conn)) {
	t.Run("peer", func(t *testing.T) { test(t, WrapConnection) })
	t.Run("client", func(t *testing.T) { test(t, adoptConnection) })
}

func connectPairWith(t *testing.T, wrap func(net.Conn) net.Conn) (*net.TCPConn, net.Conn) {
	useOneProcessor(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	accepted = wrap(accepted)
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
	runWithEachWrapper(t, func(t *testing.T, wrap func(net.Conn) net.Conn) {
		nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
			plain, wrapped := connectPairWith(t, wrap)
			other := wrap(plain)
			return wrapped, other, func() { _, _ = other.Close(), wrapped.Close() }, nil
		})
	})
}

func TestWriteLargerThanTheSocketBufferIsComplete(t *testing.T) {
	runWithEachWrapper(t, func(t *testing.T, wrap func(net.Conn) net.Conn) {
		plain, wrapped := connectPairWith(t, wrap)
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
	})
}

func TestResetIsReportedAsASocketError(t *testing.T) {
	runWithEachWrapper(t, func(t *testing.T, wrap func(net.Conn) net.Conn) {
		plain, wrapped := connectPairWith(t, wrap)
		require.NoError(t, plain.SetLinger(0))
		require.NoError(t, plain.Close())
		_, err := wrapped.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		require.ErrorAs(t, err, new(*net.OpError))
		_, err = wrapped.Write([]byte{1})
		require.ErrorIs(t, err, syscall.EPIPE)
	})
}
