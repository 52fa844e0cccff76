// Package machine runs one machine's share of a workload, from setting up its
// nodes to the record of what it measured. A run on one machine is the case in
// which that share is everything.
package machine

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/host"
	"github.com/salvora/blocklace/internal/test/bench/load"
	"github.com/salvora/blocklace/internal/test/bench/observer"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/stages"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	// observerLeadTime lets the observers and clients connect before time 0.
	observerLeadTime = time.Second
	readinessTimeout = 3 * time.Minute
	settleInterval   = 200 * time.Millisecond
)

// Options configures a run.
type Options struct {
	// Run needs WorkloadText, Settings and MachineCount. Start is required with
	// several machines; otherwise the run starts as soon as the nodes are ready.
	Run     result.Run
	Testbed testbed.Options
	// SampleInterval is the argument of result.NewSampling.
	SampleInterval   uint64
	FrontierInterval time.Duration
	// AuditTimeout limits the checks after the run.
	AuditTimeout time.Duration
	Profile      ProfileOptions
	Logger       *slog.Logger
}

type runner struct {
	options    Options
	trial      *trial.Trial
	testbed    *testbed.Testbed
	record     *result.Machine
	generators map[int]*load.Generator
	// meters has an entry for each local node.
	meters map[*testbed.Node]*meter
}

// NewTrial returns the trial that options describe.
func NewTrial(options *Options) (*trial.Trial, error) {
	parsed, err := options.Run.ParseWorkload()
	if err != nil {
		return nil, err
	}
	if parsed.HasDecisions() && options.Run.MachineCount > 1 {
		return nil, errors.New("a decide stream needs all organizations on one machine")
	}
	return &trial.Trial{
		Workload: parsed,
		Sampling: result.NewSampling(parsed, options.Run.MachineCount, options.SampleInterval),
	}, nil
}

// Run runs the machine's share. It stops every process that it started before
// it returns, also when ctx ends early, which is an error.
func Run(ctx context.Context, options Options) (*result.Machine, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t, err := NewTrial(&options)
	if err != nil {
		return nil, err
	}
	r := &runner{options: options, trial: t, generators: map[int]*load.Generator{}, meters: map[*testbed.Node]*meter{}}
	r.record = &result.Machine{Index: max(0, options.Testbed.Placement.Index), Findings: &t.Findings}
	if r.testbed, err = testbed.New(ctx, t, options.Run.Settings, options.Testbed, options.Logger); err != nil {
		return nil, err
	}
	defer r.testbed.Close()
	// Each collection delays the clients and links in this process, and takes the cores that the nodes need.
	debug.SetGCPercent(400)
	if err := r.start(ctx); err != nil {
		return nil, err
	}
	options.Logger.Info("running", "workload", t.Workload.Name, "duration", t.Workload.Duration.Duration())
	r.measure(ctx)
	options.Logger.Info("checking the chains, contents and proofs")
	r.audit(ctx)
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	r.record.Run = r.options.Run
	r.record.Run.Sampling, r.record.InspectedBytes = t.Sampling, r.testbed.GetInspectedBytes()
	return r.record, nil
}

func (r *runner) isDistributed() bool { return r.options.Run.MachineCount > 1 }

// start starts the nodes, sets the clock and returns shortly before time 0.
func (r *runner) start(ctx context.Context) error {
	if err := r.testbed.StartNodes(); err != nil {
		return err
	}
	run, clock := &r.options.Run, &r.trial.Clock
	if run.Start.IsZero() {
		if err := r.testbed.WaitUntilReady(ctx, time.Now().Add(readinessTimeout)); err != nil {
			return err
		}
		run.Start = time.Now().Add(observerLeadTime)
		clock.SetStart(run.Start)
		return r.testbed.AnnounceStart(run)
	}
	clock.SetStart(run.Start)
	var group sync.WaitGroup
	if r.isDistributed() && len(r.testbed.Nodes) > 0 {
		address := testbed.GetListenAddress(r.options.Testbed.Placement.GetClockAddress(r.record.Index))
		if err := host.ServeClock(ctx, clock, address); err != nil {
			return err
		}
	}
	if r.isDistributed() {
		group.Go(func() { r.record.ProbesBefore = r.probeClocks(ctx, -observerLeadTime) })
	}
	if err := r.testbed.WaitUntilReady(ctx, run.Start.Add(-observerLeadTime)); err != nil {
		r.trial.Findings.AddInvalid("at the start time, %v", err)
	}
	group.Wait()
	clock.SleepUntil(ctx, -observerLeadTime)
	return r.testbed.AnnounceStart(run)
}

// probeClocks probes the first three machines until the given time. Three give the
// merge a choice, in case the round trip to some of them is much shorter.
func (r *runner) probeClocks(ctx context.Context, until time.Duration) (probes []result.ClockProbe) {
	const referenceCount = 3
	ctx, cancel := context.WithTimeout(ctx, until-r.trial.Clock.Now())
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for machine := range min(referenceCount, len(r.options.Testbed.Placement.Hosts)) {
		if machine == r.record.Index {
			continue
		}
		group.Go(func() {
			address := r.options.Testbed.Placement.GetClockAddress(machine)
			probe, isAnswered := host.ProbeClock(ctx, &r.trial.Clock, machine, address)
			if isAnswered {
				mutex.Lock()
				defer mutex.Unlock()
				probes = append(probes, probe)
			}
		})
	}
	group.Wait()
	return probes
}

func (r *runner) createClients() {
	for organization, nodes := range r.testbed.NodesByOrganization {
		options := load.Options{
			Trial:        r.trial,
			Organization: organization,
			Client:       r.testbed.Clients[organization],
			Nodes:        r.testbed.ListServices(organization),
			OnPayload:    r.testbed.WatchForPayload,
		}
		for _, n := range nodes {
			options.NodeIndexes = append(options.NodeIndexes, n.ID.Index)
		}
		generator := load.New(options)
		r.generators[organization] = generator
		for _, n := range nodes {
			r.meters[n] = &meter{
				trial: r.trial, node: n, observer: observer.New(r.trial, n.ID, n.Service, generator.HandleHead),
				readings: map[workload.Seconds]reading{}, peakBytes: map[int]int64{},
			}
		}
	}
}

// measure runs the workload until everything is complete or the deadline has passed.
func (r *runner) measure(ctx context.Context) {
	r.createClients()
	observing, stopObserving := context.WithTimeout(ctx, r.trial.GetDeadline()-r.trial.Clock.Now())
	defer stopObserving()
	// The tasks of background end with observing, and those of scheduled by themselves.
	var background, scheduled sync.WaitGroup
	for _, m := range r.meters {
		background.Go(func() { m.observer.Run(observing, r.options.FrontierInterval, r.getProbeInterval()) })
		if !r.options.Run.Settings.HasExternalNodes {
			background.Go(func() { m.trace = stages.Collect(observing, r.trial, m.node.PprofAddress) })
		}
		scheduled.Go(func() { m.takeReadings(ctx) })
	}
	for _, generator := range r.generators {
		background.Go(func() { generator.Run(observing) })
	}
	background.Go(func() { r.sampleMemory(observing) })
	var exclusions map[*testbed.Node][]result.Interval
	var residualCounts map[*testbed.Node]map[int]histogram.Value
	scheduled.Go(func() {
		exclusions = r.testbed.RunFaults(ctx, func(n *testbed.Node) { r.meters[n].updateCounters(ctx) })
	})
	scheduled.Go(func() { residualCounts = r.countResiduals(ctx) })
	scheduled.Go(func() { r.collectProfiles(ctx) })
	if r.trial.Workload.HasDecisions() {
		scheduled.Go(r.prepareDecisions(observing))
	}
	if r.testbed.Simulation != nil {
		scheduled.Go(func() { r.record.Clients = r.testbed.Simulation.Run(ctx) })
	}
	scheduled.Go(func() {
		var err error
		duration := r.trial.Workload.Duration.Duration()
		r.record.Host, err = host.Monitor(ctx, &r.trial.Clock, duration, r.options.Testbed.Directory)
		if err != nil {
			r.trial.Findings.AddNote("machine %d: %v", r.record.Index, err)
		}
	})
	scheduled.Wait()
	r.waitUntilSettled(observing)
	stopObserving()
	background.Wait()

	for _, n := range r.testbed.Nodes {
		record := r.meters[n].observer.Finish()
		record.Exclusions, record.LimitValues, record.ForeignBlockCounts = exclusions[n], residualCounts[n], map[int]uint64{}
		if !r.options.Run.Settings.HasExternalNodes {
			r.meters[n].fillRecord(record)
		}
		r.record.Nodes = append(r.record.Nodes, record)
	}
}

// prepareDecisions returns the task of the decide streams. Call it before the simulated members run.
func (r *runner) prepareDecisions(ctx context.Context) func() {
	participants, release := map[int]trial.Participant{}, func() {}
	for organization, generator := range r.generators {
		participants[organization] = generator
	}
	if r.testbed.Simulation != nil {
		release = r.testbed.Simulation.AddParticipants(participants)
	}
	return func() {
		defer release()
		load.RunDecisions(ctx, r.trial, participants)
	}
}

// getProbeInterval returns the time between two readings of a node's memory, and between two reads of a new head. It
// grows with the network, where the nodes are short of CPU time and the probes of all nodes add up.
func (r *runner) getProbeInterval() time.Duration {
	const intervalPerNode, minInterval, maxInterval = 5 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond
	nodeCount := len(r.trial.Workload.ListLinked()) * network.NodeCount
	return min(max(time.Duration(nodeCount)*intervalPerNode, minInterval), maxInterval)
}

func (r *runner) sampleMemory(ctx context.Context) {
	for ctxtime.Sleep(ctx, r.getProbeInterval()) {
		for _, m := range r.meters {
			m.sampleMemory()
		}
	}
}

// waitUntilSettled returns when ctx ends, or earlier if this machine sees all
// nodes and nothing is left to measure.
func (r *runner) waitUntilSettled(ctx context.Context) {
	if r.isDistributed() {
		<-ctx.Done()
		return
	}
	var previous []uint64
	for ctxtime.Sleep(ctx, settleInterval) {
		heads := r.findSettledHeads()
		if heads != nil && slices.Equal(heads, previous) {
			return
		}
		previous = heads
	}
}

// findSettledHeads returns the heads that all honest nodes share, or nil if any
// operation, block or proof is outstanding.
func (r *runner) findSettledHeads() (common []uint64) {
	for n, m := range r.meters {
		if !r.trial.Workload.IsHonest(n.ID.Organization) {
			continue
		}
		heads, isComplete := m.observer.GetHeads()
		if _, isProofMissing := m.observer.FindMissingProof(); isProofMissing || !isComplete ||
			common != nil && !slices.Equal(heads, common) {
			return nil
		}
		common = heads
	}
	if r.testbed.Simulation != nil && common != nil && !r.testbed.Simulation.IsCoveredBy(common) {
		return nil
	}
	for organization, generator := range r.generators {
		if sequence, isDone := generator.GetProgress(); r.trial.Workload.IsHonest(organization) &&
			(!isDone || common[organization] < sequence) {
			return nil
		}
	}
	return common
}
