package replica

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// quietAdvertiseInterval applies to a link without subscriptions that is a standby link, or has a tailing node at an end.
const quietAdvertiseInterval = time.Second

// sender collects what the components have for each link, and writes it as one frame.
type sender struct {
	loop    eventloop.Loop
	view    blockstore.View
	stages  *stagetrace.Recorder
	links   *linkSet
	pacing  *pacing
	table   *routing.Table
	quotas  *quota.Ledger
	quorum  *quorum.Tracker
	gate    *causal.Gate
	barred  *barredMembers
	fetcher *catchup.Fetcher
	server  *catchup.Server

	peerReplayer, siblingReplayer replayer
}

// sendToLinks writes one frame to each sibling, or to each peer, and reports whether more is due soon. tick is nil
// between ticks.
func (s *sender) sendToLinks(isSiblings bool, tick *tickState, now time.Time) (isBusy bool) {
	turns := &s.peerReplayer
	if isSiblings {
		turns = &s.siblingReplayer
	}
	turns.replay(s.links.open, isSiblings, routingStore{s.view}, s.loop.Now)
	for _, open := range s.links.open {
		if open.neighbor.IsSibling() != isSiblings || tick != nil && s.skipsTick(open, tick, now) {
			continue
		}
		s.pacing.yieldUnlessBusy()
		isBusy = s.queueMessages(open, now) || isBusy
		if tick != nil {
			s.reportLateSibling(open, tick, now)
			s.sendTick(open, tick, now)
		}
		open.flush()
	}
	if !isSiblings {
		s.stages.Record(stagetrace.Event{Stage: stagetrace.SentToPeers})
	}
	return isBusy
}

// skipsTick reports that a neighbor ticks more slowly, and takes this tick's messages with a later one's.
func (s *sender) skipsTick(recipient *connection, tick *tickState, now time.Time) bool {
	if tick.isContinuous && !recipient.isNearbySibling() &&
		s.pacing.mayDefer(recipient.pace.tickedAt, s.pacing.getLinkInterval(recipient), now) {
		return true
	}
	recipient.pace.tickedAt = now
	return false
}

// sendTick ends a tick's frame. It tells the neighbor when to expect the next, so that it notices a stall.
func (s *sender) sendTick(recipient *connection, tick *tickState, now time.Time) {
	neighbor := recipient.neighbor
	isDue := tick.isContinuous && (neighbor.IsSibling() && !recipient.isTailing() || neighbor.IsSubscriber())
	if !isDue && !recipient.expectsTick {
		return
	}
	var message wire.Tick
	if isDue {
		interval := max(s.pacing.getInterval(), s.pacing.getLinkInterval(recipient))
		message.NextMilliseconds = uint64(min(interval.Milliseconds()+1, wire.MaxTickMilliseconds))
	}
	if neighbor.IsSibling() {
		message.Number = tick.number
	}
	if isDue {
		recipient.Send(&wire.Clock{Milliseconds: s.server.GetClock(), IsDelayed: neighbor.IsDelayedSibling(now)})
	}
	recipient.expectsTick = isDue
	recipient.Send(&message)
}

// queueMessages adds what is due to the link's frame, and reports whether more is due soon.
func (s *sender) queueMessages(recipient *connection, now time.Time) (isBusy bool) {
	neighbor := recipient.neighbor
	hasUnsentDocuments := recipient.exchange.Flush()
	s.sendBalances(recipient, now)
	s.quorum.QueueMessages(recipient.quorum)
	if neighbor.HasAnnounced() {
		s.advertise(recipient, hasUnsentDocuments, now)
	}
	return hasUnsentDocuments || neighbor.IsLagging() || recipient.isAdvertising
}

// advertise sends what has changed. A State or a Report follows a current Progress: a neighbor that took an older
// one for this node's holdings could sign a used sequence again, or deny a block.
func (s *sender) advertise(recipient *connection, hasUnsentDocuments bool, now time.Time) {
	neighbor := recipient.neighbor
	isProgressComplete := s.quorum.IsRecovered() && !s.hasEarlierPendingRanges(recipient)
	state := wire.State{MemberCount: uint64(neighbor.MemberCount()), IsRecovered: isProgressComplete}
	if neighbor.IsSibling() {
		state.IsFetchingBacklog, state.BarredDigest = s.fetcher.IsFetchingBacklog(), s.barred.digest
		state.IsReceivingBacklog = state.IsFetchingBacklog && s.table.Backlog.IsReceivingBacklog(now)
		state.IsTransferring = state.IsFetchingBacklog && s.fetcher.IsTransferring(now)
	}
	hasStateChanged := recipient.sentState == nil || state != *recipient.sentState
	// A busy link's next advertisement is soon enough for a Report.
	isReportDue := recipient.quorum.IsProbed() && !recipient.isAdvertising && !recipient.link.IsStandby()
	if !hasStateChanged && !isReportDue && now.Before(recipient.nextAdvertisement) {
		return
	}
	interval := s.getAdvertiseInterval(recipient)
	s.pacing.sendPace(recipient)
	hasSent := neighbor.Advertise(routingStore{s.view})
	if hasSent {
		recipient.Send(&wire.Clock{Milliseconds: s.server.GetClock(), IsDelayed: neighbor.IsDelayedSibling(now)})
	}
	recipient.isAdvertising = hasSent && interval == advertiseInterval
	if !hasSent {
		interval = pollInterval
	}
	recipient.nextAdvertisement = now.Add(interval)
	if hasStateChanged {
		recipient.sentState = new(state)
		recipient.Send(recipient.sentState)
	}
	s.quorum.QueueProbes(recipient.quorum, recipient.sentState, hasUnsentDocuments, now)
}

func (s *sender) getAdvertiseInterval(recipient *connection) time.Duration {
	mayBeQuiet := recipient.link.IsStandby() || recipient.isTailing() || s.pacing.isTailing.Load()
	if mayBeQuiet && !recipient.neighbor.IsSubscriber() && recipient.neighbor.CountSubscriptions() == 0 {
		return quietAdvertiseInterval
	}
	return advertiseInterval
}

// hasEarlierPendingRanges reports whether the gate still holds ranges of the recipient's organization from before the
// link. Progress omits them, so after a restore that organization would sign their sequences again.
func (s *sender) hasEarlierPendingRanges(recipient *connection) bool {
	if recipient.pendingSequence == 0 {
		return false
	}
	creator := recipient.link.Peer().Member
	committed := s.view.Head(creator).Sequence
	if committed >= min(recipient.pendingSequence, s.gate.Tail(creator).Sequence) {
		recipient.pendingSequence = 0
	}
	return recipient.pendingSequence > 0
}

// sentBalances describes the last wire.Balances on a link.
type sentBalances struct {
	allowanceVersion, ownSequence uint64
	sentAt                        time.Time
}

// sendBalances tells a sibling of a debited allowance at once, so that it knows before it takes the blocks. It tells
// a peer once per link what that peer has used.
func (s *sender) sendBalances(recipient *connection, now time.Time) {
	sent := &recipient.sentBalances
	if !recipient.neighbor.IsSibling() {
		if sent.sentAt.IsZero() {
			sent.sentAt = now
			if usedBytes := s.quotas.GetReportableBytes(recipient.link.Peer().Member); usedBytes > 0 {
				recipient.Send(&wire.Balances{OwnUsedBytes: usedBytes})
			}
		}
		return
	}
	current := sentBalances{s.quotas.GetAllowanceVersion(), s.quotas.GetChargedOwnSequence(), now}
	elapsed := now.Sub(sent.sentAt).Abs()
	isOwnChanged := current.ownSequence > sent.ownSequence || s.quotas.IsNearOwnLimit()
	// The leader may have no link to a peer, and refills only while it knows that one takes the own blocks.
	if current.allowanceVersion != sent.allowanceVersion || isOwnChanged && elapsed >= s.getAdvertiseInterval(recipient) ||
		elapsed >= heartbeatInterval && s.quotas.IsOwnAccountInUse() {
		*sent = current
		recipient.Send(s.quotas.GetBalances())
	}
}

// routingStore adapts a view to routing.Store.
type routingStore struct{ blockstore.View }

func (s routingStore) ReadSignedRange(creator block.MemberID, sequence uint64) (block.Range, error) {
	stored, err := s.ReadRangeAt(creator, sequence)
	return stored.Range, err
}
