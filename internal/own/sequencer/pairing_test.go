package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestEitherPartnerCanRestartOnceOneReportsPaired(t *testing.T) {
	t.Parallel()
	for seed := range 24 {
		c := startCluster(t, uint64(seed))
		partners := []*node{c.nodes[(seed+1)%3], c.nodes[(seed+2)%3]}
		partners[0].appendRecords(1)
		c.nodes[seed%3].kill()
		c.waitUntil("the pairing", func() bool { return partners[0].Status().IsPaired || partners[1].Status().IsPaired })
		restarted := partners[seed/3%2]
		restarted.powerOff()
		restarted.start()
		c.clock.RunFor(10 * time.Second)
		restarted.appendRecords(1)
	}
}

func TestOverrideStartsANodeWhosePartnerIsDead(t *testing.T) {
	c := startCluster(t, 1)
	survivor, partner, third := c.getRoles()
	c.isolate(third)
	c.waitUntil("the pairing", func() bool { return survivor.Status().IsPaired && partner.Status().IsPaired })
	survivor.appendRecords(3)
	survivor.powerOff()
	partner.powerOff()
	c.links.Heal()
	survivor.start()
	c.clock.RunFor(10 * time.Second)
	survivor.checkWaiting("an answer from node")
	survivor.OverrideSiblings()
	c.waitUntil("two ready nodes", func() bool { return survivor.isReady() && third.isReady() })
	third.appendRecords(1)
	partner.start()
	c.checkAcknowledged()
}

func TestNodeRestartsBesideASiblingWhoseDiskHangs(t *testing.T) {
	for name, setHanging := range map[string]func(*node, bool){
		"fsync": func(n *node, isHanging bool) { n.loop.SetJobsHanging(isHanging) },
		"read on the loop": func(n *node, isHanging bool) {
			n.loop.SetPaused(isHanging)
			if isHanging {
				pending := n.startAppend(n.cluster.newRequest())
				n.HandleBlockedLoop()
				n.cluster.checkError((*pending)[0].Err, sequencer.ErrUnavailable)
			}
		},
	} {
		for index := range 3 {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, 1)
				hanging, restarted, other := c.nodes[index], c.nodes[(index+1)%3], c.nodes[(index+2)%3]
				setHanging(hanging, true)
				c.clock.RunFor(2 * time.Second)
				other.appendRecords(1)
				c.clock.RunFor(20 * time.Second)
				if hanging.isReady() {
					t.Fatal("the hanging node is ready")
				}
				restarted.kill()
				restarted.start()
				c.waitUntil("two ready nodes", func() bool { return restarted.isReady() && other.isReady() })
				restarted.appendRecords(1)
				setHanging(hanging, false)
				c.checkAcknowledged()
			})
		}
	}
}

func TestNodeRestartsBesideASiblingWhoseEveryWriteIsSlow(t *testing.T) {
	for _, writeTime := range []time.Duration{4 * time.Second, 8 * time.Second, 20 * time.Second} {
		t.Run(writeTime.String(), func(t *testing.T) {
			c := startCluster(t, 1)
			leader, restarted, slow := c.getRoles()
			slow.setSyncDuration(writeTime)
			c.clock.Repeat(time.Second, func() { leader.startAppend(c.newRequest()) })
			c.clock.RunFor(25 * time.Second)
			restarted.kill()
			restarted.start()
			if !c.clock.RunUntil(3*time.Second, func() bool { return restarted.isReady() && leader.isReady() }) {
				t.Fatal("the two healthy nodes wait for the slow one")
			}
			restarted.appendRecords(1)
			slow.setSyncDuration(0)
			c.clock.RunFor(writeTime)
			c.waitUntil("the end of the pairing", func() bool { return slow.isReady() && !leader.Status().IsPaired })
		})
	}
}

func TestShortStallOfADiskBindsNoSibling(t *testing.T) {
	c := startCluster(t, 1)
	leader, second, first := c.getRoles()
	c.clock.Repeat(100*time.Millisecond, func() { leader.startAppend(c.newRequest()) })
	first.loop.SetJobsHanging(true)
	c.clock.RunFor(8 * time.Second)
	second.loop.SetJobsHanging(true)
	c.clock.RunFor(2 * time.Second)
	first.loop.SetJobsHanging(false)
	c.waitUntil("two ready nodes", func() bool { return leader.isReady() && first.isReady() })
	first.appendRecords(1)
}

func TestWaitForAPartnerWhoseDiskHangsIsNamedAndCanBeOverridden(t *testing.T) {
	c := startCluster(t, 1)
	leader, partner, third := c.getRoles()
	c.isolate(third)
	c.waitUntil("the pairing", func() bool { return leader.Status().IsPaired })
	partner.loop.SetJobsHanging(true)
	leader.tryAppend(c.newRequest())
	c.links.Heal()
	c.clock.RunFor(20 * time.Second)
	leader.checkWaiting("a release from node")
	leader.OverrideSiblings()
	c.waitUntil("two ready nodes", func() bool { return leader.isReady() && third.isReady() })
	third.appendRecords(1)
}

func TestNodeWhoseDiskHasRecoveredReplacesASiblingThatDiedMeanwhile(t *testing.T) {
	for name, setStalled := range map[string]func(*node, bool){
		"hanging": func(n *node, isStalled bool) { n.loop.SetJobsHanging(isStalled) },
		"slow": func(n *node, isStalled bool) {
			if n.setSyncDuration(0); isStalled {
				n.setSyncDuration(3300 * time.Millisecond)
			}
		},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, 1)
				survivor, dead, stalled := c.getRoles()
				setStalled(stalled, true)
				c.clock.Repeat(time.Second, func() { survivor.startAppend(c.newRequest()) })
				c.clock.RunFor(30 * time.Second)
				if isRestarted {
					survivor.kill()
					survivor.start()
					c.waitUntil("the restarted node", survivor.isReady)
				}
				survivor.appendRecords(3)
				c.clock.RunFor(5 * time.Second)
				dead.kill()
				c.clock.RunFor(5 * time.Second)
				setStalled(stalled, false)
				c.waitUntil("two ready nodes", func() bool { return survivor.isReady() && stalled.isReady() })
				stalled.appendRecords(1)
				dead.start()
				c.checkAcknowledged()
			})
		}
	}
}

func TestSiblingsPairIfAStalledNodeCannotReportItsGraph(t *testing.T) {
	c := startCluster(t, 1)
	leader, partner, stalled := c.getRoles()
	stalled.loop.SetJobsHanging(true)
	leader.appendRecords(1)
	c.clock.RunFor(30 * time.Second)
	if leader.Status().HasPairingState {
		t.Fatal("the leader has paired although the stalled node reports its graph")
	}
	stalled.isGraphBlocked = true
	c.waitUntil("the pairing", func() bool { return leader.Status().IsPaired && partner.Status().IsPaired })
}

func TestPairingSurvivesRestartsUntilAStalledNodeReportsItsGraph(t *testing.T) {
	for name, restartCount := range map[string]int{"rolling": 1, "joint": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			leader, partner, stalled := c.getRoles()
			stalled.loop.SetJobsHanging(true)
			stalled.isGraphBlocked = true
			leader.appendRecords(1)
			c.waitUntil("the pairing", func() bool { return leader.Status().IsPaired && partner.Status().IsPaired })
			leader.oneSiblingRecoveryCount, partner.oneSiblingRecoveryCount = 0, 0
			for restarted := range slices.Chunk([]*node{leader, partner, leader, partner}, restartCount) {
				for _, each := range restarted {
					each.kill()
				}
				for _, each := range restarted {
					each.start()
				}
				c.waitUntil("two ready nodes", func() bool { return leader.isReady() && partner.isReady() })
			}
			if leader.oneSiblingRecoveryCount != 2 || partner.oneSiblingRecoveryCount != 2 {
				t.Fatalf("the partners recovered their graphs with a voucher %d and %d times, expected 2 each",
					leader.oneSiblingRecoveryCount, partner.oneSiblingRecoveryCount)
			}
			stalled.isGraphBlocked = false
			c.waitUntil(
				"the release",
				func() bool { return !leader.Status().HasPairingState && !partner.Status().HasPairingState },
			)
			leader.appendRecords(1)
		})
	}
}

func TestNodeRestartsBesideAnIdleSiblingWhoseDiskHangs(t *testing.T) {
	c := startCluster(t, 1)
	leader, restarted, stalled := c.getRoles()
	leader.appendRecords(1)
	c.clock.RunFor(5 * time.Second)
	stalled.loop.SetJobsHanging(true)
	restarted.kill()
	c.clock.RunFor(5 * time.Second)
	restarted.start()
	c.clock.RunFor(5 * time.Second)
	restarted.checkWaiting("an answer from node")
	c.waitUntil("the restarted node", restarted.isReady)
	restarted.appendRecords(1)
}

func TestAnswerFromMemoryStartsNoNodeThatTooFewDisksKnow(t *testing.T) {
	for name, restart := range map[string]func(restarted, other *node){
		"empty replacement": func(restarted, _ *node) {
			restarted.kill()
			restarted.disk.Wipe()
			restarted.start()
		},
		"two stalled disks": func(restarted, other *node) {
			other.loop.SetJobsHanging(true)
			restarted.kill()
			restarted.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			leader, restarted, stalled := c.getRoles()
			stalled.loop.SetJobsHanging(true)
			leader.appendRecords(1)
			c.clock.RunFor(20 * time.Second)
			restart(restarted, leader)
			c.clock.RunFor(time.Minute)
			restarted.checkWaiting("an answer from node")
			leader.loop.SetJobsHanging(false)
			stalled.loop.SetJobsHanging(false)
			c.checkAcknowledged()
		})
	}
}

// stopGracefully stops the node as SIGTERM does.
func (n *node) stopGracefully() {
	n.Resign(func() { n.cluster.clock.Schedule(0, n.kill) })
	n.cluster.waitUntil("the stop", func() bool { return !n.isRunning })
}

func TestPlannedRestartRightAfterASiblingsFailureNeedsNoAnswerFromIt(t *testing.T) {
	for name, fail := range map[string]func(*node){"kill": (*node).kill, "power loss": (*node).powerOff} {
		for index := range 6 {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, 1)
				dead, restarted := c.nodes[index%3], c.nodes[(index+1+index/3)%3]
				restarted.appendRecords(3)
				fail(dead)
				restarted.stopGracefully()
				restarted.start()
				c.waitUntil("the restarted node", restarted.isReady)
				restarted.appendRecords(1)
				dead.start()
				c.checkAcknowledged()
			})
		}
	}
}

func TestPlannedStopBindsNoSibling(t *testing.T) {
	c := startCluster(t, 1)
	stopped, survivor, third := c.getRoles()
	c.isolate(third)
	stopped.stopGracefully()
	c.links.Heal()
	c.waitUntil("two ready nodes", func() bool { return survivor.isReady() && third.isReady() })
	third.appendRecords(1)
}

func TestPlannedStopCompletesTheReleaseOfItsPartner(t *testing.T) {
	c := startCluster(t, 1)
	survivor, stopped, third := c.getRoles()
	c.isolate(third)
	c.waitUntil("the pairing", func() bool { return survivor.Status().IsPaired && stopped.Status().IsPaired })
	stopped.setSyncDuration(time.Second)
	c.links.Heal()
	c.waitUntil("the start of the release", func() bool { return !survivor.Status().IsPaired })
	stopped.stopGracefully()
	c.waitUntil("two ready nodes", func() bool { return survivor.isReady() && third.isReady() })
	third.appendRecords(1)
}

// An operator takes a ready node as the signal that the next may be stopped.
func TestResumedNodeIsNotReadyWhileItsSiblingsExcludeIt(t *testing.T) {
	for seed := range uint64(8) {
		c := startCluster(t, seed)
		leader, partner, paused := c.getRoles()
		paused.setPaused(true)
		c.waitUntil("the pairing", func() bool { return leader.Status().IsPaired && partner.Status().IsPaired })
		paused.setPaused(false)
		c.waitUntil("the loss of the leader", func() bool { return !paused.isReady() })
		c.waitUntil("the end of all waits", func() bool { return paused.Status().WaitingFor == "" })
		leader.kill()
		c.waitUntil("two ready nodes", func() bool { return partner.isReady() && paused.isReady() })
		paused.appendRecords(1)
	}
}

func TestErasureReachesALinkedNodeWhoseEveryWriteIsSlow(t *testing.T) {
	for _, wasCutOff := range []bool{false, true} {
		c := startCluster(t, 1)
		leader, _, slow := c.getRoles()
		request := c.newRequest()
		id := leader.tryAppend(request).ID
		c.clock.RunFor(time.Second)
		slow.setSyncDuration(3500 * time.Millisecond)
		c.clock.Repeat(time.Second, func() { leader.startAppend(c.newRequest()) })
		c.clock.RunFor(25 * time.Second)
		if wasCutOff {
			c.isolate(slow)
			c.waitUntil("the pairing", func() bool { return leader.Status().IsPaired })
			c.links.Heal()
		}
		leader.eraseRecords(id)
		c.clock.RunFor(time.Minute)
		c.checkAbsent(request.Payload)
	}
}

func TestNodeDoesNotPairWithASiblingThatStops(t *testing.T) {
	for _, writeTime := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, time.Second} {
		c := startCluster(t, 1)
		survivor, stopped, third := c.getRoles()
		for _, each := range c.nodes {
			each.setSyncDuration(writeTime)
		}
		c.isolate(third)
		c.clock.RunFor(time.Second)
		stopped.stopGracefully()
		c.links.Heal()
		c.clock.RunFor(5 * time.Second)
		c.waitUntil("two ready nodes", func() bool { return survivor.isReady() && third.isReady() })
	}
}

func TestNodeRestartsBesideASiblingWhoseDiskHangsDuringItsRecovery(t *testing.T) {
	c := startCluster(t, 1)
	leader, restarted, stalled := c.getRoles()
	stalled.kill()
	leader.appendRecords(3)
	stalled.start()
	c.waitUntil("the start of Raft", func() bool { return stalled.Status().Term > 0 })
	stalled.loop.SetJobsHanging(true)
	c.clock.RunFor(25 * time.Second)
	if role := stalled.Status().Role; role != sequencer.RoleRecovering {
		t.Fatalf("the stalled node's role is %s, expected %s", role, sequencer.RoleRecovering)
	}
	restarted.kill()
	restarted.start()
	c.waitUntil("the restarted node", restarted.isReady)
	restarted.appendRecords(1)
}

func TestPlannedRestartRightAfterASiblingsDiskHangsNeedsNothingFromIt(t *testing.T) {
	for name, isGraphBlocked := range map[string]bool{"whole file system": true, "only fsync": false} {
		for index := range 6 {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, 1)
				stalled, restarted := c.nodes[index%3], c.nodes[(index+1+index/3)%3]
				restarted.appendRecords(3)
				c.clock.RunFor(time.Second)
				stalled.loop.SetJobsHanging(true)
				stalled.isGraphBlocked = isGraphBlocked
				restarted.stopGracefully()
				c.clock.RunFor(time.Duration(index) * time.Second)
				restarted.start()
				c.waitUntil("the restarted node", restarted.isReady)
				if restarted.oneSiblingRecoveryCount != 1 {
					t.Fatal("the graph of the restarted node needs that of the stalled one")
				}
				restarted.appendRecords(1)
				stalled.loop.SetJobsHanging(false)
				stalled.isGraphBlocked = false
				c.checkAcknowledged()
				c.waitUntil("the release", func() bool {
					return !slices.ContainsFunc(c.nodes[:], func(each *node) bool { return each.Status().HasPairingState })
				})
			})
		}
	}
}

func TestPartnerIsReleasedBeforeTheThirdNodeIsReady(t *testing.T) {
	c := startCluster(t, 1)
	leader, partner, third := c.getRoles()
	c.isolate(third)
	c.waitUntil("the pairing", func() bool { return leader.Status().IsPaired && partner.Status().IsPaired })
	leader.setSyncDuration(time.Second) // It takes that long to delete its voucher.
	c.links.Heal()
	c.waitUntil("the third node", third.isReady)
	leader.kill()
	c.clock.RunFor(3 * time.Second)
	c.waitUntil("two ready nodes", func() bool { return partner.isReady() && third.isReady() })
	third.appendRecords(1)
}
