package replica

import (
	"errors"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// advertiseInterval is the time between advertisements on a link, and between maintenance runs.
	advertiseInterval = 100 * time.Millisecond
	// standbyAdvertiseInterval applies to a standby link without subscriptions.
	standbyAdvertiseInterval = time.Second
	// pollInterval is the time between steps while deadlines are open but no frame arrives.
	pollInterval = 25 * time.Millisecond
	// heartbeatInterval is the time between steps of an idle replica.
	heartbeatInterval = time.Second
	// pendingTimeout evicts a range from the pending set.
	pendingTimeout = 5 * time.Second

	// Each link gets the same budget per step, in units of about 5 µs, so a
	// neighbor that floods the node takes only its share of the loop.
	receiveBudget    = 1024
	rangeCost        = 4
	subscriptionCost = 1
	fragmentCost     = 8
	otherMessageCost = 32
	bytesPerCostUnit = 512
	// siblingShare is how many budgets a sibling gets: it carries the ranges of its seven peers.
	siblingShare = 7
)

// maintainRoutes runs what depends on time. It precedes the frames to the siblings, which carry its subscriptions.
func (r *Replica) maintainRoutes(now time.Time) {
	r.table.Repair(now)
	if !now.Before(r.nextMaintenance) {
		r.runMaintenance(now)
	}
}

// commitAndServe commits the ranges that close and advances the transfers of packs. It reports whether it must
// run again soon.
func (r *Replica) commitAndServe(now time.Time) (isBusy bool) {
	r.ingester.admitStaged(now)
	r.ingester.drainGate(now)
	r.barred.updateDigest()
	r.requestSponsoredTargets(now)
	isBusy = !r.isIngestPaused() && r.fetcher.Advance(now)
	r.server.SetFetchingBacklog(r.fetcher.IsFetchingBacklog())
	return r.server.Serve() || isBusy || r.gate.IsDrainIncomplete()
}

// receiveFromLinks stages the ranges, and handles the other messages, that have arrived.
func (r *Replica) receiveFromLinks(isSiblingsOnly bool, now time.Time) {
	if r.options.Store.UnsyncedBytes() >= catchup.MaxUnsyncedBytes {
		return
	}
	for _, open := range r.links.open {
		isSibling := open.neighbor.IsSibling()
		if isSiblingsOnly && !isSibling {
			continue
		}
		r.pacing.yieldUnlessBusy()
		// Siblings' frames drive the phases, and a standby link has too few to be worth a read per tick.
		open.poll(r.ticker.isContinuous && !isSibling && (!open.link.IsStandby() || open.neighbor.IsTicking()))
		if !r.receiveMessages(open, now) {
			continue
		}
		r.ticker.hasUnread = true
		// A peer could leave messages unread at will, and so defer the repair of what it withholds.
		if isSibling {
			r.table.RecordUnread(now)
		}
	}
}

// sendToLinks writes one frame to each sibling, or to each peer, and reports whether more is due soon.
func (r *Replica) sendToLinks(isSiblings, isTick bool, now time.Time) (isBusy bool) {
	turns := &r.peerReplayer
	if isSiblings {
		turns = &r.siblingReplayer
	}
	turns.replay(r.links.open, isSiblings, routingStore{r.view}, r.options.Loop.Now)
	for _, open := range r.links.open {
		if open.neighbor.IsSibling() != isSiblings || isTick && r.skipsTick(open, now) {
			continue
		}
		r.pacing.yieldUnlessBusy()
		isBusy = r.queueMessages(open, now) || isBusy
		if isTick {
			r.sendTick(open)
		}
		open.flush()
	}
	if !isSiblings {
		r.options.Stages.Record(stagetrace.Event{Stage: stagetrace.SentToPeers})
	}
	return isBusy
}

func (r *Replica) runHeartbeat() {
	if err := r.options.Store.Err(); err != nil {
		r.fail(err)
	}
	if r.hasFailed {
		return
	}
	r.forks.convictStoredForks()
	r.forks.repeatDeferredComparisons()
	r.maintainer.RunHeartbeat()
	r.hashes.retryOverdue()
	r.quorum.RunHeartbeat()
	if r.links.hasRecentlyClosedLink(r.options.Loop.Now()) {
		r.options.Store.KeepCached()
	}
	r.trigger.Fire()
	r.options.Loop.PostAfter(heartbeatInterval, r.runHeartbeat)
}

func (r *Replica) runMaintenance(now time.Time) {
	r.nextMaintenance, r.hasChanged = now.Add(advertiseInterval), false
	if r.gate.HasEntryBefore(now.Add(-pendingTimeout)) {
		r.ingester.reviewPending(now)
	}
	r.quotas.Advance(now, r.IsRecovered())
	ownHead := r.options.Store.Durable().Head(r.options.Self.Member)
	r.holdings.updateReplicatedOwnSequence(ownHead, r.quorum.GetSequenceHeldByPeer())
	r.quorum.Update(r.countExpectedPeers(), now)
	r.openUnblockedLinks()
	isLagging := r.quorum.IsLagging(now)
	r.table.SetBlockedCreators(r.ingester.listBlockedCreators())
	fetches := r.fetcher.DescribeFetches()
	r.table.SetFetches(fetches)
	r.table.SetOwnDelay(r.pacing.getRouteDelay(), isLagging)
	r.table.SelectParents(now)
	r.pacing.update(r.links.open, r.table, now)
	// A congested organization's packs pass along a chain. Its later nodes lag by design, and must keep the leadership:
	// the first node's link has no room for the own chain's replication.
	isInChain := fetches.IsSiblingFetching && r.table.IsCongested(now)
	r.pacing.isCatchingUp.Store(isLagging && !isInChain || r.table.HasBacklog())
	r.oldPointers.Advance(now)
	r.tips.advance(r.options.Store.Durable(), r.getTipLimit, r.table.GetMeshRate(), now)
	r.quotas.SetFrontierHeadCount(r.tips.countFrontierHeads())
	r.updateStall(now)
	r.publishStatus(now)
}

// receiveMessages reports whether the link's budget ran out before its queue did.
func (r *Replica) receiveMessages(sender *connection, now time.Time) (hasBacklog bool) {
	budget := receiveBudget
	if sender.neighbor.IsSibling() {
		budget *= siblingShare
	}
	for budget > 0 {
		if r.links.budget.IsOverdrawn(sender.link.Peer().Member) {
			return false // The heartbeat reads on.
		}
		message, size, err := sender.readMessage()
		if message == nil && err == nil {
			return false
		}
		if err == nil {
			err = r.handleAndCharge(sender, message, now)
		}
		if err != nil {
			r.links.reject(sender, err)
			return false
		}
		r.hasChanged = true
		switch message.(type) {
		case *wire.Range:
			budget -= rangeCost + size/bytesPerCostUnit
		case *wire.PackFragment:
			budget -= fragmentCost
		case *wire.Subscribe, *wire.Unsubscribe, *wire.Tick, *wire.Clock:
			budget -= subscriptionCost
		default:
			budget -= otherMessageCost + size/bytesPerCostUnit
		}
	}
	return true
}

// handleAndCharge charges the time that a message takes to its sender, unless the message brings a new document.
func (r *Replica) handleAndCharge(sender *connection, message wire.Message, now time.Time) error {
	switch message.(type) {
	case *wire.Range, *wire.AncestorReply, *wire.RestoreReply: // The first two are charged by their outcome.
		return r.handleMessage(sender, message, now)
	}
	startedAt, documents := r.options.Loop.Now(), r.registry.GetLatest()
	err := r.handleMessage(sender, message, now)
	if r.registry.GetLatest() == documents {
		r.links.budget.ChargeSince(sender.link.Peer().Member, startedAt)
	}
	return err
}

func (r *Replica) handleMessage(sender *connection, message wire.Message, now time.Time) error {
	switch message := message.(type) {
	case *wire.Range:
		if !r.mayIngest(&message.Range) {
			return nil
		}
		return r.ingester.stageRange(sender, &message.Range, now)
	case *wire.State:
		sender.hasReceivedState, sender.source.State = true, *message
	case *wire.Tick:
		sender.tickNumber = message.Number
		return sender.neighbor.Handle(message, now)
	case *wire.Clock:
		// After a stall within this step, now would lower the link's base transit time, and so feign a queue.
		return sender.neighbor.Handle(message, r.options.Loop.Now())
	case *wire.Pace:
		sender.pace.received = *message
	case *wire.Balances:
		r.handleBalances(sender, message)
	case *wire.Heads:
		r.forks.compareHeads(sender, message.IDs)
	case *wire.Conflict:
		return r.forks.handleConflict(sender, message.Attestation)
	case *wire.DocumentOffer, *wire.DocumentRequest, *wire.Document:
		sender.quorum.RecordDocumentMessage()
		return sender.exchange.Handle(message)
	case *wire.FetchRequest:
		if !message.IsMainOnly && !sender.neighbor.IsSibling() {
			return errors.New("a fetch request of another organization lacks IsMainOnly")
		}
		r.server.HandleRequest(sender.link, message, sender.neighbor.AdvertisedSequences())
	case *wire.FetchCredit:
		r.server.HandleCredit(sender.link, message)
	case *wire.FetchCancel:
		r.server.HandleCancel(sender.link, message)
	case *wire.Pack:
		return sender.source.HandlePack(message)
	case *wire.PackFragment:
		return sender.source.HandleFragment(message, now)
	case *wire.FetchEnd:
		sender.source.HandleEnd(message)
	case *wire.AncestorRequest:
		r.server.HandleAncestorRequest(sender.link, message)
	case *wire.AncestorReply:
		return r.fetcher.HandleAncestorReply(sender.source, message, now)
	case *wire.ArchiveOffer, *wire.ArchiveVerdict, *wire.ArchiveDamage, *wire.ArchiveQuery, *wire.ArchiveAnswer:
		return r.maintainer.HandleArchiveMessage(maintenanceNeighbor{r, sender}, message)
	case *wire.RestoreRequest:
		r.maintainer.ServeRestore(maintenanceNeighbor{r, sender}, message)
	case *wire.RestoreReply:
		r.maintainer.HandleRestoreReply(maintenanceNeighbor{r, sender}, message)
		r.hashes.handleReply(sender, message)
	default:
		if isHandled, err := r.quorum.HandleMessage(sender.quorum, message, now); isHandled {
			return err
		}
		return sender.neighbor.Handle(message, now)
	}
	return nil
}

// queueMessages adds what is due to the link's frame, and reports whether more is due soon.
func (r *Replica) queueMessages(recipient *connection, now time.Time) (isBusy bool) {
	neighbor := recipient.neighbor
	hasUnsentDocuments := recipient.exchange.Flush()
	r.sendBalances(recipient, now)
	r.quorum.QueueMessages(recipient.quorum)
	if neighbor.HasAnnounced() {
		r.advertise(recipient, hasUnsentDocuments, now)
	}
	return hasUnsentDocuments || neighbor.IsLagging() || recipient.isAdvertising
}

// advertise sends what has changed. A State or a Report follows a current Progress: a neighbor that took an older
// one for this node's holdings could sign a used sequence again, or deny a block.
func (r *Replica) advertise(recipient *connection, hasUnsentDocuments bool, now time.Time) {
	neighbor := recipient.neighbor
	isProgressComplete := r.IsRecovered() && !r.hasEarlierPendingRanges(recipient)
	state := wire.State{MemberCount: uint64(neighbor.MemberCount()), IsRecovered: isProgressComplete}
	if neighbor.IsSibling() {
		state.IsFetchingBacklog, state.BarredDigest = r.fetcher.IsFetchingBacklog(), r.barred.digest
		state.IsReceivingBacklog = state.IsFetchingBacklog && r.table.IsReceivingBacklog(now)
		state.IsTransferring = state.IsFetchingBacklog && r.fetcher.IsTransferring(now)
	}
	hasStateChanged := recipient.sentState == nil || state != *recipient.sentState
	// A busy link's next advertisement is soon enough for a Report.
	isReportDue := recipient.quorum.IsProbed() && !recipient.isAdvertising && !recipient.link.IsStandby()
	if !hasStateChanged && !isReportDue && now.Before(recipient.nextAdvertisement) {
		return
	}
	interval := advertiseInterval
	if recipient.link.IsStandby() && !neighbor.IsSubscriber() && neighbor.CountSubscriptions() == 0 {
		interval = standbyAdvertiseInterval
	}
	r.pacing.sendPace(recipient)
	hasSent := neighbor.Advertise(routingStore{r.view})
	if hasSent {
		recipient.Send(&wire.Clock{Milliseconds: r.server.GetClock(), IsDelayed: neighbor.IsDelayedSibling(now)})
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
	r.quorum.QueueProbes(recipient.quorum, recipient.sentState, hasUnsentDocuments, now)
}

// routingStore adapts a view to routing.Store.
type routingStore struct{ blockstore.View }

func (s routingStore) ReadSignedRange(creator block.MemberID, sequence uint64) (block.Range, error) {
	stored, err := s.ReadRangeAt(creator, sequence)
	return stored.Range, err
}
