package replica

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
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
	receiveBudget     = 1024
	rangeCost         = 4
	subscriptionCost  = 1
	otherMessageCost  = 32
	bytesPerCostUnit  = 512
	replayRangeBudget = 256
	// siblingShare is how many budgets a sibling gets: it carries the ranges of its seven peers.
	siblingShare = 7
)

// step is one turn of the loop. Its cost is mostly fixed (a write per link, a
// write and an fsync of the store), which is why turns are rate-limited.
func (r *Replica) step() {
	if r.hasFailed {
		return
	}
	now := r.options.Loop.Now()
	hasBacklog := false
	if r.mayReceive() {
		for _, open := range r.links.open {
			isBehind := r.receiveMessages(open, now)
			// A peer could cause a backlog at will, and so defer the repair of what it withholds.
			hasBacklog = hasBacklog || isBehind
			if isBehind && open.neighbor.IsSibling() {
				r.table.RecordBacklog(now)
			}
		}
	}
	r.ingester.admitStaged(now)
	r.publication.isStaged = false
	r.table.Repair(now)
	r.barred.updateDigest()
	isBusy := r.fetcher.Advance(now)
	isBusy = r.server.Serve() || isBusy
	if r.hasFailed {
		return
	}
	if !now.Before(r.nextMaintenance) {
		r.runMaintenance(now)
	}
	for _, open := range r.links.open {
		isBusy = r.sendMessages(open, now) || isBusy
	}
	r.syncer.start()
	r.recordStep(now)

	if hasBacklog && !r.isBacklogStepPosted {
		r.isBacklogStepPosted = true
		r.options.Loop.Post(func() {
			r.isBacklogStepPosted = false
			r.step()
		})
	} else if (isBusy || r.hasChanged || r.table.HasDeadlines()) && !r.isPollScheduled {
		r.isPollScheduled = true
		r.options.Loop.PostAfter(pollInterval, func() {
			r.isPollScheduled = false
			r.trigger.Fire()
		})
	}
}

func (r *Replica) runHeartbeat() {
	if err := r.options.Store.Err(); err != nil {
		r.fail(err)
	}
	if r.hasFailed {
		return
	}
	r.forks.convictStoredForks()
	r.restorer.restoreDamage()
	r.restorer.scrub()
	r.trigger.Fire()
	r.options.Loop.PostAfter(heartbeatInterval, r.runHeartbeat)
}

func (r *Replica) runMaintenance(now time.Time) {
	r.nextMaintenance, r.hasChanged = now.Add(advertiseInterval), false
	if r.gate.HasEntryBefore(now.Add(-pendingTimeout)) {
		r.ingester.reviewPending(now)
	}
	r.table.SelectParents(now)
	r.freshness.update(r.registry.IsDurable(), now)
	r.recovery.update(r.freshness)
	r.tips.advance(r.options.Store.Durable(), r.table.GetMeshRate(), now)
	r.publishStatus(now)
}

func (r *Replica) mayReceive() bool {
	return r.options.Store.UnsyncedBytes() < catchup.MaxUnsyncedBytes
}

// receiveMessages reports whether the link's budget ran out before its queue did.
func (r *Replica) receiveMessages(sender *connection, now time.Time) (hasBacklog bool) {
	budget := receiveBudget
	if sender.neighbor.IsSibling() {
		budget *= siblingShare
	}
	for budget > 0 {
		message, size, err := sender.readMessage()
		if message == nil && err == nil {
			return false
		}
		if err == nil {
			err = r.handleMessage(sender, message, now)
		}
		if err != nil {
			r.links.reject(sender, err)
			return false
		}
		r.hasChanged = true
		sender.neighbor.RecordActivity(now)
		switch message.(type) {
		case *wire.Range:
			budget -= rangeCost + size/bytesPerCostUnit
		case *wire.Subscribe, *wire.Unsubscribe:
			budget -= subscriptionCost
		default:
			budget -= otherMessageCost + size/bytesPerCostUnit
		}
	}
	return true
}

func (r *Replica) handleMessage(sender *connection, message wire.Message, now time.Time) error {
	switch message := message.(type) {
	case *wire.Range:
		r.recordPublisher(sender, &message.Range)
		return r.ingester.stageRange(sender, message.Range)
	case *wire.State:
		sender.hasReceivedState, sender.source.State = true, *message
	case *wire.Probe:
		sender.isProbed = true
	case *wire.Report:
		r.recovery.recordReport(sender.link.Peer(), r.freshness.handleReport(sender, message))
	case *wire.Heads:
		r.forks.compareHeads(sender, message.IDs)
	case *wire.Conflict:
		return r.forks.handleConflict(&message.Attestation)
	case *wire.DocumentOffer, *wire.DocumentRequest, *wire.Document:
		sender.probe.hasSeenDocuments = true
		return sender.exchange.Handle(message)
	case *wire.FetchRequest:
		r.server.HandleRequest(sender.link, message)
	case *wire.FetchCredit:
		r.server.HandleCredit(sender.link, message)
	case *wire.FetchCancel:
		r.server.HandleCancel(sender.link, message)
	case *wire.Pack:
		return sender.source.HandlePack(message)
	case *wire.FetchEnd:
		sender.source.HandleEnd(message)
	case *wire.RestoreRequest:
		r.restorer.serveRestore(sender, message)
	case *wire.RestoreReply:
		r.restorer.handleRestoreReply(sender, message)
	default:
		return sender.neighbor.Handle(message, now)
	}
	return nil
}

// sendMessages writes the link's frame for this step, and reports whether more is due soon.
func (r *Replica) sendMessages(recipient *connection, now time.Time) (isBusy bool) {
	neighbor := recipient.neighbor
	hasUnsentDocuments := recipient.exchange.Flush()
	neighbor.Replay(routingStore{r.view}, replayRangeBudget)
	if neighbor.HasAnnounced() {
		r.advertise(recipient, hasUnsentDocuments, now)
	}
	recipient.flush()
	return hasUnsentDocuments || neighbor.IsLagging() || recipient.isAdvertising
}

// advertise sends what has changed. A State or a Report follows a current Progress: a neighbor that took an older
// one for this node's holdings could sign a used sequence again, or deny a block.
func (r *Replica) advertise(recipient *connection, hasUnsentDocuments bool, now time.Time) {
	neighbor := recipient.neighbor
	state := wire.State{MemberCount: uint64(neighbor.MemberCount()), IsRecovered: r.IsRecovered()}
	if neighbor.IsSibling() {
		state.IsFetchingBacklog, state.BarredDigest = r.fetcher.IsFetchingBacklog(), r.barred.digest
	}
	hasStateChanged := recipient.sentState == nil || state != *recipient.sentState
	// A busy link's next advertisement is soon enough for a Report.
	isReportDue := recipient.isProbed && !recipient.isAdvertising && !recipient.link.IsStandby()
	if !hasStateChanged && !isReportDue && now.Before(recipient.nextAdvertisement) {
		return
	}
	interval := advertiseInterval
	if recipient.link.IsStandby() {
		if inbound, outbound := neighbor.CountSubscriptions(); inbound+outbound == 0 {
			interval = standbyAdvertiseInterval
		}
	}
	hasSent := neighbor.Advertise(routingStore{r.view})
	recipient.isAdvertising = hasSent && interval == advertiseInterval
	if !hasSent {
		interval = pollInterval
	}
	recipient.nextAdvertisement = now.Add(interval)
	if hasStateChanged {
		recipient.sentState = new(state)
		recipient.Send(recipient.sentState)
	}
	if recipient.isProbed && !hasUnsentDocuments {
		recipient.isProbed = false
		recipient.Send(&wire.Report{HasPeers: neighbor.IsSibling() && r.links.hasPeer()})
	}
	r.freshness.sendProbe(recipient, hasSent, now)
}

// routingStore adapts a view to routing.Store.
type routingStore struct{ blockstore.View }

func (s routingStore) ReadSignedRange(creator block.MemberID, sequence uint64) (block.Range, error) {
	stored, err := s.ReadRangeAt(creator, sequence)
	return stored.Range, err
}
