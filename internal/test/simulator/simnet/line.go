package simnet

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// Line is the one queue through which all frames from other organizations reach a member.
type Line struct {
	// ByteCount counts the bytes that have entered it.
	ByteCount int

	bytesPerSecond int
	busyUntil      time.Duration
}

// AddLine puts member behind a line. Options.WindowBytes decides how evenly the links share it.
func (n *Network) AddLine(member block.MemberID, bytesPerSecond int) *Line {
	if n.lines == nil {
		n.lines = map[block.MemberID]*Line{}
	}
	n.lines[member] = &Line{bytesPerSecond: bytesPerSecond}
	return n.lines[member]
}

// transmit returns when a frame that is sent at sentAt has passed the line.
func (l *Line) transmit(frameBytes int, sentAt time.Duration) time.Duration {
	l.ByteCount += frameBytes
	l.busyUntil = max(l.busyUntil, sentAt) + time.Duration(frameBytes)*time.Second/time.Duration(l.bytesPerSecond)
	return l.busyUntil
}
