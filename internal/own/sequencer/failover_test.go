package sequencer_test

import (
	"math"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestSilentLeaderIsReplacedWithin300Milliseconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		c := startCluster(t, seed)
		leader, first, second := c.getRoles()
		if seed%4 < 2 {
			c.clock.Repeat(7*time.Millisecond, func() { leader.startAppend(c.newRequest()) })
		}
		c.clock.RunFor(7*time.Second + time.Duration(seed)*13*time.Millisecond)
		term, start := leader.Status().Term, c.clock.Elapsed()
		if seed%2 == 0 {
			leader.setPaused(true)
		} else {
			c.isolate(leader)
		}
		[]*node{first, second}[seed/4%2].appendRecords(1)
		if elapsed := c.clock.Elapsed() - start; elapsed > 300*time.Millisecond || first.Status().Term != term+1 {
			t.Errorf("seed %d: an append took %v and %d terms, expected at most 300 ms and 1",
				seed, elapsed, first.Status().Term-term)
		}
	}
}

// stallRepeatedly pauses member for drawDuration at random times, so that it loses about lostShare of its time.
func (c *cluster) stallRepeatedly(member *node, lostShare float64, drawDuration func() time.Duration) {
	running := time.Duration(c.random.ExpFloat64() * float64(drawDuration()) * (1 - lostShare) / lostShare)
	c.clock.Schedule(running, func() {
		member.loop.SetPaused(true)
		c.clock.Schedule(drawDuration(), func() {
			member.loop.SetPaused(false)
			c.stallRepeatedly(member, lostShare, drawDuration)
		})
	})
}

func TestLeaderThatLosesMostOfItsTimeInStallsIsNotDeposed(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount(8) {
		c := startCluster(t, uint64(seed))
		leader, first, _ := c.getRoles()
		drawDuration := func() time.Duration { return time.Duration(5e6 * math.Pow(80, c.random.Float64())) } // to 400 ms
		c.stallRepeatedly(leader, 0.6, drawDuration)
		if seed%2 == 1 {
			c.stallRepeatedly(first, 0.6, drawDuration)
		}
		term := leader.Status().Term
		c.clock.Repeat(100*time.Millisecond, func() { leader.startAppend(c.newRequest()) })
		if c.clock.RunFor(30 * time.Second); first.Status().Term != term {
			t.Errorf("seed %d: the term has risen by %d, expected 0", seed, first.Status().Term-term)
		}
	}
}

func TestOneNeedlessElectionExtendsTheTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	term := c.findLeader().Status().Term
	for range 5 {
		c.clock.RunFor(10 * time.Second)
		stalled := c.findLeader()
		stalled.setPaused(true)
		c.clock.RunFor(500 * time.Millisecond)
		stalled.setPaused(false)
	}
	if c.waitUntilReady(); c.findLeader().Status().Term != term+1 {
		t.Errorf("five stalls of 500 ms have taken %d terms, expected 1", c.findLeader().Status().Term-term)
	}
}

func TestLeaderKeepsLeadingWhileOneFollowerHearsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, first, _ := c.getRoles()
	c.clock.RunFor(7 * time.Second)
	term := leader.Status().Term
	c.isolate(first)
	c.clock.RunFor(500 * time.Millisecond)
	c.links.Heal()
	if first.appendRecords(1); first.Status().Term != term {
		t.Errorf("the term has changed from %d to %d", term, first.Status().Term)
	}
}

func TestFrameThatTakesSecondsToCrossItsLinkIsNoSilence(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		c := startCluster(t, 1)
		c.clock.RunFor(7 * time.Second)
		term := c.findLeader().Status().Term
		c.links.SetBandwidth(4_000_000 / 8)
		request := sequencer.AppendRequest{Payload: make([]byte, 900<<10)}
		c.checkError(c.nodes[index].tryAppend(request).Err, nil)
		if c.clock.RunFor(5 * time.Second); c.nodes[index].Status().Term != term {
			t.Errorf("node %d: the term has changed from %d to %d", index, term, c.nodes[index].Status().Term)
		}
	}
}
