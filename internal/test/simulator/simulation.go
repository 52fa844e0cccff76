// Package simulator runs a whole consortium of production nodes on one
// goroutine, with a simulated clock, network and disks. It checks the promises
// P1 to P5 while it runs, and a seed reproduces a run exactly.
// docs/development/simulator.md describes its use.
package simulator

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/checker"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// Reporter receives the first broken promise. A *testing.T is a Reporter.
type Reporter interface {
	// Fatalf must not return.
	Fatalf(format string, arguments ...any)
}

// Config describes a consortium. Zero fields take the product's defaults.
type Config struct {
	Seed              uint64
	OrganizationCount int
	// Degree lets the roster select each organization's peers.
	Degree int
	// Edges lists the pairs of organizations that are peers, if Degree is 0.
	Edges [][2]int
	// Dishonest lists the organizations whose nodes have an adversary.
	Dishonest []int
	// Absent lists the organizations that New does not start.
	Absent []int
	// Applicant, if not 0, is an organization that the genesis lacks. See AdmitApplicant.
	Applicant int
	Settings  roster.Settings

	// RoundTrip is the round-trip time between organizations; the default is 40 ms.
	RoundTrip time.Duration
	// Link sets the jitter, bandwidth and window of every link.
	Link simnet.Options
	// MaxJobDelay bounds the duration of an fsync; the default is 1 ms.
	MaxJobDelay time.Duration
	// MaxClockOffset bounds the error of each node's clock.
	MaxClockOffset  time.Duration
	SegmentBytes    int64
	CheckpointBytes int64
	StagedBytes     int
	SingleEntry     bool
	// SpareCPUPeriod, unless it is 0, is how long each node alternately has and lacks CPU time to spare.
	SpareCPUPeriod time.Duration
	// Sites has the site of each node index, in every organization.
	Sites []string
	// StartsAtPreviousVersion limits each node's links to protocol.Previous, until Node.SetVersion.
	StartsAtPreviousVersion bool
	// HasArchives gives each organization an object store, beside which about WindowBytes stay on each node.
	HasArchives bool
	WindowBytes int64
	// HasBackups gives each honest organization a continuous backup.
	HasBackups bool
	// ReplyLossRate is the share of replies that clients do not receive.
	ReplyLossRate float64

	// Log, if set, receives every fault and every node's log.
	Log io.Writer
}

// Simulation is a running consortium with its clients and checkers.
type Simulation struct {
	Clock         *scheduler.Scheduler
	Organizations []*Organization
	// ObserveFrame, if set, sees every frame between two organizations.
	ObserveFrame func(from, to *Node, frame []byte)
	// ObserveSiblingFrame, if set, sees every frame between the replicas of one organization.
	ObserveSiblingFrame func(from, to *Node, frame []byte)

	config        Config
	reporter      Reporter
	random        *rand.Rand
	keys          *testnetwork.Network
	checker       *checker.Checker
	verifier      *cachingVerifier
	mesh, cluster *simnet.Network
	documents     *simnet.Network
	nodes         map[network.Peer]*Node
	versions      map[network.Peer]protocol.Version
	traceDigest   uint32
	admission     []byte
	partitions    []*partition
	decisions     []*jointDecision
	// stopBackups end the coroutines of the continuous backups.
	stopBackups []func()
}

// New starts a consortium. Simulated time passes only in the methods of Clock
// and in those that say so.
func New(reporter Reporter, config Config) *Simulation {
	config.RoundTrip = cmp.Or(config.RoundTrip, 40*time.Millisecond)
	config.MaxJobDelay = cmp.Or(config.MaxJobDelay, time.Millisecond)
	config.Settings = cmp.Or(config.Settings, roster.DefaultSettings())
	s := &Simulation{
		Clock:    scheduler.New(config.Seed),
		config:   config,
		reporter: reporter,
		nodes:    map[network.Peer]*Node{},
		versions: map[network.Peer]protocol.Version{},
	}
	s.random = s.Clock.NewRandom()
	s.keys = testnetwork.New(
		config.Seed,
		config.OrganizationCount,
		func(genesis *roster.Genesis) { genesis.Settings = config.Settings },
	)
	members := s.keys.Members
	if config.Applicant > 0 {
		applicant := s.keys.NewApplicant(config.OrganizationCount)
		members = slices.Clone(members)
		members[config.Applicant] = applicant
		s.admission = s.keys.Amend(s.keys.Roster, roster.Change{Admit: &roster.Admission{Member: applicant.Description}})
	}
	s.checker = checker.New(s.keys.ID)
	s.verifier = &cachingVerifier{inner: s.keys.Roster.Verifier(), results: map[block.SignatureCheck]bool{}}

	options := config.Link
	options.Delay, options.Tap, options.OnClose = s.getDelay, s.inspectFrame, s.recordClose
	options.GetClockLead, options.GetVersion = s.getClockLead, s.getVersion
	meshOptions := options
	meshOptions.Tap = s.inspectMeshFrame
	s.mesh, s.cluster = simnet.New(s.Clock, meshOptions), simnet.New(s.Clock, options)
	s.mesh.Partition(s.isBlocked)
	s.cluster.Partition(s.isBlocked)
	options.OnClose = nil // a document link closes whenever its exchange ends
	options.GetVersion = func(network.Peer) protocol.Version { return protocol.V4 }
	s.documents = simnet.New(s.Clock, options)
	s.documents.Partition(s.isBlocked)

	for index, member := range members {
		s.Organizations = append(s.Organizations, s.newOrganization(index, member))
	}
	s.selectPeers()
	s.Clock.Repeat(recoveryPollInterval, s.noteRecoveries)
	for _, organization := range s.Organizations {
		if !organization.isAbsent {
			organization.Start()
		}
	}
	return s
}

func (s *Simulation) selectPeers() {
	for index, edge := range s.config.Edges {
		first, second := s.Organizations[edge[0]], s.Organizations[edge[1]]
		first.peers = append(first.peers, peering{second, index % network.NodeCount})
		second.peers = append(second.peers, peering{first, index % network.NodeCount})
	}
	if s.config.Degree == 0 {
		return
	}
	for _, organization := range s.Organizations {
		for _, peer := range s.keys.Roster.SelectPeers(organization.ID, s.config.Degree) {
			organization.peers = append(organization.peers, peering{s.findOrganization(peer.Member), peer.PrimaryNodeIndex})
		}
	}
}

// AdmitApplicant starts an operator who submits the applicant's admission to
// organization 0. Only the applicant's own nodes start with it.
func (s *Simulation) AdmitApplicant() {
	if s.admission != nil {
		s.Organizations[0].retryOperation(func(node *Node, reply func(bool)) {
			node.Core().Replica.SubmitUpdate(s.admission, func(err error) { reply(err == nil) })
		})
	}
}

func (s *Simulation) findOrganization(member block.MemberID) *Organization {
	return s.nodes[network.Peer{Member: member}].organization
}

// ListHonest returns the honest organizations that have started.
func (s *Simulation) ListHonest() (organizations []*Organization) {
	for _, organization := range s.Organizations {
		if organization.isHonest && !organization.isAbsent {
			organizations = append(organizations, organization)
		}
	}
	return organizations
}

// ListHonestNodes returns the running nodes of ListHonest.
func (s *Simulation) ListHonestNodes() (nodes []*Node) {
	for _, organization := range s.ListHonest() {
		nodes = append(nodes, organization.listRunning()...)
	}
	return nodes
}

func (s *Simulation) getDelay(from, to network.Peer) time.Duration {
	if from.Member == to.Member {
		return 250 * time.Microsecond
	}
	return s.config.RoundTrip / 2
}

// WaitUntil runs the simulation until checkGoal returns nil, and fails with
// its last error if that takes longer than timeout.
func (s *Simulation) WaitUntil(timeout time.Duration, goal string, checkGoal func() error) {
	const pollInterval = 50 * time.Millisecond
	for deadline := s.Clock.Elapsed() + timeout; ; s.Clock.RunFor(pollInterval) {
		err := checkGoal()
		if err == nil {
			return
		}
		if s.Clock.Elapsed() >= deadline {
			s.failf("%s did not happen within %v: %v\n%s", goal, timeout, err, s.describeNodes())
		}
	}
}

func (s *Simulation) failf(format string, arguments ...any) {
	s.reporter.Fatalf("seed %d at %v: %s", s.config.Seed, s.Clock.Elapsed(), fmt.Sprintf(format, arguments...))
}

// check fails the run if err is not nil. subject names the node or operation.
func (s *Simulation) check(subject any, err error) {
	if err != nil {
		s.failf("%v: %v", subject, err)
	}
}

func (s *Simulation) newChaCha8() *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], s.random.Uint64())
	return rand.NewChaCha8(seed)
}

func selectOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// cachingVerifier lets all nodes share the results of the product's verifier,
// which would otherwise take most of a run's CPU time.
type cachingVerifier struct {
	inner   block.Verifier
	results map[block.SignatureCheck]bool
}

func (v *cachingVerifier) Verify(checks []block.SignatureCheck) []bool {
	results := make([]bool, len(checks))
	for index, check := range checks {
		var isCached bool
		results[index], isCached = v.results[check]
		if !isCached {
			results[index] = v.inner.Verify(checks[index : index+1])[0]
			v.results[check] = results[index]
		}
	}
	return results
}
