package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/testgraph"
)

const archivedBlockCount = 1000

// newMeshWithHangingArchive returns a mesh whose node 0 of member 0 has the first archivedBlockCount blocks of member 1
// only in its archive. Neither that nor a neighbor supplies their hashes until resume.
func newMeshWithHangingArchive(t *testing.T) (m *mesh, reader *node, resume func()) {
	m = newMesh(t, 4, 2)
	shared, reader := testgraph.NewArchive(m.members.Roster), m.getNode(0, 0)
	reader.editStore = func(options *blockstore.Options) { options.SegmentBytes, options.Archive = 8<<10, shared.Open() }
	m.cutPower(reader)
	m.start(reader)
	m.RunFor(3 * time.Second)
	for range 12 {
		m.publish(1, 250)
		m.RunFor(100 * time.Millisecond)
	}
	m.RunFor(2 * time.Second)
	for shared.AddSegment(reader.store) {
		shared.RaiseFloor(reader.store, 100)
	}
	m.cutPower(reader)
	m.startWithoutHashFetches(reader)
	m.RunFor(3 * time.Second)
	if !reader.store.Committed().IsUnread(m.chains[1].IDAt(archivedBlockCount)) {
		t.Fatalf("block %d is not only in the archive", archivedBlockCount)
	}
	shared.Objects.SetHook(func(faultystore.Operation, string) error { return errors.New("the store is away") })
	return m, reader, func() { shared.Objects.SetHook(nil) }
}

func (m *mesh) startWithoutHashFetches(n *node) {
	m.start(n)
	n.store.OnMissingHash(func(block.MemberID, uint64) {})
}

// publishOldPointers adds a range to the chain of member 2 in which each block points to an archived one.
func (m *mesh) publishOldPointers(blockCount int) {
	for range blockCount {
		m.chains[2].Append(m.chains[1].IDAt(1 + m.chains[2].Head().Sequence%archivedBlockCount))
	}
	m.getNode(2, 0).Publish(m.chains[2].Publish().Range)
}

func TestOldPointerInAPackDelaysOnlyItsDependents(t *testing.T) {
	t.Parallel()
	m, reader, resume := newMeshWithHangingArchive(t)
	m.cutPower(reader)
	m.publishOldPointers(1)
	m.RunFor(time.Second)
	m.getNode(3, 0).Publish(m.chains[3].Extend(1, m.chains[2].Head()).Range)
	for range 3 * routing.MaxLiveGapPerCreator / 250 {
		m.getNode(1, 0).Publish(m.chains[1].Extend(250).Range)
		m.RunFor(10 * time.Millisecond)
	}
	m.startWithoutHashFetches(reader)
	m.expectExposed(3*time.Second, []*node{reader}, m.chains[1].Head())
	for _, chain := range m.chains[2:] {
		if head := reader.store.Committed().Head(chain.Head().Creator); head.Sequence > 0 {
			t.Errorf("block %s is stored although its past is unchecked", head)
		}
	}
	resume()
	m.expectConvergence(2 * time.Second)
}

func TestLongFloodOfOldPointersCausesNoBacklog(t *testing.T) {
	t.Parallel()
	const rangeBlockCount = 250
	m, reader, resume := newMeshWithHangingArchive(t)
	fetchCount := reader.fetcher.FetchCount
	for range 3 * routing.MaxLiveGapPerCreator / rangeBlockCount {
		m.publishOldPointers(rangeBlockCount)
		m.getNode(3, 0).Publish(m.chains[3].Extend(1).Range)
		m.expectExposed(300*time.Millisecond, []*node{reader}, m.chains[3].Head())
		if m.RunFor(100 * time.Millisecond); reader.table.Backlog.HasBacklog() {
			t.Fatalf("the node has a backlog at block %d of the flood", m.chains[2].Head().Sequence)
		}
	}
	if fetchCount = reader.fetcher.FetchCount - fetchCount; fetchCount > 0 || reader.gate.PendingBytes() == 0 {
		t.Errorf("the node has started %d fetches and has %d pending bytes, expected 0 and some",
			fetchCount, reader.gate.PendingBytes())
	}
	resume()
	m.expectConvergence(3 * time.Second)
}

func TestFetchWaitsForTheArchivedTargetOfABarredMember(t *testing.T) {
	t.Parallel()
	m, reader, resume := newMeshWithHangingArchive(t)
	fork := m.chains[2].Fork(0)
	m.isolate(0)
	m.publishOldPointers(1)
	m.RunFor(time.Second)
	m.getNode(3, 0).Publish(m.chains[3].Extend(1, m.chains[2].Head()).Range)
	m.RunFor(time.Second)
	m.inject(m.getNode(2, 0), 3, encodeRange(fork.Extend(1)))
	m.RunFor(time.Second)
	m.links.Heal()
	m.RunFor(5 * time.Second)
	if _, isFetching := reader.fetcher.FindActiveSource(); !isFetching ||
		!slices.Contains(reader.barred.members, m.chains[2].Head().Creator) {
		t.Fatalf("the node has barred %v, and is fetching: %t", reader.barred.members, isFetching)
	}
	resume()
	m.expectExposed(700*time.Millisecond, []*node{reader}, m.chains[3].Head())
}
