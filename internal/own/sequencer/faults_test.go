package sequencer_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds of TestRandomFaults")

// client retries each append at random nodes until it is acknowledged, and erases some records.
type client struct {
	*cluster
	pendingCount, appendCount int
	erasedPayloads            [][]byte
}

func (c *client) retryAtAnyNode(attempt func(member *node, done func(error))) {
	member := c.nodes[c.random.IntN(3)]
	c.pendingCount++
	attempt(member, func(err error) {
		if err == nil {
			c.pendingCount--
			return
		}
		c.checkError(err, sequencer.ErrUnavailable)
		c.clock.Schedule(200*time.Millisecond, func() {
			c.pendingCount--
			c.retryAtAnyNode(attempt)
		})
	})
}

func (c *client) startRequest() {
	request := c.newRequest()
	c.appendCount++
	c.retryAtAnyNode(func(member *node, done func(error)) {
		member.Append([]sequencer.AppendRequest{request}, func(results []sequencer.AppendResult) {
			if id := results[0].ID; results[0].Err == nil {
				c.acknowledged[id] = request.Payload
				if c.random.IntN(4) == 0 {
					c.acknowledged[id], c.erasedPayloads = nil, append(c.erasedPayloads, request.Payload)
					c.retryAtAnyNode(func(member *node, done func(error)) { member.startErase([]block.ID{id}, done) })
				}
			}
			done(results[0].Err)
		})
	})
}

// injectFault applies a random fault, and returns its undo function. It damages
// a disk only while all three nodes are ready, which is the fault model.
func (c *cluster) injectFault(snapshots []*simdisk.Snapshot) (undo func()) {
	faulty := c.nodes[c.random.IntN(3)]
	if leader := c.findLeader(); leader != nil && c.random.IntN(2) == 0 {
		faulty = leader
	}
	switch fault := c.random.IntN(10); {
	case fault == 0:
		c.isolate(faulty)
		return c.links.Heal
	case fault == 1 && faulty.isRunning:
		faulty.setPaused(true)
		return func() { faulty.setPaused(false) }
	case fault == 2:
		faulty.loop.SetJobsHanging(true)
		return func() { faulty.loop.SetJobsHanging(false) }
	case fault == 3:
		faulty.disk.SetNextSyncFailing(true)
		return func() { faulty.disk.SetNextSyncFailing(false) }
	case fault == 4:
		faulty.disk.SetFull(true)
		return func() { faulty.disk.SetFull(false) }
	case fault == 5:
		for _, index := range c.random.Perm(3)[:1+c.random.IntN(3)] {
			c.nodes[index].powerOff()
		}
	default:
		c.waitUntilReady()
		faulty.kill()
		switch fault {
		case 6:
			faulty.disk.Wipe()
		case 7:
			faulty.disk.Restore(snapshots[faulty.peer.NodeIndex])
		case 8:
			faulty.disk.FlipBits(8, nil)
			// Corruption stays latent until the scrub has passed.
			return func() { c.startAll(); c.clock.RunFor(8 * time.Second) }
		}
	}
	return c.startAll
}

func runRandomFaults(t *testing.T, seed uint64, preparations ...func(*cluster)) *cluster {
	return runFaults(t, seed, (*cluster).injectFault, preparations...)
}

// faultInjector applies a fault, and returns its undo function. snapshots has an earlier disk of each node.
type faultInjector func(c *cluster, snapshots []*simdisk.Snapshot) (undo func())

func runFaults(t *testing.T, seed uint64, inject faultInjector, preparations ...func(*cluster)) *cluster {
	c := &client{cluster: startCluster(t, seed)}
	for _, prepare := range preparations {
		prepare(c.cluster)
	}
	isLoaded := true
	c.clock.Repeat(50*time.Millisecond, func() {
		for range c.random.IntN(3) {
			if isLoaded && c.pendingCount < 20 {
				c.startRequest()
			}
		}
	})
	var snapshots []*simdisk.Snapshot
	for round := range 9 {
		c.clock.RunFor(c.clock.DrawDuration(0, time.Second))
		if round%3 == 0 {
			snapshots = []*simdisk.Snapshot{
				c.nodes[0].disk.TakeSnapshot(),
				c.nodes[1].disk.TakeSnapshot(),
				c.nodes[2].disk.TakeSnapshot(),
			}
		}
		undo := inject(c.cluster, snapshots)
		c.clock.RunFor(c.clock.DrawDuration(0, 2*time.Second))
		undo()
	}
	isLoaded = false
	c.waitUntil("all requests", func() bool { return c.pendingCount == 0 })
	c.clock.RunFor(10 * time.Second)
	c.checkAcknowledged()
	c.checkAbsent(c.erasedPayloads...)
	records, err := c.nodes[0].listRecords(sequencer.RecordFilter{Kind: "test"})
	if err != nil || len(records) != c.appendCount {
		t.Fatalf("the chain has %d records with error %v, expected %d", len(records), err, c.appendCount)
	}
	return c.cluster
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

// restartBesideFaultySibling restarts one node, perhaps rolled back, while a second is stalled or away. The third may
// then fail as the second returns.
func (c *cluster) restartBesideFaultySibling(snapshots []*simdisk.Snapshot) (undo func()) {
	c.waitUntilReady()
	order := c.random.Perm(3)
	restarted, faulty, third := c.nodes[order[0]], c.nodes[order[1]], c.nodes[order[2]]
	runAny := func(actions ...func()) { actions[c.random.IntN(len(actions))]() }
	runBriefly := func() { c.clock.RunFor(c.clock.DrawDuration(0, 3*time.Second)) }
	stall := func() {
		runAny(func() { faulty.loop.SetJobsHanging(true) }, func() { faulty.setSyncDuration(4 * time.Second) })
		c.clock.RunFor(c.clock.DrawDuration(13*time.Second, 20*time.Second))
	}
	// The third node misses commits, and returns as the faulty one fails.
	runAny(func() {}, func() {
		c.isolate(third)
		c.clock.RunFor(2500 * time.Millisecond)
		c.clock.Schedule(c.clock.DrawDuration(time.Millisecond, time.Second), c.links.Heal)
	})
	runAny(stall, faulty.kill, faulty.powerOff, func() { c.isolate(faulty) })
	snapshot := snapshots[restarted.peer.NodeIndex]
	for range 1 + c.random.IntN(2) {
		runAny(restarted.stopGracefully, restarted.kill)
		stopped := restarted.disk.TakeSnapshot()
		if c.random.IntN(2) == 0 {
			restarted.disk.Restore(snapshot)
		}
		snapshot = stopped
		restarted.start()
		runBriefly()
	}
	runAny(func() {}, faulty.powerOff)
	faulty.loop.SetJobsHanging(false)
	faulty.setSyncDuration(0)
	c.links.Heal()
	c.startAll()
	runAny(func() {}, runBriefly)
	runAny(third.stopGracefully, third.kill, func() { c.isolate(third) })
	runBriefly()
	return func() {
		c.links.Heal()
		c.startAll()
	}
}

func TestRandomRestartsBesideAFaultySibling(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount(*seedCount / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed, (*cluster).restartBesideFaultySibling)
		})
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	t.Parallel()
	first, second := runRandomFaults(t, 1), runRandomFaults(t, 1)
	if first.nodes[0].Status() != second.nodes[0].Status() || first.clock.EventCount() != second.clock.EventCount() {
		t.Fatalf("two runs of one seed end in %+v and %+v", first.nodes[0].Status(), second.nodes[0].Status())
	}
}
