package client

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readMinRoundTrip returns the lowest recent round trip of a TCP connection, or 0. Unlike the time of a call, the
// kernel's figure excludes the load of both processes.
func readMinRoundTrip(connection net.Conn) (roundTrip time.Duration) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
			}
		})
	}
	return roundTrip
}
