package sequencer_test

import (
	"crypto"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

const ownDirectory = "own"

// cluster is one organization in simulated time. It fails the test as soon as
// any node signs two hashes for one sequence.
type cluster struct {
	// unbarringNodes have not barred barredMember.
	unbarringNodes []*node

	*testing.T
	clock      *scheduler.Scheduler
	links      *simnet.Network
	random     *rand.Rand
	consortium *testnetwork.Network
	member     *testnetwork.Member
	nodes      [network.NodeCount]*node
	// configure edits the options of each node that starts.
	configure func(*sequencer.Options)

	signedHashes map[uint64]block.Hash
	// published is what the peers hold of the own chain.
	published         []*block.HashedRange
	publishedAt       time.Duration
	arePeersReachable bool
	hasNoPeers        bool
	// emptyPeer reports no own block.
	emptyPeer block.MemberID
	// lyingPeer reports an own block that does not exist.
	lyingPeer       block.MemberID
	barredMember    block.MemberID
	areOthersBarred bool
	quotaErr        error
	// keyBytes is the price of a signing key, of 1<<40 bytes of room.
	keyBytes int64
	// acknowledged has the payload of each acknowledged append, or nil after its erasure.
	acknowledged        map[block.ID][]byte
	frameCount          int
	onFrame             func(frame []byte)
	pushedIDs           []block.ID
	holderNotifications []func()
	// getAddedDelay, unless it is nil, returns what a frame takes beyond siblingDelay.
	getAddedDelay func(from, to network.Peer) time.Duration
	// siblingDelay is the one-way delay of a link.
	siblingDelay time.Duration
	// releasedNode, unless it is nil, has only the protocol of the previous release.
	releasedNode *node
}

// node is one machine. It is also the Graph of its sequencer.
type node struct {
	*sequencer.Sequencer
	cluster *cluster
	peer    network.Peer
	disk    *simdisk.Disk
	keyring *signer.Keyring
	loop    *scheduler.Loop
	store   *blockstore.Store
	// fetchedCount of cluster.published are in store.
	fetchedCount      int
	publishHold       time.Duration
	isRunning         bool
	isGateClosed      bool
	isGraphBlocked    bool
	isGraphRecovering bool
	// oneSiblingRecoveryCount counts the calls of RecoverFromOneSibling, over all of its processes.
	oneSiblingRecoveryCount int
	tips                    []block.ID
	unlinkedPeers           []block.MemberID
	// laterPeers are peers that the roster lacks.
	laterPeers      []block.MemberID
	failures        []error
	processingDelay time.Duration
	staleness       error
}

func newCluster(t *testing.T, seed uint64, edits ...func(*roster.Genesis)) *cluster {
	c := &cluster{
		T: t, clock: scheduler.New(seed), consortium: testnetwork.New(1, 3, edits...), configure: func(*sequencer.Options) {},
		signedHashes: map[uint64]block.Hash{}, acknowledged: map[block.ID][]byte{}, arePeersReachable: true,
	}
	c.random, c.member = c.clock.NewRandom(), c.consortium.Members[0]
	c.siblingDelay = 250 * time.Microsecond
	c.links = simnet.New(c.clock, simnet.Options{
		Delay: c.getDelay,
		GetVersion: func(peer network.Peer) protocol.Version {
			if c.nodes[peer.NodeIndex] == c.releasedNode {
				return protocol.V4
			}
			return protocol.Current
		},
		Tap: func(_, _ network.Peer, frame []byte) {
			c.frameCount++
			if c.onFrame != nil {
				c.onFrame(frame)
			}
		},
	})
	for index := range c.nodes {
		c.nodes[index] = &node{
			cluster: c, peer: network.Peer{Member: c.member.ID, NodeIndex: index}, disk: simdisk.New(c.random.Uint64()),
			keyring: signer.New(c.watchKey(c.member.SigningKey, c.member.Credential)),
		}
		for _, earlier := range c.nodes[:index] {
			c.links.Connect(earlier.peer, c.nodes[index].peer, false)
		}
	}
	c.clock.Repeat(20*time.Millisecond, func() {
		for _, member := range c.nodes {
			member.fetchPublished()
		}
	})
	return c
}

func (c *cluster) getDelay(from, to network.Peer) time.Duration {
	delay := c.siblingDelay
	if c.getAddedDelay != nil {
		delay += c.getAddedDelay(from, to)
	}
	return delay
}

func startCluster(t *testing.T, seed uint64, edits ...func(*roster.Genesis)) *cluster {
	c := newCluster(t, seed, edits...)
	c.startAll()
	c.waitUntilReady()
	return c
}

type watchedSigner struct {
	crypto.Signer
	cluster *cluster
}

func (c *cluster) watchKey(key crypto.Signer, credential block.Credential) signer.Key {
	return signer.Key{Signer: watchedSigner{key, c}, Credential: credential}
}

func (w watchedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if string(message) == "lace/1/lost-erasure-key\x00" { // names no block
		return w.Signer.Sign(random, message, options)
	}
	tail := message[len(message)-40:]
	sequence, hash := binary.BigEndian.Uint64(tail), block.Hash(tail[8:])
	if earlier, isSigned := w.cluster.signedHashes[sequence]; isSigned && earlier != hash {
		w.cluster.Fatalf("sequence %d is signed with hashes %s and %s", sequence, earlier, hash)
	}
	w.cluster.signedHashes[sequence] = hash
	return w.Signer.Sign(random, message, options)
}

func (n *node) start() {
	c := n.cluster
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], c.random.Uint64())
	// The graph starts empty, so that its recovery is the peers' alone.
	n.store = testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: c.consortium.ID}),
	)
	_, _ = n.getMarks().DiscardIfDue() // After an error, sequencer.New fails too.
	n.loop, n.fetchedCount = c.clock.NewLoop(), 0
	options := sequencer.Options{
		Loop:            n.loop,
		FS:              n.disk.FS(),
		Directory:       ownDirectory,
		NetworkID:       c.consortium.ID,
		Self:            n.peer,
		Store:           n.store,
		Graph:           n,
		Keyring:         n.keyring,
		Random:          rand.NewChaCha8(seed),
		Bootstrap:       true,
		IsRestored:      n.getMarks().IsRestored(),
		Marks:           n.getMarks(),
		CheckpointBytes: 16 << 10,
		OnFailure:       n.restartAfter,
	}
	c.configure(&options)
	opened, err := sequencer.New(options)
	if err != nil {
		n.restartAfter(err)
		return
	}
	n.Sequencer, n.isRunning = opened, true
	c.links.Attach(n.peer, opened)
}

func (n *node) getMarks() datadir.Marks { return datadir.Marks{FS: n.disk.FS(), Path: "/"} }

// restartAfter does what a real node does after a storage error.
func (n *node) restartAfter(err error) {
	n.failures = append(n.failures, err)
	n.kill()
	failedLoop := n.loop
	n.cluster.clock.Schedule(500*time.Millisecond, func() {
		if n.loop == failedLoop {
			n.start()
		}
	})
}

func (n *node) stop(stopLinks func(network.Peer), stopDisk func()) {
	n.loop.Kill()
	stopDisk()
	if n.isRunning {
		n.isRunning = false
		stopLinks(n.peer)
		n.Close()
	}
}

func (n *node) kill()     { n.stop(n.cluster.links.Kill, n.disk.Kill) }
func (n *node) powerOff() { n.stop(n.cluster.links.PowerOff, n.disk.PowerLoss) }

func (n *node) setPaused(isPaused bool) {
	n.loop.SetPaused(isPaused)
	n.cluster.links.SetPaused(n.peer, isPaused)
}

func (n *node) storeRange(signed *block.HashedRange) {
	head := n.store.Committed().Head(signed.Creator)
	if signed.Last() <= head.Sequence {
		return
	}
	group := []*block.HashedRange{signed.TrimBefore(head.Sequence + 1)}
	for _, err := range []error{n.store.Append(group, n.cluster.clock.Now()), n.store.Flush(), n.store.Sync()} {
		if err != nil {
			n.cluster.Fatalf("store blocks %d to %d: %v", signed.First, signed.Last(), err)
		}
	}
	n.cluster.notifyOfHolders()
}

func (n *node) NotifyOfHolders(notify func()) {
	n.cluster.holderNotifications = append(n.cluster.holderNotifications, notify)
}

func (c *cluster) notifyOfHolders() {
	for _, notify := range c.holderNotifications {
		notify()
	}
	c.holderNotifications = nil
}

func (n *node) fetchPublished() {
	for n.isRunning && !n.isGateClosed && n.cluster.arePeersReachable && n.fetchedCount < len(n.cluster.published) {
		n.storeRange(n.cluster.published[n.fetchedCount])
		n.fetchedCount++
	}
}

func (n *node) Roster() *roster.Roster { return n.cluster.consortium.Roster }
func (n *node) IsBarred(member block.MemberID) bool {
	return member == n.cluster.barredMember && !slices.Contains(n.cluster.unbarringNodes, n) ||
		n.cluster.areOthersBarred && member != n.peer.Member
}

func (n *node) IsOwnChainRecovered() bool                       { return !n.isGraphRecovering }
func (n *node) IsRecovered() bool                               { return true }
func (n *node) AskPeers([]block.ID, quorum.HolderAnswerHandler) {}

func (n *node) GetReferenceLimit(block.MemberID) quota.ReferenceLimit {
	return quota.NoReferenceLimit()
}

func (n *node) RecoverFromOneSibling(int)                             { n.oneSiblingRecoveryCount++ }
func (n *node) ResumeRecovery()                                       {}
func (n *node) SetExcludedSiblings(uint32, [network.NodeCount]uint64) {}

func (n *node) StartPartnerBarrier(nodeIndex int) func() bool {
	return func() bool { return !n.cluster.nodes[nodeIndex].isGraphBlocked }
}

func (n *node) CheckCurrent() error { return n.staleness }
func (n *node) GetQuotaRoom() quota.Room {
	return quota.Room{RecordBytes: 1 << 40, ErasureBytes: 1 << 40, KeyBytes: n.cluster.keyBytes}
}
func (n *node) CheckQuota() error                      { return n.cluster.quotaErr }
func (n *node) SetRecoveredOwnSequence(uint64)         {}
func (n *node) FetchTargets([]block.Range)             {}
func (n *node) SetLinkVerifier(func(uint64, block.ID)) {}
func (n *node) ConfirmLinks(uint64)                    {}
func (n *node) SetLinksHeld(bool)                      {}
func (n *node) IsCatchingUp() bool                     { return false }
func (n *node) GetPublishHold() time.Duration          { return n.publishHold }
func (n *node) GetPublishInterval() time.Duration      { return 100 * time.Millisecond }
func (n *node) GetProcessingDelay() time.Duration      { return n.processingDelay }

func (n *node) ListPeers() (peers []block.MemberID) {
	if n.cluster.hasNoPeers {
		return nil
	}
	for _, member := range n.cluster.consortium.Members[1:] {
		peers = append(peers, member.ID)
	}
	return append(peers, n.laterPeers...)
}

func (n *node) ListPeerReports() (reports []replica.PeerReport) {
	for _, peer := range n.ListPeers() {
		if n.cluster.arePeersReachable && !slices.Contains(n.unlinkedPeers, peer) {
			report := replica.PeerReport{Member: peer, Sequence: n.cluster.getPublishedSequence(), IsRecovered: true}
			if peer == n.cluster.emptyPeer {
				report.Sequence = 0
			}
			if peer == n.cluster.lyingPeer {
				report.Sequence++
			}
			reports = append(reports, report)
		}
	}
	return reports
}

func (n *node) SelectTips(limit int, _ bool) []block.ID {
	tips := n.tips[:min(limit, len(n.tips))]
	n.tips = n.tips[len(tips):]
	return tips
}

// SelectWithoutSecondHolder knows only of pushedIDs, so the sequencers' questions find the other second holders.
func (n *node) SelectWithoutSecondHolder(ids []block.ID) []block.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return slices.Contains(n.cluster.pushedIDs, id) })
}

func (n *node) Publish(signed block.Range) {
	c := n.cluster
	hashed, err := block.HashRange(signed)
	if err == nil {
		err = n.Roster().CheckRange(&signed)
	}
	if err != nil {
		c.Fatalf("published range from %d is invalid: %v", signed.First, err)
	}
	if !n.isGateClosed && c.arePeersReachable && signed.First <= c.getPublishedSequence()+1 {
		c.published, c.publishedAt = append(c.published, hashed), c.clock.Elapsed()
	}
}

func (c *cluster) getPublishedSequence() (sequence uint64) {
	for _, signed := range c.published {
		sequence = max(sequence, signed.Last())
	}
	return sequence
}

func (c *cluster) getPublishedHeader(sequence uint64) block.Header {
	c.waitUntil("publication", func() bool { return c.getPublishedSequence() >= sequence })
	for _, signed := range c.published {
		if signed.First <= sequence && sequence <= signed.Last() {
			return signed.ParseHeaders()[sequence-signed.First]
		}
	}
	c.Fatalf("block %d is not published", sequence)
	return block.Header{}
}

func (c *cluster) startAll() {
	for _, member := range c.nodes {
		if !member.isRunning {
			member.start()
		}
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	if !c.clock.RunUntil(30*time.Second, condition) {
		for _, member := range c.nodes {
			c.Logf(
				"node %d: running %t, %+v, failures %v",
				member.peer.NodeIndex,
				member.isRunning,
				member.Status(),
				member.failures,
			)
		}
		c.Fatalf("timeout while waiting for %s", description)
	}
}

func (n *node) isReady() bool {
	status := n.Status()
	return n.isRunning && status.WaitingFor == "" && status.LeaderIndex >= 0
}

func (c *cluster) waitUntilReady() {
	c.Helper()
	c.waitUntil("three ready nodes", func() bool {
		return c.nodes[0].isReady() && c.nodes[1].isReady() && c.nodes[2].isReady() && c.findLeader() != nil
	})
}

func (c *cluster) findLeader() (leader *node) {
	for _, member := range c.nodes {
		if status := member.Status(); member.isRunning && status.Role == sequencer.RoleLeader &&
			(leader == nil || status.Term > leader.Status().Term) {
			leader = member
		}
	}
	return leader
}

// getRoles returns the leader and the two followers.
func (c *cluster) getRoles() (leader, first, second *node) {
	index := c.findLeader().peer.NodeIndex
	return c.nodes[index], c.nodes[(index+1)%3], c.nodes[(index+2)%3]
}

// isolate cuts a node off from its siblings.
func (c *cluster) isolate(member *node) {
	c.links.Partition(func(from, to network.Peer) bool { return from == member.peer || to == member.peer })
}
