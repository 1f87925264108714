package node

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestMachineCounters(t *testing.T) {
	directory, counters := t.TempDir(), map[string]uint64{}
	addMachineCounters(counters, filepath.Join(directory, "missing"), "tun0")
	require.Empty(t, counters)

	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"stat": {Data: []byte("cpu  100 200 300 9000 8000 400 500 50 0 0\ncpu0 100 200 300 9000 8000 400 500 50 0 0\nctxt 77\n")},
		"net/dev": {Data: []byte("header\nheader\n" +
			"lo: 0 900 0 0 0 0 0 0 0 900 0 0 0 0 0 0\neth0: 0 31 0 0 0 0 0 0 0 21 0 0 0 0 0 0\ntun0: 0 30 0 0 0 0 0 0 0 20 0 0 0 0 0 0\n")},
	}))
	addMachineCounters(counters, directory, "tun0")
	require.Equal(t, map[string]uint64{
		"machine_cpu_microseconds": 15_000_000, "machine_stolen_microseconds": 500_000, "machine_context_switches": 77,
		"machine_cpus": 1, "machine_disk_wait_microseconds": 80_000_000, "machine_packets_sent": 20, "machine_packets_received": 30,
	}, counters)
}

func TestPacketsAreThoseOfTheInterfaceWithThePeerAddress(t *testing.T) {
	candidates := []networkInterface{{"eth0", net.IPv4(10, 0, 0, 1)}, {"tun0", net.IPv4(10, 9, 0, 1)}}
	require.Equal(t, "tun0", selectInterface(candidates, []net.IP{net.IPv6loopback, net.IPv4(10, 9, 0, 1).To4()}))
	require.Equal(t, "eth0", selectInterface(candidates, []net.IP{net.IPv4(192, 0, 2, 1)}), "a NAT address")
	require.Empty(t, selectInterface(nil, []net.IP{net.IPv4(127, 0, 0, 1)}))
}

func BenchmarkMachineCounters(b *testing.B) {
	for b.Loop() {
		addMachineCounters(map[string]uint64{}, procfs.DefaultMountPoint, "lo")
	}
}
