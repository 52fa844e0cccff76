package transport

import "golang.org/x/sys/unix"

// isClosedByRemote reports that the other end has closed a connection, whatever is left to read.
func isClosedByRemote(descriptor int) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	_, err := unix.Poll(polled, 0)
	return err == nil && polled[0].Revents != 0
}
