package decisions

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// recordLoader reads the own records that the changes of one Read need, a page at a time.
type recordLoader struct {
	// upcoming has the sequences that may be needed, in the order in which they would be.
	upcoming []uint64
	loaded   map[uint64]*record
}

// needsRecords reports whether the stream may read the own chain for a change.
func (w *Stream) needsRecords() bool { return w.IncludesTerms || w.Kinds.IsLimited() }

func (w *Stream) planRecords(rows []*row) {
	for i := 0; i < len(rows) && w.needsRecords(); i++ {
		if rows[i].proposal != nil && w.IncludesTerms {
			w.records.upcoming = append(w.records.upcoming, rows[i].record.Sequence)
		}
		w.records.upcoming = append(w.records.upcoming, listSequences(rows[i].erased)...)
	}
}

// loadRecord returns a record of w.records.upcoming. It reflects every erasure that was acknowledged before the Read.
func (w *Stream) loadRecord(ctx context.Context, sequence uint64) (*record, error) {
	loader := &w.records
	if loader.loaded[sequence] == nil {
		loader.upcoming = loader.upcoming[slices.Index(loader.upcoming, sequence):]
		selected := selection{listed: slices.Clone(loader.upcoming[:min(len(loader.upcoming), MaxReadRecords)])}
		slices.Sort(selected.listed)
		// The earlier ones of those are erased, so they cannot fill the page.
		records, _, err := w.service.chain.readNext(ctx, &selected, w.IncludesTerms)
		if err != nil {
			return nil, err
		}
		loader.loaded = make(map[uint64]*record, len(records))
		for _, loaded := range records {
			loader.loaded[loaded.ID.Sequence] = loaded
		}
	}
	if loader.loaded[sequence] == nil {
		return nil, errNotCaughtUp
	}
	return loader.loaded[sequence], nil
}

// deliverIfAllowed reports whether the stream has passed change. A lost record has no kind, so it is never hidden.
func (w *Stream) deliverIfAllowed(ctx context.Context, change *Change, deliver func(*Change) bool) (bool, error) {
	if change.Kind == Erased && w.needsRecords() {
		erased, err := w.loadRecord(ctx, change.Decision.Record.Sequence)
		if err != nil || erased.IsHiddenFrom(w.Kinds) {
			return err == nil, err
		}
		if erased.State.HasMetadata() {
			change.Decision.Kind = new(erased.Metadata.Kind)
		}
	}
	return deliver(change), nil
}

// ReadTerms returns the proposal, with its terms, of the change that Read is delivering. It is nil unless the state
// of its record is sequencer.ContentAvailable.
func (w *Stream) ReadTerms(ctx context.Context, change *Change) (*decision.Proposal, sequencer.ContentState, error) {
	kept, err := w.loadRecord(ctx, change.Decision.Record.Sequence)
	if err != nil {
		return nil, 0, err
	}
	return kept.getKeptProposal(), kept.State, nil
}
