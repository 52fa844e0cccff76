package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/simulator/checker"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

// dataDirectory is the root of the disk, because a real node creates its own before it opens its core.
const dataDirectory = "/"

// reopenDelay is how long a node waits after a storage error before it opens its core again.
const reopenDelay = 500 * time.Millisecond

// unknownPeerWait is twice the interval between dials, as in a real node.
const unknownPeerWait = 2 * simnet.MaxReconnectDelay

// Node is one machine across restarts.
type Node struct {
	Disk *simdisk.Disk

	simulation   *Simulation
	organization *Organization
	peer         network.Peer
	exposure     *checker.Node
	process      *process // nil while the node is stopped

	// clusterProcess outlives a reopening of the core, and is nil after a kill or a power loss.
	clusterProcess *cluster.Process
	graphMemory    quorum.Memory
	space          diskspace.Budget
	// generation is that of the machine's mesh certificate.
	generation uint64
	// wasReplaced is set once two machines have run as this node.
	wasReplaced bool

	isPoweredOn    bool
	areJobsHanging bool
	minJobDelay    time.Duration
	// mayFail means that a disk fault explains a storage error.
	mayFail      bool
	hasBeenReady bool
	// hasLostData is set from a loss of synced data until the node has recovered.
	hasLostData   bool
	dataLossCount int
	// hasDiscarded is set from the first cluster.ErrDiscarded.
	hasDiscarded bool
	// isRemovalUnsynced is set until the operator's removal of the discarded data is durable.
	isRemovalUnsynced bool
	// outbidLossCount is the organization's sum of dataLossCount at the node's last cluster.ErrOutbid.
	outbidLossCount int
	// skipCount counts the reopenings for maintenance.ErrSkipping.
	skipCount int
	// processCount numbers the node's processes.
	processCount uint64
	// isFromBeforeRestore is set while the disk is one that a restore of all three nodes has discarded, and its node
	// has not been ready. It can hold blocks that the restore has lost, which no other node may ever expose.
	isFromBeforeRestore bool
	// storedSequences has the highest block of each creator that a stopped process had in its store.
	storedSequences map[block.MemberID]uint64
	// promisedFrontier and promisedProofs are what the node has exposed, and so must keep.
	promisedFrontier block.Frontier
	promisedProofs   []block.MemberID
}

// process is one run of a node.
type process struct {
	core      *core.Core
	adversary *adversary.Adversary
	loops     [2]*scheduler.Loop
	verifier  countingVerifier
	archive   *archive.Archive
}

func (n *Node) String() string {
	return fmt.Sprintf("node %d/%d", n.organization.index, n.peer.NodeIndex)
}

// Core returns the production components of a running node.
func (n *Node) Core() *core.Core { return n.process.core }

// IsExposing reports whether the checker has seen the running node expose a block.
func (n *Node) IsExposing(id block.ID) bool { return n.process != nil && n.exposure.IsExposing(id) }

// Start starts the node unless it is running.
func (n *Node) Start() {
	n.isPoweredOn = true
	if n.process != nil {
		return
	}
	s, o := n.simulation, n.organization
	s.logf("%v starts", n)
	if n.exposure.IsDiskCorrupt {
		n.promisedProofs = nil // updatePeers lists those that have survived
	}
	if n.clusterProcess == nil {
		n.clusterProcess = &cluster.Process{OnSuperseded: n.checkSuperseded}
		n.clusterProcess.Generation.Store(n.generation)
		n.graphMemory = quorum.Memory{}
	}
	started := &process{verifier: countingVerifier{inner: s.verifier}, archive: o.openArchive()}
	clockOffset := s.Clock.DrawDuration(-s.config.MaxClockOffset, s.config.MaxClockOffset)
	for index := range started.loops {
		loop := s.Clock.NewLoop()
		loop.MaxJobDelay, loop.ClockOffset = s.config.MaxJobDelay, clockOffset
		loop.MinJobDelay = n.minJobDelay
		loop.SetJobsHanging(n.areJobsHanging)
		started.loops[index] = loop
	}
	started.loops[0].AfterJob = n.inspectBlocks
	var err error
	started.core, err = core.Open(core.Options{
		ReplicaLoop:     started.loops[0],
		SequencerLoop:   started.loops[1],
		FS:              n.Disk.FS(),
		Directory:       dataDirectory,
		Roster:          o.roster,
		Self:            n.peer,
		Keyring:         o.keyring,
		Verifier:        &started.verifier,
		Logger:          n.newLogger(),
		ReplicaRandom:   s.Clock.NewRandom(),
		SequencerRandom: s.newChaCha8(),
		Process:         n.clusterProcess,
		GraphMemory:     &n.graphMemory,
		Space:           &n.space,
		Bootstrap:       true,
		Archive:         started.archive,
		WindowBytes:     s.config.WindowBytes,
		Sites:           cluster.Sites{Names: s.config.Sites},
		SegmentBytes:    s.config.SegmentBytes,
		CheckpointBytes: s.config.CheckpointBytes,
		StagedBytes:     s.config.StagedBytes,
		SingleEntry:     s.config.SingleEntry,
		GetCPULoad:      n.getCPULoad,
		UnknownPeerWait: unknownPeerWait,
		OnFailure:       func(err error) { s.Clock.Schedule(0, func() { n.handleFailure(started, err) }) },
		UpdatePeers:     n.updatePeers,
		// Every run covers both sequential and concurrent pack jobs.
		PackJobLimit: 1 + n.peer.NodeIndex,
	})
	if !n.isPoweredOn {
		started.killLoops() // stopped in the middle of Open
		return
	}
	if err != nil {
		started.killLoops()
		n.reopenLater(errors.Join(err, started.core.Close()))
		return
	}
	n.process = started
	n.processCount++
	s.mesh.SetProcessID(n.peer, n.processCount)
	s.cluster.SetProcessID(n.peer, n.processCount)
	s.mesh.Attach(n.peer, n.wrapMeshHandler(started.core.Replica))
	s.documents.Attach(n.peer, started.core.Replica.NewDocumentHandler())
	s.cluster.Attach(n.peer, started.core.Sequencer)
	if o.backupStore != nil {
		n.startBackup()
	}
	n.exposure.Restart()
	n.inspectBlocks()
	if n.process != nil {
		n.checkNothingRetracted()
	}
}

func (n *Node) wrapMeshHandler(honest network.Handler) network.Handler {
	o := n.organization
	if o.isHonest {
		return honest
	}
	n.process.adversary = adversary.New(adversary.Options{
		Inner: honest, Loop: n.process.loops[0], Identity: o.GetIdentity(), GetHead: n.Core().Store.Committed().Head,
		Peers: o.listPeerIDs(), Seed: n.simulation.random.Uint64(),
	})
	n.process.adversary.SetBehaviors(o.behaviors)
	return n.process.adversary
}

// Kill stops the node's process. Its peers notice at once.
func (n *Node) Kill() {
	n.simulation.logf("%v is killed", n)
	n.isPoweredOn = false
	n.clusterProcess = nil
	n.stop((*simnet.Network).Kill, n.Disk.Kill)
}

// PowerOff stops the node silently and discards a share of its unsynced writes.
func (n *Node) PowerOff() {
	n.simulation.logf("%v loses power", n)
	n.isPoweredOn = false
	n.clusterProcess = nil
	n.stop((*simnet.Network).PowerOff, n.Disk.PowerLoss)
}

// SetPaused suspends or resumes the node's process.
func (n *Node) SetPaused(isPaused bool) {
	if n.process == nil {
		return
	}
	n.simulation.logf("%v is paused: %v", n, isPaused)
	n.simulation.mesh.SetPaused(n.peer, isPaused)
	n.simulation.documents.SetPaused(n.peer, isPaused)
	n.simulation.cluster.SetPaused(n.peer, isPaused)
	for _, loop := range n.process.loops {
		loop.SetPaused(isPaused)
	}
}

// SetSyncDuration adds duration to every fsync of the node that starts from now on.
func (n *Node) SetSyncDuration(duration time.Duration) {
	n.simulation.logf("%v has a slow disk: %v", n, duration)
	n.minJobDelay = duration / 2
	if n.process != nil {
		for _, loop := range n.process.loops {
			loop.MinJobDelay = n.minJobDelay
		}
	}
}

// SetJobsHanging makes every fsync of the node hang, or ends that fault.
func (n *Node) SetJobsHanging(areHanging bool) {
	n.simulation.logf("%v has a hanging disk: %v", n, areHanging)
	n.areJobsHanging = areHanging
	if n.process != nil {
		for _, loop := range n.process.loops {
			loop.SetJobsHanging(areHanging)
		}
	}
}

func (p *process) killLoops() {
	for _, loop := range p.loops {
		loop.Kill()
	}
}

func (n *Node) stop(detach func(*simnet.Network, network.Peer), stopDisk func()) {
	if stopped := n.process; stopped != nil {
		n.process, n.promisedFrontier = nil, n.exposure.Frontier()
		for _, head := range stopped.core.Store.Committed().MainHeads() {
			n.storedSequences[head.Creator] = max(n.storedSequences[head.Creator], head.Sequence)
		}
		stopped.killLoops()
		detach(n.simulation.mesh, n.peer)
		detach(n.simulation.documents, n.peer)
		detach(n.simulation.cluster, n.peer)
	}
	stopDisk()
}

// handleFailure does what a real node does after a storage error.
func (n *Node) handleFailure(failed *process, err error) {
	if former := n.organization.formerMachine; former != nil && former.process == failed {
		former.Stop()
	}
	if n.process == failed {
		n.stop((*simnet.Network).Kill, func() { err = errors.Join(err, failed.core.Close()) })
		n.reopenLater(err)
	}
}

func (n *Node) reopenLater(cause error) {
	n.simulation.logf("%v has failed: %v", n, cause)
	if errors.Is(cause, cluster.ErrOutbid) {
		n.checkOutbid()
	} else if errors.Is(cause, maintenance.ErrSkipping) {
		n.skipCount++
	} else if errors.Is(cause, cluster.ErrDiscarded) {
		n.recordDiscard()
	} else if !n.mayFail && (!errors.Is(cause, cluster.ErrTruncating) || !n.organization.mayDiverge) {
		n.simulation.failf("%v has failed on a healthy disk: %v", n, cause)
	}
	n.simulation.Clock.Schedule(reopenDelay, func() {
		if n.isPoweredOn {
			n.Start()
		}
	})
}

// updatePeers checks the node's evidence and, like a real node,
// keeps mesh links only to the peers in good standing. With the others it exchanges documents.
func (n *Node) updatePeers(graph *replica.Replica) (peers []block.MemberID) {
	s, o := n.simulation, n.organization
	if !n.isPoweredOn {
		return nil
	}
	// What a replaced machine stores is on another disk than the node's.
	isFormer := o.formerMachine != nil && o.formerMachine.process.core.Replica == graph
	for _, proof := range graph.Evidence() {
		if !slices.Contains(n.promisedProofs, proof.Offender()) {
			s.check(n, s.checker.CheckProof(proof))
			if !isFormer {
				n.promisedProofs = append(n.promisedProofs, proof.Offender())
			}
		}
	}
	for _, peer := range o.peers {
		remote := peer.organization.Nodes[n.peer.NodeIndex]
		if isInGoodStanding(graph, peer.organization) {
			peers = append(peers, peer.organization.ID)
		}
		if !isInGoodStanding(graph, peer.organization) ||
			remote.process != nil && !isInGoodStanding(remote.Core().Replica, o) {
			s.mesh.Disconnect(n.peer, remote.peer)
			s.documents.Connect(n.peer, remote.peer, false)
		} else {
			s.documents.Disconnect(n.peer, remote.peer)
			s.mesh.Connect(n.peer, remote.peer, peer.primaryNodeIndex != n.peer.NodeIndex)
		}
	}
	s.checker.AddPeerSet(o.ID, peers)
	return peers
}

func isInGoodStanding(graph *replica.Replica, peer *Organization) bool {
	_, isMember := graph.Roster().Member(peer.ID)
	return isMember && !graph.IsBarred(peer.ID)
}

// inspectBlocks checks what the node exposes. Only a job can change that.
func (n *Node) inspectBlocks() {
	if n.process == nil || n.isWithholdingLostBlocks() {
		return
	}
	_, err := n.exposure.Inspect(exposedView{n.Core().Store.Durable()})
	if errors.Is(err, checker.ErrUnreadable) && n.exposure.IsDiskCorrupt {
		return
	}
	n.simulation.check(n, err)
}

// isWithholdingLostBlocks reports that the disk has own blocks that a restore has lost, which may contradict the
// chain, and that its node uses no link, gives no negative answer and would not show them to a client.
func (n *Node) isWithholdingLostBlocks() bool {
	if !n.isFromBeforeRestore {
		return false
	}
	graph, head := n.Core().Replica, n.Core().Store.Durable().Head(n.organization.ID)
	return head.Sequence > n.organization.restoredSequence && len(graph.Status().Links) == 0 && !graph.IsRecovered() &&
		len(graph.SelectUnconfirmed([]block.ID{head})) > 0
}

// checkNothingRetracted compares a starting node with its previous process.
func (n *Node) checkNothingRetracted() {
	if n.hasLostData || n.exposure.IsDiskCorrupt {
		return
	}
	for _, head := range n.promisedFrontier {
		if !n.IsExposing(head) {
			n.simulation.failf("P2: %v has lost the exposed block %v in a restart", n, head)
		}
	}
	if count := len(n.Core().Replica.Evidence()); count < len(n.promisedProofs) {
		n.simulation.failf("P4: %v has %d of its %d proofs after a restart", n, count, len(n.promisedProofs))
	}
}

// exposedView adapts a store's view to checker.View.
type exposedView struct{ blockstore.View }

func (v exposedView) ReadSignedRange(id block.ID) (block.Range, error) {
	stored, err := v.ReadRange(id)
	return stored.Range, err
}

// getCPULoad gives the organizations different phases, so that fast and slow ones meet.
func (n *Node) getCPULoad() float64 {
	period := n.simulation.config.SpareCPUPeriod
	if period == 0 || (int(n.simulation.Clock.Elapsed()/period)+int(n.peer.Member[0]))%3 == 0 {
		return 2
	}
	return 0
}
