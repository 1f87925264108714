package devcluster

import (
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack lengthens the 20 µs sleeps of a node's runtime monitor thread, as the systemd unit does.
const timerSlack = 250 * time.Microsecond

// NewChildAttributes makes the kernel kill the child when the thread that started it exits.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// startCommand must run on a locked thread, whose timer slack and CPU affinity the child inherits. Both only save CPU,
// so a failure to set them is ignored.
func startCommand(command *exec.Cmd, cpus []int) error {
	var previous, pinned unix.CPUSet
	if len(cpus) > 0 && unix.SchedGetaffinity(0, &previous) == nil {
		for _, cpu := range cpus {
			pinned.Set(cpu)
		}
		_ = unix.SchedSetaffinity(0, &pinned)
		defer unix.SchedSetaffinity(0, &previous) //nolint:errcheck // The thread had this set before.
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) //nolint:errcheck // 0 restores the default.
	return command.Start()
}

// listAllowedCPUs returns the CPUs that this process may run on, or nil if they are unknown.
func listAllowedCPUs() (cpus []int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}
