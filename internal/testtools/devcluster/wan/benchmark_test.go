package wan

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// BenchmarkPacedStreams sends b.N messages on each connection and reports the one-way delay above the configured one.
// The CPU figure includes the senders and receivers.
func BenchmarkPacedStreams(b *testing.B) {
	for _, load := range []struct {
		connectionCount, messageSize int
		interval                     time.Duration
	}{
		{1, 200, 5 * time.Millisecond},
		{180, 1000, 5 * time.Millisecond},
		{40, 50_000, 5 * time.Millisecond},
	} {
		b.Run(fmt.Sprintf("%dx%dB", load.connectionCount, load.messageSize), func(b *testing.B) {
			properties := topology.Link{RoundTripMillis: 160}
			f := newFixture(b, properties)
			var streams sync.WaitGroup
			excessDelays := make([]time.Duration, load.connectionCount*b.N)
			started := make(chan struct{})
			var startTime time.Time
			clients := make([]net.Conn, load.connectionCount)
			for index := range clients {
				clients[index] = f.dialProxy()
			}
			for index, client := range clients {
				server := f.acceptConnection()
				streams.Go(func() {
					<-started
					time.Sleep(load.interval * time.Duration(index) / time.Duration(load.connectionCount))
					ticker, message := time.Tick(load.interval), make([]byte, load.messageSize)
					for range b.N {
						<-ticker
						binary.BigEndian.PutUint64(message, uint64(time.Since(startTime)))
						if _, err := client.Write(message); err != nil {
							b.Error(err)
							return
						}
					}
				})
				streams.Go(func() {
					<-started
					message := make([]byte, load.messageSize)
					for sequence := range b.N {
						if _, err := io.ReadFull(server, message); err != nil {
							b.Error(err)
							return
						}
						delay := time.Since(startTime) - time.Duration(binary.BigEndian.Uint64(message))
						excessDelays[index*b.N+sequence] = delay - properties.GetOneWayDelay()
					}
				})
			}
			startTime = time.Now()
			startCPUTime := getCPUTime(b)
			close(started)
			streams.Wait()
			seconds := time.Since(startTime).Seconds()
			slices.Sort(excessDelays)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((getCPUTime(b)-startCPUTime).Seconds()/seconds, "cores")
			b.ReportMetric(float64(len(excessDelays)*load.messageSize)/1e6/seconds, "MB/s")
			b.ReportMetric(excessDelays[len(excessDelays)/2].Seconds()*1e3, "p50-excess-ms")
			b.ReportMetric(excessDelays[len(excessDelays)*99/100].Seconds()*1e3, "p99-excess-ms")
		})
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
