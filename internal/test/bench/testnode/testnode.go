// Package testnode runs the production node with the two things that only a
// benchmark needs: a file system that can lose power, and a dishonest mesh handler.
package testnode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/bench/powerloss"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	planPollInterval = 50 * time.Millisecond
	// syncStallDuration is how long the disk completes no sync before the power fails. An fsync takes so little time
	// that a power loss would otherwise almost never catch an answer that ran concurrently with one.
	syncStallDuration = 100 * time.Millisecond
)

// Plan tells the nodes of a dishonest organization what to do and when.
type Plan struct {
	Run       result.Run       `json:"run"`
	MemberIDs []block.MemberID `json:"member_ids"`
	// OffenderConfigs holds, by organization, the configuration file of a node of each offender whose forks are imported.
	OffenderConfigs map[int]string `json:"offender_configs"`
}

// Options configures a test node.
type Options struct {
	ConfigPath string
	// CanLosePower makes SIGUSR1 discard the unsynced writes and stop the process.
	CanLosePower bool
	// PlanPath, if set, is where a Plan appears once the run's start time is known.
	PlanPath string
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, options Options) error {
	settings, err := config.Load(options.ConfigPath)
	if err != nil {
		return err
	}
	var nodeOptions node.Options
	if options.CanLosePower {
		fileSystem, err := powerloss.New(settings.DataDirectory + ".unsynced")
		if err != nil {
			return err
		}
		nodeOptions.FS = fileSystem
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGUSR1)
		go cutPowerOnSignal(fileSystem, signals)
	}
	if options.PlanPath != "" {
		attacker, err := newAttacker(options.ConfigPath, settings)
		if err != nil {
			return err
		}
		nodeOptions.WrapMeshHandler = attacker.wrapMeshHandler
		go func() { exitOnError(attacker.followPlan(ctx, options.PlanPath)) }()
	}
	return node.Run(ctx, settings, nodeOptions)
}

// exitOnError ends the process, which the benchmark notices and reports with the log.
func exitOnError(err error) {
	if err != nil {
		slog.Error("the fault cannot be applied", "error", err)
		os.Exit(1)
	}
}

func cutPowerOnSignal(fileSystem *powerloss.FS, signals <-chan os.Signal) {
	<-signals
	fileSystem.StallSyncs()
	sleepInSteps(context.Background(), syncStallDuration)
	changeCount, err := fileSystem.CutPower()
	exitOnError(err)
	slog.Info("lost power", "discarded_change_count", changeCount)
	exitOnError(syscall.Kill(os.Getpid(), syscall.SIGSTOP))
}

// attacker holds the adversary of the currently open core.
type attacker struct {
	options   adversary.Options
	nodeIndex int
	current   atomic.Pointer[adversary.Adversary]
	core      atomic.Pointer[core.Core]
}

// loadIdentity returns the signing identity of the node with the given configuration file.
func loadIdentity(configPath string) (adversary.Identity, error) {
	settings, err := config.Load(configPath)
	if err != nil {
		return adversary.Identity{}, err
	}
	setup, err := node.LoadSetup(settings)
	if err != nil {
		return adversary.Identity{}, err
	}
	identity := adversary.Identity{
		NetworkID:      setup.Roster.NetworkID(),
		Credential:     setup.Keyring.Credentials()[0],
		MaxRangeBlocks: setup.Roster.Settings().MaxBlocksPerSignature,
	}
	identity.Signer, _ = setup.Keyring.Signer(identity.Credential.Key) // a keyring has the key of each of its credentials
	return identity, nil
}

func newAttacker(configPath string, settings *config.Config) (*attacker, error) {
	setup, err := node.LoadSetup(settings)
	if err != nil {
		return nil, err
	}
	identity, err := loadIdentity(configPath)
	if err != nil {
		return nil, err
	}
	a := &attacker{options: adversary.Options{Identity: identity}, nodeIndex: setup.Self.NodeIndex}
	for _, peer := range settings.Mesh.Peers {
		member, err := setup.Roster.FindMember(peer.Member)
		if err != nil {
			return nil, err
		}
		a.options.Peers = append(a.options.Peers, member.ID)
	}
	return a, nil
}

func (a *attacker) wrapMeshHandler(opened *core.Core, loop eventloop.Loop) network.Handler {
	options := a.options
	options.Inner, options.Loop, options.GetHead = opened.Replica, loop, opened.Store.Committed().Head
	a.core.Store(opened)
	a.current.Store(adversary.New(options))
	return a.current.Load()
}

func (a *attacker) followPlan(ctx context.Context, path string) error {
	startedAt := time.Now()
	data, err := os.ReadFile(path)
	for errors.Is(err, fs.ErrNotExist) || a.current.Load() == nil {
		if !ctxtime.Sleep(ctx, planPollInterval) {
			return nil
		}
		data, err = os.ReadFile(path)
	}
	var plan Plan
	if err := errors.Join(err, json.Unmarshal(data, &plan)); err != nil {
		return fmt.Errorf("read plan %s: %w", path, err)
	}
	w, err := plan.Run.ParseWorkload()
	if err != nil {
		return err
	}
	var clock trial.Clock
	clock.SetStart(plan.Run.Start)
	var withholdCount atomic.Int32
	for _, fault := range w.Faults {
		if !fault.Action.IsDishonest() || !a.isSelected(&fault, plan.MemberIDs) {
			continue
		}
		go func() {
			if fault.Action.ExtendsOwnChain() && clock.SleepUntil(ctx, (fault.At-workload.ChainHandoverTime/2).Duration()) {
				a.stopSequencer(ctx)
				sleepInSteps(ctx, workload.ChainHandoverTime.Duration()/2)
			}
			// A stall delays an attack. Only a process that has started after its end omits it.
			if clock.SleepUntil(ctx, fault.At.Duration()) && startedAt.Sub(plan.Run.Start) <= fault.End().Duration() {
				a.attack(ctx, &fault, &plan, &withholdCount)
			}
		}()
	}
	return nil
}

// sleepInSteps counts a stall of the machine as one step of duration, so that other processes get the rest of it.
func sleepInSteps(ctx context.Context, duration time.Duration) {
	const stepCount = 10
	for range stepCount {
		ctxtime.Sleep(ctx, duration/stepCount)
	}
}

// stopSequencer blocks the sequencer's loop, in the callback of a read, until ctx ends. Any further block of the
// sequencer would conflict with the adversary's, and the conviction would end the attack.
func (a *attacker) stopSequencer(ctx context.Context) {
	a.core.Load().Sequencer.ReadContent(block.ID{}, func(sequencer.Content, error) { <-ctx.Done() })
}

func (a *attacker) isSelected(fault *workload.Fault, memberIDs []block.MemberID) bool {
	for _, organization := range fault.Organizations {
		if memberIDs[organization] == a.options.Identity.Credential.Member {
			return fault.Nodes.MayContain(a.nodeIndex)
		}
	}
	return false
}

// attack runs one fault. withholdCount counts the withhold faults in force.
func (a *attacker) attack(
	ctx context.Context,
	fault *workload.Fault,
	plan *Plan,
	withholdCount *atomic.Int32,
) {
	current, duration := a.current.Load(), fault.Duration.Duration()
	switch fault.Action {
	case workload.Equivocate:
		attack := adversary.Equivocation{Count: fault.Count, Depth: fault.Depth, Duration: duration}
		for _, selector := range fault.Recipients {
			var recipients []block.MemberID
			for _, organization := range selector {
				recipients = append(recipients, plan.MemberIDs[organization])
			}
			attack.Recipients = append(attack.Recipients, recipients)
		}
		current.Equivocate(attack)
	case workload.Forge:
		// An invalid live range closes its link, and with it any fetch, so the packs have a period of their own.
		liveCount := (fault.Count + 1) / 2
		current.Forge(liveCount, duration/2)
		if ctxtime.Sleep(ctx, duration/2) {
			current.ForgeInPacks(fault.Count-liveCount, duration/2)
		}
	case workload.Flood:
		current.Flood(duration)
	case workload.ImportForks:
		offender, err := loadIdentity(plan.OffenderConfigs[fault.Offender[0]])
		exitOnError(err)
		current.ImportForks(adversary.Import{Offender: offender, Count: fault.Count, Duration: duration})
	default:
		withholdCount.Add(1)
		current.SetBehaviors(adversary.Withhold)
		if ctxtime.Sleep(ctx, duration) && withholdCount.Add(-1) == 0 {
			current.SetBehaviors(0)
		}
	}
}
