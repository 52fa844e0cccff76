package apiport

import (
	"fmt"
	"net"
	"time"
)

const (
	// maxUnservedStreams is how many HTTP/2 streams of a connection may not have reached the port's handler.
	maxUnservedStreams = 8

	// From RFC 9113, sections 3.4, 4.1 and 6.2.
	prefaceBytes, frameHeaderBytes = 24, 9
	headersFrameType               = 1
)

// streamGate is the plaintext of an HTTP/2 connection. net/http answers a request with invalid or oversized headers
// itself, without a deadline or a limit, and a client can leave those answers unread. So until the connection has had
// an authorized call, the gate passes a new stream only while few have failed to reach the handler.
//
// It hides the TLS state, because net/http serves HTTP/2 over TLS only on a *tls.Conn.
type streamGate struct {
	net.Conn
	connection *connection

	header       [frameHeaderBytes]byte
	headerLength int
	// remainingBytes precede the next frame's header.
	remainingBytes int

	resets resetTranslator
	output *updateCoalescer
}

func (g *streamGate) Read(buffer []byte) (count int, err error) {
	if g.connection.hasAuthorized.Load() {
		return g.Conn.Read(buffer)
	}
	if g.remainingBytes > 0 {
		count, err = g.Conn.Read(buffer[:min(len(buffer), g.remainingBytes)])
		g.remainingBytes -= count
		return count, err
	}
	count, err = g.Conn.Read(buffer[:min(len(buffer), frameHeaderBytes-g.headerLength)])
	if g.headerLength += copy(g.header[g.headerLength:], buffer[:count]); g.headerLength < frameHeaderBytes {
		return count, err
	}
	g.headerLength, g.remainingBytes = 0, getPayloadBytes(&g.header)
	// Trailers count too. Only the server knows which stream IDs are new, since it skips those of malformed frames.
	if g.header[3] != headersFrameType {
		return count, err
	}
	select {
	case g.connection.unservedStreams <- struct{}{}:
		return count, err
	case <-time.After(anonymousTimeout):
		return 0, fmt.Errorf("%d streams have had invalid headers: %w", maxUnservedStreams, net.ErrClosed)
	}
}

func (g *streamGate) Write(data []byte) (int, error) {
	return g.output.Write(g.resets.translateFrames(data, g.connection.mayRepeatResetCalls()))
}

// recordServedStream follows the start of each request's handler.
func (c *connection) recordServedStream() {
	select {
	case <-c.unservedStreams:
	default:
	}
}
