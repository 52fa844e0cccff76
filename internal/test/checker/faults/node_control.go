package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// nodeControl has the steps that scenarios are made of: it stops, starts and slows one organization's nodes.
type nodeControl struct {
	ctx             context.Context
	devnet          *Devnet
	workload        *load.Workload
	recoveryTimeout time.Duration
	random          *rand.Rand
	name            string
	nodes           []trace.Node // Shuffled. Half of the time the leader is first.
	err             error
}

func (s *nodeControl) moveLeaderToFront() {
	for index, node := range s.nodes {
		if status, _ := s.workload.Client.GetStatus(s.ctx, node); status.Cluster.Role == "leader" {
			s.nodes[0], s.nodes[index] = node, s.nodes[0]
		}
	}
}

func (s *nodeControl) recordStep(node trace.Node, description string) {
	s.devnet.trace.Add(trace.Event{Method: trace.MethodStep, Node: node, Message: description})
}

// expectAppends records that the organization has a quorum while action runs.
func (s *nodeControl) expectAppends(action func()) {
	start := s.devnet.trace.Now()
	action()
	s.devnet.trace.Add(trace.Event{Method: trace.MethodQuorum, Node: s.nodes[0], Start: start, Message: s.name})
}

func (s *nodeControl) runStep(step func() error) {
	if s.err == nil && step != nil {
		s.err = step()
	}
}

// sleep waits for a random time between a tenth of limit and limit.
func (s *nodeControl) sleep(limit time.Duration) {
	load.Sleep(s.ctx, time.Duration(float64(limit)*(0.1+0.9*s.random.Float64())))
}

func (s *nodeControl) signal(nodes []trace.Node, signal syscall.Signal) {
	if signal == syscall.SIGCONT {
		for _, node := range nodes {
			s.devnet.trace.Add(trace.Event{Method: trace.MethodResume, Node: node})
		}
	}
	for _, node := range nodes {
		s.devnet.signalNode(node, signal)
	}
	for _, node := range nodes {
		s.recordStep(node, "signal: "+signal.String())
		if signal == syscall.SIGSTOP || signal == syscall.SIGKILL {
			s.devnet.trace.Add(trace.Event{Method: trace.MethodSuspend, Node: node})
		}
	}
}

// stop sends signal to nodes at once, and waits for their exit.
func (s *nodeControl) stop(nodes []trace.Node, signal syscall.Signal) {
	s.signal(nodes, signal)
	for _, node := range nodes {
		<-s.devnet.getProcess(node).exited
	}
}

func (s *nodeControl) start(nodes []trace.Node) {
	for _, node := range nodes {
		s.runStep(func() error { return s.devnet.startNode(node) })
	}
}

// waitUntilReady reports whether nodes became ready in time. Otherwise the trace has a failure.
func (s *nodeControl) waitUntilReady(nodes []trace.Node) bool {
	for _, node := range nodes {
		if _, err := s.workload.Client.WaitUntilReady(s.ctx, node, s.recoveryTimeout); err != nil {
			return false
		}
	}
	return true
}

func (s *nodeControl) recordFailure(node trace.Node, format string, arguments ...any) {
	s.devnet.trace.Add(trace.Event{Method: trace.MethodFailure, Node: node, Message: fmt.Sprintf(format, arguments...)})
}

// restart stops the first count nodes at once, runs damage if it is not nil, and starts them one by one in random
// order.
func (s *nodeControl) restart(count int, signal syscall.Signal, damage func() error) {
	s.stop(s.nodes[:count], signal)
	s.runStep(damage)
	for _, index := range s.random.Perm(count) {
		s.sleep(2 * time.Second / time.Duration(count))
		s.runStep(func() error { return s.devnet.startNode(s.nodes[index]) })
	}
}

// suspend keeps nodes stopped until action returns.
func (s *nodeControl) suspend(nodes []trace.Node, action func()) {
	s.signal(nodes, syscall.SIGSTOP)
	action()
	s.signal(nodes, syscall.SIGCONT)
}

// pause suspends the first count nodes, and runs damage before it resumes them.
func (s *nodeControl) pause(count int, damage func() error) {
	s.suspend(s.nodes[:count], func() {
		s.sleep(4 * time.Second)
		s.runStep(damage)
	})
}

// pauseAndRollBack lets only nodes[0] and nodes[2] store appends, and then removes them from nodes[0].
// nodes[2], their only holder, stays suspended until wait returns.
func (s *nodeControl) pauseAndRollBack(wait func()) {
	restore := s.takeSnapshot()
	s.signal(s.nodes[1:2], syscall.SIGSTOP)
	s.sleep(2 * time.Second)
	s.suspend(s.nodes[2:], func() {
		s.restart(1, syscall.SIGKILL, restore)
		s.signal(s.nodes[1:2], syscall.SIGCONT)
		wait()
	})
}

// sleepPastVisibilityBound waits longer than the 10 s of P3, so that a node which depends on a suspended sibling
// violates it.
func (s *nodeControl) sleepPastVisibilityBound() { load.Sleep(s.ctx, 13*time.Second) }

// throttle starves nodes of CPU until action returns: they run for 10 to 30% of each period of 20 to 200 ms.
// action must not signal or restart them.
func (s *nodeControl) throttle(nodes []trace.Node, action func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var group sync.WaitGroup
	for _, node := range nodes {
		period := time.Duration(20+s.random.IntN(181)) * time.Millisecond
		runTime := period * time.Duration(10+s.random.IntN(21)) / 100
		s.recordStep(node, fmt.Sprintf("throttled to %s in every %s", runTime, period))
		group.Go(func() {
			for load.Sleep(ctx, runTime) {
				s.devnet.signalNode(node, syscall.SIGSTOP)
				load.Sleep(ctx, period-runTime)
				s.devnet.signalNode(node, syscall.SIGCONT)
			}
			s.recordStep(node, "no longer throttled")
		})
	}
	action()
	cancel()
	group.Wait()
}

func (s *nodeControl) sleepWhileThrottled() {
	load.Sleep(s.ctx, 3*time.Second)
	s.sleep(5 * time.Second)
}

// selectThrottledSibling returns nodes[1:2], after swapping the first two nodes half of the time, so that either can
// be the leader.
func (s *nodeControl) selectThrottledSibling() []trace.Node {
	if s.random.IntN(2) == 0 {
		s.nodes[0], s.nodes[1] = s.nodes[1], s.nodes[0]
	}
	return s.nodes[1:2]
}

func (s *nodeControl) getDataDirectory() string { return s.devnet.getProcess(s.nodes[0]).DataDirectory }

func (s *nodeControl) wipeDisk() error {
	s.recordStep(s.nodes[0], "data directory removed")
	return os.RemoveAll(s.getDataDirectory())
}

// takeSnapshot copies the data directory of the suspended node, lets it run on, and returns the step that restores the
// copy.
func (s *nodeControl) takeSnapshot() func() error {
	directory := s.getDataDirectory()
	s.signal(s.nodes[:1], syscall.SIGSTOP)
	s.sleep(100 * time.Millisecond)
	s.runStep(func() error { return os.CopyFS(directory+".snapshot", os.DirFS(directory)) })
	s.recordStep(s.nodes[0], "snapshot taken")
	s.signal(s.nodes[:1], syscall.SIGCONT)
	s.sleep(3 * time.Second)
	return func() error {
		s.recordStep(s.nodes[0], "snapshot restored")
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+".snapshot", directory))
	}
}
