package testbed

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// PreviousRelease selects the nodes that start on another program than Options.LacePath.
type PreviousRelease struct {
	Path string
	// Organizations and NodeIndexes select nodes besides those of the upgrade faults. Without indexes, all three.
	Organizations workload.Selector
	NodeIndexes   []int
}

// selectProgram returns the program with which a node starts.
func (b *Testbed) selectProgram(id workload.NodeID) (string, error) {
	previous := &b.options.Previous
	mayUpgrade := func(fault workload.Fault) bool { return fault.Action == workload.Upgrade && mayAffect(&fault, id) }
	isSelected := previous.Organizations.Contains(id.Organization) &&
		(len(previous.NodeIndexes) == 0 || slices.Contains(previous.NodeIndexes, id.Index))
	switch {
	case !isSelected && !slices.ContainsFunc(b.trial.Workload.Faults, mayUpgrade):
		return b.options.LacePath, nil
	case previous.Path == "":
		return "", fmt.Errorf("node %v starts on the previous release; name its program with --previous-lace", id)
	default:
		return previous.Path, nil
	}
}

// beginUpgrade stops the process as an operator does, and keeps the node down until endOutage starts program.
func (n *Node) beginUpgrade(program string) (err error) {
	n.mutex.Lock()
	n.downCount++
	n.options.Arguments = append([]string{program}, n.options.Arguments[1:]...)
	stopping := n.process
	n.plannedExit = stopping
	n.signalLocked(syscall.SIGTERM)
	n.mutex.Unlock()
	if stopping == nil {
		return nil
	}
	select {
	case <-stopping.Exited():
		return nil
	case <-time.After(stopTimeout):
		return errors.New("the process has outlasted SIGTERM by " + stopTimeout.String())
	}
}
