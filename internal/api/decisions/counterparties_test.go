package decisions

import (
	"cmp"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// hookedSequencer calls afterList within each ListRecords, which fails with its error.
type hookedSequencer struct {
	Sequencer
	afterList func(sequencer.RecordFilter) error
}

func (s hookedSequencer) ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error)) {
	s.Sequencer.ListRecords(filter, func(page sequencer.RecordPage, err error) {
		done(page, cmp.Or(err, s.afterList(filter)))
	})
}

// steppedStream is a stream of a node whose steps the test runs.
type steppedStream struct {
	*node
	stream *Stream
	kinds  []ChangeKind
}

func newSteppedStream(n *node) *steppedStream {
	s := &steppedStream{node: n, stream: testnetwork.Must(n.Watch(n.Context(), "", false))}
	n.Cleanup(s.stream.Close)
	n.stopTracker()
	return s
}

func (s *steppedStream) runStepAndRead() {
	testnetwork.Must(s.tracker.runStep(s.Context()))
	for hasMore := true; hasMore; {
		hasMore = testnetwork.Must(s.stream.Read(s.Context(), func(change *Change) bool {
			s.kinds = append(s.kinds, change.Kind)
			return true
		}))
	}
}

func TestStreamDeliversAFirstBlockThatArrivesWhileAStepReadsRecords(t *testing.T) {
	w := newWorld(t, 2)
	s := newSteppedStream(w.startNode())
	first := s.propose(w.newRule(1, 1))
	s.receive(w.chains[0])
	s.runStepAndRead()

	s.propose(w.newRule(1, 1))
	s.receive(w.chains[0])
	answer(w.chains[1], first, block.VerdictApprove)
	s.chain.Sequencer = hookedSequencer{w.own, func(sequencer.RecordFilter) error {
		s.receive(w.chains[1])
		return nil
	}}
	s.runStepAndRead()
	s.runStepAndRead()
	if expected := []ChangeKind{Added, Added, Answered}; !slices.Equal(s.kinds, expected) {
		t.Errorf("changes have the kinds %v, expected %v", s.kinds, expected)
	}
}

func TestStreamFollowsACounterpartyWhoseFirstStepHasFailed(t *testing.T) {
	w := newWorld(t, 2)
	s := newSteppedStream(w.startNode())
	proposal := s.propose(w.newRule(1, 1))
	answer(w.chains[1], proposal, block.VerdictApprove)
	s.receive(w.chains[1])
	s.runStepAndRead()

	for range 40 { // The step then needs a second page.
		s.propose(nil)
	}
	s.receive(w.chains[0])
	s.chain.Sequencer = hookedSequencer{w.own, func(filter sequencer.RecordFilter) error {
		if filter.FirstSequence > 1 {
			return sequencer.ErrUnavailable
		}
		return nil
	}}
	if _, err := s.tracker.runStep(t.Context()); err == nil {
		t.Fatal("step succeeds without the second page of records")
	}
	s.chain.Sequencer = w.own
	s.runStepAndRead()
	if !slices.Contains(s.kinds, Answered) {
		t.Errorf("changes have the kinds %v, expected the approval among them", s.kinds)
	}
}
