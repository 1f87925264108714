package node

import "github.com/prometheus/procfs"

// addMachineCounters sets the machine_* counters, which are totals since boot. Without procPath it sets none.
func addMachineCounters(counters map[string]uint64, procPath string) {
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
	var busiest procfs.NetDevLine
	for name, device := range devices {
		if name != "lo" && device.TxPackets+device.RxPackets > busiest.TxPackets+busiest.RxPackets {
			busiest = device
		}
	}
	counters["machine_packets_sent"], counters["machine_packets_received"] = busiest.TxPackets, busiest.RxPackets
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
