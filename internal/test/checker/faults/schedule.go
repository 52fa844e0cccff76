package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// scenario applies one fault to the nodes of one organization. After the first error its steps do nothing.
type scenario struct {
	nodeControl
	backlogSize int
	damageCycle *damageCycle
}

// WrongClock is the fault that needs a program from BuildWithClock.
const WrongClock = "wrong-clock"

const faultKillNetwork = "kill-network"

// exclusiveFaults involve other organizations, so each gets a round of its own.
var exclusiveFaults = []string{
	"kill-in-catch-up", "kill-all-beside-dead-peer", "restore", "lose-two", "lose-site", "archive-restore",
	"corrupt-sealed",
}

// scenarios holds the faults. Most damage at most one disk, that of nodes[0], as docs/fault-model.md requires.
var scenarios = map[string]func(s *scenario){
	"kill-one":       func(s *scenario) { s.expectAppends(func() { s.restart(1, syscall.SIGKILL, nil) }) },
	"kill-two":       func(s *scenario) { s.restart(2, syscall.SIGKILL, s.runOfflineCheck) },
	"kill-all":       func(s *scenario) { s.restart(3, syscall.SIGKILL, nil) },
	faultKillNetwork: func(s *scenario) { s.restart(3, syscall.SIGKILL, nil) },
	"terminate-one":  func(s *scenario) { s.restart(1, syscall.SIGTERM, s.runOfflineCheck) },
	"pause-one":      func(s *scenario) { s.pause(1, nil) },
	"pause-all":      func(s *scenario) { s.pause(3, nil) },
	"wipe-one":       func(s *scenario) { s.restart(1, syscall.SIGKILL, s.wipeDisk) },
	"kill-all-wipe":  func(s *scenario) { s.restart(3, syscall.SIGKILL, s.wipeDisk) },
	"rollback-one":   func(s *scenario) { s.restart(1, syscall.SIGKILL, s.takeSnapshot()) },
	"kill-all-rollback": func(s *scenario) {
		s.restart(3, syscall.SIGKILL, s.takeSnapshot())
	},
	"pause-and-rollback":      func(s *scenario) { s.pauseAndRollBack(func() { s.sleep(3 * time.Second) }) },
	"long-pause-and-rollback": func(s *scenario) { s.pauseAndRollBack(s.sleepPastVisibilityBound) },
	"long-pause-one": func(s *scenario) {
		s.suspend(s.nodes[:1], func() { s.expectAppends(s.sleepPastVisibilityBound) })
	},
	"long-pause-two": func(s *scenario) { s.suspend(s.nodes[:2], s.sleepPastVisibilityBound) },
	"kill-in-recovery": func(s *scenario) {
		s.restart(1, syscall.SIGKILL, s.wipeDisk)
		s.sleep(300 * time.Millisecond)
		s.restart(1, syscall.SIGKILL, nil)
	},
	"corrupt-own":   func(s *scenario) { s.restart(1, syscall.SIGKILL, func() error { return s.corruptDisk("own") }) },
	"corrupt-graph": func(s *scenario) { s.restart(1, syscall.SIGKILL, func() error { return s.corruptDisk("graph") }) },
	"corrupt-running": func(s *scenario) {
		s.pause(1, func() error { return errors.Join(s.corruptDisk("own"), s.corruptDisk("graph")) })
	},
	"throttle-one": func(s *scenario) { s.throttle(s.nodes[:1], s.sleepWhileThrottled) },
	"throttle-two": func(s *scenario) { s.throttle(s.nodes[:2], s.sleepWhileThrottled) },
	// A throttled leader transfers leadership after 1.5 s, so a sibling dies before, during or after the transfer.
	"throttle-and-kill": func(s *scenario) {
		s.throttle(s.nodes[:1], func() {
			s.nodes = s.nodes[1:]
			s.sleep(4 * time.Second)
			s.restart(1, syscall.SIGKILL, nil)
			s.sleep(3 * time.Second)
		})
	},
	// The throttled node lags, so the rolled-back sibling loses appends that only the third node also holds.
	"throttle-and-rollback": func(s *scenario) {
		s.throttle(s.selectThrottledSibling(), func() {
			s.sleep(2 * time.Second)
			s.restart(1, syscall.SIGKILL, s.takeSnapshot())
			s.sleep(3 * time.Second)
		})
	},
	"throttle-kill-all-rollback": func(s *scenario) {
		var restore func() error
		s.throttle(s.selectThrottledSibling(), func() {
			s.sleep(2 * time.Second)
			restore = s.takeSnapshot()
		})
		s.restart(3, syscall.SIGKILL, restore)
	},
	"partition-organization":          func(s *scenario) { s.partition(addReverseLinks(s.listOutgoing(s.nodes, false))) },
	"partition-organization-outbound": func(s *scenario) { s.partition(s.listOutgoing(s.nodes, false)) },
	"partition-organization-inbound":  func(s *scenario) { s.partition(reverseLinks(s.listOutgoing(s.nodes, false))) },
	"partition-peer":                  (*scenario).partitionPeer,
	"partition-two-from-peers": func(s *scenario) {
		s.partition(addReverseLinks(s.listOutgoing(s.nodes[:2], false)))
	},
	"partition-node": func(s *scenario) { s.partition(addReverseLinks(s.listAllOutgoing(s.nodes[:1]))) },
	"partition-sibling": func(s *scenario) {
		s.partition(addReverseLinks(s.listOutgoing(s.nodes[:1], true)))
	},
	"partition-sibling-outbound": func(s *scenario) { s.partition(s.listOutgoing(s.nodes[:1], true)) },
	"partition-sibling-inbound":  func(s *scenario) { s.partition(reverseLinks(s.listOutgoing(s.nodes[:1], true))) },
	"partition-sibling-pair": func(s *scenario) {
		s.partition(addReverseLinks([]trace.Link{{From: s.nodes[0], To: s.nodes[1]}}))
	},
	"partition-all-siblings": func(s *scenario) {
		defer s.cut(s.listOutgoing(s.nodes, true))()
		s.sleepPastVisibilityBound()
	},
	"partition-with-wiped-sibling": (*scenario).partitionWithWipedSibling,
	"partition-flapping":           (*scenario).flapLinks,
	"partition-and-rollback":       (*scenario).partitionAndRollBack,
	"partition-kill-all-rollback": func(s *scenario) {
		defer s.cut(addReverseLinks(s.listOutgoing(s.nodes, false)))()
		s.restart(3, syscall.SIGKILL, s.takeSnapshot())
		s.sleep(5 * time.Second)
	},
	"overload-calls": func(s *scenario) { s.expectAppends(func() { s.workload.OverloadCalls(s.ctx, s.nodes[0]) }) },
	"overload-connections": func(s *scenario) {
		s.expectAppends(func() { s.err = s.workload.OverloadConnections(s.ctx, s.nodes[0]) })
	},
	"kill-in-catch-up":          (*scenario).killInCatchUp,
	"corrupt-each-file":         (*scenario).corruptEachFile,
	"corrupt-sealed":            (*scenario).corruptSealedSegments,
	"restart-beside-dead-node":  (*scenario).restartBesideDeadNode,
	"kill-all-beside-dead-peer": (*scenario).killAllBesideDeadPeer,
	"replace-and-return":        (*scenario).replaceAndReturn,
	"clone":                     (*scenario).runClone,
	"restore":                   (*scenario).restoreFile,
	"archive-restore":           func(s *scenario) { s.restoreBackup(s.awaitContinuousBackup, continuousSource) },
	"lose-two":                  (*scenario).loseTwoDisks,
	"lose-site":                 (*scenario).loseSite,
	"large-records":             (*scenario).disturbLargeRecords,
	"archive-outage":            (*scenario).removeArchive,
	"archive-corrupt":           (*scenario).corruptArchive,
	"backup-corrupt":            (*scenario).backUpCorruptLog,
	"rotate-key":                func(s *scenario) { s.expectAppends(func() { s.rotateKey(nil) }) },
	"rotate-key-and-kill": func(s *scenario) {
		s.rotateKey(func() { s.restart(1+s.random.IntN(3), syscall.SIGKILL, nil) })
	},
	"rotate-key-and-rollback": (*scenario).rotateKeyAndRollBack,
	WrongClock:                (*scenario).stepClocks,
}

// ListNames returns the names of all faults.
func ListNames() []string {
	return append(slices.Sorted(maps.Keys(scenarios)), Equivocate, ImportForks, Flood, Revoke, Upgrade)
}

// ListDefaultNames omits those that need another program or an archive, and those whose large headers make the audit
// and the trace ten times as expensive.
func ListDefaultNames() []string {
	return slices.DeleteFunc(ListNames(), func(name string) bool {
		return name == "corrupt-sealed" || name == WrongClock || name == Upgrade ||
			NeedsSmallQuota(name) || NeedsArchive(name)
	})
}

// Schedule is a seeded sequence of rounds. A round applies faults to half of the organizations and waits for their
// recovery.
type Schedule struct {
	Seed            uint64
	Names           []string // The faults, which the rounds use in shuffled cycles.
	Duration        time.Duration
	RecoveryTimeout time.Duration
	BacklogSize     int // The blocks that an organization misses in kill-in-catch-up.
}

// Run starts rounds until Duration has passed and every fault was applied. It stops early if a node does not recover,
// which the trace then shows.
func (s Schedule) Run(ctx context.Context, devnet *Devnet, workload *load.Workload) error {
	for _, name := range s.Names {
		if scenarios[name] == nil && !IsOfDishonest(name) && name != Upgrade {
			return fmt.Errorf("unknown fault %q, expected one of %s", name, strings.Join(ListNames(), ", "))
		}
	}
	if slices.Contains(s.Names, Flood) && (slices.Contains(s.Names, Equivocate) || slices.Contains(s.Names, ImportForks)) {
		return fmt.Errorf("%s excludes %s and %s, which bar the one dishonest member too", Flood, Equivocate, ImportForks)
	}
	if slices.Contains(s.Names, "corrupt-sealed") && slices.ContainsFunc(s.Names, NeedsSmallQuota) {
		return fmt.Errorf("corrupt-sealed excludes %s and %s, whose quota is smaller than its records", Flood, ImportForks)
	}
	random := rand.New(rand.NewPCG(s.Seed, 0))
	template := scenario{
		nodeControl: nodeControl{ctx: ctx, devnet: devnet, workload: workload, recoveryTimeout: s.RecoveryTimeout},
		backlogSize: s.BacklogSize,
		damageCycle: &damageCycle{counts: map[fileDamage]int{}},
	}
	comesFirst := func(name string) bool { return IsOfDishonest(name) || name == Upgrade }
	cycle := slices.DeleteFunc(slices.Clone(s.Names), comesFirst)
	var queue []string
	appliedCount := 0
	selectName := func() string {
		if len(queue) == 0 {
			queue = slices.Clone(cycle)
			random.Shuffle(len(queue), func(a, b int) { queue[a], queue[b] = queue[b], queue[a] })
		}
		name := queue[0]
		queue = queue[1:]
		appliedCount++
		return name
	}
	deadline := time.Now().Add(s.Duration)
	if slices.Contains(s.Names, Upgrade) && load.Sleep(ctx, time.Second) {
		if err := runUpgrade(template, random); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(s.Names, IsOfDishonest) && load.Sleep(ctx, time.Second) {
		first := template
		first.name, first.random = "the dishonest member's faults", rand.New(rand.NewPCG(random.Uint64(), 0))
		if first.runDishonest(s.Names); first.err != nil || !first.waitUntilReady(workload.Client.ListNodes()) {
			return errors.Join(first.err, ctx.Err())
		}
	}
	var rounds [][]string
	for load.Sleep(ctx, time.Second) {
		for _, round := range rounds {
			hasRecovered, err := runRound(template, round, random)
			if err != nil || !hasRecovered {
				return errors.Join(err, ctx.Err())
			}
		}
		if len(cycle) == 0 || time.Now().After(deadline) && appliedCount >= len(cycle) {
			break
		}
		names := make([]string, len(workload.Client.ListNodes())/trace.NodesPerOrganization)
		for _, organization := range random.Perm(len(names))[:(len(names)+1)/2] {
			names[organization] = selectName()
		}
		rounds = splitRound(names)
	}
	return ctx.Err()
}

// runRound applies a fault name or "" to each organization, and waits until all nodes are ready.
func runRound(template scenario, names []string, random *rand.Rand) (hasRecovered bool, _ error) {
	var group errgroup.Group
	for organization, name := range names {
		if name != "" {
			entry := template
			entry.name, entry.random = name, rand.New(rand.NewPCG(random.Uint64(), 0))
			group.Go(func() error { return entry.run(organization, scenarios[name]) })
		}
	}
	if err := group.Wait(); err != nil {
		return false, err
	}
	return template.waitUntilReady(template.workload.Client.ListNodes()), nil
}

// splitRound takes a fault name or "" for each organization. It moves each exclusive fault to a round of its own,
// and extends kill-network to the organizations without a fault.
func splitRound(names []string) [][]string {
	rounds := [][]string{slices.Clone(names)}
	for organization, name := range names {
		if slices.Contains(exclusiveFaults, name) {
			alone := make([]string, len(names))
			alone[organization], rounds[0][organization] = name, ""
			rounds = append(rounds, alone)
		}
		if rounds[0][organization] == "" && slices.Contains(names, faultKillNetwork) {
			rounds[0][organization] = faultKillNetwork
		}
	}
	return rounds
}

func (s *scenario) run(organization int, apply func(*scenario)) error {
	for _, index := range s.random.Perm(trace.NodesPerOrganization) {
		s.nodes = append(s.nodes, trace.Node{Organization: organization, Index: index})
	}
	if s.random.IntN(2) == 0 {
		s.moveLeaderToFront()
	}
	s.devnet.trace.Add(trace.Event{Method: trace.MethodFault, Node: s.nodes[0], Message: s.name})
	apply(s)
	if s.err != nil {
		return fmt.Errorf("apply %s to %s: %w", s.name, s.nodes[0], s.err)
	}
	return nil
}
