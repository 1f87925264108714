package server

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRequestOnBusyListenerWaitsOnceForTheSemaphore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, socket := net.Pipe()
		listener := newQueueingListener(nil)
		connection := &queueingConnection{Conn: socket, listener: listener}
		for range maxRunnableRequests {
			listener.runnable <- struct{}{}
		}
		var readCount atomic.Int64
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go func() {
			for buffer := make([]byte, 1); ; readCount.Add(1) {
				if _, err := connection.Read(buffer); err != nil {
					return
				}
			}
		}()
		writeByte := func(writer io.Writer) int64 {
			_, err := writer.Write([]byte{0})
			require.NoError(t, err)
			synctest.Wait()
			return readCount.Load()
		}

		require.EqualValues(t, 1, writeByte(client), "the listener is not busy")
		listener.connectionCount.Store(minBusyConnectionCount)
		require.EqualValues(t, 2, writeByte(client), "the request has begun")
		writeByte(connection)
		require.EqualValues(t, 2, writeByte(client), "the next request waits")
		<-listener.runnable
		synctest.Wait()
		require.EqualValues(t, 3, readCount.Load())
		require.Len(t, listener.runnable, maxRunnableRequests-1)

		require.NoError(t, connection.Close())
		require.NoError(t, connection.Close())
		require.EqualValues(t, minBusyConnectionCount-1, listener.connectionCount.Load())
	})
}
