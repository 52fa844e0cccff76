package replica

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func countLocalLogs(n *node) (count int) {
	for _, path := range n.disk.ListFiles() {
		if strings.HasSuffix(path, ".log") && !strings.Contains(path, "archive") {
			count++
		}
	}
	return count
}

func TestRepairOfALostArchiveWaitsForItWhileTheDiskIsNearlyFull(t *testing.T) {
	m := newMesh(t, 3, 1)
	n, isArchiveBehind := m.getNode(0, 0), false
	n.editStore = func(options *blockstore.Options) {
		options.ArchiveDirectory, options.SegmentBytes = "archive", 16<<10
		options.FS = hookfs.Wrap(options.FS, func(operation hookfs.Operation, path string) error {
			if isArchiveBehind && operation == hookfs.Write && strings.HasPrefix(path, "archive/") {
				return os.ErrDeadlineExceeded
			}
			return nil
		})
	}
	m.cutPower(n)
	m.start(n)
	for range 40 {
		m.publish(1, 200)
		m.RunFor(50 * time.Millisecond)
	}
	m.RunFor(3 * scrubInterval)
	testnetwork.Must(0, durable.SyncDirectory(n.disk.FS(), "graph")) // No moved log returns.
	m.cutPower(n)
	testnetwork.Must(0, n.disk.FS().RemoveAll("archive"))
	testnetwork.Must(0, n.disk.FS().MkdirAll("archive", 0o700))
	isArchiveBehind = true
	m.start(n)
	n.maintainer.Space = &diskspace.Budget{}
	n.maintainer.Space.SetMeasurement(diskspace.Measurement{AvailableBytes: blockstore.DefaultSegmentBytes})
	if count := len(n.store.Damage()); count < 10 {
		t.Fatalf("%d segments are lost, expected at least 10", count)
	}

	m.RunFor(3 * scrubInterval)
	if count := countLocalLogs(n); count > 2 {
		t.Errorf("%d logs are on the nearly full disk, expected the active one and one repaired one", count)
	}
	isArchiveBehind = false
	m.RunFor(6 * scrubInterval)
	if damage, count := n.store.Damage(), countLocalLogs(n); len(damage) > 0 || count != 1 {
		t.Errorf("segments %v are still damaged and %d logs are local, expected none and 1", damage, count)
	}
}

func TestMoverKeepsUpWithTheLogOnlyWhileTheDiskIsNearlyFull(t *testing.T) {
	m := newMesh(t, 3, 1)
	short, roomy := m.getNode(0, 0), m.getNode(0, 1)
	for n, availableBytes := range map[*node]int64{short: blockstore.DefaultSegmentBytes, roomy: 1 << 40} {
		n.editStore = func(options *blockstore.Options) { options.ArchiveDirectory, options.SegmentBytes = "archive", 16<<10 }
		m.cutPower(n)
		m.start(n)
		n.maintainer.Space = &diskspace.Budget{}
		n.maintainer.Space.SetMeasurement(diskspace.Measurement{AvailableBytes: availableBytes})
		// A catch-up overloads the node, and leaves its indexes behind.
		n.maintainer.IsOverloaded = func() bool { return true }
		n.store.Durable().NewArchiveHold()
	}
	m.RunFor(time.Second)
	for range 40 {
		m.publish(1, 200)
		m.RunFor(50 * time.Millisecond)
	}
	m.expectExposed(time.Second, []*node{short, roomy}, m.chains[1].Head())
	m.RunFor(2 * heartbeatInterval)
	if shortCount, roomyCount := countLocalLogs(short), countLocalLogs(roomy); shortCount > 1 || roomyCount < 10 {
		t.Errorf("%d logs are on the nearly full disk and %d on the other, expected at most 1 and at least 10",
			shortCount, roomyCount)
	}
}

// A replaced machine has its successor's archive directory, and no sibling counts it.
func TestMoverChangesTheArchiveOnlyWhileASiblingCountsTheNode(t *testing.T) {
	m := newMesh(t, 3, 1)
	n := m.getNode(0, 0)
	n.editStore = func(options *blockstore.Options) { options.ArchiveDirectory, options.SegmentBytes = "archive", 16<<10 }
	m.cutPower(n)
	m.start(n)
	n.SetExcludedSiblings(0b110, [3]uint64{})
	for range 20 {
		m.publish(1, 200)
		m.RunFor(50 * time.Millisecond)
	}
	hasArchivedFile := func() bool {
		return slices.ContainsFunc(n.disk.ListFiles(), func(path string) bool { return strings.Contains(path, "archive/") })
	}
	if m.RunFor(3 * scrubInterval); hasArchivedFile() {
		t.Fatal("a node that no sibling counts has written to the archive")
	}
	n.SetExcludedSiblings(0b100, [3]uint64{})
	if m.RunFor(2 * scrubInterval); !hasArchivedFile() {
		t.Error("the archive is still empty, although a sibling counts the node")
	}
}

const scrubInterval = maintenance.ScrubInterval

// RunsKnownIssues also serves the external tests.
var RunsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

// runFullNode runs a full node that no sibling counts, and whose archive has another store's file at existingPath.
func runFullNode(t *testing.T, existingPath string) *node {
	m := newMesh(t, 3, 1)
	n := m.getNode(0, 0)
	n.editStore = func(options *blockstore.Options) { options.ArchiveDirectory, options.SegmentBytes = "archive", 16<<10 }
	m.cutPower(n)
	m.start(n)
	n.SetExcludedSiblings(0b110, [3]uint64{})
	for range 20 {
		m.publish(1, 200)
		m.RunFor(50 * time.Millisecond)
	}
	testnetwork.Must(0, durable.ReplaceFile(n.disk.FS(), existingPath, []byte("successor")))
	n.maintainer.Space = &diskspace.Budget{}
	n.maintainer.Space.SetMeasurement(diskspace.Measurement{IsLow: true})
	m.RunFor(3 * scrubInterval)
	return n
}

func TestFullNodeThatNoSiblingCountsMovesSegmentsButReplacesNone(t *testing.T) {
	const successorsPath = "archive/00000003.log"
	n := runFullNode(t, successorsPath)
	if _, err := n.disk.FS().Stat("archive/00000002.log"); err != nil {
		t.Errorf("the node has freed no space: %v", err)
	}
	if data := testnetwork.Must(durable.ReadFile(n.disk.FS(), successorsPath)); string(data) != "successor" {
		t.Errorf("the node has replaced %s", successorsPath)
	}
}
