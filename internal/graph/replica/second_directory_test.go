package replica

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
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

func TestRepairOfALostSecondDirectoryWaitsWhileTheDiskIsNearlyFull(t *testing.T) {
	m := newMesh(t, 3, 1)
	n := m.getNode(0, 0)
	n.editStore = func(options *blockstore.Options) { options.ArchiveDirectory, options.SegmentBytes = "archive", 16<<10 }
	m.cutPower(n)
	m.start(n)
	for range 40 {
		m.publish(1, 200)
		m.RunFor(50 * time.Millisecond)
	}
	m.RunFor(3 * scrubInterval)
	m.cutPower(n)
	seconddirectory.MoveSealedLogs(n.disk.FS(), "graph", "archive")
	testnetwork.Must(0, n.disk.FS().RemoveAll("archive"))
	testnetwork.Must(0, n.disk.FS().MkdirAll("archive", 0o700))
	m.start(n)
	n.maintainer.Space = &diskspace.Budget{}
	n.maintainer.Space.SetMeasurement(diskspace.Measurement{AvailableBytes: blockstore.DefaultSegmentBytes})
	if count := len(n.store.Damage()); count < 10 {
		t.Fatalf("%d segments are lost, expected at least 10", count)
	}

	m.RunFor(3 * scrubInterval)
	if count := countLocalLogs(n); count > 1 {
		t.Errorf("%d logs are on the nearly full disk, expected only the active one", count)
	}
	n.maintainer.Space.SetMeasurement(diskspace.Measurement{AvailableBytes: 1 << 40})
	m.RunFor(6 * scrubInterval)
	if damage := n.store.Damage(); len(damage) > 0 {
		t.Errorf("segments %v are still damaged beside free space", damage)
	}
}

const scrubInterval = maintenance.ScrubInterval

// RunsKnownIssues also serves the external tests.
var RunsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")
