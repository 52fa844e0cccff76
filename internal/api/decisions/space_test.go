package decisions

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/diskspace"
)

func TestRebuildLeavesHalfOfTheReserveAndResumes(t *testing.T) {
	const decisionCount, reserveBytes = 3 * maxStepRecords, 8 << 20
	n := newWorld(t, 2).startNode()
	for range decisionCount {
		n.propose(nil)
	}
	n.receive(n.chains...)
	n.stop()
	must(t, os.RemoveAll(filepath.Join(n.directory, "decisions")))
	n.budget.SetMeasurement(diskspace.Measurement{AvailableBytes: reserveBytes, ReserveBytes: reserveBytes, IsLow: true})
	n.start()
	n.tracker.catchUpTimeout = maxLag
	n.waitUntil("the first step has taken its space", func() bool {
		_, err := n.tracker.catchUp(t.Context())
		return err == nil || !n.budget.HasRoom(diskspace.Indexes, reserveBytes/4)
	})
	if _, err := n.tracker.catchUp(t.Context()); !errors.Is(err, errNotCaughtUp) {
		t.Errorf("catchUp gave %v without space for the states, expected errNotCaughtUp", err)
	}
	info, err := os.Stat(filepath.Join(n.directory, "decisions", databaseName))
	if must(t, err); info.Size() > reserveBytes/2 {
		t.Errorf("the states take %d bytes, expected at most %d", info.Size(), reserveBytes/2)
	}
	n.waitUntil("the node is ready for other calls", func() bool { return n.DescribeWait() == "" })

	n.budget.SetMeasurement(diskspace.Measurement{AvailableBytes: 1 << 30, ReserveBytes: reserveBytes})
	n.tracker.catchUpTimeout = time.Minute
	n.waitForTracker()
	if changes, _ := n.readChanges("", 2*decisionCount); len(changes) != decisionCount {
		t.Errorf("the rebuilt states give %d changes, expected %d", len(changes), decisionCount)
	}
}
