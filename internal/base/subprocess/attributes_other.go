//go:build !linux

package subprocess

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
