package cluster

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// maxDrainBytes bounds what one callback of the loop takes from a link.
const maxDrainBytes = 4 << 20

// sibling is another node of the organization.
type sibling struct {
	nodeIndex int
	connection
	// answer is its latest answer to this node's recovery.
	answer *clusterwire.RecoveryAnswer
	// unprovenSuccessor is what its last hello named for this node's index, if it knew that only from a disk.
	unprovenSuccessor clusterwire.Incarnation
	// absentTicks count from when it could last serve a recovery.
	absentTicks int
}

// connection is the state that ends with a link. The zero value means that there is none.
type connection struct {
	link certifiedLink
	// generation is that of the link's certificate.
	generation uint64
	outgoing   clusterwire.FrameWriter
	incoming   clusterwire.FrameReader
	// isFlushDue is set if outgoing has a message that is not deferrable.
	isFlushDue bool
	// sentHello is the latest hello that this node has sent, without its ages, and hello the latest that it has received.
	sentHello    clusterwire.Hello
	hello        *clusterwire.Hello
	refusedTicks int
	finalization finalizationReports
	// flushedAt and heardAt are the times of the last data that the link has taken and delivered.
	flushedAt, heardAt time.Time
	// partialBytes is the link's PartialBytes at the last tick.
	partialBytes int
	session
}

// session is the state that ends when either process is no longer admitted.
type session struct {
	isAdmitted bool
	follower   followerState
	leader     leaderState
	staged     incomingStages
	path       path
	// silentTicks count from its last message, while it leads or follows this node.
	silentTicks int
	// confirmedLast is the last entry in its latest answer to this node's recovery, or nil if that was unconfirmed.
	confirmedLast *raftlog.Position
	// isLowOnSpace is from its last SpaceReport.
	isLowOnSpace bool
	// hasVoucher is from the sibling's last promise.
	hasVoucher bool
	// isStopping is set by its StopQuery, and stopAnswer is its latest answer to this node's.
	isStopping      bool
	isStopAnswerDue bool
	stopAnswer      *clusterwire.StopAnswer
	// isGraphProbed reports whether the probe of a stalled sibling's graph has passed. It is nil without a probe.
	isGraphProbed func() bool
	// hasReportedGraph is set once such a probe has passed.
	hasReportedGraph bool
	// These are the sibling's requests that wait for this node's disk.
	query          clusterwire.RecoveryQuery
	isAnswerDue    bool
	pendingPromise *clusterwire.Promise
	// holdsPromisedGraph reports whether this node's graph holds what the sibling's did after pendingPromise.
	holdsPromisedGraph func() bool
	pendingRelease     *clusterwire.ReleaseQuery
}

type siblings [network.NodeCount - 1]*sibling

func newSiblings(selfIndex int) (all siblings) {
	for i := range all {
		all[i] = &sibling{nodeIndex: (selfIndex + 1 + i) % network.NodeCount}
	}
	return all
}

// get returns the sibling with nodeIndex, or nil.
func (all siblings) get(nodeIndex int) *sibling {
	for _, peer := range all {
		if peer.nodeIndex == nodeIndex {
			return peer
		}
	}
	return nil
}

// getRaftID returns the Raft ID of a node. Raft reserves 0 for none.
func getRaftID(nodeIndex int) uint64 { return uint64(nodeIndex + 1) }

func getNodeIndex(raftID uint64) int { return int(raftID) - 1 }

func (peer *sibling) getRaftID() uint64 { return getRaftID(peer.nodeIndex) }

// send queues a message for the next flush. It is lost unless the sibling is admitted.
func (peer *sibling) send(message clusterwire.Message) {
	if peer.isAdmitted {
		peer.outgoing.Add(message)
		peer.isFlushDue = peer.isFlushDue || !clusterwire.IsDeferrable(message)
	}
}

// HandleOpen implements network.Handler.
func (n *Node) HandleOpen(link network.Link) {
	peer := n.siblings.get(link.Peer().NodeIndex)
	certified, isCertified := link.(certifiedLink)
	if peer == nil || !isCertified || link.Peer().Member != n.options.Self.Member {
		link.Close(fmt.Errorf("node %s is not a sibling", link.Peer()))
		return
	}
	n.latestLinks[peer.nodeIndex].Store(&link)
	isPosted := n.options.Executor.Post(func() error {
		if n.supersededReason != "" {
			link.Close(fmt.Errorf("this node: %w", ErrSuperseded))
			return nil
		}
		n.dropLink(peer)
		if err := n.Upgrade.checkLinkVersion(link.Version()); err != nil {
			link.Close(err)
			return nil
		}
		peer.link, peer.generation = certified, certified.Generation()
		peer.outgoing.Version, peer.incoming.Version = link.Version(), link.Version()
		n.fence.announce()
		return nil
	})
	if isPosted {
		return
	}
	reason := errors.New("the sequencer has stopped")
	if cause := n.stopReason.Load(); cause != nil {
		reason = fmt.Errorf("%w: %w", reason, *cause)
	}
	link.Close(reason)
}

// CloseLinks makes the siblings treat the node as absent until its loop greets them on new links. It is safe for
// concurrent use.
func (n *Node) CloseLinks(reason error) {
	n.options.Graph.SetExcludedSiblings(1<<network.NodeCount-1, [network.NodeCount]uint64{})
	for index := range n.latestLinks {
		if link := n.latestLinks[index].Load(); link != nil {
			(*link).Close(reason)
		}
	}
}

// HandleReadable implements network.Handler.
func (n *Node) HandleReadable(network.Link) { n.options.Executor.Wake() }

// HandleClose implements network.Handler. Unread frames are dropped: recovery
// relies on hearing nothing more from a sibling's earlier process.
func (n *Node) HandleClose(link network.Link) {
	n.options.Executor.Post(func() error {
		for _, peer := range n.siblings {
			if peer.link == link {
				n.dropLink(peer)
			}
		}
		return nil
	})
}

func (n *Node) closeLink(peer *sibling, reason error) {
	peer.link.Close(reason)
	n.dropLink(peer)
}

func (n *Node) dropLink(peer *sibling) {
	if peer.isAdmitted {
		n.endSession(peer)
	}
	peer.connection = connection{}
}

func (n *Node) startSession(peer *sibling) {
	peer.session = session{isAdmitted: true}
	n.Upgrade.adoptVersion(peer.finalization.received.Version)
	n.Upgrade.reportFinalization()
	n.recovery.query(peer)
	n.verifier.querySiblings()
	if n.consensus.isStarted() {
		n.consensus.raft.ReportUnreachable(peer.getRaftID())
		n.options.Application.HandleLinkOpen(peer.nodeIndex)
	}
}

func (n *Node) endSession(peer *sibling) {
	peer.session = session{}
	n.options.Application.HandleLinkClose(peer.nodeIndex)
	if !n.consensus.isStarted() {
		return
	}
	n.consensus.raft.ReportUnreachable(peer.getRaftID())
	if n.consensus.role == raft.StateFollower && n.consensus.leader == peer.getRaftID() {
		n.election.handleLeaderLoss()
	}
}

// Flush sends the queued messages, with one frame per sibling where they fit.
func (n *Node) Flush() {
	for _, peer := range n.siblings {
		if !peer.isFlushDue && !peer.follower.isAppendDue() {
			continue
		}
		n.consensus.attachAppends(peer)
		n.progress.attach(peer)
		if peer.isFlushDue, peer.leader.deferredIndex = false, 0; peer.outgoing.Size() == 0 {
			continue
		}
		peer.flushedAt = n.options.Executor.Now()
		if peer.outgoing.Size() >= largeFlushBytes {
			n.siblings.recordLargeTransfer()
		}
		queuedBytes, _ := peer.link.QueuedBytes()
		if queuedBytes > clusterwire.MaxMessageBytes {
			n.closeLink(peer, fmt.Errorf("%d bytes are queued for node %d", queuedBytes, peer.nodeIndex))
		} else {
			peer.outgoing.Flush(peer.link.Send)
		}
	}
}

// Receive handles the frames that have arrived. It is the node's part of Hooks.OnWake.
func (n *Node) Receive() error {
	for _, peer := range n.siblings {
		err := n.receiveFrames(peer)
		if errors.Is(err, ErrInvalidMessage) {
			n.closeLink(peer, fmt.Errorf("cluster frame from node %d: %w", peer.nodeIndex, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) receiveFrames(peer *sibling) error {
	for byteCount := 0; peer.link != nil; {
		if byteCount >= maxDrainBytes {
			n.options.Executor.Wake()
			break
		}
		frame := peer.link.Receive()
		if len(frame) == 0 {
			break
		}
		byteCount += len(frame)
		n.monitor.recordData(peer)
		messages, err := peer.incoming.Read(frame)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidMessage, err)
		}
		if len(messages) == 0 {
			n.acknowledgeTransfer(peer)
		}
		for _, message := range messages {
			err := n.handleMessage(peer, message)
			if err != nil || peer.link == nil {
				return err
			}
		}
	}
	return nil
}

func (peer *sibling) isReceivingMessage() bool {
	return peer.link != nil && (peer.incoming.IsContinued() || peer.link.PartialBytes() > 0)
}

// recordPartialFrames keeps a link from counting as silent while a frame takes longer than a tick to cross it.
func (n *Node) recordPartialFrames() {
	for _, peer := range n.siblings {
		if peer.link == nil {
			continue
		}
		previousBytes := peer.partialBytes
		if peer.partialBytes = peer.link.PartialBytes(); peer.partialBytes > 0 && peer.partialBytes != previousBytes {
			n.monitor.recordData(peer)
			n.acknowledgeTransfer(peer)
		}
	}
}

func (n *Node) acknowledgeTransfer(peer *sibling) {
	peer.send(&clusterwire.FrameReceipt{})
	n.recordTransfer(peer)
}

// recordTransfer counts the progress of a large message, in either direction, as contact with the sibling.
func (n *Node) recordTransfer(peer *sibling) {
	if !peer.isAdmitted || !n.IsParticipating() || n.record.excludes(peer) {
		return
	}
	peer.silentTicks = 0
	if n.consensus.leader == peer.getRaftID() {
		n.election.recordLeaderContact(peer)
	} else if n.consensus.isLeader() {
		n.election.recordFollowerContact()
		n.consensus.recordActivity(peer)
	}
}
