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

// startWithTimerSlack must run on a locked thread, whose timer slack the child inherits. The slack only saves CPU, so
// a failure to set it is ignored.
func startWithTimerSlack(command *exec.Cmd) error {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) //nolint:errcheck // 0 restores the default.
	return command.Start()
}
