package cluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/generation"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// refusalTicks keeps a refused link open until its process has read why.
const refusalTicks = 3

// ErrSuperseded is the reason for closing the link of a process that no longer counts.
var ErrSuperseded = errors.New("a later process or mesh certificate has replaced it")

// ErrOutbid stops a Node whose siblings know a higher incarnation of its index only from a disk. The Process's next
// Node recovers as a new process.
var ErrOutbid = fmt.Errorf("a sibling's disk says of this process: %w", ErrSuperseded)

// fence lets only one process per node index count. Each process has an
// incarnation, and incarnations are totally ordered. Nodes tell each other the
// highest incarnation and certificate generation that they know of every index,
// and admit no lower one. A node records a process durably before it answers
// its recovery, so whatever an earlier process has done is in the answers.
// recovery.mayAnswer has the exception for a disk that stalls.
// See journal/fencing-and-pairing.md.
type fence struct {
	*Options
	siblings  siblings
	consensus *consensus
	record    *recordFile
	// membership and sites are part of each hello.
	membership *clusterwire.Membership
	sites      clusterwire.SiteRule

	// incarnation is this process's. It is fixed once Raft has started.
	incarnation clusterwire.Incarnation
	drawnAt     time.Time
	// announced is the hello that the open links have been sent.
	announced clusterwire.Hello
	// draws has, by node index, the latest incarnation that a running process has announced as its own.
	draws [network.NodeCount]incarnationDraw
}

// chooseIncarnation takes an incarnation above every known one, or returns why the process must stop.
func (f *fence) chooseIncarnation() (supersededReason string) {
	known := f.record.Incarnations[f.Self.NodeIndex]
	generation := f.Process.Generation.Load()
	if max(known.Generation, f.record.Generations[f.Self.NodeIndex]) > generation {
		return f.describeReplacedCertificate()
	}
	// The clock is no part of the safety argument. It orders this process after
	// one that only an unreachable sibling has heard of.
	counter := uint64(max(f.Executor.Now().UnixMicro(), 0))
	if known.Generation == generation {
		counter = max(counter, known.Counter+1)
	}
	if counter > clusterwire.MaxCounter {
		return fmt.Sprintf("the incarnations of node %d are used up; renew mesh.certificate", f.Self.NodeIndex)
	}
	f.incarnation = clusterwire.Incarnation{Generation: generation, Counter: counter, Nonce: f.Random.Uint64()}
	f.record.Incarnations[f.Self.NodeIndex] = f.incarnation
	f.recordDraw(f.Self.NodeIndex, 0)
	return ""
}

func (f *fence) describeReplacedCertificate() string {
	const format = "a later mesh certificate has replaced that of node %d; " +
		"retire this machine, or give it a new certificate, issued with --later-than %s, and reload it"
	latest := max(f.record.Incarnations[f.Self.NodeIndex].Generation, f.record.Generations[f.Self.NodeIndex])
	return fmt.Sprintf(format, f.Self.NodeIndex, generation.Format(latest))
}

// checkSelf compares this process with what the siblings know of its index, and returns why it must stop, if so.
func (f *fence) checkSelf() (supersededReason string, _ error) {
	known := f.record.Incarnations[f.Self.NodeIndex]
	switch {
	case f.record.Generations[f.Self.NodeIndex] > f.Process.Generation.Load():
		return f.describeReplacedCertificate(), nil
	case known == f.incarnation:
		return "", nil
	case !f.consensus.isStarted() && !f.hasLaterProcessStarted():
		return f.chooseIncarnation(), nil
	case f.mayBeSuccessor(known) && f.getAge(f.Self.NodeIndex) == 0:
		return "", ErrOutbid
	default:
		const format = "another process has started as node %d; " +
			"stop this one, or give it a new mesh key and certificate and reload it"
		return fmt.Sprintf(format, f.Self.NodeIndex), nil
	}
}

// mergeHello records what a sibling knows, unless its certificate has been replaced.
func (f *fence) mergeHello(peer *sibling, hello *clusterwire.Hello) error {
	peer.hello = hello
	if !f.hasCurrentCertificate(peer) {
		return nil
	}
	for nodeIndex, certificate := range hello.Certificates {
		if certificate == "" || hello.Generations[nodeIndex] <= f.record.Generations[nodeIndex] {
			continue
		}
		generation, err := peer.link.VerifySiblingCertificate(nodeIndex, certificate)
		if err != nil {
			return fmt.Errorf("%w: the certificate of node %d: %w", ErrInvalidMessage, nodeIndex, err)
		}
		f.record.addCertificate(nodeIndex, generation, certificate)
	}
	for nodeIndex, incarnation := range hello.Incarnations {
		if nodeIndex != peer.nodeIndex && incarnation.Generation > f.getProvenGeneration(nodeIndex) {
			continue
		}
		if nodeIndex == f.Self.NodeIndex && f.deferSuccessor(peer) {
			continue
		}
		if f.record.Incarnations[nodeIndex].IsBefore(incarnation) {
			f.record.Incarnations[nodeIndex] = incarnation
		}
		if age := hello.Ages[nodeIndex]; age > 0 && incarnation == f.record.Incarnations[nodeIndex] {
			f.recordDraw(nodeIndex, age)
		}
	}
	// Only the current process may put a new certificate into use.
	if f.hasCurrentIncarnation(peer) {
		f.record.addCertificate(peer.nodeIndex, peer.generation, peer.link.Certificate())
	}
	return nil
}

// getProvenGeneration returns the latest generation of nodeIndex for which a certificate is known to exist.
func (f *fence) getProvenGeneration(nodeIndex int) uint64 {
	generation := max(f.record.Incarnations[nodeIndex].Generation, f.record.Generations[nodeIndex])
	if nodeIndex == f.Self.NodeIndex {
		return max(generation, f.Process.Generation.Load())
	}
	return generation
}

func (f *fence) hasCurrentCertificate(peer *sibling) bool {
	claimed := peer.hello.Incarnations[peer.nodeIndex].Generation
	return peer.generation >= max(f.record.Generations[peer.nodeIndex], claimed)
}

func (f *fence) hasCurrentIncarnation(peer *sibling) bool {
	return peer.hello.Incarnations[peer.nodeIndex] == f.record.Incarnations[peer.nodeIndex]
}

// isRefused reports whether the process on peer's link is known to be superseded.
func (f *fence) isRefused(peer *sibling) bool {
	return peer.hello != nil && (!f.hasCurrentCertificate(peer) || !f.hasCurrentIncarnation(peer))
}

// mayAdmit reports whether this process and the one on peer's link each know the other as the latest.
func (f *fence) mayAdmit(peer *sibling) bool {
	return peer.hello != nil && !f.isRefused(peer) && peer.hello.Incarnations[f.Self.NodeIndex] == f.incarnation
}

// announce sends a hello on each link that lacks the current one. It precedes every message that relies on a change.
func (f *fence) announce() {
	// Otherwise the next process on this disk could take a lower incarnation, and stop when a sibling reports this one.
	if f.record.durableIncarnation != f.incarnation {
		return
	}
	isStalled := f.consensus.getStallTicks() >= stalledWriteTicks ||
		f.record.isProbeOverdue() && f.record.isDurablyUnpaired()
	hello := clusterwire.Hello{
		Identities: f.record.Identities, Certificates: f.record.Certificates, Membership: *f.membership, Sites: f.sites,
		IsStarted: f.consensus.isStarted() && (!isStalled || f.record.isDurablyUnpaired()), IsStalled: isStalled,
	}
	for _, peer := range f.siblings {
		if adapted := f.adaptHello(hello, peer); peer.link != nil && adapted != peer.sentHello {
			peer.sentHello = adapted
			peer.outgoing.Add(f.addAges(adapted))
			peer.isFlushDue = true
		}
	}
	f.announced = hello
	for nodeIndex, generation := range hello.Generations {
		f.Process.knownGenerations[nodeIndex].Store(generation)
	}
}

// adaptHello keeps a sibling of protocol version 4, which reads no membership, from admitting a node that is empty or
// being restored. A process that is refused anyway must learn which incarnation to exceed.
func (f *fence) adaptHello(hello clusterwire.Hello, peer *sibling) clusterwire.Hello {
	isEmpty := peer.outgoing.Version < protocol.V5 && hello.Membership.State == clusterid.Empty
	if (isEmpty || f.blocksRestore(peer)) && (peer.hello == nil || f.hasCurrentIncarnation(peer)) {
		hello.Incarnations[peer.nodeIndex] = clusterwire.Incarnation{}
	}
	return hello
}

// blocksRestore reports a sibling of protocol version 4 during a restore of the organization. As the leader, it would
// end the restore without a new cluster ID, and a disk from before the restore could then return as a member.
func (f *fence) blocksRestore(peer *sibling) bool {
	return peer.link != nil && peer.outgoing.Version < protocol.V5 && f.consensus.isStarted() &&
		f.Application.GetChainState().IsRestored
}

func (n *Node) handleHello(peer *sibling, hello *clusterwire.Hello) error {
	previous := n.record.Incarnations
	if err := n.fence.mergeHello(peer, hello); err != nil {
		return err
	}
	if reason, err := n.fence.checkSelf(); err != nil {
		n.isExcluded = true // The next Node must not resume.
		return err
	} else if reason != "" {
		n.supersede(reason)
		return nil
	}
	n.fence.announce()
	if hello.IsStarted && !n.fence.hasCurrentIncarnation(peer) {
		n.options.Logger.Warn("a replaced process of a sibling still runs; stop it", "sibling_node", peer.nodeIndex)
	}
	selfIndex := n.options.Self.NodeIndex
	for _, each := range n.siblings {
		isReplaced := previous[each.nodeIndex] != n.record.Incarnations[each.nodeIndex] ||
			previous[selfIndex] != n.record.Incarnations[selfIndex]
		if isReplaced {
			n.recovery.discardAnswer(each)
			each.pendingRelease = nil // A relayed query has no session that would end.
		}
		n.updateSession(each, isReplaced)
	}
	return nil
}

// updateSession admits a sibling whose process counts, and that belongs to this node's cluster.
func (n *Node) updateSession(peer *sibling, isOutdated bool) {
	mayAdmit := n.fence.mayAdmit(peer) && n.membership.isSameCluster(&peer.hello.Membership) &&
		!n.fence.blocksRestore(peer)
	if peer.isAdmitted && (isOutdated || !mayAdmit) {
		n.endSession(peer)
	}
	if mayAdmit && !peer.isAdmitted {
		n.startSession(peer)
	}
}

// HandleLaterCertificate takes an authentic certificate of this node's index from a peer, and ends the process's part
// if that has replaced its own. It is safe for concurrent use.
func (n *Node) HandleLaterCertificate(generation uint64, certificate string) {
	n.options.Executor.Post(func() error {
		if generation > n.options.Process.Generation.Load() && n.supersededReason == "" {
			n.record.addCertificate(n.options.Self.NodeIndex, generation, certificate)
			n.record.startWrite()
			n.supersede(n.fence.describeReplacedCertificate())
		}
		return nil
	})
}

// closeRefusedLinks makes room for the link of the current process.
func (n *Node) closeRefusedLinks() {
	for _, peer := range n.siblings {
		if !n.fence.isRefused(peer) {
			peer.refusedTicks = 0
			continue
		}
		peer.refusedTicks++
		if peer.refusedTicks < refusalTicks {
			continue
		}
		n.closeLink(peer, fmt.Errorf("node %d: %w", peer.nodeIndex, ErrSuperseded))
	}
}

// supersede ends this process's part for good. Taking a new incarnation would only displace the other process in turn.
func (n *Node) supersede(reason string) {
	n.supersededReason = reason
	selfIndex := n.options.Self.NodeIndex
	successor := max(n.record.Generations[selfIndex], n.record.Incarnations[selfIndex].Generation)
	n.options.Process.supersededBy.Store(&successor)
	n.exclude(reason)
	for _, peer := range n.siblings {
		if peer.link != nil {
			n.closeLink(peer, fmt.Errorf("this node: %w", ErrSuperseded))
		}
	}
	if n.options.Process.OnSuperseded != nil {
		n.options.Process.OnSuperseded()
	}
}
