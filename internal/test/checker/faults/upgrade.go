package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// Upgrade is the fault that takes a network from the previous release to this one. It comes first, so that all later
// faults meet mixed versions.
const Upgrade = "upgrade"

// mixedDuration is how long an organization runs with each combination of programs.
const mixedDuration = 1500 * time.Millisecond

// runUpgrade follows the manual in all organizations at once. The last one stays behind, the one before it ends with one
// node downgraded, and the others finalize.
func runUpgrade(template scenario, random *rand.Rand) error {
	count := len(template.workload.Client.ListNodes()) / trace.NodesPerOrganization
	var group errgroup.Group
	start := template.devnet.trace.Now()
	for organization := range count - 1 {
		s := template
		s.name, s.random = Upgrade, rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() error {
			return s.run(organization, func(s *scenario) { s.upgradeOrganization(organization < count-2) })
		})
	}
	err := group.Wait()
	for organization := range count {
		event := trace.Event{Node: trace.Node{Organization: organization}, Start: start, Message: Upgrade}
		for _, event.Method = range []string{trace.MethodQuorum, trace.MethodPlanned} {
			template.devnet.trace.Add(event)
		}
	}
	return err
}

func (s *scenario) upgradeOrganization(finalizes bool) {
	d := s.devnet
	for _, node := range s.nodes {
		s.requireRefusedFinalization()
		s.replaceProgram(node, d.binary, nil)
	}
	// The leader is downgraded, so that the previous release reads a directory that this one has led.
	s.moveLeaderToFront()
	s.replaceProgram(s.nodes[0], d.previousBinary, nil)
	s.requireRefusedFinalization()
	if !finalizes {
		return
	}
	s.replaceProgram(s.nodes[0], d.binary, nil)
	s.runStep(s.finalizeUpgrade)
	s.replaceProgram(s.nodes[1], d.binary, s.requireRefusedDowngrade)
}

// replaceProgram restarts node with binary, after whileStopped unless that is nil, and waits for the organization.
func (s *scenario) replaceProgram(node trace.Node, binary string, whileStopped func(trace.Node)) {
	if s.err != nil {
		return
	}
	s.stop([]trace.Node{node}, syscall.SIGTERM)
	if whileStopped != nil {
		whileStopped(node)
	}
	s.recordStep(node, "program: "+binary)
	s.devnet.getProcess(node).binary = binary
	s.start([]trace.Node{node})
	s.runStep(func() error {
		return s.devnet.runCommand(s.ctx, s.getProfileFlag(), "status", "--wait", s.recoveryTimeout.String())
	})
	load.Sleep(s.ctx, mixedDuration)
}

func (s *scenario) getProfileFlag() string {
	return "--profile=" + s.devnet.Organizations[s.nodes[0].Organization].Profile
}

func (s *scenario) finalizeUpgrade() error {
	return s.devnet.runCommand(s.ctx, s.getProfileFlag(), "finalize-upgrade")
}

func (s *scenario) requireRefusedFinalization() {
	if s.err == nil && s.finalizeUpgrade() == nil {
		s.err = errors.New("finalize-upgrade has succeeded beside a node of the previous release")
	}
}

// requireRefusedDowngrade requires that the previous release names the format of a finalized directory, and exits.
func (s *scenario) requireRefusedDowngrade(node trace.Node) {
	ctx, cancel := context.WithTimeout(s.ctx, s.recoveryTimeout)
	defer cancel()
	config := s.devnet.getProcess(node).Config
	output, err := exec.CommandContext(ctx, s.devnet.previousBinary, "node", "--config", config).CombinedOutput()
	if err == nil || ctx.Err() != nil || !bytes.Contains(output, []byte("format version")) {
		s.err = errors.Join(fmt.Errorf("the previous release has not refused the finalized %s: %s", node, output), err)
	}
}
