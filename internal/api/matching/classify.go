package matching

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/api/decisions"
)

const (
	// sweptPerAdded keeps the table within twice its open entries, and sweptPerSecond empties it afterwards.
	sweptPerAdded, sweptPerSecond = 2, 32
	sweepPageSize                 = 256
)

// EntryState says why a proposal to this member is open. The values are those of lacev1.InboxState.
type EntryState int

// The values of EntryState.
const (
	// resolved means that the member has answered or imported the proposal, that it is cancelled, or that its key is erased.
	resolved EntryState = iota
	// Unmatched means that the member takes part in no decision of the trade.
	Unmatched
	// Mismatched means that the member has proposed the trade with other terms.
	Mismatched
	// Crossed means that the member has proposed the trade with equal terms.
	Crossed
	// Duplicate means that another decision holds the trade.
	Duplicate
)

// OpenEntry is an entry with what the member's own records say of it.
type OpenEntry struct {
	*Entry
	State EntryState
	// Kind is empty unless Filter.Kinds has it.
	Kind string
	// Trade is nil unless an own record has it.
	Trade *decision.TradeLabel
	// Decision is the proposal that holds the trade at this member, or zero.
	Decision block.ID
}

// findPair returns the pair that entry is under, or nil if its key is erased.
func (s *Service) findPair(entry *Entry) *pair {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.follower.directory.findIncoming(entry.ID.Creator, entry.ID.Sequence, &entry.tags)
}

// evaluateEntry returns the decision of entry, which has a trade with reference and party. It needs no terms.
func (s *Service) evaluateEntry(
	ctx context.Context,
	entry *Entry,
	key *pair,
	reference decision.TradeReference,
	party block.MemberID,
) (*decisions.Decision, error) {
	return s.options.Decisions.Evaluate(ctx, &decision.Proposal{
		ID: entry.ID, TermsSalt: key.DeriveTermsSalt(&entry.tags, reference),
		Rule: &decision.Rule{Parties: []block.MemberID{party}, RequiredApprovals: 1},
	})
}

func isBound(bindings []decisions.TradeBinding, id block.ID) bool {
	return slices.ContainsFunc(bindings, func(binding decisions.TradeBinding) bool {
		return binding.Proposal != nil && binding.Proposal.ID == id
	})
}

// classify reads the own records that this node has applied, and removes entry if it is resolved. That state is final.
func (s *Service) classify(ctx context.Context, entry *Entry) (result OpenEntry, err error) {
	if result, err = s.evaluateState(ctx, entry); err == nil && result.State == resolved {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.follower.table.remove(entry)
		s.follower.hasChanged = true
	}
	return result, err
}

func (s *Service) evaluateState(ctx context.Context, entry *Entry) (result OpenEntry, _ error) {
	self, key := s.options.Self, s.findPair(entry)
	if result.Entry = entry; key == nil {
		return result, nil
	}
	bindings, err := s.options.Decisions.ReadTradeBindings(ctx, entry.getTradeID(), true)
	if err != nil || len(bindings) == 0 {
		result.State = Unmatched
		return result, err
	}
	// After an erasure nothing tells the answered proposal from a duplicate, and the trade gets no further decision.
	last := &bindings[len(bindings)-1]
	if last.Proposal == nil || isBound(bindings, entry.ID) {
		return result, nil
	}
	result.Trade = last.Proposal.Trade
	incoming, err := s.evaluateEntry(ctx, entry, key, result.Trade.Reference, self)
	if err != nil || incoming.ReleasesTrade(self) {
		return result, err
	}
	current, _, err := s.options.Decisions.EvaluateBinding(ctx, last)
	if err != nil || current.ReleasesTrade(self) {
		result.State = Unmatched
		return result, err
	}
	rule := last.Proposal.Rule
	own := &inbox.Trade{
		TradeLabel: *result.Trade,
		Terms:      last.Proposal.Terms,
		Deadline:   rule.Deadline,
		Notaries:   rule.Notaries,
	}
	switch result.Decision = current.ID; {
	case current.ID.Creator != self || current.Closing != nil:
		result.State = Duplicate
	case key.Open(entry.ID, entry.commitment, &entry.tags, own) == nil:
		result.State = Mismatched
	default:
		result.State = Crossed
	}
	return result, nil
}

// sweeper is the progress of the passes over the table.
type sweeper struct {
	position   Position
	addedCount uint64
	sweptAt    time.Time
}

// sweep removes the entries that calls at any node have resolved.
func (s *Service) sweep(ctx context.Context, progress *sweeper) error {
	s.mutex.Lock()
	remaining := sweptPerAdded * int(s.follower.addedCount-progress.addedCount)
	if time.Since(progress.sweptAt) >= time.Second {
		remaining, progress.sweptAt = remaining+sweptPerSecond, time.Now()
	}
	remaining, progress.addedCount = min(remaining, s.follower.table.entryCount), s.follower.addedCount
	s.mutex.Unlock()
	for remaining > 0 {
		entries := s.listAfter(nil, progress.position.getPassed, min(remaining, sweepPageSize))
		if len(entries) == 0 {
			remaining, progress.position = remaining-1, Position{}
		}
		for _, entry := range entries {
			if _, err := s.classify(ctx, entry); err != nil {
				return err
			}
			remaining, progress.position = remaining-1, Position{entry.ID.Creator, entry.ID.Sequence}
		}
	}
	return nil
}

func (s *Service) listAfter(kinds kindNames, getPassed func(block.MemberID) uint64, limit int) []*Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.follower.table.listAfter(kinds, getPassed, limit)
}
