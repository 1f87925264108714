package devcluster

import "syscall"

// NewChildAttributes makes the kernel kill the child when the thread that started it exits.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
