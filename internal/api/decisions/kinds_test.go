package decisions

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (n *node) proposeKind(kind string) block.ID {
	result := n.Propose(n.Context(), sequencer.AppendRequest{Kind: kind, Terms: []byte("terms")}, nil, PartyNames{})
	must(n, result.Err)
	return result.ID
}

// removeStoredKinds rewrites the rows as the previous release does.
func (n *node) removeStoredKinds() {
	n.stop()
	stored := &database{fs: n.statesFS, directory: n.directory + "/decisions"}
	must(n, stored.open())
	must(n, stored.write(func(t tables) error {
		for _, sequence := range (&selection{first: 1, last: block.MaxSequence}).take(t, 1<<20) {
			earlier, revision, err := t.getRow(sequence)
			must(n, err)
			earlier.kind = nil
			t.insertRow(earlier, revision, testnetwork.Must(t.deleteRow(sequence)))
		}
		return nil
	}))
	must(n, stored.close())
	n.start()
}

func TestListsAndStreamsHideOtherKindsAlsoInRowsWithoutOne(t *testing.T) {
	n, allowed := newWorld(t, 2).startNode(), kindset.Set{"settlement"}
	var expected []block.ID
	for _, hiddenCount := range []int{1, 0, MaxReadRecords + 2, 3} {
		for range hiddenCount {
			n.proposeKind("fraud")
		}
		expected = append(expected, n.proposeKind("settlement"))
	}
	n.proposeKind("")
	n.receive(n.chains...)
	for _, hasStoredKinds := range []bool{true, false} {
		if n.waitForTracker(); !hasStoredKinds {
			n.removeStoredKinds()
		}
		var listed, streamed []block.ID
		// A page with a hidden decision would be empty.
		for request, hasMore := (ListRequest{Kinds: allowed}), true; hasMore; {
			var only block.ID
			var err error
			request.StartSequence, hasMore, err = n.List(t.Context(), request, 1, func(d *Decision) bool {
				only = d.Record
				return *d.Kind == "settlement"
			})
			must(t, err)
			listed = append(listed, only)
		}
		stream := testnetwork.Must(n.Watch(t.Context(), "", false))
		for stream.Kinds = allowed; testnetwork.Must(stream.Read(t.Context(), func(change *Change) bool {
			streamed = append(streamed, change.Decision.Record)
			return true
		})); {
		}
		if stream.Close(); !slices.Equal(listed, expected) || !slices.Equal(streamed, expected) {
			t.Errorf(
				"with stored kinds %t, the pages have %v and the stream %v, expected %v",
				hasStoredKinds,
				listed,
				streamed,
				expected,
			)
		}
	}
}

func TestStreamHasNoTermsAfterAnErasureThatItsRowsLack(t *testing.T) {
	n := newWorld(t, 2).startNode()
	erased, _ := n.proposeKind("settlement"), n.proposeKind("settlement")
	n.receive(n.chains...)
	stream := testnetwork.Must(n.Watch(t.Context(), "", false))
	defer stream.Close()
	n.own.mutex.Lock()
	n.own.markErased(erased.Sequence, 0)
	n.own.mutex.Unlock()
	var hasTerms []bool
	stream.IncludesTerms = true
	testnetwork.Must(stream.Read(t.Context(), func(change *Change) bool {
		proposal, state, err := stream.ReadTerms(t.Context(), change)
		must(t, err)
		hasTerms = append(hasTerms, state == sequencer.ContentAvailable && string(proposal.Terms) == "terms")
		return true
	}))
	if !slices.Equal(hasTerms, []bool{false, true}) {
		t.Errorf("the changes have terms: %v, expected only the second", hasTerms)
	}
}
