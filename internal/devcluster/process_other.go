//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes returns the defaults, since only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
