package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/diskfault"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	// FaultLeadTime is how long before a fault its nodes are selected.
	FaultLeadTime      = 50 * time.Millisecond
	leaderQueryTimeout = 500 * time.Millisecond
)

// RunFaults applies the workload's faults to this machine's nodes, and returns when
// all have ended or ctx has. It calls beforeFault shortly before it affects a node.
// The result holds the periods for which nodes are excluded from visibility.
func (b *Testbed) RunFaults(ctx context.Context, beforeFault func(*Node)) map[*Node][]result.Interval {
	exclusions := map[*Node][]result.Interval{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for faultIndex := range b.trial.Workload.Faults {
		fault := &b.trial.Workload.Faults[faultIndex]
		for organization, nodes := range b.NodesByOrganization {
			if fault.Action.IsDishonest() || !fault.Organizations.Contains(organization) {
				continue
			}
			group.Go(func() {
				selected := b.runFault(ctx, faultIndex, nodes, beforeFault)
				mutex.Lock()
				defer mutex.Unlock()
				for _, n := range selected {
					if fault.Nodes.IsSet() {
						exclusions[n] = append(
							exclusions[n],
							result.Interval{From: fault.At.Duration(), To: fault.End().Duration() + workload.ExclusionMargin},
						)
					}
				}
			})
		}
	}
	group.Wait()
	return exclusions
}

// runFault applies a fault to the local nodes of one organization, and returns those it selected.
func (b *Testbed) runFault(
	ctx context.Context,
	faultIndex int,
	nodes []*Node,
	beforeFault func(*Node),
) (selected []*Node) {
	fault, clock := &b.trial.Workload.Faults[faultIndex], &b.trial.Clock
	report := func(n *Node, err error) {
		if err != nil {
			b.trial.Findings.AddInvalid("faults[%d]: %s of node %v: %v", faultIndex, fault.Action, n.ID, err)
		}
	}
	for _, n := range nodes {
		if fault.Nodes.MayContain(n.ID.Index) {
			selected = append(selected, n)
		}
	}
	if fault.Action == workload.Rollback && clock.SleepUntil(ctx, (fault.At-fault.Age).Duration()) {
		for _, n := range selected {
			report(n, b.saveData(n, faultIndex))
		}
	}
	if !clock.SleepUntil(ctx, fault.At.Duration()-FaultLeadTime) {
		return nil
	}
	if fault.Nodes.IsLeader {
		selected = findLeader(ctx, nodes)
	}
	var group sync.WaitGroup
	for _, n := range selected {
		group.Go(func() { beforeFault(n) })
		group.Go(func() {
			clock.SleepUntil(ctx, fault.At.Duration())
			if fault.Nodes.IsLeader {
				b.trial.Findings.AddNote("%s at %v s hit the leader, node %v", fault.Action, fault.At, n.ID)
			}
			end, err := b.startFault(ctx, n, faultIndex)
			report(n, err)
			if clock.SleepUntil(ctx, min(fault.End().Duration(), b.trial.GetDeadline())) {
				report(n, end())
			}
		})
	}
	group.Wait()
	return selected
}

// findLeader returns the local node that leads, or node 0 if no node leads. It
// returns nothing if that node is on another machine.
func findLeader(ctx context.Context, nodes []*Node) []*Node {
	var leader []*Node
	var leaderTerm uint64
	isLeaderKnown := false
	for _, n := range nodes {
		if !n.GetProcessState().IsRunning {
			continue
		}
		status, _ := n.GetStatus(ctx, leaderQueryTimeout) // a node that does not answer does not lead
		if cluster := status.GetCluster(); cluster != nil && cluster.LeaderIndex != nil {
			isLeaderKnown = true
			if int(cluster.GetLeaderIndex()) == n.ID.Index && cluster.GetTerm() >= leaderTerm {
				leader, leaderTerm = []*Node{n}, cluster.GetTerm()
			}
		}
	}
	if leader == nil && nodes[0].ID.Index == 0 && (!isLeaderKnown || len(nodes) == network.NodeCount) {
		return nodes[:1]
	}
	return leader
}

// startFault applies a fault to a node and returns the function that ends it.
func (b *Testbed) startFault(ctx context.Context, n *Node, faultIndex int) (end func() error, err error) {
	fault := &b.trial.Workload.Faults[faultIndex]
	switch fault.Action {
	case workload.Pause:
		return n.resume, n.pause()
	case workload.Throttle:
		ctx, cancel := context.WithCancel(ctx)
		go n.throttle(ctx, fault, b.trial.Workload.NewRandom("throttle", faultIndex, n.ID.Organization, n.ID.Index))
		return func() error {
			cancel()
			return nil
		}, nil
	case workload.Upgrade:
		return n.endOutage, n.beginUpgrade(b.options.LacePath)
	case workload.PowerLoss:
		return n.endOutage, n.cutPower()
	case workload.Partition, workload.Degrade:
		// The link model follows the clock by itself, once it knows the leader.
		b.links.leaders.Store(leaderKey{fault, n.ID}, true)
		return func() error { return nil }, nil
	default:
		return n.endOutage, n.beginOutage(func() error { return b.damageData(n, faultIndex) })
	}
}

func (b *Testbed) damageData(n *Node, faultIndex int) error {
	fault := &b.trial.Workload.Faults[faultIndex]
	switch fault.Action {
	case workload.Wipe:
		return os.RemoveAll(n.DataDirectory)
	case workload.Rollback:
		return errors.Join(os.RemoveAll(n.DataDirectory), os.Rename(getSavedDataPath(n, faultIndex), n.DataDirectory))
	case workload.Corrupt:
		random := b.trial.Workload.NewRandom("corruption", faultIndex, n.ID.Organization, n.ID.Index)
		locations, err := diskfault.FlipBits(n.DataDirectory, fault.Count, random)
		b.trial.Findings.AddNote(
			"flipped %d bits of node %v, first at %v",
			len(locations),
			n.ID,
			locations[:min(len(locations), 8)],
		)
		return err
	default:
		return nil
	}
}

func getSavedDataPath(n *Node, faultIndex int) string {
	return fmt.Sprintf("%s.rollback-%d", n.DataDirectory, faultIndex)
}

// saveData copies the node's data as of one instant, for which it pauses the node.
func (b *Testbed) saveData(n *Node, faultIndex int) error {
	began := b.trial.Clock.Now()
	err := errors.Join(n.pause(), diskfault.Copy(n.DataDirectory, getSavedDataPath(n, faultIndex)), n.resume())
	b.trial.Findings.AddNote("paused node %v at %.1f s for %v to copy its data for a rollback",
		n.ID, began.Seconds(), (b.trial.Clock.Now() - began).Round(time.Millisecond))
	return err
}
