package apiport

import (
	"bytes"
	"log"
	"time"

	"golang.org/x/time/rate"
)

// handshakeLogInterval keeps a misconfigured client, which fails at every retry, from filling the log.
const handshakeLogInterval = 10 * time.Second

// errorFilter passes on the lines of an http.Server's ErrorLog, apart from most failed handshakes.
type errorFilter struct {
	destination *log.Logger
	handshakes  *rate.Sometimes
}

func (f errorFilter) Write(line []byte) (int, error) {
	forward := func() { f.destination.Print(string(line)) }
	switch {
	case !bytes.HasPrefix(line, []byte("http: TLS handshake error")):
		forward()
	case bytes.HasSuffix(line, []byte(": EOF\n")), bytes.HasSuffix(line, []byte("connection reset by peer\n")):
		// A TCP health check closes or resets its connection without a handshake.
	default:
		f.handshakes.Do(forward)
	}
	return len(line), nil
}
