package host

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
)

const (
	// A datagram holds the requester's time, and in the reply also the responder's.
	// Both have the same size, so the responder amplifies nothing.
	datagramBytes = 16
	replyCount    = 8
	probeInterval = 200 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
)

// ServeClock answers time requests at the UDP address until ctx ends.
func ServeClock(ctx context.Context, clock *trial.Clock, address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("serve clock probes: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	go func() {
		datagram := make([]byte, datagramBytes)
		for ctx.Err() == nil {
			if byteCount, requester, err := socket.ReadFrom(datagram); err == nil && byteCount == datagramBytes {
				binary.BigEndian.PutUint64(datagram[8:], uint64(clock.Now()))
				_, _ = socket.WriteTo(datagram, requester) // the requester repeats a lost probe
			}
		}
	}()
	return nil
}

// ProbeClock returns the fastest of several exchanges with the machine at address,
// or false if it did not answer before ctx ended.
func ProbeClock(
	ctx context.Context,
	clock *trial.Clock,
	machine int,
	address string,
) (best result.ClockProbe, isAnswered bool) {
	socket, err := net.Dial("udp", address)
	if err != nil {
		return best, false
	}
	defer socket.Close()
	// Random pauses keep hundreds of machines from probing at the same moment.
	for answerCount := 0; answerCount < replyCount && ctxtime.Sleep(ctx, rand.N(probeInterval)); {
		sentAt := clock.Now()
		remoteTime, err := requestTime(socket, sentAt)
		if err != nil {
			continue
		}
		answerCount++
		if roundTrip := clock.Now() - sentAt; !isAnswered || roundTrip < best.RoundTrip {
			best, isAnswered = result.ClockProbe{
				Machine:   machine,
				Offset:    remoteTime - sentAt - roundTrip/2,
				RoundTrip: roundTrip,
			}, true
		}
	}
	return best, isAnswered
}

func requestTime(socket net.Conn, sentAt time.Duration) (time.Duration, error) {
	datagram := make([]byte, datagramBytes)
	binary.BigEndian.PutUint64(datagram, uint64(sentAt))
	if err := socket.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return 0, err
	}
	if _, err := socket.Write(datagram); err != nil {
		return 0, err
	}
	for {
		if _, err := socket.Read(datagram); err != nil {
			return 0, err
		}
		// Any other reply belongs to a request that timed out.
		if binary.BigEndian.Uint64(datagram) == uint64(sentAt) {
			return time.Duration(binary.BigEndian.Uint64(datagram[8:])), nil
		}
	}
}
