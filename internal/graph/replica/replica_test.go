package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestEachBlockArrivesOncePerEntryWithoutRepairs(t *testing.T) {
	t.Parallel()
	for entryCount := 1; entryCount <= 2; entryCount++ {
		m := newMeshWithEntries(t, 10, 2, entryCount)
		m.runLoad(3*time.Second, listIndexes(10)...)
		m.expectConvergence(200 * time.Millisecond)
		sum := m.sumCounters()
		if sum.ReceivedBlocks > uint64(entryCount)*sum.CommittedBlocks || sum.Repairs+sum.Fetches+sum.InvalidFrames > 0 {
			t.Errorf("counters with %d entries: %+v", entryCount, sum)
		}
		const foreignBlockCount = 9 * 15 * 30
		for member, byteCount := range m.outsideBytes {
			if byteCount > entryCount*64*foreignBlockCount {
				t.Errorf("%s received %d bytes per block through %d entries", member, byteCount/foreignBlockCount, entryCount)
			}
		}
	}
}

func TestIdleMeshSendsOnlyProbesBetweenSiblings(t *testing.T) {
	m := newMesh(t, 4, 1)
	m.runLoad(time.Second, 0, 1, 2, 3)
	m.RunFor(5 * time.Second)
	self := m.nodes[0].peer
	before, outsideBefore := m.links.GetReceived(self), m.outsideBytes[self.Member]
	m.RunFor(time.Minute)
	if added := m.outsideBytes[self.Member] - outsideBefore; added != 0 {
		t.Errorf("other organizations sent %d bytes", added)
	}
	if after := m.links.GetReceived(self); after.ByteCount-before.ByteCount > 60*2*8 {
		t.Errorf("traffic went from %+v to %+v", before, after)
	}
}

func TestBlocksBypassASilentNode(t *testing.T) {
	for name, test := range map[string]struct {
		reach   int
		timeout time.Duration
	}{"over primary links": {3, 400 * time.Millisecond}, "over standby links": {1, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 7, test.reach)
			m.runLoad(time.Second, listIndexes(7)...)
			for _, organization := range []int{1, 4} {
				m.cutPower(m.getNode(organization, 1))
			}
			m.runLoad(100*time.Millisecond, listIndexes(7)...)
			m.nodes = slices.Delete(slices.Delete(m.nodes, 13, 14), 4, 5)
			m.expectConvergence(test.timeout)
		})
	}
}

func TestBacklogEntersTheOrganizationOnceInFewRoundTrips(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m := newMesh(t, 5, 2)
	m.isolate(0)
	m.RunFor(4 * time.Second)
	const rangeCount, blocksPerRange = 200, 250
	for range rangeCount {
		for organization := 1; organization < 5; organization++ {
			m.publish(organization, blocksPerRange)
		}
		m.RunFor(50 * time.Millisecond)
	}
	returning := m.members.Members[0].ID
	before := m.outsideBytes[returning]
	m.links.Heal()
	m.expectConvergence(3 * time.Second)
	if bytesPerBlock := (m.outsideBytes[returning] - before) / (4 * rangeCount * blocksPerRange); bytesPerBlock > 50 {
		t.Errorf("the returning organization received %d bytes per block; one copy has 35", bytesPerBlock)
	}
}

func TestOnlyANodeThatFetchesABacklogIsCatchingUp(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m := newMesh(t, 3, 1)
	m.isolate(0)
	for range 2400 {
		m.publish(1, 250)
		m.RunFor(5 * time.Millisecond)
	}
	returning, other := m.getNode(0, 0), m.getNode(2, 0)
	returning.loop.MaxJobDelay = 200 * time.Millisecond
	m.links.Heal()
	if !m.RunUntil(5*time.Second, returning.IsCatchingUp) || other.IsCatchingUp() {
		t.Errorf("IsCatchingUp is %t at the returning node and %t at another", returning.IsCatchingUp(), other.IsCatchingUp())
	}
	m.expectConvergence(5 * time.Second)
	m.RunFor(2 * time.Second)
	if returning.IsCatchingUp() {
		t.Error("IsCatchingUp is true after the catch-up")
	}
}

func TestWipedNodeIsRecoveredOnlyWhenItHoldsWhatBothSiblingsHeld(t *testing.T) {
	m := newMesh(t, 3, 1)
	m.runLoad(2*time.Second, 0, 1, 2)
	m.expectConvergence(time.Second)
	wiped, absent := m.getNode(0, 1), m.getNode(0, 2)
	m.cutPower(wiped)
	m.cutPower(absent)
	wiped.disk.Wipe()
	m.start(wiped)
	m.RunFor(8 * time.Second)
	if wiped.IsRecovered() || wiped.Status().WaitingFor != "a link to node 2 and its roster updates" {
		t.Fatalf("recovered %t, waiting for %q", wiped.IsRecovered(), wiped.Status().WaitingFor)
	}
	m.start(absent)
	if !m.RunUntil(5*time.Second, wiped.IsRecovered) {
		t.Fatalf("still waiting for %s", wiped.Status().WaitingFor)
	}
	m.expectConvergence(0)
}

func TestInvalidInputClosesTheLinkAndChangesNothing(t *testing.T) {
	for name, makeFrame := range map[string]func(m *mesh) []byte{
		"unknown message": func(*mesh) []byte { return []byte{0xff} },
		"invalid signature": func(m *mesh) []byte {
			signed := m.chains[2].Fork(15).Extend(3)
			signed.Signature[0] ^= 1
			return encodeRange(signed)
		},
		"altered commitment": func(m *mesh) []byte {
			signed := m.chains[2].Fork(15).Extend(3)
			signed.Bodies[5] ^= 1
			return encodeRange(signed)
		},
		"proof without a conflict": func(m *mesh) []byte {
			proof := block.EquivocationProof{First: m.chains[2].Attest(1, 5), Second: m.chains[2].Attest(3, 9)}
			document := &wire.Document{Kind: wire.EquivocationProof, Encoding: proof.AppendEncoding(nil)}
			return wire.Append(nil, protocol.Current, document)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 3, 1)
			m.runLoad(100*time.Millisecond, 2)
			m.expectConvergence(time.Second)
			m.inject(m.getNode(1, 0), 0, makeFrame(m))
			m.RunFor(2 * time.Second)
			target := m.getNode(0, 0)
			if head := target.store.Committed().Head(m.members.Members[2].ID); head != m.chains[2].Head() {
				t.Errorf("head is %s, expected %s", head, m.chains[2].Head())
			}
			if count := target.Status().Counters.InvalidFrames; count != 1 || len(target.Evidence()) > 0 {
				t.Errorf("%d invalid frames and %d proofs, expected 1 and 0", count, len(target.Evidence()))
			}
		})
	}
}

// Two organizations each take one branch while the network is split, and point to it.
func TestForksAreProvedEverywhereAndTheirDependentsExposed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstLength, secondLength int
		isReferenced, hasOwnKey   bool
	}{
		"equal heights, unreferenced":   {1, 1, false, false},
		"unequal heights, unreferenced": {2, 200, false, false},
		"referenced":                    {30, 7, true, false},
		"under a key of its own":        {1, 200, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 6, 1)
			m.runLoad(300*time.Millisecond, listIndexes(6)...)
			m.expectConvergence(time.Second)
			m.isolate(3)
			offender, honestNodes := m.getNode(0, 0), m.nodes[network.NodeCount:]
			// The offender's own replicas would relay one branch to the other side.
			offender.loop.SetPaused(true)
			fork := m.chains[0].Fork(m.chains[0].Head().Sequence)
			if test.hasOwnKey {
				fork.RotateKey()
			}
			m.inject(offender, 1, encodeRange(m.chains[0].Extend(test.firstLength)))
			m.inject(offender, 5, encodeRange(fork.Extend(1)))
			if test.secondLength > 1 {
				m.inject(offender, 5, encodeRange(fork.Extend(test.secondLength-1)))
			}
			m.RunFor(30 * time.Millisecond)
			m.isolate(0, 3)
			m.RunFor(time.Second)
			if test.isReferenced {
				m.getNode(1, 0).Publish(m.chains[1].Extend(1, m.chains[0].Head()).Range)
				m.getNode(5, 0).Publish(m.chains[5].Extend(1, fork.Head()).Range)
			}
			m.RunFor(4 * time.Second)
			m.isolate(0)
			m.expectExposed(5*time.Second, honestNodes, m.chains[1].Head(), m.chains[5].Head())
			m.RunFor(3 * time.Second)
			for _, n := range honestNodes {
				m.cutPower(n)
				m.start(n)
				if evidence := n.Evidence(); len(evidence) != 1 || evidence[0].Offender() != offender.peer.Member {
					t.Fatalf("%s holds %d proofs after a power loss, expected one against the offender", n.peer, len(evidence))
				}
			}
		})
	}
}

func TestChainContinuesAcrossAKeyRotation(t *testing.T) {
	m := newMesh(t, 3, 1)
	m.publish(0, 5)
	m.chains[0].RotateKey()
	m.publish(0, 5)
	m.publish(0, 5)
	m.expectConvergence(time.Second)
	if sum := m.sumCounters(); sum.InvalidFrames > 0 {
		t.Errorf("%d links were closed", sum.InvalidFrames)
	}
}

func TestCorruptedRangesAreRestoredFromASibling(t *testing.T) {
	m := newMesh(t, 3, 1)
	m.runLoad(3*time.Second, 0, 1, 2)
	m.expectConvergence(time.Second)
	corrupted := m.getNode(1, 2)
	m.cutPower(corrupted)
	corrupted.disk.FlipBits(8, func(string) bool { return true })
	m.start(corrupted)
	if !m.RunUntil(8*time.Second, corrupted.IsRecovered) {
		t.Fatalf("still waiting for %s", corrupted.Status().WaitingFor)
	}
	for _, chain := range m.chains {
		for sequence := uint64(1); sequence <= chain.Head().Sequence; sequence++ {
			if _, err := corrupted.store.Durable().ReadRange(chain.IDAt(sequence)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestTipsAdvanceAtABoundedRateWithoutStarvingOtherCreators(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m := newMesh(t, 3, 1)
	for range 8 {
		for range 100 {
			m.publish(1, 250)
		}
		m.RunFor(50 * time.Millisecond)
	}
	m.publish(2, 10)
	m.expectConvergence(time.Second)
	m.RunFor(150 * time.Millisecond)
	tips := m.getNode(0, 0).SelectTips(2, false)
	if len(tips) != 2 || !slices.Contains(tips, m.chains[2].Head()) || slices.Contains(tips, m.chains[1].Head()) {
		t.Errorf("tips are %v, expected %s and a block before %s", tips, m.chains[2].Head(), m.chains[1].Head())
	}
	m.RunFor(3 * time.Second)
	if tips := m.getNode(0, 0).SelectTips(2, false); !slices.Equal(tips, []block.ID{m.chains[1].Head()}) {
		t.Errorf("tips are %v, expected only %s", tips, m.chains[1].Head())
	}
}

func TestSlowNodeDoesNotFetchTheSameBlocksFromSeveralNeighbors(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m := newMesh(t, 7, 3)
	slow := m.getNode(0, 1)
	m.cutPower(slow)
	runLoad := func(duration time.Duration) {
		for end := m.Elapsed() + duration; m.Elapsed() < end; m.RunFor(50 * time.Millisecond) {
			for organization := 1; organization < 7; organization++ {
				m.publish(organization, 250)
			}
		}
	}
	runLoad(2 * time.Second)
	m.start(slow)
	slow.loop.MaxJobDelay = 2 * time.Second // verifying a pack takes seconds
	bytesBefore := m.links.GetReceived(slow.peer).ByteCount
	runLoad(6 * time.Second)
	slow.loop.MaxJobDelay = time.Millisecond
	m.expectConvergence(10 * time.Second)
	const blockCount, bytesPerCopy = 8 * 20 * 6 * 250, 35
	copies := float64(m.links.GetReceived(slow.peer).ByteCount-bytesBefore) / (blockCount * bytesPerCopy)
	if copies > 1.05 {
		t.Errorf("the node received %.2f copies of each block although it could not keep up with one", copies)
	}
}

// resumeBehindBacklog lets the first organization, which node 0 leads, fall behind for duration and then resume.
func resumeBehindBacklog(t *testing.T, duration time.Duration) (m *mesh, lagging []*node) {
	t.Helper()
	m = newMesh(t, 5, 2)
	lagging = m.nodes[:network.NodeCount]
	for _, n := range lagging {
		n.SetIngestPaused(true)
	}
	m.runHeavyLoad(duration)
	m.publish(0, 1)
	m.RunFor(100 * time.Millisecond)
	for _, n := range lagging {
		n.SetIngestPaused(false)
		n.loop.MaxJobDelay = 200 * time.Millisecond
	}
	return m, lagging
}

func TestBacklogEntersThroughAFollowerThatServesBothSiblings(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m, lagging := resumeBehindBacklog(t, 10*time.Second)
	sources := map[*node]network.Peer{}
	haveAllFetched := func() bool {
		for _, n := range lagging {
			source, isActive := n.fetcher.FindActiveSource()
			if previous, hasFetched := sources[n]; isActive && hasFetched && source != previous {
				t.Fatalf("%s fetches from %s after %s", n.peer, source, previous)
			} else if isActive {
				sources[n] = source
			}
		}
		return len(sources) == len(lagging)
	}
	if !m.RunUntil(time.Second, haveAllFetched) {
		t.Fatalf("only %d nodes fetch", len(sources))
	}
	entry := sources[lagging[0]]
	for n, source := range sources {
		if isOutside := source.Member != n.peer.Member; isOutside != (n.peer == entry) || !isOutside && source != entry {
			t.Errorf("%s fetches from %s, expected the backlog to enter through the follower %s", n.peer, source, entry)
		}
	}
	m.expectConvergence(3 * time.Second)
}

func TestBacklogDoesNotEnterThroughASlowNode(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m, lagging := resumeBehindBacklog(t, 10*time.Second)
	slow := lagging[1]
	slow.pacing.sustainedDelay = 2 * unloadedDelay
	for range 100 {
		m.RunFor(10 * time.Millisecond)
		if source, isActive := slow.fetcher.FindActiveSource(); isActive && source.Member != slow.peer.Member {
			t.Fatalf("the slow node fetches from %s", source)
		}
	}
	m.expectConvergence(3 * time.Second)
}

func TestSiblingsTakeABacklogWhileItStillArrives(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m, lagging := resumeBehindBacklog(t, 25*time.Second)
	isIdle := func(n *node) bool { return !n.fetcher.DescribeFetches().IsFetching }
	if !m.RunUntil(time.Second, func() bool { return !slices.ContainsFunc(lagging, isIdle) }) {
		t.Fatal("the three nodes never fetch at the same time")
	}
	entry, _ := lagging[0].fetcher.FindActiveSource()
	for _, n := range lagging {
		source, _ := n.fetcher.FindActiveSource()
		if n.fetcher.IsFetchingBacklog() != (n.peer == entry) || n.peer != entry && source != entry {
			t.Errorf("%s fetches from %s, expected the backlog to enter through the follower %s", n.peer, source, entry)
		}
	}
	m.expectConvergence(3 * time.Second)
}

func TestLeaderFetchesOneChainsBacklogWithoutWaitingForItsSiblings(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2, 1)
	leader := m.getNode(0, 0)
	for _, n := range m.nodes[:network.NodeCount] {
		n.SetIngestPaused(true)
	}
	for range 300 {
		m.publish(1, 250)
		m.RunFor(10 * time.Millisecond)
	}
	m.RunFor(2 * time.Second)
	m.publish(0, 1)
	m.RunFor(100 * time.Millisecond)
	leader.SetIngestPaused(false)
	leader.loop.MaxJobDelay = 200 * time.Millisecond
	if !m.RunUntil(200*time.Millisecond, leader.fetcher.IsFetchingBacklog) {
		t.Error("the leader does not fetch the backlog within 200 ms")
	}
}
