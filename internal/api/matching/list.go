package matching

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// Filter selects the entries that meet all of its conditions. The zero value selects all.
type Filter struct {
	// Kinds hides the other entries, also from the page boundaries.
	Kinds     kindset.Set
	Proposers []block.MemberID
	States    []EntryState
}

// kindNames maps the hashes of some kinds to them. The nil map allows every kind.
type kindNames map[inbox.KindHash]string

func newKindNames(allowed kindset.Set) (names kindNames) {
	if allowed.IsLimited() {
		names = kindNames{}
	}
	for _, kind := range allowed {
		names[inbox.HashKind(kind)] = kind
	}
	return names
}

func (n kindNames) allows(hash inbox.KindHash) bool {
	_, isListed := n[hash]
	return isListed || n == nil
}

// readPage returns the selected ones of the next limit entries after getPassed, and all of those.
func (s *Service) readPage(
	ctx context.Context,
	filter *Filter,
	getPassed func(block.MemberID) uint64,
	limit int,
) (selected []OpenEntry, passed []*Entry, _ error) {
	kinds := newKindNames(filter.Kinds)
	passed = s.listAfter(kinds, func(proposer block.MemberID) uint64 {
		if s.options.Replica.IsBarred(proposer) || len(filter.Proposers) > 0 && !slices.Contains(filter.Proposers, proposer) {
			return block.MaxSequence
		}
		return getPassed(proposer)
	}, limit)
	if len(passed) == 0 {
		return nil, nil, nil
	}
	// The states then reflect every acknowledged record.
	if _, err := s.options.Chain.ListRecords(ctx, sequencer.RecordFilter{FirstSequence: block.MaxSequence}); err != nil {
		return nil, nil, err
	}
	for _, entry := range passed {
		open, err := s.classify(ctx, entry)
		if err != nil {
			return nil, nil, err
		}
		if open.State != resolved && (len(filter.States) == 0 || slices.Contains(filter.States, open.State)) {
			open.Kind = kinds[entry.Label.Kind]
			selected = append(selected, open)
		}
	}
	return selected, passed, nil
}

// Page is a part of the open entries, by proposer and sequence. It can be empty although HasMore is set.
type Page struct {
	Entries []OpenEntry
	End     Position
	HasMore bool
	// DroppedCounts has the number of each proposer's entries that this node has dropped from a full table.
	DroppedCounts map[block.MemberID]uint64
}

// List returns up to limit entries after start.
func (s *Service) List(ctx context.Context, filter *Filter, start Position, limit int) (Page, error) {
	if err := s.catchUp(ctx); err != nil {
		return Page{}, err
	}
	selected, passed, err := s.readPage(ctx, filter, start.getPassed, limit)
	if err != nil {
		return Page{}, err
	}
	page := Page{Entries: selected, End: start, HasMore: len(passed) == limit}
	if len(passed) > 0 {
		last := passed[len(passed)-1].ID
		page.End = Position{last.Creator, last.Sequence}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page.DroppedCounts = maps.Clone(s.follower.table.droppedCounts)
	return page, nil
}

// Watch returns each open entry at least once. It is not safe for concurrent use.
type Watch struct {
	service *Service
	passed  chainPositions
	// restartCount is the follower's when passed was empty.
	restartCount uint64
}

// Watch starts a watch, which the caller must close.
func (s *Service) Watch(ctx context.Context) (*Watch, error) {
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	if s.watchCount.Add(1) == 1 {
		s.watched.Notify()
	}
	return &Watch{service: s, passed: chainPositions{}}, nil
}

// Close ends the watch.
func (w *Watch) Close() { w.service.watchCount.Add(-1) }

// GetChanged returns a channel that is closed once a Read that starts after this call may have missed an entry.
func (w *Watch) GetChanged() <-chan struct{} { return w.service.added.GetChannel() }

// CheckCurrent fails if the node cannot tell that no entry has arrived.
func (w *Watch) CheckCurrent() error {
	if len(w.service.keyring.getKeys().live) == 0 {
		return errNotEnabled
	}
	if time.Since(time.Unix(0, w.service.searchedAt.Load())) > maxCatchUp+idleInterval {
		return errBehind
	}
	return nil
}

// Read returns up to limit entries that it has not returned since the last new key.
func (w *Watch) Read(ctx context.Context, filter *Filter, limit int) (_ []OpenEntry, hasMore bool, _ error) {
	s := w.service
	s.mutex.Lock()
	if w.restartCount != s.follower.restartCount {
		w.restartCount, w.passed = s.follower.restartCount, chainPositions{}
	}
	s.mutex.Unlock()
	getPassed := func(proposer block.MemberID) uint64 { return w.passed[proposer] }
	selected, passed, err := s.readPage(ctx, filter, getPassed, limit)
	for _, entry := range passed {
		w.passed[entry.ID.Creator] = entry.ID.Sequence
	}
	return selected, len(passed) == limit, err
}
