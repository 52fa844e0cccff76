package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// A keepalive is two big-endian nanosecond counts. The first is the sender's
// clock. The second is its estimate of the receiver's clock: the first field
// of the last keepalive that it received plus the time since, or 0. That
// estimate arrives exactly one round trip behind, so no reply is needed and
// an idle link carries one packet per second each way. From version 5, a report
// can follow between siblings.
const keepaliveBytes = 16

// MaxReportBytes limits the result of Monitor.AppendReport.
const MaxReportBytes = 1024

// Monitor observes the delays of the links. Its methods are called from any goroutine, and must not block.
type Monitor interface {
	// AppendReport appends what the siblings should know of this node to a keepalive.
	AppendReport(frame []byte) []byte
	// RecordKeepalive follows the handshake and each keepalive of peer. roundTrip is 0 if it has measured none, and
	// report is nil unless a sibling could have sent one.
	RecordKeepalive(peer network.Peer, channel Channel, roundTrip time.Duration, report []byte)
}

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

func (l *link) carriesReports() bool {
	return l.peer.Member == l.options.Self.Member && l.version >= protocol.V5
}

func (l *link) receiveKeepalive(frame []byte) error {
	var report []byte
	if len(frame) >= keepaliveBytes && l.carriesReports() {
		frame, report = frame[:keepaliveBytes], frame[keepaliveBytes:]
	}
	if len(frame) != keepaliveBytes {
		return fmt.Errorf("%w: keepalive has %d bytes, expected %d", errMalformedChunk, len(frame), keepaliveBytes)
	}
	l.notifyMonitor(l.keepalive.receive(frame, time.Since(l.openedAt)), report)
	return nil
}

func (l *link) notifyMonitor(roundTrip time.Duration, report []byte) {
	if l.options.Monitor != nil && (l.channel == Mesh || l.channel == Cluster) {
		l.options.Monitor.RecordKeepalive(l.peer, l.channel, roundTrip, report)
	}
}

// receive returns 0 for a frame without an estimate.
func (k *keepalive) receive(frame []byte, now time.Duration) (roundTrip time.Duration) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.hasPeerClock, k.peerOffset = true, time.Duration(binary.BigEndian.Uint64(frame))-now
	if echo := time.Duration(binary.BigEndian.Uint64(frame[8:])); echo > 0 && echo < now {
		roundTrip = now - echo
		k.addSample(roundTrip)
	}
	return roundTrip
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
	frame := l.keepalive.encode(time.Since(l.openedAt))
	if l.options.Monitor != nil && l.carriesReports() {
		frame = l.options.Monitor.AppendReport(frame)
	}
	l.enqueue(laneKeepalive, frame)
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
