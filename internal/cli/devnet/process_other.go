//go:build !linux

package devnet

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
