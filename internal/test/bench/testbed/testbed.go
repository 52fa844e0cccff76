package testbed

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/bench/fingerprint"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/simulation"
	"github.com/salvora/blocklace/internal/test/bench/testnode"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
	"github.com/salvora/blocklace/internal/test/proxy"
)

// The layout of Options.Directory. The setup directory is derived anew at every start.
const (
	setupName = "setup"
	dataName  = "data"
	logsName  = "logs"
	// simulationName holds the store of the simulated members.
	simulationName = "simulation"
	planName       = "plan.json"
	// preparedName marks that the data directories are complete and durable.
	preparedName = "prepared"
)

// Options configures a Testbed.
type Options struct {
	Placement Placement
	Directory string
	// OutputDirectory, if set, receives the node logs.
	OutputDirectory string
	// AbridgesLogs gives OutputDirectory only the compressed end of each log, when the Testbed closes.
	AbridgesLogs bool
	// LacePath is the lace binary; empty means to find or build it.
	LacePath string
	Previous PreviousRelease
	// TestNodePath is the lacebench binary that runs the nodes which lose power or are dishonest.
	TestNodePath string
	// SkipsInspection leaves the traffic between organizations encrypted.
	SkipsInspection bool
}

// Testbed is one machine's share of a network.
type Testbed struct {
	Nodes               []*Node
	NodesByOrganization map[int][]*Node
	// Clients holds a client of each organization with a local node. It retries without limit.
	Clients map[int]*client.Client

	// Simulation is nil unless the simulated members run on this machine.
	Simulation *simulation.Simulation

	trial    *trial.Trial
	settings result.Settings
	options  Options
	network  *devnet.Network
	// peers lists each organization's edges, with that organization as First.
	peers map[int][]workload.Edge

	links linkModel
	proxy *proxy.Proxy
	// router is nil unless it applies the packet conditions.
	router *proxy.Router
	// secrets holds the payloads and their digests; it is nil without inspection.
	secrets        *fingerprint.Set[string]
	inspectedLinks []*proxy.Link
	openClients    []*client.Client
}

// New writes the files of the local nodes and fills in the trial's members and
// history. It records in the trial's findings what it cannot apply.
func New(
	ctx context.Context,
	t *trial.Trial,
	settings result.Settings,
	options Options,
	logger *slog.Logger,
) (b *Testbed, err error) {
	b = &Testbed{
		trial:               t,
		settings:            settings,
		options:             options,
		NodesByOrganization: map[int][]*Node{},
		Clients:             map[int]*client.Client{},
		links: linkModel{
			trial:           t,
			hasNetworkDelay: settings.HasNetworkDelay,
			limiters:        map[limiterKey]*proxy.Limiter{},
		},
	}
	if b.options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if b.proxy, err = proxy.Start(); err != nil {
		return nil, err
	}
	b.checkApplicability()
	for _, step := range []func() error{
		b.startRouter,
		b.deriveNetwork,
		b.selectPeers,
		func() error { return b.findBinaries(ctx, logger) },
		b.createNodes,
		func() error { return b.prepareData(ctx, logger) },
		b.startSimulation,
	} {
		if err := step(); err != nil {
			b.Close()
			return nil, err
		}
	}
	return b, nil
}

func (b *Testbed) getPath(names ...string) string {
	return filepath.Join(append([]string{b.options.Directory}, names...)...)
}

// checkApplicability makes the run invalid for each field that this placement cannot honor.
func (b *Testbed) checkApplicability() {
	w, findings := b.trial.Workload, &b.trial.Findings
	if b.settings.HasExternalNodes {
		if err := checkServable(w); err != nil {
			findings.AddInvalid("%v", err)
		}
		return
	}
	for i, segment := range w.History {
		isSimulated := func(organization int) bool { return !w.Running.Contains(organization) }
		if w.HasSimulatedMembers() && slices.ContainsFunc(segment.MissingAt, isSimulated) {
			findings.AddInvalid("history[%d]: missing_at lists a simulated member, but those share one store", i)
		}
	}
	for i, fault := range w.Faults {
		if b.options.Placement.CountMachines(w) > 1 && fault.Action.AffectsLinks() &&
			(fault.MbitPerSecond > 0 || fault.Nodes.IsLeader) {
			findings.AddInvalid("faults[%d]: a bandwidth cap, or a link fault on the leader, needs all nodes on one machine", i)
		}
		if fault.Action.IsDishonest() && fault.Nodes.IsLeader {
			findings.AddInvalid(`faults[%d]: %s cannot select "leader"`, i, fault.Action)
		}
	}
	nodesPerMachine := len(w.Running) * network.NodeCount / len(b.options.Placement.Hosts)
	for i, limit := range w.Limits {
		if limit.Metric == workload.ResidualCount && nodesPerMachine%network.NodeCount != 0 {
			findings.AddInvalid("limits[%d]: residual_count needs each organization's three nodes on one machine", i)
		}
	}
}

// checkServable reports what needs the start time or control of the processes.
func checkServable(w *workload.Workload) error {
	isMissingSomewhere := func(segment workload.Segment) bool { return segment.MissingAt != nil }
	if len(w.Faults) > 0 || slices.ContainsFunc(w.History, isMissingSomewhere) || w.HasSimulatedMembers() {
		return errors.New("faults, missing_at and simulated members cannot be applied to nodes that are started separately")
	}
	return nil
}

// prepareData creates the data directories, unless an earlier start has.
func (b *Testbed) prepareData(ctx context.Context, logger *slog.Logger) error {
	if _, err := os.Stat(b.getPath(preparedName)); err == nil || b.settings.HasExternalNodes {
		return b.generateHistory(ctx, nil, logger)
	}
	if err := os.RemoveAll(b.getPath(dataName)); err != nil {
		return err
	}
	for _, n := range b.Nodes {
		if err := datadir.MarkBootstrap(n.DataDirectory); err != nil {
			return err
		}
	}
	if err := b.generateHistory(ctx, b.Nodes, logger); err != nil {
		return fmt.Errorf("generate history: %w", err)
	}
	return durable.CreateFile(b.getPath(preparedName), nil, durable.PublicMode)
}

// StartNodes starts the process of every local node.
func (b *Testbed) StartNodes() error {
	if b.settings.HasExternalNodes {
		return nil
	}
	for _, n := range b.Nodes {
		n.mutex.Lock()
		err := n.startLocked()
		n.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// RestartNodes kills the processes of nodes, if they run, calls whileDown, and starts new ones.
func (b *Testbed) RestartNodes(nodes []*Node, whileDown func() error) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, n.beginOutage(func() error { return nil }))
	}
	err = errors.Join(err, whileDown())
	for _, n := range nodes {
		err = errors.Join(err, n.endOutage())
	}
	return err
}

// AnnounceStart tells the local nodes of dishonest organizations when the run starts.
func (b *Testbed) AnnounceStart(run *result.Run) error {
	plan := testnode.Plan{Run: *run, MemberIDs: b.trial.MemberIDs, OffenderConfigs: map[int]string{}}
	for index, fault := range b.trial.Workload.Faults {
		if fault.Action != workload.ImportForks {
			continue
		}
		// The offender's own files may be on another machine.
		directory := b.getPath(setupName, fmt.Sprintf("offender-of-fault-%d", index))
		if err := b.network.WriteGenesis(directory); err != nil {
			return err
		}
		files, err := b.network.Organizations[fault.Offender[0]].WriteNode(directory, 0, nil)
		if err != nil {
			return err
		}
		plan.OffenderConfigs[fault.Offender[0]] = files.Config
	}
	data, err := json.Marshal(plan)
	if err != nil {
		return fmt.Errorf("encode plan: %w", err)
	}
	return durable.WriteFile(b.getPath(setupName, planName), data, durable.PublicMode)
}

// WatchForPayload makes it a violation if the payload, or its unsalted digest,
// appears in the inspected traffic.
func (b *Testbed) WatchForPayload(payload []byte) {
	if b.secrets != nil {
		digest := sha256.Sum256(payload)
		b.secrets.Add(payload, "a payload")
		b.secrets.Add(digest[:], "an unsalted payload digest")
	}
}

// ListServices returns a client of each node of an organization with a local node. They do not retry.
func (b *Testbed) ListServices(organization int) (services []lacev1.LaceServiceClient) {
	for index := range network.NodeCount {
		services = append(services, b.Clients[organization].Node(index))
	}
	return services
}

// GetInspectedBytes returns the decrypted bytes that were searched for payloads.
func (b *Testbed) GetInspectedBytes() (byteCount uint64) {
	for _, link := range b.inspectedLinks {
		byteCount += link.Forward.ByteCount.Load() + link.Backward.ByteCount.Load()
	}
	return byteCount
}

// Close kills the nodes and closes every connection. It leaves the files.
func (b *Testbed) Close() {
	var group sync.WaitGroup
	for _, n := range b.Nodes {
		group.Go(func() {
			if err := n.beginOutage(func() error { return b.saveAbridgedLog(n) }); err != nil {
				b.trial.Findings.AddNote("the log of node %v was not saved: %v", n.ID, err)
			}
		})
	}
	group.Wait()
	if b.Simulation != nil {
		b.Simulation.Close()
	}
	for _, open := range b.openClients {
		open.Close()
	}
	b.proxy.Close()
	if b.router != nil {
		b.router.Close()
		counts := b.router.CountPackets()
		b.trial.Findings.AddNote("the links dropped %d of %d packets, and delivered %d over %v late",
			counts.DroppedCount, counts.TotalCount, counts.LateCount, proxy.MaxPunctualDelay)
	}
}

func (b *Testbed) saveAbridgedLog(n *Node) error {
	const tailBytes = 64 << 10
	if !b.options.AbridgesLogs {
		return nil
	}
	log, err := os.ReadFile(n.options.LogPath)
	if err != nil {
		return err
	}
	return result.WriteCompressed(
		filepath.Join(b.options.OutputDirectory, filepath.Base(n.options.LogPath)+".gz"),
		log[max(0, len(log)-tailBytes):],
	)
}

// Serve runs the local nodes until ctx ends or one of them exits. It reuses
// the data that an earlier call left in the same directory.
func Serve(ctx context.Context, t *trial.Trial, settings result.Settings, options Options, logger *slog.Logger) error {
	const pollInterval = 500 * time.Millisecond
	if err := checkServable(t.Workload); err != nil {
		return err
	}
	options.SkipsInspection = true
	b, err := New(ctx, t, settings, options, logger)
	if err != nil {
		return err
	}
	defer b.Close()
	if len(t.Findings.Invalid) > 0 {
		return errors.New(t.Findings.Invalid[0])
	}
	if err := b.StartNodes(); err != nil {
		return err
	}
	logger.Info("serving", "node_count", len(b.Nodes), "directory", options.Directory)
	for ctxtime.Sleep(ctx, pollInterval) {
		if err := b.checkProcesses(); err != nil {
			return err
		}
	}
	return nil
}
