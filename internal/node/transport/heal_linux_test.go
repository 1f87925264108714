package transport

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/base/config"
)

var (
	packetSize    = flag.Int("mtu", 1500, "BenchmarkHeal: the largest packet, in bytes")
	roundTrip     = flag.Duration("round-trip", 250*time.Millisecond, "BenchmarkHeal: the round-trip time")
	partitionTime = flag.Duration("partition", 6*time.Second, "BenchmarkHeal: the least duration of a partition")
)

const localHost, reflectedHost = "192.0.2.1", "192.0.2.2"

// startReflector creates a TUN device that returns each packet for reflectedHost after half a round trip, with its
// addresses swapped. It drops packets while the result is true.
func startReflector(b testing.TB) *atomic.Bool {
	if addresses, err := net.InterfaceAddrs(); err != nil || len(addresses) > 0 {
		b.Skip("needs an empty network namespace: use go test -exec 'unshare --map-root-user --net'")
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(b, err)
	request, err := unix.NewIfreq("wan")
	require.NoError(b, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	require.NoError(b, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(descriptor), "wan")
	b.Cleanup(func() { _ = device.Close() })
	script := fmt.Sprintf("ip link set lo up && ip address add %s/24 dev wan && ip link set wan up mtu %d txqueuelen 30000",
		localHost, *packetSize)
	output, err := exec.Command("sh", "-c", script).CombinedOutput()
	require.NoError(b, err, "%s", output)

	type packet struct {
		data         []byte
		deliveryTime time.Time
	}
	packets, isPartitioned := make(chan packet, 1<<16), new(atomic.Bool)
	go func() {
		defer close(packets)
		buffer := make([]byte, 1<<16)
		for {
			size, err := device.Read(buffer)
			if err != nil {
				return
			}
			if isIPv4 := buffer[0]>>4 == 4; isIPv4 && !isPartitioned.Load() {
				data := append([]byte(nil), buffer[:size]...)
				copy(data[12:16], buffer[16:20])
				copy(data[16:20], buffer[12:16])
				packets <- packet{data, time.Now().Add(*roundTrip / 2)}
			}
		}
	}()
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.deliveryTime))
			_, _ = device.Write(next.data)
		}
	}()
	return isPartitioned
}

// BenchmarkHeal runs the kernel's TCP over a link that delays packets, and drops them during a partition. As in a
// catch-up, eu sends small messages, and us answers the first one after the heal with 20 MB of bulk frames.
func BenchmarkHeal(b *testing.B) {
	const frameSize, frameCount = 64_000, 313
	isPartitioned, fixture := startReflector(b), newFixture(b)
	for _, id := range []config.NodeID{usNode, euNode} {
		listener, err := net.Listen("tcp", localHost+":0")
		require.NoError(b, err)
		fixture.listeners[id] = listener
		fixture.cluster.GetNode(id).PeerAddress = fmt.Sprintf("%s:%d", reflectedHost, listener.Addr().(*net.TCPAddr).Port)
	}
	us, usInbox := fixture.startNode(usNode)
	eu, euInbox := fixture.startNode(euNode)
	exchangeUntil := func(withBulk bool, isDone func() bool) {
		for ; !isDone(); time.Sleep(2 * time.Millisecond) {
			if withBulk {
				us.Send(euNode, true, make([]byte, 100))
				eu.Send(usNode, true, make([]byte, 100))
			}
			if rand.IntN(10) == 0 {
				us.Send(euNode, false, []byte("status"))
				eu.Send(usNode, false, []byte("status"))
			}
			us.Flush()
			eu.Flush()
		}
	}
	exchangeFor := func(withBulk bool, duration time.Duration) {
		start := time.Now()
		exchangeUntil(withBulk, func() bool { return time.Since(start) >= duration })
	}
	for b.Loop() {
		exchangeFor(true, 8*time.Second)
		isPartitioned.Store(true)
		exchangeFor(true, 600*time.Millisecond)
		exchangeFor(false, *partitionTime+rand.N(time.Second))
		initialCount, healTime := len(usInbox), time.Now()
		isPartitioned.Store(false)
		exchangeUntil(false, func() bool { return len(usInbox) > initialCount })
		firstDelay := time.Since(healTime)
		for range frameCount {
			us.Send(euNode, true, make([]byte, frameSize))
		}
		us.Flush()
		for count := 0; count < frameCount; {
			if len(receiveMessage(b, euInbox).payload) == frameSize {
				count++
			}
		}
		b.Logf("first message after %d ms, 20 MB after %d ms", firstDelay.Milliseconds(), time.Since(healTime).Milliseconds())
	}
}
