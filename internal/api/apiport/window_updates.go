package apiport

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"
	"time"
)

const (
	// From RFC 9113, section 6.9.
	windowUpdateFrameType, windowUpdateBytes = 8, frameHeaderBytes + 4
	// maxUpdateDelay exceeds the usual time from a batch of appends to its receipts.
	maxUpdateDelay = 20 * time.Millisecond
	// heldWindowDivisor leaves a client most of its window.
	heldWindowDivisor = 4
)

// windowUpdatePrefix is the length, type and flags of a WINDOW_UPDATE frame.
var windowUpdatePrefix = []byte{0, 0, 4, windowUpdateFrameType, 0}

// updateCoalescer lets HTTP/2 window updates share the packet of the next other frame. Go's server answers each read of
// 4 KiB or more with two packets, and has no setting for that. See journal/append-path.md.
type updateCoalescer struct {
	output io.Writer
	// maxHeldCredit bounds heldCredit.
	maxHeldCredit int

	mutex sync.Mutex
	held  []byte
	// heldCredit is the sum of the increments in held, which counts most data twice: for its stream and its connection.
	heldCredit int
	timer      *time.Timer
}

func newUpdateCoalescer(output io.Writer, windowBytes int) *updateCoalescer {
	c := &updateCoalescer{output: output, maxHeldCredit: windowBytes / heldWindowDivisor}
	c.timer = time.AfterFunc(time.Hour, func() { _, _ = c.Write(nil) }) // The next write reports a failure.
	c.timer.Stop()
	return c
}

// sumCredit returns the increments of data if it is only window updates, and otherwise 0. The end of another frame can
// look like one, and is then only delayed.
func sumCredit(data []byte) (credit int) {
	for ; len(data) > 0; data = data[windowUpdateBytes:] {
		if len(data) < windowUpdateBytes || !bytes.HasPrefix(data, windowUpdatePrefix) {
			return 0
		}
		credit += int(binary.BigEndian.Uint32(data[frameHeaderBytes:]) &^ (1 << 31))
	}
	return credit
}

func (c *updateCoalescer) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	heldBytes := len(c.held)
	if credit := sumCredit(data); credit > 0 && credit <= c.maxHeldCredit-c.heldCredit {
		if heldBytes == 0 {
			c.timer.Reset(maxUpdateDelay)
		}
		c.held, c.heldCredit = append(c.held, data...), c.heldCredit+credit
		return len(data), nil
	}
	if heldBytes == 0 {
		return c.output.Write(data)
	}
	c.timer.Stop()
	count, err := c.output.Write(append(c.held, data...))
	c.held, c.heldCredit = nil, 0
	return max(count-heldBytes, 0), err
}
