// Package decisionbench runs real decisions among three organizations while their nodes fail. It reports
// the time from proposal to commit, and checks every state in each stream and on each node.
package decisionbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
)

const (
	organizationCount = 3
	// blocksPerRound is what each organization appends when all three propose once: a proposal, its
	// closing block and two answers.
	blocksPerRound = 4
	// settleTimeout is how long the last decisions may take after the load has ended.
	settleTimeout = time.Minute
)

// Options configures Run.
type Options struct {
	LacePath string
	// Directory receives a temporary directory with the nodes' files.
	Directory string
	Duration  time.Duration
	// BlockRate is the blocks per second of each organization.
	BlockRate float64
	// FaultInterval separates the faults, each of which lasts for half of it. 0 means no faults.
	FaultInterval time.Duration
	Seed          uint64
}

// Result describes a run in which every check has passed.
type Result struct {
	// States counts the decisions by their last state.
	States      map[string]int `json:"states"`
	ChangeCount int            `json:"change_count"`
	FaultCount  int            `json:"fault_count"`
	// The times start when a proposal is scheduled. They end with the commit's receipt, and when the
	// last of the three streams has reported the commit.
	CommitMilliseconds      histogram.Summary `json:"commit_ms"`
	LastObserveMilliseconds histogram.Summary `json:"committed_everywhere_ms"`
}

type bench struct {
	Options
	network *devnet.Devnet
	parties []*party

	mutex sync.Mutex
	// expected has the plan of each decision that has run to its end.
	expected              map[string]*plan
	commits, observations histogram.Histogram
	faultCount            int
}

// Run starts a network, runs the workload and removes the network. A wrong or missing answer is an error.
func Run(ctx context.Context, options Options) (_ *Result, err error) {
	if options.BlockRate <= 0 || options.Duration <= 0 || options.FaultInterval < 0 {
		return nil, errors.New("the rate and the duration must be positive, and the fault interval must not be negative")
	}
	directory, err := os.MkdirTemp(options.Directory, "lace-decisions-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	manifest, err := devnet.Create(directory, devnet.Options{Organizations: devnet.ListOrganizations(organizationCount)})
	if err != nil {
		return nil, err
	}
	b := &bench{Options: options, expected: map[string]*plan{}}
	if b.network, err = devnet.Start(ctx, options.LacePath, manifest); err != nil {
		return nil, err
	}
	defer b.network.Stop()
	for _, organization := range manifest.Organizations {
		api, err := client.Open(organization.Profile)
		if err != nil {
			return nil, err
		}
		defer api.Close()
		b.parties = append(b.parties, &party{name: organization.Name, api: api, histories: map[string]*history{}})
	}
	if err := b.runWorkload(ctx); err != nil {
		return nil, err
	}
	return b.buildResult(), nil
}

func (b *bench) runWorkload(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, b.Duration+settleTimeout)
	defer cancel()
	errDone := errors.New("the workload is done")
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range b.parties {
		group.Go(func() error { return p.followDecisions(ctx) })
	}
	group.Go(func() error {
		load, loadContext := errgroup.WithContext(ctx)
		load.Go(func() error { return b.injectFaults(loadContext) })
		b.scheduleDecisions(loadContext, load)
		if err := load.Wait(); err != nil {
			return err
		}
		for _, p := range b.parties {
			if err := p.checkDecisions(ctx, b.expected); err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
		}
		return errDone
	})
	if err := group.Wait(); !errors.Is(err, errDone) {
		return err
	}
	return nil
}

// scheduleDecisions starts decisions at the times of a Poisson process, however slow the earlier ones are.
func (b *bench) scheduleDecisions(ctx context.Context, load *errgroup.Group) {
	random := rand.New(rand.NewPCG(b.Seed, 0))
	meanGap := float64(time.Second) * blocksPerRound / (b.BlockRate * organizationCount)
	start := time.Now()
	for scheduledAt := start; scheduledAt.Sub(start) < b.Duration && sleep(ctx, time.Until(scheduledAt)) == nil; {
		next := &decisionRun{bench: b, plan: drawPlan(random), scheduledAt: scheduledAt}
		for _, index := range random.Perm(organizationCount) {
			next.members = append(next.members, b.parties[index])
		}
		load.Go(func() error { return next.run(ctx) })
		scheduledAt = scheduledAt.Add(time.Duration(random.ExpFloat64() * meanGap))
	}
}

// injectFaults alternately kills and pauses one random node.
func (b *bench) injectFaults(ctx context.Context) error {
	random := rand.New(rand.NewPCG(b.Seed, 1))
	for end := time.Now().Add(b.Duration); b.FaultInterval > 0 && time.Until(end) > b.FaultInterval/2; b.faultCount++ {
		if err := sleep(ctx, b.FaultInterval/2); err != nil {
			return err
		}
		organization, index := random.IntN(organizationCount), random.IntN(len(b.network.Processes[0]))
		process, isKill := b.network.Processes[organization][index], b.faultCount%2 == 0
		if isKill {
			process.Kill()
		} else {
			process.Signal(syscall.SIGSTOP)
		}
		_ = sleep(ctx, b.FaultInterval/2) // the node returns in any case
		if isKill {
			var err error
			if process, err = devnet.StartProcess(b.LacePath, b.network.Organizations[organization].Nodes[index]); err != nil {
				return err
			}
			b.network.Processes[organization][index] = process
		} else {
			process.Signal(syscall.SIGCONT)
		}
		if err := process.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) buildResult() *Result {
	result := &Result{
		States: map[string]int{}, FaultCount: b.faultCount,
		CommitMilliseconds: b.commits.Summarize(), LastObserveMilliseconds: b.observations.Summarize(),
	}
	for _, expected := range b.expected {
		result.States[expected.lastState.String()]++
	}
	for _, p := range b.parties {
		result.ChangeCount += p.changeCount
	}
	return result
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
