package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// The faults of the dishonest member. A schedule applies them once, before all others.
const (
	Equivocate  = "equivocate"
	ImportForks = "import-forks"
	Flood       = "flood"
	Revoke      = "revoke"
)

// IsOfDishonest reports whether the fault name needs a dishonest member.
func IsOfDishonest(name string) bool {
	return name == Equivocate || name == Revoke || NeedsSmallQuota(name)
}

// NeedsSmallQuota reports whether the fault name needs a network whose quota a member can use up in seconds.
func NeedsSmallQuota(name string) bool { return name == ImportForks || name == Flood }

// runDishonest applies the dishonest member's faults among names. That member is then barred, and stays down.
func (s *scenario) runDishonest(names []string) {
	dishonest := len(s.devnet.Organizations) - 1
	s.nodes = slices.DeleteFunc(s.devnet.listNodes(), func(node trace.Node) bool { return node.Organization != dishonest })
	ctx, cancel := context.WithTimeout(s.ctx, 3*s.recoveryTimeout+time.Duration(dishonest)*floodTime)
	defer cancel()
	for _, name := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !IsOfDishonest(name) }) {
		s.devnet.trace.Add(trace.Event{Method: trace.MethodFault, Node: s.nodes[0], Message: name})
	}
	offense := s.workload.PrepareOffense(ctx)
	load.Sleep(ctx, time.Second)
	isForked := slices.Contains(names, Equivocate) || slices.Contains(names, ImportForks)
	switch {
	case isForked:
		s.equivocate(ctx, offense, slices.Contains(names, ImportForks))
	case slices.Contains(names, Flood):
		s.flood(ctx, offense)
	}
	if !isForked || slices.Contains(names, Revoke) {
		s.revoke(ctx, offense)
	}
	if ctx.Err() != nil {
		s.recordFailure(s.nodes[0], "not every node has barred the dishonest member: %v", ctx.Err())
	}
}

// separateHonest cuts the links among the honest organizations.
func (s *scenario) separateHonest() (heal func()) {
	dishonest := s.nodes[0].Organization
	return s.cut(s.devnet.listLinks(func(link trace.Link) bool {
		return !link.IsInternal() && link.From.Organization != dishonest && link.To.Organization != dishonest
	}))
}

// linkOnlyTo cuts the dishonest member off from all but organization.
func (s *scenario) linkOnlyTo(organization int) (heal func()) {
	return s.cut(addReverseLinks(slices.DeleteFunc(s.listOutgoing(s.nodes, false), func(link trace.Link) bool {
		return link.To.Organization == organization
	})))
}

// expectHonestAppends records that every honest organization has a quorum while action runs.
func (s *scenario) expectHonestAppends(action func()) {
	start := s.devnet.trace.Now()
	action()
	for organization := range s.nodes[0].Organization {
		node := trace.Node{Organization: organization}
		s.devnet.trace.Add(trace.Event{Method: trace.MethodQuorum, Node: node, Start: start, Message: s.name})
	}
}

// equivocate separates all organizations, and runs the dishonest member from one copy of its disks once for each of
// them. Each thus builds on another branch before the links heal, and the others must then import that branch.
// If isLarge is true, each branch takes half of the member's quota.
func (s *scenario) equivocate(ctx context.Context, offense *load.Offense, isLarge bool) {
	s.stop(s.nodes, syscall.SIGKILL)
	for _, node := range s.nodes {
		directory := s.devnet.getProcess(node).DataDirectory
		s.runStep(func() error { return os.Rename(directory, directory+".snapshot") })
	}
	load.Sleep(ctx, time.Second) // The member's last blocks spread, so that the branches have one base.
	healHonest := s.separateHonest()
	for organization := range s.nodes[0].Organization {
		heal := s.linkOnlyTo(organization)
		for _, node := range s.nodes {
			directory := s.devnet.getProcess(node).DataDirectory
			s.runStep(func() error {
				return errors.Join(os.RemoveAll(directory), copyDirectory(directory, directory+".snapshot"))
			})
		}
		s.start(s.nodes)
		offense.AppendBranch(ctx, organization, isLarge)
		s.stop(s.nodes, syscall.SIGKILL)
		heal()
	}
	healHonest()
	s.devnet.trace.Add(trace.Event{Method: trace.MethodForked})
	s.expectHonestAppends(func() {
		for _, node := range s.workload.Client.ListNodes() {
			s.workload.Client.WaitForEvidence(ctx, node)
		}
		offense.Finish(ctx)
		if isLarge {
			s.sleepPastVisibilityBound()
		}
	})
}
