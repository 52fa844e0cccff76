package simulator

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

const recoveryPollInterval = 100 * time.Millisecond

type partition struct{ isBlocked func(from, to *Node) bool }

// Partition silently stops the traffic for which isBlocked returns true, on
// top of other partitions, until heal is called.
func (s *Simulation) Partition(isBlocked func(from, to *Node) bool) (heal func()) {
	added := &partition{isBlocked}
	s.partitions = append(s.partitions, added)
	return func() {
		s.partitions = slices.DeleteFunc(s.partitions, func(other *partition) bool { return other == added })
	}
}

// Isolate cuts nodes off from all other nodes.
func (s *Simulation) Isolate(nodes ...*Node) (heal func()) {
	s.logf("%v are isolated", nodes)
	return s.Partition(func(from, to *Node) bool { return slices.Contains(nodes, from) != slices.Contains(nodes, to) })
}

func (s *Simulation) isBlocked(from, to network.Peer) bool {
	return slices.ContainsFunc(
		s.partitions,
		func(active *partition) bool { return active.isBlocked(s.nodes[from], s.nodes[to]) },
	)
}

// SetDiskFull makes the node's writes fail with ENOSPC, or ends that fault.
func (n *Node) SetDiskFull(isFull bool) {
	n.simulation.logf("%v has a full disk: %v", n, isFull)
	n.mayFail = true
	n.Disk.SetFull(isFull)
}

// FailNextSync makes one fsync of the node fail with EIO.
func (n *Node) FailNextSync() {
	n.simulation.logf("%v will fail an fsync", n)
	n.mayFail = true
	n.Disk.SetNextSyncFailing(true)
}

// StopBeforeSync calls stop, Kill or PowerOff, right before the node's sync
// number count from now. That can be in the middle of a job or of a start.
func (n *Node) StopBeforeSync(count int, stop func()) (cancel func()) {
	cancel = func() { n.Disk.SetBeforeSync(nil) }
	n.Disk.SetBeforeSync(func() {
		count--
		if count == 0 {
			cancel()
			stop()
		}
	})
	return cancel
}

// Wipe kills the node and deletes its data.
func (n *Node) Wipe() {
	n.loseData("is wiped")
	n.Disk.Wipe()
}

// RollBack kills the node and restores a snapshot of its disk.
func (n *Node) RollBack(snapshot *simdisk.Snapshot) {
	n.loseData("is rolled back")
	n.Disk.Restore(snapshot)
}

// Corrupt inverts bitCount bits in the files whose path isEligible accepts.
// A running node keeps running.
func (n *Node) Corrupt(bitCount int, isEligible func(path string) bool) {
	n.exposure.IsDiskCorrupt, n.mayFail = true, true
	n.simulation.logf("%v has flipped bits in %v", n, n.Disk.FlipBits(bitCount, isEligible))
}

func (n *Node) loseData(cause string) {
	n.Kill()
	n.simulation.logf("%v %s", n, cause)
	n.isFromBeforeRestore = false
	n.dataLossCount++
	n.hasLostData, n.promisedFrontier, n.promisedProofs = true, nil, nil
}

// IsReady reports whether the node runs and tells its operator that it has recovered.
func (n *Node) IsReady() bool {
	return n.process != nil && n.Core().Replica.IsRecovered() && n.Core().Replica.Status().WaitingFor == "" &&
		n.Core().Sequencer.Status().WaitingFor == ""
}

func (s *Simulation) noteRecoveries() {
	for _, organization := range s.Organizations {
		organization.handleDivergence()
		organization.emptyDiscardedDisks()
		organization.upgradeForRestore()
		organization.recoverFromSurvivor()
		organization.excludeDishonestPeers()
		organization.overrideAbsentPeers()
		for _, node := range organization.Nodes {
			node.hasBeenReady = node.hasBeenReady || node.IsReady()
			node.hasLostData = node.hasLostData && !node.IsReady()
			node.isFromBeforeRestore = node.isFromBeforeRestore && node.hasLostData
		}
	}
}

// hasFaultyDisk reports whether the node has the one faulty disk that the fault model
// permits per organization. Corruption can stay latent, so it never stops counting.
func (n *Node) hasFaultyDisk() bool {
	former := n.organization.formerMachine
	return n.hasLostData || n.exposure.IsDiskCorrupt || former != nil && former.node == n && former.isStaleDisk()
}

// mayLoseDisk reports whether the fault model allows damage to the node's disk now.
func (n *Node) mayLoseDisk() bool {
	return !slices.ContainsFunc(
		n.organization.Nodes,
		func(sibling *Node) bool { return sibling != n && sibling.hasFaultyDisk() },
	)
}
