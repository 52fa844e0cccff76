package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/link/network"
)

// startStalls stops a node for 60 ms of every 80, until the result is called.
func (m *mesh) startStalls(n *node) (stop func()) {
	isStopped := false
	m.Repeat(80*time.Millisecond, func() {
		if !isStopped {
			m.pause(n, 60*time.Millisecond)
		}
	})
	return func() { isStopped = true }
}

// runSteadyLoad makes each organization publish every 20 ms. It returns the longest time for which observer has lacked
// a second holder of a block of the last one.
func (m *mesh) runSteadyLoad(duration time.Duration, observer *node) (longestLag time.Duration) {
	const interval = 20 * time.Millisecond
	last := m.chains[len(m.chains)-1]
	var sequences []uint64
	for end := m.Elapsed() + duration; m.Elapsed() < end; {
		for organization := range m.chains {
			m.publish(organization, 3)
		}
		m.RunFor(interval)
		observer.GetSharedChanges(quorum.SharedChanges{}) // as a watch does
		confirmed := observer.GetConfirmedSequence(last.Head().Creator)
		sequences = slices.DeleteFunc(append(sequences, last.Head().Sequence), func(s uint64) bool { return s <= confirmed })
		longestLag = max(longestLag, time.Duration(len(sequences))*interval)
	}
	return longestLag
}

// startTailing returns a mesh whose node 2 of organization 0 stalls, and tails a sibling.
func startTailing(t *testing.T) (m *mesh, slow *node, stopStalls func()) {
	t.Helper()
	t.Parallel()
	m = newMesh(t, 5, 2)
	slow = m.getNode(0, 2)
	m.runSteadyLoad(2*time.Second, slow)
	stopStalls = m.startStalls(slow)
	if m.runSteadyLoad(2*time.Second, slow); slow.tailer.source == nil {
		t.Fatalf("the node does not tail after 2 s of stalls; its delay is %v", slow.GetProcessingDelay())
	}
	return m, slow, stopStalls
}

func TestStallingNodeTailsASiblingAndReturns(t *testing.T) {
	m, slow, stopStalls := startTailing(t)
	m.runSteadyLoad(time.Second, slow)
	const duration = 4 * time.Second
	peerFrameCount, before := 0, slow.reporter.collectCounters()
	m.tap = func(from, to network.Peer, _ []byte) {
		if from.Member != to.Member && (from == slow.peer || to == slow.peer) {
			peerFrameCount++
		}
	}
	lag := m.runSteadyLoad(duration, slow)
	after := slow.reporter.collectCounters()
	if lag > 250*time.Millisecond {
		t.Errorf("a block took %v", lag)
	}
	// Each of four peers exchanges an advertisement per second, and at most two queries with their answers.
	if limit := 4 * 6 * int(duration.Seconds()); peerFrameCount > limit {
		t.Errorf("the peers' links carried %d frames, expected at most %d", peerFrameCount, limit)
	}
	committedCount := after.CommittedBlocks - before.CommittedBlocks
	if count := after.ReceivedBlocks - before.ReceivedBlocks; count > committedCount+15 ||
		after.Fetches != before.Fetches {
		t.Errorf(
			"the node received %d blocks for %d, with %d new fetches",
			count,
			committedCount,
			after.Fetches-before.Fetches,
		)
	}
	if count, rangeCount := after.Signatures-before.Signatures, committedCount/3; 2*count > rangeCount {
		t.Errorf("the node verified %d signatures for %d ranges, expected at most half", count, rangeCount)
	}

	stopStalls()
	if lag := m.runSteadyLoad(6*time.Second, slow); lag > 250*time.Millisecond || slow.table.Backlog.IsLiveSuspended() {
		t.Errorf("after the stalls, a block took %v and IsLiveSuspended is %t", lag, slow.table.Backlog.IsLiveSuspended())
	}
	m.expectConvergence(time.Second)
}

// pause stops a node for duration, from now.
func (m *mesh) pause(n *node, duration time.Duration) {
	n.loop.SetPaused(true)
	m.Schedule(duration, func() { n.loop.SetPaused(false) })
}

func TestStallOfTheSourceLeavesTheOrganizationTwoHolders(t *testing.T) {
	m, slow, _ := startTailing(t)
	m.runSteadyLoad(time.Second, slow)
	for range 2 {
		index := slow.tailer.source.link.Peer().NodeIndex
		m.pause(m.getNode(0, index), 400*time.Millisecond)
		if lag := m.runSteadyLoad(time.Second, m.getNode(0, 1-index)); lag > 260*time.Millisecond {
			t.Errorf("a block lacked a second holder for %v while node %d stalled", lag, index)
		}
		if status := slow.Status().CatchUp; !status.IsTailing || status.TailedSibling.NodeIndex != 1-index {
			t.Fatalf("the status is %+v, expected tailing of node %d", status, 1-index)
		}
	}
}

func TestSingleStallCostsANodeNoRole(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 5, 2)
	stalled := m.getNode(0, 2)
	m.runSteadyLoad(4*time.Second, stalled)
	m.pause(stalled, 500*time.Millisecond)
	if m.runSteadyLoad(700*time.Millisecond, stalled); stalled.tailer.source != nil {
		t.Error("the node tails after one stall")
	}
	for index := range 2 {
		m.pause(m.getNode(0, index), 400*time.Millisecond)
		if lag := m.runSteadyLoad(500*time.Millisecond, stalled); lag > 140*time.Millisecond {
			t.Errorf("a block took %v while node %d stalled", lag, index)
		}
	}
}

func TestTailingNodeLeavesASourceThatFails(t *testing.T) {
	m, slow, _ := startTailing(t)
	if slow.tailer.source.link.Peer().NodeIndex == 0 {
		slow.tailer.source.tailingFailedAt = m.Now() // Node 0 publishes.
		m.runSteadyLoad(sourceBackoff+time.Second, slow)
	}
	m.cutPower(m.getNode(0, 1))
	if lag := m.runSteadyLoad(4*time.Second, slow); lag > 1200*time.Millisecond {
		t.Errorf("a block took %v after the source's failure", lag)
	}
	if source := slow.tailer.source; source == nil || source.link.Peer().NodeIndex != 0 {
		t.Error("the node does not tail its remaining sibling")
	}
}

func TestNodeWhoseTicksAreAllLateLeavesASourceWhoseFsyncHangs(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 5, 2)
	slow := m.getNode(0, 2)
	m.runSteadyLoad(time.Second, slow)
	m.Repeat(250*time.Millisecond, func() { m.pause(slow, 200*time.Millisecond) })
	if m.runSteadyLoad(4*time.Second, slow); slow.tailer.source == nil {
		t.Fatalf("the node does not tail after 4 s of stalls; its delay is %v", slow.GetProcessingDelay())
	}
	index := slow.tailer.source.link.Peer().NodeIndex
	m.getNode(0, index).loop.SetJobsHanging(true)
	if lag := m.runSteadyLoad(6*time.Second, m.getNode(0, 1-index)); lag > 2500*time.Millisecond {
		t.Errorf("a block lacked a second holder for %v while the fsync of node %d hung", lag, index)
	}
}

func TestTailingNodeTakesRangesWhenOnlyItReachesThePeers(t *testing.T) {
	m, slow, _ := startTailing(t)
	isCut := func(peer network.Peer) bool { return peer.Member == slow.peer.Member && peer != slow.peer }
	m.links.Partition(func(from, to network.Peer) bool { return from.Member != to.Member && (isCut(from) || isCut(to)) })
	if lag := m.runSteadyLoad(6*time.Second, slow); lag > 3*time.Second {
		t.Errorf("a block took %v as the siblings lost their peers", lag)
	}
	if lag := m.runSteadyLoad(4*time.Second, slow); lag > 500*time.Millisecond {
		t.Errorf("a block took %v afterwards", lag)
	}
	m.expectConvergence(time.Second)
}

func TestTailingNodeGetsTheProofAndBothBranchesOfAFork(t *testing.T) {
	m, slow, _ := startTailing(t)
	const offender = 2
	chain := m.chains[offender]
	m.chains = slices.Delete(m.chains, offender, offender+1)
	m.RunFor(100 * time.Millisecond)
	m.getNode(offender, 0).loop.SetPaused(true)
	fork := chain.Fork(chain.Head().Sequence)
	m.inject(m.getNode(offender, 0), 1, encodeRange(chain.Extend(5)))
	m.inject(m.getNode(offender, 0), 3, encodeRange(fork.Extend(2)))
	m.getNode(1, 0).Publish(m.chains[1].Extend(1, chain.Head()).Range)
	m.getNode(3, 0).Publish(m.chains[offender].Extend(1, fork.Head()).Range)
	for range 150 {
		m.publish(1, 3)
		m.RunFor(20 * time.Millisecond)
	}
	if len(slow.Evidence()) != 1 || slow.tailer.source == nil {
		t.Errorf("the node has %d proofs, and isTailing is %t", len(slow.Evidence()), slow.tailer.source != nil)
	}
	m.expectExposed(0, []*node{slow}, chain.Head(), fork.Head(), m.chains[offender].Head())
}

func TestNodeDoesNotTailDuringAFlood(t *testing.T) {
	m, slow, _ := startTailing(t)
	for index := range 150 {
		m.publish(1, 250)
		if m.runSteadyLoad(20*time.Millisecond, slow); index >= 90 && slow.tailer.source != nil {
			t.Fatalf("the node tails after %d ranges of a flood", index)
		}
	}
	if m.runSteadyLoad(floodRetention+2*time.Second, slow); slow.tailer.source == nil {
		t.Error("the node does not tail after the flood")
	}
}

func TestNoNodeTailsASiblingThatIsAsSlowOrOfVersion4(t *testing.T) {
	for name, prepare := range map[string]func(*mesh){
		"as slow": func(m *mesh) {
			m.runSteadyLoad(time.Second, m.nodes[0])
			for _, n := range m.nodes[:network.NodeCount] {
				m.startStalls(n)
				m.runSteadyLoad(20*time.Millisecond, n)
			}
		},
		"version 4": func(m *mesh) {
			for _, n := range m.nodes[:2] {
				m.cutPower(n)
				n.version = protocol.V4
				m.start(n)
			}
			m.RunFor(5 * time.Second)
			m.startStalls(m.getNode(0, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 3, 1)
			prepare(m)
			slow := m.getNode(0, 2)
			m.runSteadyLoad(3*time.Second, slow)
			fetchCount := slow.fetcher.FetchCount
			m.runSteadyLoad(2*time.Second, slow)
			if !slow.pacing.isShortOfTime() || slow.tailer.source != nil || slow.fetcher.FetchCount != fetchCount {
				t.Errorf("the delay is %v, isTailing is %t, and %d fetches have started",
					slow.pacing.getDelay(), slow.tailer.source != nil, slow.fetcher.FetchCount-fetchCount)
			}
			m.expectConvergence(time.Second)
		})
	}
}

func TestPacksGrowWhileATailingNodeStoresNone(t *testing.T) {
	m, slow, stopStalls := startTailing(t)
	stopStalls()
	m.runSteadyLoad(100*time.Millisecond, slow)
	slow.loop.SetPaused(true)
	m.runSteadyLoad(2*time.Second, slow)
	signatureCount := slow.counters.Signatures
	slow.loop.SetPaused(false)
	m.expectExposed(200*time.Millisecond, []*node{slow}, m.getNode(0, 1).store.Durable().MainHeads()...)
	// Two packs have waited, and a few more follow, each with two ranges of each creator at most.
	if count, limit := slow.counters.Signatures-signatureCount, uint64(5*2*len(m.chains)); count > limit {
		t.Errorf("a stall of 2 s took %d signatures, expected at most %d", count, limit)
	}
}

func TestEmptyTickAfterAStallDoesNotEndContinuousTicks(t *testing.T) {
	const interval, elapsed = 20 * time.Millisecond, 120 * time.Millisecond
	for _, lateness := range []time.Duration{0, elapsed - interval} {
		ticks := ticker{pacing: &pacing{}, rangesAt: time.Unix(1, 0)}
		ticks.isContinuous, ticks.lateness = true, lateness
		if ticks.recordActivity(false, interval, ticks.rangesAt.Add(elapsed)); ticks.isContinuous != (lateness > 0) {
			t.Errorf("isContinuous is %t after a tick that was %v late", ticks.isContinuous, lateness)
		}
	}
}
