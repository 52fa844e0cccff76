package sequencer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// injectFaults kills, starts and cuts random nodes, and overrides the siblings at those of overridable. It ends with
// three linked nodes. onKilled follows each kill.
func (c *cluster) injectFaults(stepCount int, overridable []*node, onKilled func(*node)) {
	maxDelays := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}
	for range stepCount {
		switch target, choice := c.nodes[c.random.IntN(3)], c.random.IntN(7); {
		case choice == 0:
			target.kill()
			onKilled(target)
		case choice == 1:
			cutMask := c.random.IntN(8) & c.random.IntN(8) // A link has the bit of the third node.
			c.links.Partition(func(from, to network.Peer) bool { return cutMask>>(3-from.NodeIndex-to.NodeIndex)&1 != 0 })
		case choice <= 4 && !target.isRunning:
			target.start()
		case choice > 4 && target.isRunning && slices.Contains(overridable, target):
			target.OverrideSiblings()
		}
		c.clock.RunFor(c.clock.DrawDuration(0, maxDelays[c.random.IntN(len(maxDelays))]))
	}
	c.links.Heal()
	c.startAll()
}

// wipeUntilReady empties each of candidates that asks for an operator, one at a time.
func (c *cluster) wipeUntilReady(candidates ...*node) {
	areReady := func() bool { return c.nodes[0].isReady() && c.nodes[1].isReady() && c.nodes[2].isReady() }
	for range candidates {
		c.clock.RunUntil(20*time.Second, areReady)
		index := slices.IndexFunc(candidates, func(member *node) bool {
			return strings.HasPrefix(member.Status().WaitingFor, "an operator")
		})
		if index >= 0 {
			candidates[index].kill()
			candidates[index].disk.Wipe()
			candidates[index].start()
		}
	}
	c.waitUntilReady()
}

// Each seed restores one backup or bootstraps, three times. One disk from an earlier cluster can return during each
// restore, and one does after it, in half of the cases first beside an empty node.
func TestRandomRestoresBesideOneOldDiskLoseNoLaterRecord(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, isBootstrap := startCluster(t, seed), false
			c.configure = func(options *sequencer.Options) { options.Bootstrap = isBootstrap }
			appendAndCheck := func() {
				c.nodes[0].appendRecords(2)
				c.checkAcknowledged()
			}
			snapshots := map[*node][]*simdisk.Snapshot{}
			rollBack := func(member *node) { member.disk.Restore(snapshots[member][c.random.IntN(len(snapshots[member]))]) }
			appendAndCheck()
			backup := c.nodes[0].takeBackup()
			for range 3 {
				for range 2 {
					c.killAll()
					c.injectFaults(8, c.nodes[:], func(*node) {})
					c.waitUntilReady()
					appendAndCheck()
					for _, member := range c.nodes {
						snapshots[member] = append(snapshots[member], member.disk.TakeSnapshot())
					}
				}

				source := backup
				if isBootstrap = c.random.IntN(2) == 0; isBootstrap {
					source = nil
				}
				c.restoreAll(source)
				clear(c.acknowledged)
				for _, member := range c.nodes {
					c.checkError(member.getMarks().BeginRestore(c.random.Uint64()), nil)
					member.start()
				}
				stale := c.nodes[c.random.IntN(3)]
				c.injectFaults(c.random.IntN(14), nil, func(member *node) {
					if member == stale && c.random.IntN(2) == 0 {
						rollBack(member)
					}
				})
				c.wipeUntilReady(stale)
				isBootstrap = false
				appendAndCheck()

				if c.random.IntN(2) == 0 {
					stale = c.nodes[c.random.IntN(3)]
					empty := c.nodes[(stale.peer.NodeIndex+1)%3]
					c.clock.RunFor(time.Second) // The only intact node may have applied entries that it has not written.
					c.killAll()
					rollBack(stale)
					empty.disk.Wipe()
					c.injectFaults(14, nil, func(*node) {})
					c.recoverFrom(c.nodes[(stale.peer.NodeIndex+2)%3])
					c.checkAcknowledged()
				}

				stale = c.nodes[c.random.IntN(3)]
				if stale.kill(); c.random.IntN(2) == 0 {
					c.killAll()
				}
				rollBack(stale)
				intact := slices.DeleteFunc(slices.Clone(c.nodes[:]), func(member *node) bool { return member == stale })
				c.injectFaults(14, intact, func(*node) {})
				c.waitUntilReady()
				c.checkAcknowledged()
			}
		})
	}
}
