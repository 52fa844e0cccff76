package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	owncluster "github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// startTwoSites returns a cluster whose node 2 is alone in its site, and in which the node at leaderIndex leads.
func startTwoSites(t *testing.T, seed uint64, leaderIndex int, isStrict bool) *cluster {
	c := newCluster(t, seed)
	c.siblingDelay = siteRoundTrip / 2
	c.configure = func(options *sequencer.Options) {
		options.Sites = owncluster.Sites{Names: []string{"a", "a", "b"}, IsStrict: isStrict}
		options.CheckpointBytes = 0
	}
	c.startAll()
	for c.waitUntilReady(); c.findLeader() != c.nodes[leaderIndex]; {
		c.raiseTerm(1)
	}
	c.clock.RunFor(3 * time.Second)
	return c
}

func (c *cluster) isAnySiteAway() bool {
	return slices.ContainsFunc(
		c.nodes[:],
		func(member *node) bool { return member.isRunning && member.Status().IsSiteAway },
	)
}

// The cluster fails the test if a sequence is signed twice.
func TestLossOfTheFirstSiteLosesNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](90) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, isLoaded := startTwoSites(t, seed, int(seed%3), false), true
			lone := c.nodes[2]
			c.clock.Repeat(3*time.Millisecond, func() {
				if member := c.nodes[c.random.IntN(3)]; isLoaded && member.isRunning {
					member.startAppend(c.newRequest())
				}
			})
			c.clock.RunFor(200 * time.Millisecond)
			// Each fault ends before the leader gives up on the lone node.
			switch seed / 3 % 3 {
			case 0:
				c.isolate(lone)
			case 1:
				lone.loop.SetJobsHanging(true)
			default:
				c.nodes[c.random.IntN(2)].powerOff()
			}
			c.clock.RunFor(c.clock.DrawDuration(0, 800*time.Millisecond))
			isLoaded = false
			for _, member := range c.nodes {
				member.powerOff()
			}
			c.nodes[0].disk.Wipe()
			c.nodes[1].disk.Wipe()
			c.links.Heal()
			c.startAll()
			c.recoverFrom(lone)
			if c.nodes[0].appendRecords(1); len(c.acknowledged) < 20 {
				t.Fatalf("%d appends are acknowledged, expected at least 20", len(c.acknowledged))
			}
			c.checkAcknowledged()
		})
	}
}

func TestAppendsContinueInOneSiteAfterATimeoutAndReturnToTwo(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *cluster, lone *node) (undo func()){
		"kill": func(_ *cluster, lone *node) func() { lone.kill(); return lone.start },
		"cut":  func(c *cluster, lone *node) func() { c.isolate(lone); return c.links.Heal },
		"disk": func(_ *cluster, lone *node) func() {
			lone.loop.SetJobsHanging(true)
			return func() { lone.loop.SetJobsHanging(false) }
		},
	}
	for name, inject := range faults {
		for leaderIndex := range 3 {
			t.Run(fmt.Sprint(name, leaderIndex), func(t *testing.T) {
				c := startTwoSites(t, 1, leaderIndex, false)
				for range 2 {
					undo, start := inject(c, c.nodes[2]), c.clock.Elapsed()
					c.nodes[0].appendRecords(1)
					if elapsed := c.clock.Elapsed() - start; elapsed < 800*time.Millisecond || elapsed > 2*time.Second ||
						!c.isAnySiteAway() {
						t.Fatalf("the append takes %v, expected about 1 s and a site that is away", elapsed)
					}
					c.clock.RunFor(5 * time.Second)
					c.nodes[1].appendRecords(1)
					undo()
					c.waitUntilReady()
					c.waitUntil("both sites", func() bool { return !c.isAnySiteAway() })
				}
				c.checkAcknowledged()
			})
		}
	}
}

func TestPlannedStopOfTheLoneNodeHardlyDelaysAppends(t *testing.T) {
	for leaderIndex := range 3 {
		c := startTwoSites(t, 1, leaderIndex, false)
		c.nodes[2].Resign(func() { c.clock.Schedule(0, c.nodes[2].kill) })
		if longest, _ := c.measureAppends(c.nodes[0]); longest > 300*time.Millisecond || c.nodes[2].isRunning {
			t.Errorf("with leader %d, an append takes %v, expected at most 300 ms", leaderIndex, longest)
		}
	}
}

func TestStrictSitesRefuseAppendsWhileOneIsAway(t *testing.T) {
	for leaderIndex := range 3 {
		c := startTwoSites(t, 1, leaderIndex, true)
		ids := c.nodes[0].appendRecords(1)
		c.clock.RunFor(time.Second)
		c.nodes[2].kill()
		c.clock.RunFor(10 * time.Second)
		for _, member := range c.nodes[:2] {
			member.checkWaiting("require_two_sites")
			member.checkRecordsAvailable(ids)
		}
		c.startAll()
		c.waitUntil("both sites", func() bool { return !c.isAnySiteAway() })
		c.nodes[0].appendRecords(1)
		c.checkAcknowledged()
	}
}

func TestAppendWithSitesTakesNoFurtherRoundTripBetweenThem(t *testing.T) {
	for leaderIndex := range 3 {
		c := startTwoSites(t, 1, leaderIndex, false)
		c.appendSteadily(c.findLeader(), 50)
		for _, member := range c.nodes {
			// All links are equally long here, so the lone node's sibling pays for its two hops to the leader too.
			expected := siteRoundTrip
			if leaderIndex != 2 && member != c.nodes[2] && member != c.nodes[leaderIndex] {
				expected *= 2
			}
			if longest, _ := c.measureAppends(member); longest > expected+siteRoundTrip/2 {
				t.Errorf("with leader %d, node %d takes %v, expected %v", leaderIndex, member.peer.NodeIndex, longest, expected)
			}
		}
	}
}

func TestSiblingWithOtherSitesIsReported(t *testing.T) {
	c := startTwoSites(t, 1, 0, false)
	if c.nodes[0].Status().HasSiteMismatch {
		t.Fatal("equal sites are reported as a mismatch")
	}
	c.nodes[1].kill()
	c.configure = func(*sequencer.Options) {}
	c.startAll()
	c.waitUntil("the mismatch", func() bool { return c.nodes[0].Status().HasSiteMismatch })
}
