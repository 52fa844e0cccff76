package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// revoke separates the honest organizations, and revokes the dishonest member at the last one. Unless the member has
// given its verdicts already, it gives them to the first organization alone, so the revocation precedes its last good
// block at all others. Half of the time, the first organization gets another revocation meanwhile.
func (s *scenario) revoke(ctx context.Context, offense *load.Offense) {
	last := s.nodes[0].Organization - 1
	healHonest := s.separateHonest()
	healDishonest := s.linkOnlyTo(0)
	if offense.GetBlocks() == nil {
		offense.AppendBranch(ctx, 0, false)
	}
	blocks := offense.GetBlocks()
	if len(blocks) == 0 {
		s.recordFailure(s.nodes[0], "the dishonest member has appended no block to name in a revocation")
		return
	}
	for _, organization := range []int{last, 0}[:1+s.random.IntN(2)] {
		s.runStep(func() error { return s.submitRevocation(organization, blocks[s.random.IntN(len(blocks))]) })
	}
	s.sleep(2 * time.Second)
	healHonest()
	healDishonest()
	s.devnet.trace.Add(trace.Event{Method: trace.MethodRevoked})
	s.expectHonestAppends(func() {
		for _, node := range s.workload.Client.ListNodes() {
			s.workload.Client.WaitForRevocation(ctx, node)
		}
		offense.Finish(ctx)
		s.sleepPastVisibilityBound()
	})
	s.stop(s.nodes, syscall.SIGKILL)
}

// submitRevocation has all honest members sign the revocation of the creator of lastGood, and submits it.
func (s *scenario) submitRevocation(organization int, lastGood spec.ID) error {
	devnet, profile := s.devnet, s.devnet.Organizations[organization].Profile
	path := filepath.Join(filepath.Dir(profile), fmt.Sprintf("revocation-%d.json", lastGood.Sequence))
	commands := [][]string{{
		"--profile", profile, "amendment", "propose", "revoke", lastGood.Creator.String(),
		"--last-good-block", lastGood.String(), "--genesis", devnet.Genesis, "--output", path,
	}}
	for governor := range s.nodes[0].Organization {
		key := devnet.getRootKeyPath(governor)
		commands = append(commands, []string{"amendment", "sign", path, "--genesis", devnet.Genesis, "--key", key})
	}
	for _, arguments := range commands {
		if err := devnet.runCommand(s.ctx, arguments...); err != nil {
			return err
		}
	}
	node := trace.Node{Organization: organization}
	devnet.trace.Add(trace.Event{Method: trace.MethodRevoke, Node: node, Request: trace.Encode(lastGood)})
	return devnet.runCommand(s.ctx, "--profile", profile, "amendment", "submit", path)
}
