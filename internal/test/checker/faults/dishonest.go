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

// equivocate separates all organizations, and runs the dishonest member from one copy of its disks once for each of
// them. Each thus builds on another branch before the links heal. The dishonest member then stays down.
func (s *scenario) equivocate() {
	dishonest := len(s.devnet.Organizations) - 1
	s.nodes = slices.DeleteFunc(s.devnet.listNodes(), func(node trace.Node) bool { return node.Organization != dishonest })
	ctx, cancel := context.WithTimeout(s.ctx, 3*s.recoveryTimeout)
	defer cancel()
	equivocation := s.workload.PrepareEquivocation(ctx)
	load.Sleep(ctx, time.Second)
	s.stop(s.nodes, syscall.SIGKILL)
	for _, node := range s.nodes {
		directory := s.devnet.getProcess(node).DataDirectory
		s.runStep(func() error { return os.Rename(directory, directory+".snapshot") })
	}
	load.Sleep(ctx, time.Second) // The member's last blocks spread, so that the branches have one base.
	healHonest := s.cut(s.devnet.listLinks(func(link trace.Link) bool {
		return !link.IsInternal() && link.From.Organization != dishonest && link.To.Organization != dishonest
	}))
	for organization := range dishonest {
		links := slices.DeleteFunc(s.listOutgoing(s.nodes, false), func(link trace.Link) bool {
			return link.To.Organization == organization
		})
		heal := s.cut(addReverseLinks(links))
		for _, node := range s.nodes {
			directory := s.devnet.getProcess(node).DataDirectory
			s.runStep(func() error {
				return errors.Join(os.RemoveAll(directory), copyDirectory(directory, directory+".snapshot"))
			})
		}
		s.start(s.nodes)
		equivocation.AppendBranch(ctx, organization)
		s.stop(s.nodes, syscall.SIGKILL)
		heal()
	}
	healHonest()
	s.devnet.trace.Add(trace.Event{Method: trace.MethodForked})
	for _, node := range s.workload.Client.ListNodes() {
		s.workload.Client.WaitForEvidence(ctx, node)
	}
	equivocation.Finish(ctx)
	if ctx.Err() != nil {
		s.recordFailure(s.nodes[0], "the equivocation did not end with a proof at every node: %v", ctx.Err())
	}
}
