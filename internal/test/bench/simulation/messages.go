package simulation

import (
	"math"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// subscription records why the real node sends a creator's ranges on a link. It has one subscription for both reasons.
type subscription struct {
	// isOfHub means that the hub asked for the ranges. It takes each real creator from one link.
	isOfHub bool
	// isOfMember means that the simulated member would take them from this link. They are discarded.
	isOfMember bool
}

// holdMessages splits a frame of the hub into messages and sets the time at which each is due.
func (l *linkAdapter) holdMessages(frame timedBytes) {
	for rest := frame.data; len(rest) > 0; {
		message, next, err := wire.Decode(rest, protocol.Current)
		if err != nil {
			l.Close(err)
			return
		}
		if dueAt, isSent := l.classifyOutbound(message, frame.at); isSent {
			l.held = append(l.held, timedBytes{rest[:len(rest)-len(next)], dueAt})
		}
		rest = next
	}
}

func (l *linkAdapter) classifyOutbound(message wire.Message, sentAt time.Time) (dueAt time.Time, isSent bool) {
	switch message := message.(type) {
	case *wire.Range:
		creator := l.simulation.trial.Organizations[message.Range.Creator]
		l.rangeAt = sentAt
		if releasedAt, isFound := l.simulation.releases[creator].findTime(message.Range.Last()); isFound {
			sentAt = releasedAt
		}
		return sentAt.Add(l.paths[creator].getHoldTime(l.getTickInterval())), true
	case *wire.Progress, *wire.Heads, *wire.State, *wire.DocumentOffer, *wire.Report:
		// An advertisement must not overtake the ranges that it covers.
		return sentAt.Add(l.simulation.paths.maxDelay), true
	case *wire.Routes:
		return sentAt, false // announceRoutes replaces the hub's distances
	case *wire.Tick, *wire.Clock:
		// The simulated members share one loop, whose delays must not look like a stall of each of them.
		return sentAt, false // appendTick replaces them
	case *wire.Subscribe:
		l.subscriptions[l.organizations[message.Creator]].isOfHub = true
	case *wire.Unsubscribe:
		current := &l.subscriptions[l.organizations[message.Creator]]
		current.isOfHub = false
		return sentAt, !current.isOfMember
	}
	return sentAt, true
}

// appendTick ends a frame as a node does. A link announces its next frame while it has recently carried ranges.
func (l *linkAdapter) appendTick(frame []byte, now time.Time) []byte {
	wasTicking := l.isTicking
	l.isTicking = now.Sub(l.rangeAt) < l.simulation.paths.maxDelay+l.simulation.getPublishInterval()
	if len(frame) == 0 && !l.isTicking && !wasTicking {
		return frame
	}
	var tick wire.Tick
	if l.isTicking {
		tick.NextMilliseconds = uint64(l.getTickInterval().Milliseconds() + 2)
	}
	clock := wire.Clock{Milliseconds: uint64(now.Sub(l.simulation.startedAt).Milliseconds())}
	return wire.Append(wire.Append(frame, protocol.Current, &clock), protocol.Current, &tick)
}

// filterMessages returns the messages of a real node's frame that the hub must handle.
func (l *linkAdapter) filterMessages(frame []byte) (kept []byte) {
	t := l.simulation.trial
	for len(frame) > 0 {
		message, rest, err := wire.Decode(frame, protocol.Current)
		if err != nil {
			l.Close(err)
			return kept
		}
		encoding := frame[:len(frame)-len(rest)]
		frame = rest
		switch message := message.(type) {
		case *wire.Members:
			l.announceRoutes(message.IDs)
		case *wire.Pace:
			l.tickInterval.Store(int64(time.Duration(message.TickMilliseconds) * time.Millisecond))
			if t.Workload.IsSlowException(t.Organizations[l.Peer().Member]) {
				message.RangeRate = math.MaxUint32 // The hub takes its few neighbors for a sample of all members.
				encoding = wire.Append(nil, protocol.Current, message)
			}
		case *wire.Routes:
			encoding = wire.Append(nil, protocol.Current, l.followRoutes(message))
		case *wire.Range:
			// The hub needs all branches of an equivocator, since it convicts for all simulated members.
			creator := t.Organizations[message.Range.Creator]
			if !l.subscriptions[creator].isOfHub && t.Workload.IsHonest(creator) {
				continue
			}
			l.simulation.releases[creator].addRange(message.Range.Last())
		}
		kept = append(kept, encoding...)
	}
	return kept
}

// announceRoutes sends the simulated member's distances from the members that the real node has announced.
func (l *linkAdapter) announceRoutes(members []block.MemberID) {
	routes := &wire.Routes{}
	for _, member := range members {
		organization := l.simulation.trial.Organizations[member]
		distance := min(l.paths[organization].distance.Milliseconds(), wire.Unreachable)
		routes.Entries = append(routes.Entries, wire.RouteEntry{Creator: len(l.organizations), Distance: uint64(distance)})
		l.organizations = append(l.organizations, organization)
	}
	l.sendOwnMessage(routes)
}

// followRoutes updates the simulated member's subscriptions. It returns the routes of the real creators, so that the
// hub does not subscribe to its own.
func (l *linkAdapter) followRoutes(routes *wire.Routes) *wire.Routes {
	s, kept := l.simulation, &wire.Routes{}
	for _, entry := range routes.Entries {
		organization := l.organizations[entry.Creator]
		if s.trial.Workload.Running.Contains(organization) {
			kept.Entries = append(kept.Entries, entry)
		}
		path, current := &l.paths[organization], &l.subscriptions[organization]
		isNearest := entry.Distance != wire.Unreachable &&
			time.Duration(entry.Distance)*time.Millisecond <= path.maxLinkDistance
		wasSubscribed := current.isOfMember
		current.isOfMember = path.isViaLink && isNearest && !l.IsStandby()
		switch {
		case current.isOfHub || current.isOfMember == wasSubscribed:
		case current.isOfMember:
			head := s.store.Committed().Head(s.trial.MemberIDs[organization])
			l.sendOwnMessage(&wire.Subscribe{Creator: entry.Creator, After: head.Sequence})
		default:
			l.sendOwnMessage(&wire.Unsubscribe{Creator: entry.Creator})
		}
	}
	return kept
}

func (l *linkAdapter) sendOwnMessage(message wire.Message) {
	l.held = append(l.held, timedBytes{data: wire.Append(nil, protocol.Current, message)})
	l.wakeSender()
}
