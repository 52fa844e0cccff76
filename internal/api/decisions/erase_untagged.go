package decisions

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// maxSearchedAnswers bounds the pairs of a record and a member in one query, which holds the index's mutex.
	maxSearchedAnswers = 32 << 10
	// searchLifetime is how long an interrupted search waits for the retry of its request.
	searchLifetime = time.Minute
)

// CheckUnanswered is CheckErasable for the records with terms that were made with Append. Nothing marks one as
// disclosed, so it searches for the answers of all members. If it fails, a call with the same ids continues the search.
func (s *Service) CheckUnanswered(ctx context.Context, ids []block.ID, awaitAnswers func() error) error {
	if readStanding(s.replica).isBarred(s.self) {
		return nil
	}
	var remaining selection
	err := s.chain.visitRecords(ctx, listSequences(ids), false, func(candidate *record) error {
		if len(candidate.Tags) == 0 && candidate.TermsBytes > 0 && candidate.State == sequencer.ContentAvailable &&
			slices.Contains(ids, candidate.ID) {
			remaining.listed = append(remaining.listed, candidate.ID.Sequence)
		}
		return nil
	})
	if err != nil || remaining.isEmpty() {
		return err
	}
	if err := awaitAnswers(); err != nil {
		return err
	}
	request := sha256.Sum256(encodeIntegers(nil, remaining.listed...))
	remaining.removeBefore(s.searches.take(request))
	err = s.searchAnswers(ctx, &remaining)
	if !remaining.isEmpty() && (ctx.Err() != nil || isTransient(err)) {
		s.searches.save(request, remaining.listed[0])
	}
	return err
}

// searchAnswers removes the records that may be erased from remaining, and fails at any other.
func (s *Service) searchAnswers(ctx context.Context, remaining *selection) error {
	var others []block.MemberID
	for _, member := range s.replica.Roster().Members() {
		if member.ID != s.self {
			others = append(others, member.ID)
		}
	}
	for !remaining.isEmpty() {
		recordCount := min(len(remaining.listed), max(maxSearchedAnswers/(len(others)+1), 1))
		records, next, err := s.chain.readNext(ctx, &selection{listed: remaining.listed[:recordCount]}, true)
		var lookups []lookup
		for _, candidate := range records {
			disclosure := &block.Disclosure{Block: candidate.ID, Terms: &candidate.Record.Terms}
			// Nobody can answer terms that do not open.
			if proposal, err := decision.OpenProposal(disclosure); err == nil && candidate.State == sequencer.ContentAvailable {
				lookups = append(lookups, newLookup(&row{proposal: proposal}, others...))
			}
		}
		if err == nil {
			err = s.finder.runLookups(ctx, lookups)
		}
		for i := 0; i < len(lookups) && err == nil; i++ {
			if searched := lookups[i].row; len(searched.answers) > 0 {
				remaining.removeBefore(searched.proposal.ID.Sequence)
				err = s.checkClosed(ctx, searched.proposal, searched.proposal.ID, func() error { return nil })
			}
		}
		if err != nil {
			return err
		}
		remaining.removeBefore(next)
	}
	return nil
}

// interruptedSearches has the progress of the calls of CheckUnanswered that have timed out. An answer that arrives
// after a first attempt is concurrent with the request. It is safe for concurrent use.
type interruptedSearches struct {
	mutex     sync.Mutex
	byRequest map[block.Hash]interruptedSearch
}

type interruptedSearch struct {
	nextSequence uint64
	savedAt      time.Time
}

func (s *interruptedSearches) save(request block.Hash, nextSequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byRequest == nil {
		s.byRequest = map[block.Hash]interruptedSearch{}
	}
	s.byRequest[request] = interruptedSearch{nextSequence, time.Now()}
}

// take removes the progress of request, and returns its next sequence or 0.
func (s *interruptedSearches) take(request block.Hash) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.byRequest, func(_ block.Hash, saved interruptedSearch) bool {
		return time.Since(saved.savedAt) > searchLifetime
	})
	defer delete(s.byRequest, request)
	return s.byRequest[request].nextSequence
}
