// Package checker is the independent check: it records what clients send and receive while nodes fail.
// Package promises then checks that trace. Both are written from the documents and share no logic with the product.
package checker

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/faults"
	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// Options configures a run.
type Options struct {
	Binary          string // The lace program.
	TracePath       string
	Seed            uint64
	Rate            float64 // Appends per second of an average organization.
	Duration        time.Duration
	MaxAppendGap    time.Duration // As in trace.Setup.
	RecoveryTimeout time.Duration // The time in which nodes must be ready, and converge, after a fault.
}

// Local describes a network that the checker starts and damages itself.
type Local struct {
	Directory         string // Must not exist.
	OrganizationCount int    // Without the dishonest member, which its faults add.
	FirstPort         int    // 0 selects free ports.
	Faults            []string
	PreviousBinary    string // The previous release, which only the fault faults.Upgrade takes.
	BacklogSize       int    // As in faults.Schedule.
	faults.Deployment
}

// External describes a network that someone else starts and damages.
type External struct {
	GenesisPath  string
	ProfilePaths []string // One per organization under test.
	Partitioned  bool     // As in trace.Setup.

	hasDishonest       bool // The last profile is the dishonest member's.
	hasPreviousRelease bool
}

// RecordLocal writes the trace of a run against a new devnet.
func RecordLocal(ctx context.Context, options Options, local Local) (err error) {
	if hasClock, err := faults.HasClock(options.Binary); !hasClock && slices.Contains(local.Faults, faults.WrongClock) {
		return errors.Join(err, fmt.Errorf(`%s needs a program from "lacecheck build", which %s is not`,
			faults.WrongClock, options.Binary))
	}
	if slices.Contains(local.Faults, faults.Upgrade) != (local.PreviousBinary != "") {
		return fmt.Errorf("the fault %s and the program of the previous release need each other", faults.Upgrade)
	}
	if !local.HasArchive && slices.ContainsFunc(local.Faults, faults.NeedsArchive) {
		return errors.New("the faults archive-* need an archive")
	}
	if local.HasArchive && local.PreviousBinary != "" {
		return errors.New("the previous release has no archive")
	}
	writer, err := trace.Create(options.TracePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	hasDishonest := slices.ContainsFunc(local.Faults, faults.IsOfDishonest)
	organizationCount := local.OrganizationCount
	if hasDishonest {
		organizationCount++
	}
	devnet, err := faults.StartDevnet(ctx, options.Binary, local.PreviousBinary, local.Directory, organizationCount,
		local.FirstPort, slices.ContainsFunc(local.Faults, faults.NeedsSmallQuota), local.Deployment, writer)
	if err != nil {
		return err
	}
	defer devnet.Stop()
	schedule := faults.Schedule{
		Seed:            options.Seed,
		Names:           local.Faults,
		Duration:        options.Duration,
		RecoveryTimeout: options.RecoveryTimeout,
		BacklogSize:     local.BacklogSize,
	}
	network := External{GenesisPath: devnet.Genesis, ProfilePaths: devnet.ListProfiles(), hasDishonest: hasDishonest}
	network.hasPreviousRelease = local.PreviousBinary != ""
	workload, err := runWorkload(
		ctx,
		options,
		network,
		writer,
		true,
		func(workload *load.Workload) error { return schedule.Run(ctx, devnet, workload) },
	)
	if err != nil {
		return err
	}
	if err := devnet.ScanDisks(ctx, workload); err != nil {
		return err
	}
	return finishTrace(ctx, writer)
}

// RecordExternal writes the trace of a run against nodes that are already running.
func RecordExternal(ctx context.Context, options Options, network External) (err error) {
	writer, err := trace.Create(options.TracePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	waitForDuration := func(*load.Workload) error {
		load.Sleep(ctx, options.Duration)
		return ctx.Err()
	}
	if _, err := runWorkload(ctx, options, network, writer, false, waitForDuration); err != nil {
		return err
	}
	return finishTrace(ctx, writer)
}

// runWorkload runs the clients until injectFaults returns, and then audits the nodes.
func runWorkload(
	ctx context.Context,
	options Options,
	network External,
	writer *trace.Writer,
	isExclusive bool,
	injectFaults func(*load.Workload) error,
) (_ *load.Workload, err error) {
	genesis, err := os.ReadFile(network.GenesisPath)
	if err != nil {
		return nil, err
	}
	honestCount := len(network.ProfilePaths)
	if network.hasDishonest {
		honestCount--
	}
	client, err := load.NewClient(options.Binary, network.ProfilePaths, honestCount, writer)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	setup := trace.Setup{
		Genesis:      genesis,
		Kind:         "check-" + rand.Text()[:8],
		Exclusive:    isExclusive,
		Partitioned:  network.Partitioned,
		MaxAppendGap: options.MaxAppendGap,
	}
	setup.HasPreviousRelease = network.hasPreviousRelease
	for _, node := range client.ListNodes() {
		status, err := client.WaitUntilReady(ctx, node, options.RecoveryTimeout)
		if err != nil {
			return nil, err
		}
		if node.Index == 0 {
			setup.Members = append(setup.Members, status.Member)
		}
	}
	if network.hasDishonest {
		status, err := client.WaitUntilReady(ctx, trace.Node{Organization: honestCount}, options.RecoveryTimeout)
		if err != nil {
			return nil, err
		}
		setup.Dishonest = &status.Member
	}
	writer.Add(trace.Event{Method: trace.MethodSetup, Request: trace.Encode(setup)})
	stopProbes, err := recordHostStalls(ctx, options.TracePath, writer)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stopProbes()) }()
	workload := load.Start(ctx, client, setup, options.Seed, options.Rate)
	if err := injectFaults(workload); err != nil {
		workload.Stop()
		return nil, err
	}
	workload.Audit(ctx, options.RecoveryTimeout)
	return workload, nil
}

func finishTrace(ctx context.Context, writer *trace.Writer) error {
	if ctx.Err() == nil {
		writer.Add(trace.Event{Method: trace.MethodAuditDone})
	}
	return ctx.Err()
}
