package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// pushForeignBlock returns a request that references a block which all nodes hold and have pushed.
func (c *cluster) pushForeignBlock() (newRequest func() sequencer.AppendRequest) {
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	for _, member := range c.nodes {
		member.storeRange(foreign)
	}
	c.pushedIDs = []block.ID{foreign.LastID()}
	return func() sequencer.AppendRequest {
		request := c.newRequest()
		request.References = c.pushedIDs
		return request
	}
}

func TestReferenceAddsNoRoundTrip(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	newRequest := c.pushForeignBlock()
	for _, each := range c.nodes {
		start := c.clock.Elapsed()
		c.checkError(each.tryAppend(newRequest()).Err, nil)
		if elapsed := c.clock.Elapsed() - start; elapsed >= 2*siteRoundTrip {
			t.Errorf("the append at node %s took %v, expected one round trip of %v", each.peer, elapsed, siteRoundTrip)
		}
	}
}

// A client may have seen the bar at the two followers, so no fault may let the leader's entry commit.
func TestFollowersBarStopsTheLeadersReferenceAndNoOtherRecord(t *testing.T) {
	for name, injectFault := range map[string]func(c *cluster, leader *node){
		"no fault": func(*cluster, *node) {},
		"restart": func(_ *cluster, leader *node) {
			leader.powerOff()
			leader.start()
		},
		"partition": func(c *cluster, leader *node) {
			c.isolate(leader)
			c.clock.Schedule(200*time.Millisecond, c.links.Heal)
		},
	} {
		for delay := time.Duration(0); delay <= siteRoundTrip; delay += siteSyncTime {
			c := newCluster(t, uint64(delay))
			c.startSites()
			newRequest := c.pushForeignBlock()
			leader, follower, _ := c.getRoles()
			head := leader.Status().Head
			c.barredMember, c.unbarringNodes = c.pushedIDs[0].Creator, []*node{leader}
			refused := leader.startAppend(newRequest())
			c.clock.RunFor(time.Millisecond)
			unrelated := follower.startAppend(c.newRequest())
			c.clock.RunFor(delay)
			injectFault(c, leader)
			c.checkError(c.waitForResults(refused)[0].Err, sequencer.ErrUnavailable)
			c.checkError(c.waitForResults(unrelated)[0].Err, nil)
			c.waitUntilReady()
			if last := leader.tryAppend(c.newRequest()).ID; last.Sequence != head.Sequence+2 {
				t.Errorf("with %s after %v, the next block is %s, expected sequence %d", name, delay, last, head.Sequence+2)
			}
		}
	}
}

func TestOneFollowersBarRefusesNoReferenceAndCausesAtMostOneElection(t *testing.T) {
	for followerIndex := range 2 {
		c := newCluster(t, 1)
		c.startSites()
		newRequest := c.pushForeignBlock()
		leader, first, second := c.getRoles()
		before := leader.Status()
		c.barredMember, c.unbarringNodes = c.pushedIDs[0].Creator, []*node{leader, []*node{first, second}[followerIndex]}
		const appendCount = 20
		for range appendCount {
			c.checkError(leader.tryAppend(newRequest()).Err, nil)
		}
		after := leader.Status()
		if after.Counters.LeaderChanges > before.Counters.LeaderChanges+1 ||
			after.Head.Sequence != before.Head.Sequence+appendCount {
			t.Errorf("term %d and head %s have become %d and %s", before.Term, before.Head, after.Term, after.Head)
		}
	}
}

func TestLeadersBarRefusesAFollowersReferenceOnlyWithTheThirdNodes(t *testing.T) {
	for _, isLeaderReleased := range []bool{false, true} {
		c := newCluster(t, 1)
		c.startSites()
		leader, lagging, third := c.getRoles()
		if isLeaderReleased {
			c = newCluster(t, 1)
			c.releasedNode = c.nodes[leader.peer.NodeIndex]
			c.startSites()
			c.waitUntil("the released node to lead", func() bool {
				if current := c.findLeader(); current != nil && current != c.releasedNode {
					current.processingDelay = 15 * time.Millisecond
				}
				return c.findLeader() == c.releasedNode
			})
			c.waitUntilReady()
			leader, lagging, third = c.getRoles()
		}
		newRequest := c.pushForeignBlock()
		head := leader.Status().Head
		c.barredMember, c.unbarringNodes = c.pushedIDs[0].Creator, []*node{lagging}
		c.checkError(lagging.tryAppend(newRequest()).Err, sequencer.ErrUnavailable)
		if leader.Status().Head != head {
			t.Fatalf("the refused record has created block %s", leader.Status().Head)
		}
		c.unbarringNodes = []*node{lagging, third}
		c.checkError(lagging.tryAppend(newRequest()).Err, nil)
	}
}

func TestFollowerThatBecomesTheLeaderAsksASiblingAboutItsReference(t *testing.T) {
	for seed := range uint64(4) {
		for followerIndex := range 2 { // One of them succeeds the leader.
			c := newCluster(t, seed)
			c.startSites()
			newRequest := c.pushForeignBlock()
			leader, first, second := c.getRoles()
			lagging := []*node{first, second}[followerIndex]
			c.barredMember, c.unbarringNodes = c.pushedIDs[0].Creator, []*node{lagging}
			results := lagging.startAppend(newRequest())
			c.clock.RunFor(time.Millisecond)
			leader.kill()
			c.checkError(c.waitForResults(results)[0].Err, sequencer.ErrUnavailable)
		}
	}
}

func TestReferenceAtTheLeaderOutlastsATransferThatFails(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	newRequest := c.pushForeignBlock()
	leader, first, second := c.getRoles()
	for _, follower := range []*node{first, second} {
		follower.Resign(func() {}) // It ignores the request to campaign.
	}
	term, results := leader.Status().Term, leader.startAppend(newRequest())
	c.clock.RunFor(time.Millisecond)
	leader.Resign(func() {})
	if c.checkError(c.waitForResults(results)[0].Err, nil); leader.Status().Term != term {
		t.Errorf("term is %d, expected %d", leader.Status().Term, term)
	}
}

// startNeighbors starts nodes whose fsyncs take longer than their round trip.
func (c *cluster) startNeighbors() (roundTrip time.Duration) {
	c.siblingDelay = siteSyncTime / 10
	c.startWithSyncTime()
	return 2 * c.siblingDelay
}

func TestRecordsWithAndWithoutReferencesShareOneFsync(t *testing.T) {
	c := newCluster(t, 1)
	roundTrip := c.startNeighbors()
	newRequest, leader := c.pushForeignBlock(), c.findLeader()
	c.clock.RunFor(time.Second)
	start, earlierCount := c.clock.Elapsed(), leader.Status().Counters.SyncCount
	var finishedAt []time.Duration
	done := func(results []sequencer.AppendResult) {
		c.checkError(results[0].Err, nil)
		finishedAt = append(finishedAt, c.clock.Elapsed())
	}
	leader.AppendBatches([]sequencer.Batch{
		{Requests: []sequencer.AppendRequest{c.newRequest()}, Done: done},
		{Requests: []sequencer.AppendRequest{newRequest()}, Done: done},
	})
	c.waitUntil("both receipts", func() bool { return len(finishedAt) == 2 })
	elapsed, syncCount := finishedAt[1]-start, leader.Status().Counters.SyncCount-earlierCount
	if expected := 2*roundTrip + siteSyncTime*3/2; elapsed > expected || syncCount != 1 {
		t.Errorf("the appends took %v and %d fsyncs, expected at most %v and one", elapsed, syncCount, expected)
	}
}

func TestReferenceContinuesAsSoonAsItsBlockHasASecondHolder(t *testing.T) {
	for storedAfter := 20 * time.Millisecond; storedAfter < 400*time.Millisecond; storedAfter += 37 * time.Millisecond {
		c := newCluster(t, 1)
		c.startNeighbors()
		leader, follower, _ := c.getRoles()
		foreign := c.consortium.Members[1].NewChain().Extend(1)
		follower.storeRange(foreign)
		request := c.newRequest()
		request.References = []block.ID{foreign.LastID()}
		results := leader.startAppend(request)
		c.clock.RunFor(storedAfter)
		leader.storeRange(foreign)
		storedAt := c.clock.Elapsed()
		c.checkError(c.waitForResults(results)[0].Err, nil)
		if elapsed := c.clock.Elapsed() - storedAt; elapsed > 3*siteSyncTime {
			t.Errorf("the append took %v after a wait of %v, expected at most %v", elapsed, storedAfter, 3*siteSyncTime)
		}
	}
}
