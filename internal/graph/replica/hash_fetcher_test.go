package replica

import (
	"errors"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/hookfs"
)

// newArchivingMesh returns a mesh whose first organization has archived blocks of the second, and has none of their
// hashes in memory. With isSlow every lookup exceeds the budget. hook runs before each later operation in an archive.
func newArchivingMesh(t *testing.T, isSlow bool, hook func() error) (m *mesh, archiving []*node) {
	m, isHookEnabled := newMesh(t, 3, 1), false
	archiving = m.nodes[:network.NodeCount]
	restartAll := func() {
		for _, n := range archiving {
			m.cutPower(n)
			m.start(n)
			m.RunFor(5 * time.Second)
		}
	}
	for _, n := range archiving {
		n.editStore = func(options *blockstore.Options) {
			options.ArchiveDirectory, options.SegmentBytes = "archive", 256<<10
			options.RunArchiveLookup = func(lookup func()) bool {
				if isSlow {
					n.loop.Offload(lookup, nil)
				} else {
					lookup()
				}
				return !isSlow
			}
			options.FS = hookfs.Wrap(options.FS, func(_ hookfs.Operation, path string) error {
				if isHookEnabled && strings.HasPrefix(path, "archive") {
					return hook()
				}
				return nil
			})
		}
	}
	restartAll()
	for range 80 {
		m.publish(1, 200)
		m.RunFor(50 * time.Millisecond)
	}
	m.RunFor(3 * scrubInterval)
	restartAll() // drops the hashes in memory
	isHookEnabled = true
	return m, archiving
}

// expectArchivedReferencesExposed publishes references to archived blocks, live and as a backlog.
func (m *mesh) expectArchivedReferencesExposed(archiving []*node) {
	referring := m.chains[2].Extend(1, m.chains[1].IDAt(300))
	m.getNode(2, 0).Publish(referring.Range)
	m.expectExposed(5*time.Second, archiving, referring.LastID())

	// A backlog arrives in packs.
	m.links.Partition(func(from, to network.Peer) bool {
		return (from.Member == archiving[0].peer.Member) != (to.Member == archiving[0].peer.Member)
	})
	for index := range uint64(3 * maxHashFetchCount) {
		m.getNode(2, 0).Publish(m.chains[2].Extend(1, m.chains[1].IDAt(2300+300*index)).Range)
	}
	for range 100 {
		m.publish(2, 200)
		m.RunFor(50 * time.Millisecond)
	}
	m.links.Heal()
	m.expectExposed(15*time.Second, archiving, m.chains[2].Head())
}

func TestReferencesToArchivedBlocksReadTheArchiveOffTheLoop(t *testing.T) {
	var jobCount int
	var loopStacks []string
	m, archiving := newArchivingMesh(t, true, func() error {
		if stack := string(debug.Stack()); strings.Contains(stack, "(*Loop).Offload") {
			jobCount++
		} else {
			loopStacks = append(loopStacks, stack)
		}
		return nil
	})
	m.expectArchivedReferencesExposed(archiving)
	if len(loopStacks) > 0 {
		t.Errorf("%d archive operations ran on a loop, expected 0. The first:\n%s", len(loopStacks), loopStacks[0])
	}
	if jobCount == 0 {
		t.Error("no job has used the archive")
	}
}

func TestReferenceToAnArchivedBlockDoesNotWaitForTheArchive(t *testing.T) {
	m, archiving := newArchivingMesh(t, false, func() error { return syscall.EIO })
	target := m.chains[1].IDAt(300)
	if _, err := archiving[0].store.Durable().Contains(target); !errors.Is(err, blockstore.ErrArchiveUnavailable) {
		t.Fatalf("the lookup of %s gives %v, expected ErrArchiveUnavailable", target, err)
	}
	m.expectArchivedReferencesExposed(archiving)

	store, other := archiving[0].store, m.members.Members[1].NewChain()
	gap, err := store.FindHashGap(target.Creator, 900)
	if err != nil {
		t.Fatal(err)
	}
	other.Extend(1, m.chains[2].Head())
	for other.Head().Sequence+100 < gap.Last.Sequence {
		other.Extend(100)
	}
	forked := []block.Range{other.Extend(100).Range}
	if _, _, err := store.FillHashGap(gap, forked); !errors.Is(err, blockstore.ErrRepairMismatch) {
		t.Errorf("a range of another branch gives %v, expected ErrRepairMismatch", err)
	}
}

func TestReferencesIntoOneArchivedSpanCostAboutOneWalk(t *testing.T) {
	m, archiving := newArchivingMesh(t, false, func() error { return syscall.EIO })
	first, spanBytes := archiving[0], 256<<10
	var targets []block.ID
	for index := range uint64(16) {
		targets = append(targets, m.chains[1].IDAt(300+400*index))
	}
	receivedBefore := m.links.GetReceived(first.peer).ByteCount
	referring := m.chains[2].Extend(1, targets...)
	m.getNode(2, 0).Publish(referring.Range)
	m.expectExposed(5*time.Second, archiving, referring.LastID())
	if received := int(m.links.GetReceived(first.peer).ByteCount - receivedBefore); received > 3*spanBytes {
		t.Errorf("the node has received %d bytes for a span of %d, expected at most three times that", received, spanBytes)
	}
}
