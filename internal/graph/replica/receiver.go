package replica

import (
	"errors"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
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

// receiver reads the links, and passes each message to its component.
type receiver struct {
	loop       eventloop.Loop
	store      *blockstore.Store
	links      *linkSet
	peers      *peerSet
	pacing     *pacing
	tailer     *tailer
	table      *routing.Table
	registry   *membership.Registry
	quotas     *quota.Ledger
	quorum     *quorum.Tracker
	ingester   *ingester
	forks      *forkDetector
	fetcher    *catchup.Fetcher
	server     *catchup.Server
	maintainer *maintenance.Maintainer
	hashes     *hashFetcher
	onMessage  func()

	// hasUnread means that a link's budget has run out before its queue. The ticker clears it.
	hasUnread   bool
	rangeBuffer wire.Range
}

// receiveFromLinks stages the ranges, and handles the other messages, that have arrived. With isPolling, the peers' links
// announce no further frames.
func (r *receiver) receiveFromLinks(isSiblingsOnly, isPolling bool, now time.Time) {
	if r.store.UnsyncedBytes() >= catchup.MaxUnsyncedBytes {
		return
	}
	for _, open := range r.links.open {
		isSibling := open.neighbor.IsSibling()
		if isSiblingsOnly && !isSibling {
			continue
		}
		r.pacing.yieldUnlessBusy()
		// Siblings' frames drive the phases, and a standby link has too few to be worth a read per tick.
		open.poll(isPolling && !isSibling && (!open.link.IsStandby() || open.neighbor.IsTicking()))
		if !r.receiveMessages(open, now) {
			continue
		}
		r.hasUnread = true
		// A peer could leave messages unread at will, and so defer the repair of what it withholds.
		if isSibling {
			r.table.OwnDelay.RecordUnread(now)
		}
	}
}

// receiveMessages reports whether the link's budget ran out before its queue did.
func (r *receiver) receiveMessages(sender *connection, now time.Time) (hasBacklog bool) {
	budget := receiveBudget
	if sender.neighbor.IsSibling() {
		budget *= siblingShare
	}
	for budget > 0 {
		if r.links.budget.IsOverdrawn(sender.link.Peer().Member) {
			return false // The heartbeat reads on.
		}
		message, size, err := sender.readMessage(&r.rangeBuffer)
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
		r.onMessage()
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
func (r *receiver) handleAndCharge(sender *connection, message wire.Message, now time.Time) error {
	switch message.(type) {
	case *wire.Range, *wire.AncestorReply, *wire.RestoreReply: // The first two are charged by their outcome.
		return r.handleMessage(sender, message, now)
	}
	startedAt, documents := r.loop.Now(), r.registry.GetLatest()
	err := r.handleMessage(sender, message, now)
	if r.registry.GetLatest() == documents {
		r.links.budget.ChargeSince(sender.link.Peer().Member, startedAt)
	}
	return err
}

func (r *receiver) handleMessage(sender *connection, message wire.Message, now time.Time) error {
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
		return sender.neighbor.Handle(message, r.loop.Now())
	case *wire.Pace:
		if message.IsTailing != sender.isTailing() {
			sender.nextAdvertisement = time.Time{}
		}
		if message.HasLateSibling && !sender.pace.received.HasLateSibling {
			r.loop.Post(func() { r.tailer.leaveLateSource(sender, r.loop.Now()) }) // A later message may revoke it.
		}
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
	case *wire.FetchCut:
		r.server.HandleCut(sender.link, message)
	case *wire.FetchTail:
		r.server.HandleTail(sender.link, message)
		startRound(r.server, r.quorum, sender) // A node that is late must not wait for this one's next fsync.
	case *wire.FetchBoundary:
		sender.source.HandleBoundary(message)
	case *wire.FetchCancel:
		r.server.HandleCancel(sender.link, message)
	case *wire.Pack:
		return r.fetcher.HandlePack(sender.source, message, now)
	case *wire.PackFragment:
		return sender.source.HandleFragment(message, now)
	case *wire.FetchEnd:
		sender.source.HandleEnd(message)
	case *wire.AncestorRequest:
		r.server.HandleAncestorRequest(sender.link, message)
	case *wire.AncestorReply:
		return r.fetcher.HandleAncestorReply(sender.source, message, now)
	case *wire.ArchiveOffer, *wire.ArchiveVerdict, *wire.ArchiveDamage, *wire.ArchiveQuery, *wire.ArchiveAnswer,
		*wire.ArchiveAssignment, *wire.ArchiveReadiness, *wire.ArchiveProposal:
		return r.maintainer.HandleArchiveMessage(maintenanceNeighbor{sender, r.table, r.registry}, message)
	case *wire.RestoreRequest:
		r.maintainer.ServeRestore(maintenanceNeighbor{sender, r.table, r.registry}, message)
	case *wire.RestoreReply:
		r.maintainer.HandleRestoreReply(maintenanceNeighbor{sender, r.table, r.registry}, message)
		r.hashes.handleReply(sender, message)
	default:
		if isHandled, err := r.quorum.HandleMessage(sender.quorum, message, now); isHandled {
			return err
		}
		return sender.neighbor.Handle(message, now)
	}
	return nil
}

// mayIngest reports whether a range is stored. One that is not is fetched after the pause like any other gap.
func (r *receiver) mayIngest(signed *block.Range) bool {
	// Packs will repeat what a slow node still finds in its queues.
	if r.pacing.isSlow() && r.table.Backlog.IsLiveSuspended() && signed.Creator != r.ingester.self.Member {
		return false
	}
	return r.ingester.isExemptFromSpace(signed.Creator) || !r.ingester.isPaused()
}

func (r *receiver) handleBalances(sender *connection, balances *wire.Balances) {
	if !sender.neighbor.IsSibling() {
		r.quotas.RecordPeerReport(sender.link.Peer().Member, balances.OwnUsedBytes, r.peers.countExcept())
		return
	}
	sender.sentBalances.ownSequence = max(sender.sentBalances.ownSequence, balances.OwnSequence)
	r.quotas.MergeBalances(balances)
}
