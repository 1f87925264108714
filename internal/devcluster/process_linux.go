package devcluster

import "syscall"

// newProcessAttributes makes the kernel kill the child when the thread that started it exits.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
