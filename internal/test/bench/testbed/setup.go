package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/bench/fingerprint"
	"github.com/salvora/blocklace/internal/test/bench/process"
	"github.com/salvora/blocklace/internal/test/bench/workload"
	"github.com/salvora/blocklace/internal/test/proxy"
)

const (
	lacePackage = "github.com/salvora/blocklace/cmd/lace"
	// localObserverTimeout is long, so that observers rarely ping an idle node. Only
	// a node on another machine can restart without closing their connections.
	localObserverTimeout  = 10 * time.Second
	remoteObserverTimeout = time.Second
	// maxInspectedBacklog is the most missing history blocks with which traffic is
	// inspected. With more, the inspection would limit the catch-up rate.
	maxInspectedBacklog = 1_000_000
)

// findBinaries sets Options.LacePath to the binary beside this one, or else builds it. It sets Options.TestNodePath
// to this binary, unless LacePath may have been built from other source.
func (b *Testbed) findBinaries(ctx context.Context, logger *slog.Logger) error {
	executable, err := os.Executable()
	if err != nil || b.settings.HasExternalNodes {
		return err
	}
	adjacentPath, _ := exec.LookPath(filepath.Join(filepath.Dir(executable), "lace")) // empty if there is none
	if b.options.LacePath == "" || isSameFile(b.options.LacePath, adjacentPath) {
		b.options.TestNodePath = cmp.Or(b.options.TestNodePath, executable)
	}
	b.options.LacePath = cmp.Or(b.options.LacePath, adjacentPath)
	if b.options.LacePath != "" {
		return nil
	}
	logger.Info("building lace")
	b.options.LacePath = b.getPath("lace")
	output, err := exec.CommandContext(ctx, "go", "build", "-o", b.options.LacePath, lacePackage).CombinedOutput()
	if err != nil {
		return fmt.Errorf("lace is not beside %s and cannot be built; name it with --lace: %w: %s", executable, err, output)
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func (b *Testbed) createNodes() error {
	w := b.trial.Workload
	setupDirectory := b.getPath(setupName)
	logDirectory := filepath.Join(cmp.Or(b.options.OutputDirectory, b.options.Directory), logsName)
	if b.options.AbridgesLogs {
		logDirectory = b.getPath(logsName)
	}
	err := errors.Join(
		os.RemoveAll(setupDirectory),
		b.network.WriteGenesis(setupDirectory),
		os.MkdirAll(logDirectory, 0o700),
	)
	if err != nil {
		return err
	}
	if b.shouldInspect() {
		b.secrets = fingerprint.NewSet[string]()
	}
	var observers *client.Client
	for _, id := range w.ListNodes() {
		if !b.options.Placement.isLocal(w, id) {
			continue
		}
		var err error
		if b.Clients[id.Organization] == nil {
			if observers, err = b.openClientsOf(id); err != nil {
				return err
			}
		}
		name := fmt.Sprintf("node-%d-%d", id.Organization, id.Index)
		n := &Node{ID: id, DataDirectory: b.getPath(dataName, name), Service: observers.Node(id.Index), trial: b.trial}
		n.options.LogPath = filepath.Join(logDirectory, name+".log")
		b.Nodes = append(b.Nodes, n)
		b.NodesByOrganization[id.Organization] = append(b.NodesByOrganization[id.Organization], n)
		if !b.settings.HasExternalNodes {
			if err := b.configureNode(n); err != nil {
				return fmt.Errorf("configure node %v: %w", id, err)
			}
		}
	}
	return b.assignCores()
}

func (b *Testbed) shouldInspect() bool {
	var backlog uint64
	for _, segment := range b.trial.Workload.History {
		if segment.MissingAt != nil {
			backlog += segment.BlockCount
		}
	}
	return !b.options.SkipsInspection && !b.settings.HasExternalNodes && backlog <= maxInspectedBacklog &&
		!b.trial.Workload.HasSimulatedMembers() && b.trial.Workload.Network.Packets == nil
}

// openClientsOf opens the load client of the node's organization, and returns a second one for observers.
func (b *Testbed) openClientsOf(id workload.NodeID) (observers *client.Client, err error) {
	path, err := b.network.Organizations[id.Organization].WriteProfile(b.getPath(setupName))
	if err != nil {
		return nil, err
	}
	profile, err := client.LoadProfile(path)
	if err != nil {
		return nil, err
	}
	observerTimeout := localObserverTimeout
	if b.settings.HasExternalNodes {
		observerTimeout = remoteObserverTimeout
	}
	for _, options := range []client.Options{{RetryTimeout: -1, FirstNode: id.Index}, {FailoverTimeout: observerTimeout}} {
		if observers, err = client.New(profile, options); err != nil {
			return nil, err
		}
		b.openClients = append(b.openClients, observers)
		b.Clients[id.Organization] = cmp.Or(b.Clients[id.Organization], observers)
	}
	return observers, nil
}

func (b *Testbed) configureNode(n *Node) error {
	w, placement := b.trial.Workload, &b.options.Placement
	files, err := b.network.Organizations[n.ID.Organization].WriteNode(b.getPath(setupName), n.ID.Index, nil)
	if err != nil {
		return err
	}
	settings, err := config.Load(files.Config)
	if err != nil {
		return err
	}
	n.metricsAddress = replaceHostUnlessLoopback(placement.getNodeAddress(w, n.ID, metricsPortOffset), "127.0.0.1")
	n.PprofAddress = replaceHostUnlessLoopback(placement.getNodeAddress(w, n.ID, pprofPortOffset), "127.0.0.1")
	settings.DataDirectory = n.DataDirectory
	settings.Monitoring.Listen, settings.Monitoring.PprofListen = n.metricsAddress, n.PprofAddress
	settings.Mesh.Listen = GetListenAddress(settings.Mesh.Listen)
	settings.API.Listen = GetListenAddress(settings.API.Listen)
	settings.Mesh.Degree = 0
	for index := range network.NodeCount {
		settings.Mesh.Siblings = append(
			settings.Mesh.Siblings,
			b.routeLink(n, workload.NodeID{Organization: n.ID.Organization, Index: index}),
		)
	}
	for _, edge := range b.peers[n.ID.Organization] {
		settings.Mesh.Peers = append(settings.Mesh.Peers, config.Peer{
			Member: b.trial.MemberIDs[edge.Second].String(), PrimaryNodeIndex: edge.PrimaryNodeIndex,
			Address: b.routeLink(n, workload.NodeID{Organization: edge.Second, Index: n.ID.Index}),
		})
	}
	if err := b.applyNodeConfig(settings); err != nil {
		return err
	}
	n.options.Arguments, err = b.buildArguments(n.ID, files.Config)
	return errors.Join(err, settings.Write(files.Config))
}

// applyNodeConfig applies the run's configuration keys to settings.
func (b *Testbed) applyNodeConfig(settings *config.Config) error {
	decodeKey := func(key, value string) error {
		err := toml.NewDecoder(strings.NewReader(key + " = " + value)).DisallowUnknownFields().Decode(settings)
		if _, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
			return fmt.Errorf("the node configuration has no key %q", key)
		}
		return err
	}
	for _, assignment := range b.settings.NodeConfig {
		if err := applyAssignment(assignment, decodeKey); err != nil {
			return err
		}
	}
	return nil
}

// buildArguments selects the lace binary unless a fault needs a test node.
func (b *Testbed) buildArguments(id workload.NodeID, configPath string) ([]string, error) {
	var testFlags []string
	mayLosePower := func(fault workload.Fault) bool { return fault.Action == workload.PowerLoss && mayAffect(&fault, id) }
	if slices.ContainsFunc(b.trial.Workload.Faults, mayLosePower) {
		testFlags = append(testFlags, "--power-loss")
	}
	if !b.trial.Workload.IsHonest(id.Organization) {
		testFlags = append(testFlags, "--plan", b.getPath(setupName, planName))
	}
	program, err := b.selectProgram(id)
	if testFlags == nil || err != nil {
		return []string{program, "node", "--config", configPath}, err
	}
	if program != b.options.LacePath {
		return nil, fmt.Errorf("node %v loses power or is dishonest, so it cannot start on --previous-lace", id)
	}
	if b.options.TestNodePath == "" {
		return nil, fmt.Errorf("organization %d loses power or is dishonest, which %s cannot do; "+
			"give --test-node the lacebench that was built with it", id.Organization, b.options.LacePath)
	}
	return append([]string{b.options.TestNodePath, "test-node", "--config", configPath}, testFlags...), nil
}

// routeLink returns the address at which n reaches another node: that of a
// proxy if n dials and the link needs one.
func (b *Testbed) routeLink(n *Node, other workload.NodeID) string {
	var address string // a simulated member has none, and dials
	if b.trial.Workload.Running.Contains(other.Organization) {
		address = b.options.Placement.getNodeAddress(b.trial.Workload, other, meshPortOffset)
	}
	if other == n.ID {
		return address
	}
	link, needsProxy := b.links.describeLink(n.ID, other)
	if link.Forward.GetConditions().IsPartitioned {
		n.isCutOffAtStart = true
	} else {
		n.expectedLinkCount++
	}
	isExternal := other.Organization != n.ID.Organization
	isInspected := isExternal && b.secrets != nil
	if !b.isDialer(n.ID, other) || !needsProxy && !isInspected {
		return address
	}
	link.Target = address
	if isInspected {
		link.Inspection = &proxy.Inspection{
			Dialer:   b.network.Organizations[n.ID.Organization].GetMeshCertificate(n.ID.Index),
			Acceptor: b.network.Organizations[other.Organization].GetMeshCertificate(other.Index),
			NewSink: func() io.Writer {
				report := func(secret string) {
					b.trial.Findings.AddViolation("%s crossed the link between the nodes %v and %v", secret, n.ID, other)
				}
				markScanner := fingerprint.NewMarkScanner(func() { report("a part of a payload") })
				return io.MultiWriter(b.secrets.NewScanner(report), markScanner)
			},
		}
		b.inspectedLinks = append(b.inspectedLinks, link)
	}
	return b.addLink(link, n.ID, other)
}

func (b *Testbed) isDialer(self, other workload.NodeID) bool {
	if self.Organization == other.Organization {
		return self.Index < other.Index
	}
	selfMember, _ := b.network.Roster.Member(b.trial.MemberIDs[self.Organization])
	otherMember, _ := b.network.Roster.Member(b.trial.MemberIDs[other.Organization])
	return selfMember.IsDialerTo(otherMember)
}

// assignCores gives each node the cores that node_resources asks for, and no other node's.
func (b *Testbed) assignCores() error {
	resources := b.trial.Workload.NodeResources
	cores, err := process.ListCores()
	if err != nil || b.settings.HasExternalNodes {
		return err
	}
	if resources != nil && resources.Cores*len(b.Nodes) > len(cores) {
		b.trial.Findings.AddInvalid(
			"node_resources needs %d cores for the %d nodes of a machine that has %d",
			resources.Cores*len(b.Nodes),
			len(b.Nodes),
			len(cores),
		)
		resources = nil
	}
	for _, n := range b.Nodes {
		if resources == nil {
			// Otherwise each of many nodes would run garbage collector threads for every core.
			n.options.Environment = []string{fmt.Sprintf("GOMAXPROCS=%d", min(len(cores), max(1, 2*len(cores)/len(b.Nodes))))}
			continue
		}
		// The global index keeps several shares apart when they run on one machine.
		globalIndex, _, _ := b.options.Placement.locate(b.trial.Workload, n.ID)
		for i := range resources.Cores {
			n.options.Cores = append(n.options.Cores, cores[(globalIndex*resources.Cores+i)%len(cores)])
		}
	}
	if resources == nil || !b.options.Placement.IsSingleMachine {
		return nil
	}
	// The clients, the proxy and the simulated members keep off the nodes' cores if enough others remain.
	const minToolCoreCount = 2
	if spare := cores[resources.Cores*len(b.Nodes):]; len(spare) >= minToolCoreCount {
		return process.SetOwnCores(spare)
	}
	return nil
}
