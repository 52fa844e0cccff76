//go:build !linux

package apiport

import (
	"syscall"
	"time"
)

// measureAckDelay leaves a vanished host to the kernel's own timeout on this system.
func measureAckDelay(syscall.RawConn) time.Duration { return 0 }
