package sequencer

import (
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

func TestDerivedStateCountsOnlyOnceItsOwnEntryIsApplied(t *testing.T) {
	for name, test := range map[string]struct {
		term                     uint64
		isHashWrong, isAgreed    bool
		isDisagreementRecognized bool
	}{
		"equal hash":                     {term: 1, isAgreed: true},
		"other hash":                     {term: 1, isHashWrong: true, isDisagreementRecognized: true},
		"other hash of a replaced entry": {term: 2, isHashWrong: true},
		"equal hash of a replaced entry": {term: 2},
	} {
		source, f := newFixture(t), newFixture(t) // Both create the same blocks.
		source.commitRecords(1)
		head := source.commitRecords(1)[0]
		if test.isHashWrong {
			head.Hash = block.Hash{1}
		}
		a := f.createComponents().agreement
		f.commitRecords(1)
		entry := raftlog.Position{Term: test.term, Index: 2}
		a.handleDerivedState(1, clusterwire.DerivedState{Entry: entry, Sequence: head.Sequence, Hash: head.Hash})
		if f.requireNoError(a.compareDerivedStates(1)); a.agreedSequence != 0 || a.siblings[1].isDifferent {
			t.Fatalf("%s: the report counts before its entry is applied", name)
		}
		f.commitRecords(1)
		f.requireNoError(a.compareDerivedStates(1))
		if (a.agreedSequence == 2) != test.isAgreed || a.siblings[1].isDifferent != test.isDisagreementRecognized {
			t.Errorf("%s: the agreed sequence is %d, and the sibling's state %+v", name, a.agreedSequence, a.siblings[1])
		}
	}
}
