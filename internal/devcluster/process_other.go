//go:build !linux

package devcluster

import "syscall"

// NewChildAttributes returns the defaults, since only Linux has a parent-death signal.
func NewChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{} }
