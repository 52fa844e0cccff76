package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A keepalive is two big-endian nanosecond counts. The first is the sender's
// clock. The second is its estimate of the receiver's clock: the first field
// of the last keepalive that it received plus the time since, or 0. That
// estimate arrives exactly one round trip behind, so no reply is needed and
// an idle link carries one packet per second each way.
const keepaliveBytes = 16

// roundTripSampleCount is large because a polled link adds up to two ticks to a sample.
const roundTripSampleCount = 20

var (
	errSilent        = errors.New("timeout: nothing received")
	errWritesBlocked = errors.New("timeout: peer is not reading")
)

// keepalive holds a link's liveness and round-trip state. Clocks are
// durations since each end opened the link.
type keepalive struct {
	lowestRoundTrip atomic.Int64

	mutex        sync.Mutex
	hasPeerClock bool
	peerOffset   time.Duration // the peer's clock minus ours, at the last arrival
	samples      []time.Duration

	// Used only by the transport's timer.
	silentTicks  int
	blockedTicks int
}

func (k *keepalive) encode(now time.Duration) []byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	frame := make([]byte, keepaliveBytes)
	binary.BigEndian.PutUint64(frame, uint64(now))
	if k.hasPeerClock {
		binary.BigEndian.PutUint64(frame[8:], uint64(now+k.peerOffset))
	}
	return frame
}

func (k *keepalive) receive(frame []byte, now time.Duration) error {
	if len(frame) != keepaliveBytes {
		return fmt.Errorf("%w: keepalive has %d bytes, expected %d", errMalformedChunk, len(frame), keepaliveBytes)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.hasPeerClock, k.peerOffset = true, time.Duration(binary.BigEndian.Uint64(frame))-now
	if echo := time.Duration(binary.BigEndian.Uint64(frame[8:])); echo > 0 && echo < now {
		k.addSample(now - echo)
	}
	return nil
}

func (k *keepalive) addSample(roundTrip time.Duration) {
	if len(k.samples) == roundTripSampleCount {
		k.samples = slices.Delete(k.samples, 0, 1)
	}
	k.samples = append(k.samples, roundTrip)
	k.lowestRoundTrip.Store(int64(slices.Min(k.samples)))
}

// getRecentRoundTrip returns the lowest of the last few samples.
func (k *keepalive) getRecentRoundTrip() time.Duration {
	const sampleCount = 4
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Min(k.samples[max(len(k.samples)-sampleCount, 0):])
}

func (l *link) RoundTrip() time.Duration { return time.Duration(l.keepalive.lowestRoundTrip.Load()) }

// sendKeepalive queues a keepalive even under load, to keep measuring the round trip.
func (l *link) sendKeepalive() {
	l.enqueue(laneKeepalive, l.keepalive.encode(time.Since(l.openedAt)))
}

// checkLiveness counts one timer tick and returns the reason to close the link, if any.
func (l *link) checkLiveness() error {
	k := &l.keepalive
	k.silentTicks++
	// A polled link reads nothing while its loop is blocked, which is not the peer's fault.
	if l.socket.hasReceived.Swap(false) || l.receiver.isFull() ||
		k.silentTicks >= timeoutTicks && l.socket.hasUnreadBytes() {
		k.silentTicks = 0
	}
	k.blockedTicks++
	if l.socket.hasSent.Swap(false) || !l.sender.hasQueuedFrames() {
		k.blockedTicks = 0
	}
	switch {
	case k.silentTicks >= timeoutTicks:
		return errSilent
	case k.blockedTicks >= timeoutTicks:
		return errWritesBlocked
	case time.Now().After(l.certificate.NotAfter):
		return fmt.Errorf("peer's certificate expired at %s", l.certificate.NotAfter.Format(time.RFC3339))
	}
	return nil
}
