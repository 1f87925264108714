package node

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// addMachineCounters sets the machine_* counters, which are totals since boot. The packets are those of interfaceName. Without procPath it sets none.
func addMachineCounters(counters map[string]uint64, procPath, interfaceName string) {
	proc, err := procfs.NewFS(procPath)
	if err != nil {
		return
	}
	addMachineCPUCounters(counters, proc)
	devices, err := proc.NetDev()
	if err != nil {
		return
	}
	// A sum over the interfaces would count a packet again in each tunnel, bond or traffic shaper.
	if device, exists := devices[interfaceName]; exists {
		counters["machine_packets_sent"], counters["machine_packets_received"] = device.TxPackets, device.RxPackets
	}
}

// networkInterface is an interface of the machine that has a global or private IP address.
type networkInterface struct {
	name    string
	address net.IP
}

// findPeerInterface returns the name of the interface that carries the packets for peerAddress, or "" if there is only loopback.
func findPeerInterface(ctx context.Context, peerAddress string) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	// After an error, selectInterface has its default.
	host, _, _ := net.SplitHostPort(peerAddress)
	peerIPs, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	devices, _ := net.Interfaces()
	var candidates []networkInterface
	for _, device := range devices {
		addresses, _ := device.Addrs()
		for _, address := range addresses {
			if network, isIP := address.(*net.IPNet); isIP && network.IP.IsGlobalUnicast() {
				candidates = append(candidates, networkInterface{device.Name, network.IP})
			}
		}
	}
	return selectInterface(candidates, peerIPs)
}

// selectInterface returns the name of the candidate that has one of peerIPs or else, as behind NAT, of the first.
func selectInterface(candidates []networkInterface, peerIPs []net.IP) string {
	if len(candidates) == 0 {
		return ""
	}
	index := slices.IndexFunc(candidates, func(candidate networkInterface) bool { return slices.ContainsFunc(peerIPs, candidate.address.Equal) })
	return candidates[max(index, 0)].name
}

// addMachineCPUCounters sets the machine_* counters of /proc/stat, or none if that is unreadable.
func addMachineCPUCounters(counters map[string]uint64, proc procfs.FS) {
	statistics, err := proc.Stat()
	if err != nil {
		return
	}
	cpu := statistics.CPUTotal
	counters["machine_cpu_microseconds"] = uint64((cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ) * 1e6)
	counters["machine_stolen_microseconds"] = uint64(cpu.Steal * 1e6)
	counters["machine_disk_wait_microseconds"] = uint64(cpu.Iowait * 1e6)
	counters["machine_cpus"] = uint64(len(statistics.CPU))
	counters["machine_context_switches"] = statistics.ContextSwitches
}
