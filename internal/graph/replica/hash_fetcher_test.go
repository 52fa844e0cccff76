package replica

import (
	"errors"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// newArchivingMesh returns a mesh whose first organization has archived blocks of the second, and has none of their
// hashes in memory. With isSlow every lookup exceeds the budget. hook runs before each later operation in an archive.
func newArchivingMesh(t *testing.T, isSlow bool, hook func() error) (m *mesh, archiving []*node) {
	m, isHookEnabled := newMesh(t, 3, 1), false
	archiving = m.nodes[:network.NodeCount]
	restartAll := func() {
		for _, n := range archiving {
			m.cutPower(n)
			seconddirectory.MoveSealedLogs(n.disk.FS(), "graph", "archive")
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

// newSlowArchiveMesh is newArchivingMesh for a test that fails if a loop uses the archive, or if no job does.
func newSlowArchiveMesh(t *testing.T) (m *mesh, archiving []*node) {
	var jobCount int
	var loopStacks []string
	m, archiving = newArchivingMesh(t, true, func() error {
		if stack := string(debug.Stack()); strings.Contains(stack, "(*Loop).Offload") {
			jobCount++
		} else {
			loopStacks = append(loopStacks, stack)
		}
		return nil
	})
	t.Cleanup(func() {
		if len(loopStacks) > 0 {
			t.Errorf("%d archive operations ran on a loop, expected 0. The first:\n%s", len(loopStacks), loopStacks[0])
		}
		if jobCount == 0 {
			t.Error("no job has used the archive")
		}
	})
	return m, archiving
}

func TestReferencesToArchivedBlocksReadTheArchiveOffTheLoop(t *testing.T) {
	m, archiving := newSlowArchiveMesh(t)
	m.expectArchivedReferencesExposed(archiving)
}

func TestCorruptIndexesOfArchivedSegmentsAreRebuiltOffTheLoop(t *testing.T) {
	for name, damage := range map[string]func(disk *simdisk.Disk, path string){
		"zeroed":  func(disk *simdisk.Disk, path string) { disk.ZeroRange(path, 0, 4096) },
		"deleted": (*simdisk.Disk).DeleteFile,
	} {
		t.Run(name, func(t *testing.T) {
			m, archiving := newSlowArchiveMesh(t)
			isReadable := func(n *node) bool {
				_, err := n.view.ReadRangeAt(m.chains[1].Head().Creator, 300)
				return err == nil
			}
			for _, n := range archiving {
				damage(n.disk, "graph/00000001.index")
				if isReadable(n) { // The loop meets the damage before any job does.
					t.Errorf("the loop of %s has waited for the rebuild", n.peer)
				}
			}
			m.expectArchivedReferencesExposed(archiving)
			for _, n := range archiving {
				if !m.RunUntil(time.Second, func() bool { return isReadable(n) }) {
					t.Errorf("the loop of %s cannot read the range after the rebuild", n.peer)
				}
			}
		})
	}
}

func TestGroupWaitsForTheIndexThatListsItsTarget(t *testing.T) {
	m, archiving := newSlowArchiveMesh(t)
	n, fork := archiving[0], m.chains[1].Fork(300)
	forked := fork.Extend(2, m.chains[2].Extend(1).LastID())
	m.getNode(2, 0).Publish(m.chains[2].SignRange(1, 1).Range)
	m.expectExposed(5*time.Second, archiving, m.chains[2].Head())
	m.cutOff(n)
	n.loop.Post(func() {
		// Its index leaves memory after two more segments.
		for _, signed := range []*block.HashedRange{forked, m.chains[2].Extend(1), m.chains[2].Extend(1)} {
			if err := errors.Join(n.store.AppendAndSeal([]*block.HashedRange{signed}, m.Now()), n.store.Sync()); err != nil {
				t.Error(err)
			}
		}
	})
	m.RunFor(time.Millisecond)
	for _, path := range n.disk.ListFiles() {
		if strings.HasSuffix(path, ".index") && !strings.Contains(path, "archive") {
			n.disk.ZeroRange(path, 0, 4096)
		}
	}
	group := []*block.HashedRange{m.chains[2].Extend(1, fork.IDAt(301))}
	if err := n.ingester.appendGroup(group, true, m.Now()); !errors.Is(err, causal.ErrDeferred) {
		t.Fatalf("appendGroup gives %v, expected ErrDeferred", err)
	}
	m.RunFor(time.Second)
	if err := n.ingester.appendGroup(group, true, m.Now()); err != nil {
		t.Fatalf("appendGroup gives %v after the rebuild", err)
	}
}

func TestNeighborThatLacksArchivedBlocksGetsThemWithoutAReadOnTheLoop(t *testing.T) {
	m, _ := newSlowArchiveMesh(t)
	wiped := m.nodes[2*network.NodeCount:]
	m.links.Partition(func(from, to network.Peer) bool {
		return (from.Member == m.chains[1].Head().Creator) != (to.Member == m.chains[1].Head().Creator)
	})
	for _, n := range wiped {
		m.cutPower(n)
		n.disk.Wipe()
	}
	for _, n := range wiped {
		m.start(n)
	}
	m.expectExposed(15*time.Second, wiped, m.chains[1].Head())
}

func TestForkOfArchivedBlocksIsProvedWithoutAReadOnTheLoop(t *testing.T) {
	for name, createMessage := range map[string]func(fork *testnetwork.Chain) wire.Message{
		"range": func(fork *testnetwork.Chain) wire.Message { return &wire.Range{Range: fork.SignRange(301, 310).Range} },
		"attestation": func(fork *testnetwork.Chain) wire.Message {
			return &wire.Conflict{Attestation: fork.Attest(301, 310)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, archiving := newSlowArchiveMesh(t)
			chain, sender := m.chains[1], m.getNode(2, 0)
			m.inject(sender, 0, encodeRange(chain.SignRange(1001, 1200)))
			m.inject(sender, 0, wire.Append(nil, protocol.Current, &wire.Heads{IDs: []block.ID{chain.IDAt(2100)}}))
			fork := chain.Fork(300)
			fork.Extend(10, m.chains[2].Extend(1).LastID())
			m.inject(sender, 0, wire.Append(nil, protocol.Current, createMessage(fork)))
			m.RunFor(10 * time.Second)
			if !archiving[0].IsBarred(chain.Head().Creator) {
				t.Error("the creator is not convicted")
			}
		})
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
