//go:build unix

package dialer

import "syscall"

func limitSegments(descriptor uintptr, segmentBytes int) error {
	return syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes)
}
