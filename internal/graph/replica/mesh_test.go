package replica

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// mesh is a simulated network of replicas. Test chains stand in for sequencers.
type mesh struct {
	*testing.T
	*scheduler.Scheduler
	members *testnetwork.Network
	links   *simnet.Network
	chains  []*testnetwork.Chain
	nodes   []*node
	// outsideBytes counts, per member, the bytes sent to it by other organizations.
	outsideBytes  map[block.MemberID]int
	isEntrySingle bool
	// tap, unless it is nil, sees every frame.
	tap func(from, to network.Peer, frame []byte)
}

type node struct {
	*Replica
	peer   network.Peer
	disk   *simdisk.Disk
	loop   *scheduler.Loop
	store  *blockstore.Store
	memory quorum.Memory
	// version, unless it is 0, is the highest that the node offers on a new link.
	version protocol.Version
	// editStore, unless it is nil, changes the options of the store.
	editStore func(*blockstore.Options)
}

// newMesh starts organizations in a ring in which each has 2*reach peers.
func newMesh(t *testing.T, organizationCount, reach int) *mesh {
	return newMeshWithEntries(t, organizationCount, reach, 2)
}

func newMeshWithEntries(t *testing.T, organizationCount, reach, entryCount int) *mesh {
	m := &mesh{
		isEntrySingle: entryCount == 1,
		T:             t,
		Scheduler:     scheduler.New(1),
		members:       testnetwork.New(1, organizationCount),
		outsideBytes:  map[block.MemberID]int{},
	}
	m.links = simnet.New(m.Scheduler, simnet.Options{
		MaxJitter: time.Millisecond, WindowBytes: 8 << 20,
		Tap: func(from, to network.Peer, frame []byte) {
			if from.Member != to.Member {
				m.outsideBytes[to.Member] += len(frame)
			}
			if m.tap != nil {
				m.tap(from, to, frame)
			}
		},
		GetVersion: func(peer network.Peer) protocol.Version {
			index := slices.IndexFunc(m.nodes, func(n *node) bool { return n.peer == peer })
			return cmp.Or(m.nodes[index].version, protocol.Current)
		},
	})
	for _, member := range m.members.Members {
		m.chains = append(m.chains, member.NewChain())
		for nodeIndex := range network.NodeCount {
			added := &node{peer: network.Peer{Member: member.ID, NodeIndex: nodeIndex}, disk: simdisk.New(uint64(len(m.nodes)))}
			m.nodes = append(m.nodes, added)
			m.start(added)
		}
	}
	for organization := range organizationCount {
		for nodeIndex := range network.NodeCount {
			self := m.getNode(organization, nodeIndex).peer
			m.links.Connect(self, m.getNode(organization, (nodeIndex+1)%network.NodeCount).peer, false)
			for offset := 1; offset <= reach; offset++ {
				isStandby := (organization+offset)%network.NodeCount != nodeIndex
				m.links.Connect(self, m.getNode((organization+offset)%organizationCount, nodeIndex).peer, isStandby)
			}
		}
	}
	m.RunFor(3 * time.Second)
	return m
}

func (m *mesh) getNode(organization, nodeIndex int) *node {
	return m.nodes[organization*network.NodeCount+nodeIndex]
}

func (m *mesh) start(n *node) {
	fs := n.disk.FS()
	n.loop = m.NewLoop()
	options := blockstore.Options{FS: fs, Directory: "graph", NetworkID: m.members.ID}
	if n.editStore != nil {
		n.editStore(&options)
	}
	n.store = testnetwork.Must(blockstore.Open(options))
	n.Replica = testnetwork.Must(New(Options{
		Loop:        n.loop,
		FS:          fs,
		Directory:   "membership",
		Store:       n.store,
		Roster:      m.members.Roster,
		Self:        n.peer,
		Memory:      n.memory,
		SingleEntry: m.isEntrySingle,
		Random:      m.NewRandom(),
		OnFailure:   func(err error) { m.Errorf("%s failed: %v", n.peer, err) },
	}))
	m.links.Attach(n.peer, n.Replica)
}

func (m *mesh) cutPower(n *node) {
	n.loop.Kill()
	m.links.PowerOff(n.peer)
	n.disk.PowerLoss()
}

func (m *mesh) isolate(organizations ...int) {
	isIsolated := func(peer network.Peer) bool {
		return slices.ContainsFunc(organizations, func(index int) bool { return m.members.Members[index].ID == peer.Member })
	}
	m.links.Partition(func(from, to network.Peer) bool {
		return from.Member != to.Member && (isIsolated(from) || isIsolated(to))
	})
}

// publish makes node 0 of an organization publish a range with two tips.
func (m *mesh) publish(organization, blockCount int) {
	leader := m.getNode(organization, 0)
	leader.Publish(m.chains[organization].Extend(blockCount, leader.SelectTips(2, false)...).Range)
}

// runLoad makes the organizations publish 15 blocks every 100 ms.
func (m *mesh) runLoad(duration time.Duration, organizations ...int) {
	for end := m.Elapsed() + duration; m.Elapsed() < end; {
		for _, organization := range organizations {
			m.publish(organization, 15)
			m.RunFor(100 * time.Millisecond / time.Duration(len(organizations)))
		}
	}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// expectExposed waits until the nodes have all exposed the blocks.
func (m *mesh) expectExposed(timeout time.Duration, nodes []*node, ids ...block.ID) {
	m.Helper()
	deadline := m.Elapsed() + timeout
	for _, n := range nodes {
		for _, id := range ids {
			for id.Sequence > 0 && !testnetwork.Must(n.store.Durable().Contains(id)) {
				if m.Elapsed() >= deadline {
					m.Fatalf("%s lacks %s after %v; its status is %+v", n.peer, id, timeout, n.Status())
				}
				m.RunFor(10 * time.Millisecond)
			}
		}
	}
}

func (m *mesh) expectConvergence(timeout time.Duration) {
	m.Helper()
	m.expectExposed(timeout, m.nodes, m.listHeads()...)
}

func (m *mesh) sumCounters() (sum Counters) {
	m.RunFor(time.Second)
	for _, n := range m.nodes {
		counters := n.Status().Counters
		sum.ReceivedBlocks += counters.ReceivedBlocks
		sum.CommittedBlocks += counters.CommittedBlocks
		sum.Repairs += counters.Repairs
		sum.Fetches += counters.Fetches
		sum.InvalidFrames += counters.InvalidFrames
	}
	return sum
}

// inject sends a frame from one node to the equal node index of another organization.
func (m *mesh) inject(from *node, organization int, frame []byte) {
	for _, link := range m.links.ListLinks(from.peer) {
		if link.Peer().Member == m.members.Members[organization].ID {
			link.Send(frame)
			return
		}
	}
	m.Fatalf("%s has no link to organization %d", from.peer, organization)
}

func encodeRange(signed *block.HashedRange) []byte {
	return wire.Append(nil, protocol.Current, &wire.Range{Range: signed.Range})
}
