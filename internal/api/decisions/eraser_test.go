package decisions

import (
	"sync/atomic"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// countingSequencer calls onRead before each read of rows' records, as the sweep makes them.
type countingSequencer struct {
	Sequencer
	onRead func()
}

func (s countingSequencer) ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error)) {
	if len(filter.Sequences) == MaxReadRecords && !filter.IncludesContent {
		s.onRead()
	}
	s.Sequencer.ListRecords(filter, done)
}

func TestSweepOfABarredMemberGivesWayToACallAndThenContinues(t *testing.T) {
	const pageCount = 4
	n := newWorld(t, 2).startNode()
	var last block.ID
	for range pageCount * MaxReadRecords {
		last = n.propose(nil).Block
	}
	n.receive(n.chains...)
	n.waitForTracker()
	n.Service.stop() // The test runs the eraser itself.
	n.worker.Wait()
	n.convict(0)
	n.own.markErased(last.Sequence, 0)
	// A call arrives during each page.
	var readCount atomic.Int64
	n.chain.Sequencer = countingSequencer{n.own, func() {
		readCount.Add(1)
		n.tracker.requestCount.Add(1)
	}}
	for checkCount := int64(1); checkCount <= pageCount; checkCount++ {
		must(t, n.tracker.eraser.removeErased(t.Context(), n.tracker.current))
		if count := readCount.Load(); count != checkCount {
			t.Fatalf("%d checks have read %d pages of rows, expected one each", checkCount, count)
		}
	}
	must(t, n.database.view(func(stored tables) error {
		if !stored.hasNotice(Erased, last.Sequence) {
			t.Error("the checks have not found the erasure")
		}
		return nil
	}))
}

func TestStepReadsTheRecordsOfManyErasuresTogether(t *testing.T) {
	for _, erasureCount := range []int{10, 100} {
		n := newWorld(t, 2).startNode()
		n.waitForTracker()
		n.Service.stop() // The test reads the records itself.
		n.worker.Wait()
		for range erasureCount {
			n.own.erase(n.propose(nil).Block)
		}
		next, _, err := n.tracker.startBatch()
		must(t, err)
		n.own.readCount = 0
		_, err = next.readRecords(t.Context(), 1)
		if must(t, err); n.own.readCount > erasureCount/3 || len(next.erased) < erasureCount {
			t.Errorf("%d reads find %d of %d erased records, expected a few reads per page",
				n.own.readCount, len(next.erased), erasureCount)
		}
	}
}
