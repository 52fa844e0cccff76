package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

var lightLoad = Load{BatchesPerSecond: 10, ReferenceRate: 0.1}

// startScenario returns a simulation whose started organizations are ready. It
// is fully connected unless config has a Degree or Edges.
func startScenario(t *testing.T, config Config) *Simulation {
	t.Helper()
	config.Seed, config.Log = *firstSeed, getLog()
	if config.Degree == 0 && config.Edges == nil {
		config.Degree = config.OrganizationCount
	}
	s := New(t, config)
	s.WaitUntilReady()
	return s
}

func selectSize(quick, full int) int {
	if *isFullSize {
		return full
	}
	return quick
}

// appendAndWait appends count records and waits for their acknowledgment.
func (o *Organization) appendAndWait(count int) []*Record {
	records := o.AppendMany(count)
	o.simulation.WaitForAcknowledgment(records...)
	return records
}

// observeMessages calls observe with each message between organizations.
func (s *Simulation) observeMessages(observe func(from, to *Node, message wire.Message)) {
	s.ObserveFrame = s.decodeFrames(observe)
}

func (s *Simulation) decodeFrames(observe func(from, to *Node, message wire.Message)) func(*Node, *Node, []byte) {
	return func(from, to *Node, frame []byte) {
		for len(frame) > 0 {
			message, rest, err := wire.Decode(frame, protocol.Current)
			s.check(from, err)
			observe(from, to, message)
			frame = rest
		}
	}
}

// countReceivedBlocks returns the blocks of creator that the node's process has received, with repeats.
func (n *Node) countReceivedBlocks(creator *Organization) int {
	for _, count := range n.Core().Replica.Status().Creators {
		if count.ID == creator.ID {
			return int(count.ReceivedBlocks)
		}
	}
	return 0
}

func (n *Node) countReceivedBytes() int { return int(n.simulation.mesh.GetReceived(n.peer).ByteCount) }

// signChain signs the first blockCount blocks of an organization that does not run.
func (o *Organization) signChain(blockCount int) (ranges []block.Range, head block.ID) {
	return o.GetIdentity().SignBranch(
		adversary.Branch{Parent: block.ID{Creator: o.ID, Hash: o.simulation.keys.ID}, BlockCount: blockCount},
	)
}

// loadRanges stops the organization's nodes and adds ranges to their stores.
func (o *Organization) loadRanges(ranges []block.Range) {
	for _, node := range o.Nodes {
		node.loadRanges(ranges)
	}
}

func (n *Node) loadRanges(ranges []block.Range) {
	s := n.simulation
	n.Kill()
	store, err := blockstore.Open(
		blockstore.Options{
			FS:           n.Disk.FS(),
			Directory:    dataDirectory + datadir.Graph,
			NetworkID:    s.keys.ID,
			SegmentBytes: s.config.SegmentBytes,
		},
	)
	s.check(n, err)
	for _, signed := range ranges {
		hashed, err := block.HashRange(signed)
		s.check(n, err)
		s.check(n, store.Append([]*block.HashedRange{hashed}, scheduler.Epoch))
		s.check(n, store.Flush())
	}
	s.check(n, store.Close())
}

// waitForExposure requires every node of the organizations to expose a block within SyncTimeout.
func (s *Simulation) waitForExposure(id block.ID, organizations ...*Organization) {
	s.WaitUntil(SyncTimeout, "the exposure of "+id.String(), func() error {
		for _, organization := range organizations {
			for _, node := range organization.Nodes {
				if !node.IsExposing(id) {
					return nodeError{node}
				}
			}
		}
		return nil
	})
}

// waitForProof requires every honest node to convict offender within SyncTimeout.
func (s *Simulation) waitForProof(offender *Organization) {
	s.WaitUntil(SyncTimeout, "the conviction of "+offender.String(), func() error {
		for _, node := range s.ListHonestNodes() {
			isAgainstOffender := func(proof *block.EquivocationProof) bool { return proof.Offender() == offender.ID }
			if !slices.ContainsFunc(node.Core().Replica.Evidence(), isAgainstOffender) {
				return nodeError{node}
			}
		}
		return nil
	})
}

type nodeError struct{ node *Node }

func (e nodeError) Error() string { return "not at " + e.node.String() }

// measureVisibility returns the simulated time from an append until every honest node exposes it.
func (o *Organization) measureVisibility() time.Duration {
	s := o.simulation
	start, record, nodes := s.Clock.Elapsed(), o.AppendMany(1)[0], s.ListHonestNodes()
	isVisible := s.Clock.RunUntil(SyncTimeout, func() bool {
		for len(nodes) > 0 && record.IsAcknowledged() && nodes[0].IsExposing(record.ID) {
			nodes = nodes[1:]
		}
		return len(nodes) == 0
	})
	if !isVisible {
		s.failf("P3: %v does not expose block %v within %v\n%s", nodes[0], record.ID, SyncTimeout, s.describeNodes())
	}
	return s.Clock.Elapsed() - start
}

func expectAtMost[T ~int | ~int64 | ~uint64 | ~float64](t *testing.T, name string, actual, limit T) {
	t.Helper()
	t.Logf("%s: %v", name, actual)
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

// getHead returns the organization's own head at its first node.
func (o *Organization) getHead() block.ID { return o.Nodes[0].Core().Store.Committed().Head(o.ID) }
