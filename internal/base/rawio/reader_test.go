//go:build linux && (amd64 || arm64)

package rawio

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputIsPolledAfterEachCollectionWhileAGoroutineStaysRunnable(t *testing.T) {
	plain, wrapped := connectPair(t)
	reader := wrapped.(*rawConnection).reader
	_, err := plain.Write([]byte{1})
	require.NoError(t, err)
	for range 3 {
		// The pause lets the polling of an earlier collection end.
		for time.Sleep(10 * time.Millisecond); reader.restoreDeadline(); {
			time.Sleep(10 * time.Millisecond)
		}
		go runtime.GC()
		for deadline := time.Now().Add(30 * time.Second); !reader.restoreDeadline(); runtime.Gosched() {
			require.True(t, time.Now().Before(deadline), "the reader was not woken")
		}
	}
}

func TestInterruptedReadContinuesAndKeepsItsDeadline(t *testing.T) {
	plain, wrapped := connectPair(t)
	reader, results := wrapped.(*rawConnection).reader, make(chan error)
	readByte := func() {
		_, err := wrapped.Read(make([]byte, 1))
		results <- err
	}
	go readByte()
	waitForBlockedCaller("(*rawConnection).Read")
	reader.interruptWait()
	waitForBlockedCaller("(*rawConnection).Read")
	_, err := plain.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, <-results)

	reader.interruptWait()
	require.NoError(t, wrapped.SetDeadline(time.Now().Add(time.Millisecond)))
	go readByte()
	require.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
}
