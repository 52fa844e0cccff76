package adversary

import (
	"bytes"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// Behavior is a set of ways to misbehave on links to other organizations.
type Behavior uint

const (
	// Withhold advertises normally, but delivers no proof and no block of
	// another creator, and leaves fetches unanswered.
	Withhold Behavior = 1 << iota
	// Trickle delivers one range or pack per trickleInterval.
	Trickle
	// InflateProgress advertises sequences that no creator has reached.
	InflateProgress
	// UnderstateDistance advertises a distance of 0 from every creator.
	UnderstateDistance
	// StopReading leaves received frames in the link's queue.
	StopReading
	// CorruptFrames inverts a random bit in one of corruptionPeriod frames.
	CorruptFrames
	// MutateMessages precedes one of mutationPeriod messages with a variation of it
	// or of an earlier one, which usually decodes and so reaches the protocol's logic.
	MutateMessages

	// AllBehaviors is the union of the behaviors above.
	AllBehaviors Behavior = 1<<iota - 1
)

const (
	trickleInterval  = 40 * time.Millisecond
	corruptionPeriod = 20
	progressExcess   = 1 << 40
)

// SetBehaviors replaces the current behaviors; 0 restores honest relaying.
// What was withheld or misreported is not corrected afterwards.
func (a *Adversary) SetBehaviors(behaviors Behavior) {
	a.mutex.Lock()
	a.behaviors = behaviors
	for _, wrapper := range a.links {
		wrapper.sendFalseAdvertisements()
	}
	a.mutex.Unlock()
	for _, wrapper := range a.listLinks() {
		a.options.Inner.HandleReadable(wrapper)
	}
}

// link wraps a link to another organization. The Adversary's mutex guards its fields.
type link struct {
	network.Link
	adversary *Adversary
	// memberCount is the length of the member list that the peer has announced.
	memberCount int
	delayed     []func()
	fetch       importFetch
	fetchCount  int
}

func (l *link) Send(frame []byte)     { l.filterFrame(frame, l.Link.Send) }
func (l *link) SendBulk(frame []byte) { l.filterFrame(frame, l.Link.SendBulk) }

func (l *link) Receive() []byte {
	l.adversary.mutex.Lock()
	defer l.adversary.mutex.Unlock()
	for l.adversary.behaviors&StopReading == 0 {
		frame := l.Link.Receive()
		if frame == nil {
			break
		}
		frame = filterMessages(frame, l.Version(), l.inspectReceived)
		if len(frame) > 0 {
			return frame
		}
	}
	return nil
}

// inspectReceived reports whether the honest replica gets the message.
func (l *link) inspectReceived(message wire.Message) bool {
	l.adversary.rememberMessage(message)
	switch message := message.(type) {
	case *wire.Members:
		l.memberCount += len(message.IDs)
		l.sendFalseAdvertisements()
	}
	return !l.serveImported(message)
}

func (l *link) sendFalseAdvertisements() {
	var progress wire.Progress
	var routes wire.Routes
	for index := range l.memberCount {
		progress.Entries = append(progress.Entries, wire.ProgressEntry{Creator: index, Increase: progressExcess})
		routes.Entries = append(routes.Entries, wire.RouteEntry{Creator: index})
	}
	if l.adversary.behaviors&InflateProgress != 0 {
		wire.Send(l.Link, &progress)
	}
	if l.adversary.behaviors&UnderstateDistance != 0 {
		wire.Send(l.Link, &routes)
	}
}

func (l *link) filterFrame(frame []byte, send func([]byte)) {
	a := l.adversary
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.behaviors != 0 || len(l.delayed) > 0 {
		frame = filterMessages(frame, l.Version(), func(message wire.Message) bool { return l.inspectSent(message, send) })
	}
	if len(frame) == 0 {
		return
	}
	if a.behaviors&CorruptFrames != 0 && a.random.IntN(corruptionPeriod) == 0 {
		frame = bytes.Clone(frame)
		frame[a.random.IntN(len(frame))] ^= 1 << a.random.IntN(8)
	}
	send(frame)
}

// inspectSent reports whether the honest replica's message is sent now.
func (l *link) inspectSent(message wire.Message, send func([]byte)) bool {
	behaviors := l.adversary.behaviors
	l.adversary.rememberMessage(message)
	if behaviors&MutateMessages != 0 && l.adversary.random.IntN(mutationPeriod) == 0 {
		l.Link.SendBulk(l.adversary.drawMutatedMessage(message))
	}
	switch message := message.(type) {
	case *wire.Routes:
		return behaviors&UnderstateDistance == 0
	case *wire.Document:
		return behaviors&Withhold == 0 || message.Kind != wire.EquivocationProof
	case *wire.Range:
		if message.Range.Creator == l.adversary.options.Identity.Credential.Member {
			return true
		}
	case *wire.Pack, *wire.PackFragment, *wire.FetchEnd, *wire.Conflict, *wire.RestoreReply, *wire.AncestorReply:
	default:
		return true
	}
	if behaviors&Withhold != 0 {
		return false
	}
	if behaviors&Trickle == 0 && len(l.delayed) == 0 {
		return true
	}
	frame := wire.Append(nil, l.Version(), message)
	l.delayed = append(l.delayed, func() { send(frame) })
	if len(l.delayed) == 1 {
		l.adversary.options.Loop.PostAfter(trickleInterval, l.sendDelayed)
	}
	return false
}

func (l *link) sendDelayed() {
	l.adversary.mutex.Lock()
	defer l.adversary.mutex.Unlock()
	for len(l.delayed) > 0 {
		l.delayed[0]()
		l.delayed = l.delayed[1:]
		if len(l.delayed) > 0 && l.adversary.behaviors&Trickle != 0 {
			l.adversary.options.Loop.PostAfter(trickleInterval, l.sendDelayed)
			return
		}
	}
}

// filterMessages returns the messages of frame that isKept accepts, followed
// by any bytes that do not decode.
func filterMessages(frame []byte, version protocol.Version, isKept func(wire.Message) bool) []byte {
	kept := make([]byte, 0, len(frame))
	for len(frame) > 0 {
		message, rest, err := wire.Decode(frame, version)
		if err != nil {
			return append(kept, frame...)
		}
		if isKept(message) {
			kept = append(kept, frame[:len(frame)-len(rest)]...)
		}
		frame = rest
	}
	return kept
}
