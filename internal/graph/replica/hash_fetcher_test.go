package replica

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/hookfs"
)

func TestReferenceToAnArchivedBlockDoesNotWaitForTheArchive(t *testing.T) {
	m, isArchiveFailing := newMesh(t, 3, 1), false
	archiving := m.nodes[:network.NodeCount]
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
			options.FS = hookfs.Wrap(options.FS, func(_ hookfs.Operation, path string) error {
				if isArchiveFailing && strings.HasPrefix(path, "archive") {
					return syscall.EIO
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
	isArchiveFailing = true
	target := m.chains[1].IDAt(300)
	if _, err := archiving[0].store.Durable().Contains(target); !errors.Is(err, blockstore.ErrArchiveUnavailable) {
		t.Fatalf("the lookup of %s gives %v, expected ErrArchiveUnavailable", target, err)
	}

	referring := m.chains[2].Extend(1, target)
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
