package simulator

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

// pairingDuration is long enough for two nodes to notice that the third is silent, and to pair.
const pairingDuration = simnet.SilenceTimeout + 4*time.Second

// FormerMachine is a process that keeps running after another has taken its node index.
type FormerMachine struct {
	// ReachedSiblings are the siblings whose cluster links end at this machine and not at its successor.
	ReachedSiblings []*Node

	node    *Node
	process *process
	detach  func()
}

// Replace starts a new machine as the node while the current one keeps running.
// The new disk is empty, or has the contents of snapshot.
func (n *Node) Replace(snapshot *simdisk.Snapshot, hasNewCertificate bool) *FormerMachine {
	s, o := n.simulation, n.organization
	s.logf("%v is replaced; cloned disk: %v, new certificate: %v", n, snapshot != nil, hasNewCertificate)
	n.SetPaused(false)
	former := &FormerMachine{node: n, process: n.process}
	former.detach = s.cluster.Duplicate(n.peer, func(remote network.Peer) bool {
		return slices.Contains(former.ReachedSiblings, s.nodes[remote])
	})
	o.formerMachine = former
	n.wasReplaced = true
	n.exposure.FormerDisks = append(n.exposure.FormerDisks, func(id block.ID) bool {
		isHeld, _ := former.process.core.Store.Durable().Contains(id) // An unreadable block does not count.
		return isHeld
	})
	// Stopping the node must not stop the former machine's loops.
	n.process = &process{core: former.process.core, loops: [...]*scheduler.Loop{s.Clock.NewLoop(), s.Clock.NewLoop()}}
	n.Disk.SetBeforeSync(nil)
	n.Disk = simdisk.New(s.random.Uint64())
	if snapshot == nil {
		n.Wipe()
	} else {
		n.RollBack(snapshot)
	}
	if hasNewCertificate {
		n.generation++
		s.cluster.SetGeneration(n.peer, n.generation)
	}
	n.Start()
	return former
}

// Status returns the state of the former machine's sequencer.
func (f *FormerMachine) Status() sequencer.Status { return f.process.core.Sequencer.Status() }

// isStaleDisk reports whether the machine counts as the organization's one bad disk.
// A sibling that is rolled back could recover from its voucher alone.
func (f *FormerMachine) isStaleDisk() bool { return f.Status().HasPairingState }

// Append makes one attempt at the former machine.
func (f *FormerMachine) Append(record *Record) {
	f.process.core.Sequencer.Append([]sequencer.AppendRequest{record.Request}, func(results []sequencer.AppendResult) {
		f.node.checkAppendResult(record, results[0])
	})
}

// Stop cuts the former machine's power for good.
func (f *FormerMachine) Stop() {
	o := f.node.organization
	if o.formerMachine != f {
		return
	}
	o.simulation.logf("the former machine of %v stops", f.node)
	o.formerMachine = nil
	f.process.killLoops()
	f.detach()
}

// checkSuperseded fails the run if a process gives up its node index although no other machine has run with it.
func (n *Node) checkSuperseded() {
	if !n.wasReplaced {
		n.simulation.failf("%v has stopped as superseded, but was never replaced", n)
	}
}

// checkOutbid allows cluster.ErrOutbid after a restore or a replacement, and only once per disk that has changed since.
func (n *Node) checkOutbid() {
	lossCount := 0
	for _, node := range n.organization.Nodes {
		lossCount += node.dataLossCount
	}
	if n.organization.restoreCount == 0 && !n.wasReplaced || lossCount == n.outbidLossCount {
		n.simulation.failf("%v is outbid, although no disk can name a process that it has not outbid", n)
	}
	n.outbidLossCount = lossCount
}

func (n *Node) listSiblings() []*Node {
	return slices.DeleteFunc(slices.Clone(n.organization.Nodes), func(node *Node) bool { return node == n })
}

// maySkipSibling reports whether the documentation allows `lace override siblings` whatever
// happens next. A sibling that misses the override can keep a voucher that is no longer true.
func (n *Node) maySkipSibling() bool {
	return n.organization.formerMachine == nil && !n.Core().Sequencer.Status().HasPairingState
}

// replaceMachine lets the siblings reach the former machine and its successor in changing combinations.
func (i *injector) replaceMachine(target *Node) func() {
	o := target.organization
	if !o.isHonest || !target.IsReady() || !target.mayLoseDisk() || o.formerMachine != nil {
		return nil
	}
	former := target.Replace(selectOne(i.random, nil, target.Disk.TakeSnapshot()), i.random.IntN(2) == 0)
	for range 2 + i.random.IntN(4) {
		isUnreached := func(*Node) bool { return i.random.IntN(2) == 0 }
		former.ReachedSiblings = slices.DeleteFunc(target.listSiblings(), isUnreached)
		i.logf("%v reach the former machine", former.ReachedSiblings)
		i.Clock.RunFor(i.Clock.DrawDuration(0, 2*simnet.MaxReconnectDelay))
		if o.formerMachine != former {
			break
		}
		record := o.NewRecord(0)
		former.Append(record)
		o.Append(record)
	}
	return former.Stop
}

// restartBesideDeadNode keeps the target away until its siblings may have paired,
// and then restarts one of them. Later faults meet the pair, and the target's return.
func (i *injector) restartBesideDeadNode(target *Node) func() {
	const maxCount = 2 // Each takes several seconds.
	if i.counts["restart beside a dead node"] >= maxCount {
		return nil
	}
	end := target.Start
	if i.random.IntN(2) == 0 {
		target.Kill()
	} else {
		end = i.Isolate(target)
	}
	i.Clock.RunFor(i.Clock.DrawDuration(2*time.Second, pairingDuration))
	restarted := selectOne(i.random, target.listSiblings()...)
	i.takeBackup(restarted)
	snapshot, isFromBeforeRestore := restarted.Disk.TakeSnapshot(), restarted.isFromBeforeRestore
	i.Clock.RunFor(i.Clock.DrawDuration(0, time.Second))
	if restarted.mayLoseDisk() && i.random.IntN(2) == 0 {
		restarted.RollBack(snapshot)
		restarted.isFromBeforeRestore = isFromBeforeRestore
	} else {
		selectOne(i.random, restarted.Kill, restarted.PowerOff)()
	}
	restarted.Start()
	return end
}

// checkRestartBesideDeadNode requires two intact disks to continue by themselves.
func (i *injector) checkRestartBesideDeadNode() {
	survivors := i.victim.listRunning()
	if len(survivors) != 2 || slices.ContainsFunc(survivors, (*Node).hasFaultyDisk) {
		return
	}
	i.counts["restart beside a lasting failure"]++
	i.Clock.RunFor(pairingDuration)
	restarted := selectOne(i.random, survivors...)
	if i.random.IntN(2) == 0 {
		selectOne(i.random, restarted.Kill, restarted.PowerOff)()
		restarted.Start()
	} else {
		restarted.SetDiskFull(true)
		i.Clock.RunFor(3 * time.Second)
		restarted.SetDiskFull(false)
	}
	i.WaitForAcknowledgment(i.victim.AppendMany(1)...)
}
