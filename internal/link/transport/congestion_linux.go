package transport

import (
	"errors"

	"golang.org/x/sys/unix"
)

func (s *socket) getAlgorithm() (name string) {
	_ = s.raw.Control(func(descriptor uintptr) {
		name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return name
}

func (s *socket) setAlgorithm(name string) (err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return errors.Join(controlErr, err)
}

func (s *socket) getTCPState() (state tcpState) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = tcpState{info.Total_retrans, info.Notsent_bytes}
		}
	})
	return state
}
