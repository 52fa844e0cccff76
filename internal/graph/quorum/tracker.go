// Package quorum tracks what a node and its siblings hold together. It gives reads their two guarantees: whatever a
// node shows is durable on two nodes, and no node denies what another has shown. It also decides when a starting node
// has recovered, and whether a running one is current. See journal/read-barriers.md and journal/pushed-heads.md.
package quorum

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// Options configures a Tracker.
type Options struct {
	Loop     eventloop.Loop
	Store    *blockstore.Store
	Registry *membership.Registry
	Table    *routing.Table
	Self     network.Peer
	Logger   *slog.Logger
	// Memory is the result of GetMemory of the process's previous Tracker.
	Memory Memory
	// Post runs callback on the loop, and has Update called afterwards.
	Post func(callback func())
	// IsLowOnSpace reports that the node stores no more blocks of other members, or will not after its recovery.
	IsLowOnSpace func() bool
	// OldPointers is the node's quota.OldPointerPacer.
	OldPointers interface {
		ListHolds() []wire.Hold
		AdoptHolds([]wire.Hold)
	}
	// Stages may be nil.
	Stages *stagetrace.Recorder
}

// Barriers has the methods of a Tracker that are safe for concurrent use. All others belong to the loop.
type Barriers interface {
	// The second holder, which precedes a response.
	SelectUnconfirmed(ids []block.ID) []block.ID
	SelectWithoutSecondHolder(ids []block.ID) []block.ID
	NotifyOfHolders(notify func())
	GetConfirmedSequence(creator block.MemberID) uint64
	AwaitSecondHolder(ctx context.Context, ids []block.ID) error
	AreDocumentsConfirmed() bool
	AwaitDocumentHolder(ctx context.Context) error
	GetSharedChanges(previous SharedChanges) SharedChanges
	CheckSharing() error

	// The siblings' frontier, which precedes a negative answer.
	StartFrontierBarrier(selectsCreator func(block.MemberID) bool) *FrontierBarrier
	AwaitSiblingFrontier(ctx context.Context, selectsCreator func(block.MemberID) bool) error
	CheckCurrent() error
	StartSurvey() (isComplete func() bool)
	AskSiblings(anchors []wire.Anchor, done func(isAbsent bool))

	// Copies at other organizations.
	AskPeers(ids []block.ID, handleAnswer HolderAnswerHandler)
	IsHeldByPeer(id block.ID) bool

	// Recovery and pairing, which the own chain's cluster directs.
	IsRecovered() bool
	IsOwnChainRecovered() bool
	OverrideRecovery()
	RecoverFromOneSibling(nodeIndex int)
	ResumeRecovery()
	SetRecoveredOwnSequence(sequence uint64)
	SetExcludedSiblings(mask uint32, processIDs [network.NodeCount]uint64)
	StartPartnerBarrier(nodeIndex int) (isPassed func() bool)
}

// Tracker runs on the replica's loop.
type Tracker struct {
	*holders
	options Options
	links   linkSet

	frontiers      siblingFrontiers
	freshness      freshnessTracker
	recovery       recovery
	rollbackGuard  rollbackGuard
	partnerTargets [network.NodeCount]*siblingTarget
	peerQueries    peerQueries
	ownHolders     ownHolders
	anchors        anchorQueries
	// hasAdoptedHolds is set by the first report of each sibling, which covers the ranges from before the start.
	hasAdoptedHolds [network.NodeCount]bool
}

// NewTracker returns a Tracker without links.
func NewTracker(options Options) *Tracker {
	t := &Tracker{options: options}
	loop, durable := options.Loop, options.Store.Durable()
	t.links.admission.Store(&admission{})
	t.recovery.initialize(&options)
	t.holders = newHolders(&t.options, &t.links, t.recovery.isAlone)
	t.peerQueries = peerQueries{
		loop: loop, durable: durable, links: &t.links, holders: t.holders, open: map[uint64]*peerQuery{},
	}
	t.ownHolders.self, t.ownHolders.queries = options.Self.Member, &t.peerQueries
	t.frontiers = siblingFrontiers{
		loop: loop, durable: durable, registry: options.Registry, links: &t.links, holders: t.holders,
		ownHolders: &t.ownHolders, recovery: &t.recovery,
	}
	t.anchors = anchorQueries{loop: loop, durable: durable, links: &t.links, open: map[uint64]*anchorQuery{}}
	t.freshness.initialize(durable, options.Table, &t.links, loop.Now())
	return t
}

// AddLink adds a link to a sibling or a peer.
func (t *Tracker) AddLink(options LinkOptions) *Link {
	added := &Link{LinkOptions: options, nodeIndex: options.Link.Peer().NodeIndex}
	t.links.add(added)
	if added.isSibling() {
		t.addSibling(added)
	}
	return added
}

// RemoveLink follows the close of a link.
func (t *Tracker) RemoveLink(removed *Link) {
	t.links.remove(removed)
	if removed.isSibling() {
		t.removeSibling(removed)
	}
}

// SetExcludedSiblings reports, with a bit per node index, the siblings with which this node is no quorum. A block
// that only such a pair holds could be denied by the other two processes.
//
// processIDs has the Link.ProcessID of each sibling that the cluster channel admits. Any other process at that node
// index may have been replaced, so its frontier is of no use either.
func (t *Tracker) SetExcludedSiblings(mask uint32, processIDs [network.NodeCount]uint64) {
	if *t.links.admission.Load() == (admission{mask, processIDs}) {
		return
	}
	t.links.admission.Store(&admission{mask, processIDs})
	t.options.Post(func() {
		t.handleAdmissionChange()
		for _, sibling := range t.links.siblings {
			t.frontiers.retryNow(sibling)
		}
	})
}

// Update advances freshness and recovery. peerCount includes the peers that are down.
func (t *Tracker) Update(peerCount int, now time.Time) {
	t.freshness.update(t.options.Registry.IsDurable(), peerCount, now)
	t.updateRecovery()
	t.updateOverride()
	t.updateRollbackGuard()
	for _, target := range t.partnerTargets {
		t.updateTarget(target)
	}
	t.updateThirdTargets()
}

// RunHeartbeat must be called about once per second.
func (t *Tracker) RunHeartbeat() {
	t.ownHolders.askPeers()
	t.confirmAllHeads()
}

// HandleSync follows each fsync of the store. With isFrameDue, the caller will soon call QueueMessages for each link.
func (t *Tracker) HandleSync(isFrameDue bool) {
	t.pushHeads(isFrameDue)
	for _, sibling := range t.links.siblings {
		if sibling.Link.Version() < protocol.V5 {
			t.frontiers.retryNow(sibling)
		}
	}
}

// QueueMessages adds what is due to the link's next frame, after the offers of its documents.
func (t *Tracker) QueueMessages(recipient *Link) {
	if recipient.isSibling() {
		t.queueHeads(recipient)
		t.frontiers.queueMessages(recipient)
	}
}

// HandleMessage reports whether message is one of the Tracker's. An error means that the neighbor has broken the
// protocol.
func (t *Tracker) HandleMessage(sender *Link, message wire.Message, now time.Time) (isHandled bool, err error) {
	switch message := message.(type) {
	case *wire.DurableHeads:
		if !sender.isSibling() {
			return true, errors.New("another organization has sent DurableHeads")
		}
		err = t.handleHeads(sender, message)
	case *wire.HolderQuery:
		t.peerQueries.handleQuery(sender, message)
	case *wire.HolderAnswer:
		if sender.isSibling() {
			return true, t.handleAnswer(sender, message)
		}
		t.peerQueries.handleAnswer(sender, message)
	case *wire.Probe:
		sender.isProbed = true
	case *wire.HeldCreators:
		if sender.isSibling() {
			sender.probe.holds = message.Holds
		}
	case *wire.Report:
		if index := sender.Link.Peer().NodeIndex; sender.isSibling() && !t.hasAdoptedHolds[index] {
			t.hasAdoptedHolds[index] = true
			t.options.OldPointers.AdoptHolds(sender.probe.holds)
		}
		t.freshness.handleReport(sender, message, now)
	case *wire.FrontierQuery:
		t.frontiers.handleQuery(sender, message)
	case *wire.FrontierAnswer:
		err = t.frontiers.handleAnswer(sender, message)
	case *wire.AnchorQuery:
		t.anchors.handleQuery(sender, message)
	case *wire.AnchorAnswer:
		t.anchors.handleAnswer(sender, message)
	default:
		return false, nil
	}
	return true, err
}
