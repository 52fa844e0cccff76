//go:build !linux

package client

import (
	"net"
	"time"
)

// readMinRoundTrip knows no distance on this system, so the client appends at the leader.
func readMinRoundTrip(net.Conn) time.Duration { return 0 }
