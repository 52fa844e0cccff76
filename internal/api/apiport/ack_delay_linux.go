package apiport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// measureAckDelay returns the time since the last acknowledgement of a TCP socket whose retransmission or
// zero window probe has failed, or 0.
func measureAckDelay(raw syscall.RawConn) (delay time.Duration) {
	_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && max(info.Retransmits, info.Probes) > 1 {
			delay = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return delay
}
