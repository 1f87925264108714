//go:build !linux

package devcluster

import (
	"os/exec"
	"syscall"
)

// NewChildAttributes returns the defaults, since only Linux has a parent-death signal.
func NewChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{} }

func startCommand(command *exec.Cmd, _ []int) error { return command.Start() }

func listAllowedCPUs() []int { return nil }
