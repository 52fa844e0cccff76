package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func (n *node) prepareErasure(ids ...block.ID) sequencer.PreparedErasure {
	prepared, err := waitForValue(n.cluster, func(done func(sequencer.PreparedErasure, error)) {
		n.PrepareErasure(ids, done)
	})
	n.cluster.checkError(err, nil)
	return prepared
}

func (n *node) markDisclosed(id block.ID) {
	n.cluster.checkError(
		n.cluster.waitForError(func(done func(error)) { n.MarkDisclosed([]uint64{id.Sequence}, done) }),
		nil,
	)
}

func TestPreparedErasureTakesOneRoundTrip(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	leader, follower, _ := c.getRoles()
	ids := leader.appendRecords(2)
	leader.markDisclosed(ids[1])
	if leader.prepareErasure(ids...) != nil || follower.prepareErasure(ids[0]) != nil {
		t.Error("an erasure is prepared for a disclosed record, or at a follower")
	}
	start := c.clock.Elapsed()
	count, err := waitForValue(c, leader.prepareErasure(ids[0]))
	if elapsed := c.clock.Elapsed() - start; count != 1 || err != nil || elapsed >= 2*siteRoundTrip {
		t.Errorf("the erasure returns %d and %v after %v, expected one record and one round trip", count, err, elapsed)
	}
}

// A follower commits its own request before the leader does.
func TestNoErasureIsPreparedOnceAFollowerHasAcknowledgedTheDisclosure(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	leader, follower, _ := c.getRoles()
	id := leader.appendRecords(1)[0]
	if follower.markDisclosed(id); leader.prepareErasure(id) != nil {
		t.Error("the erasure of the disclosed record is prepared")
	}
}

func TestErasureThatADeposedLeaderHasPreparedFails(t *testing.T) {
	for _, isProposedBefore := range []bool{false, true} {
		c := newCluster(t, 1)
		c.startSites()
		leader, follower, _ := c.getRoles()
		id := leader.appendRecords(1)[0]
		c.isolate(leader)
		erase := leader.prepareErasure(id)
		var failure error
		if isProposedBefore {
			erase(func(_ int, err error) { failure = err })
		}
		c.waitUntil("a new leader", func() bool {
			status := follower.Status()
			return status.LeaderIndex >= 0 && status.LeaderIndex != leader.peer.NodeIndex && status.WaitingFor == ""
		})
		follower.markDisclosed(id)
		c.links.Heal()
		c.waitUntilReady()
		if !isProposedBefore {
			_, failure = waitForValue(c, erase)
		}
		c.clock.RunFor(time.Second)
		c.checkError(failure, sequencer.ErrLeaderChanged)
		if content, err := follower.readContent(id); err != nil || content.State != sequencer.ContentAvailable {
			t.Errorf("the record has state %v and error %v, expected it to be available", content.State, err)
		}
	}
}

func TestErasuresAtABusyLeaderShareTheRoundsOfAppends(t *testing.T) {
	const roundCount, roundInterval = 50, 10 * time.Millisecond
	c := newCluster(t, 1)
	c.startNeighbors()
	leader := c.findLeader()
	ids := leader.appendRecords(roundCount)
	for _, each := range c.nodes {
		each.processingDelay = 8 * time.Millisecond
	}
	c.clock.RunFor(time.Second)
	earlierCount, erasedCount := leader.Status().Counters.SyncCount, 0
	for _, id := range ids {
		leader.startAppend(c.newRequest())
		c.clock.RunFor(roundInterval / 2)
		leader.PrepareErasure([]block.ID{id}, func(erase sequencer.PreparedErasure, _ error) {
			erase(func(count int, _ error) { erasedCount += count })
		})
		c.clock.RunFor(roundInterval / 2)
	}
	c.clock.RunFor(2 * roundInterval)
	// The last erasure and the overwrites have further fsyncs.
	if count := leader.Status().Counters.SyncCount - earlierCount; count > roundCount+5 || erasedCount != roundCount {
		t.Errorf("%d erasures took %d fsyncs, expected %d of each", erasedCount, count, roundCount)
	}
}
