package matching

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/graph/blockorder"
)

const (
	// maxDeadlineBytes of terms are hashed in about half a second. They cover 14 days of deadlines for terms of 16 KiB.
	maxDeadlineBytes = 320 << 20
	// maxNotaryLead is by how many minutes the notaries' clocks may be ahead of the node's.
	maxNotaryLead = 120
)

// lostProposals caches the own proposals whose records a restore may have lost. The counterparty can have approved
// one, and then refuses any other of that trade.
type lostProposals struct {
	mutex sync.Mutex
	// keys are those with which the searches were made.
	keys     *ownKeys
	searches map[block.MemberID]*lostSearch
}

// lostSearch is the progress of the search for the lost proposals to one counterparty.
type lostSearch struct {
	nextSequence uint64
	candidates   map[inbox.LabelHash][]candidate
}

// checkLostBlocksHeld fails while the graph lacks own blocks without a record, since only their tags tell their trades.
func (s *Service) checkLostBlocksHeld() error {
	if last := s.keyring.getKeys().lastLostSequence; s.options.View.Head(s.options.Self).Sequence < last {
		return connect.Errorf(connect.CodeUnavailable,
			"the node's graph lacks own blocks up to sequence %d, which may hold the trade", last)
	}
	return nil
}

// listLostProposals returns the own proposals of a trade from the first lost block under a live key to the last.
func (s *Service) listLostProposals(
	ctx context.Context,
	counterparty block.MemberID,
	label inbox.LabelHash,
) ([]candidate, error) {
	keys, lost := s.keyring.getKeys(), &s.lost
	if !keys.hasLostUnderLiveKey() {
		return nil, nil
	}
	lost.mutex.Lock()
	defer lost.mutex.Unlock()
	if lost.keys != keys {
		lost.keys, lost.searches = keys, map[block.MemberID]*lostSearch{}
	}
	search := lost.searches[counterparty]
	if search == nil {
		around, err := s.options.Chain.ListLostAround(ctx, keys.live[0].record.Sequence)
		if err != nil || len(around) == 0 {
			return nil, err
		}
		search = &lostSearch{around[len(around)-1].Sequence, map[inbox.LabelHash][]candidate{}}
		lost.searches[counterparty] = search
	}
	if search.nextSequence <= keys.lastLostSequence {
		pairs := s.listOutgoing(counterparty, maxPublishedKeys)
		for search.nextSequence <= keys.lastLostSequence {
			if err := s.searchOwnRange(ctx, search, pairs); err != nil {
				return nil, err
			}
		}
	}
	return search.candidates[label], nil
}

func (s *Service) searchOwnRange(ctx context.Context, search *lostSearch, pairs []pair) error {
	yield.ToPoller()
	stored, err := s.options.View.ReadRangeAt(s.options.Self, search.nextSequence)
	if err != nil {
		return err
	}
	hashed, err := blockorder.NewRange(s.options.View, stored.Range, stored.Times)
	if err != nil {
		return err
	}
	var probe inbox.Probe
	for sequence, tags := range stored.RecordTagPairs() {
		if key := selectAddressed(pairs, probe.Load((*inbox.Tags)(&tags))); key != nil && sequence >= search.nextSequence {
			entry := newEntry(hashed, sequence, key)
			search.candidates[entry.Label] = append(search.candidates[entry.Label], candidate{entry, key})
		}
	}
	search.nextSequence = stored.Last() + 1
	return ctx.Err()
}

// openLost opens a proposal in whose decision the member has taken part by a lost record. The trade can have expired, and have a
// later deadline by now, so it also tries the minutes in which the proposal's key can have been live, within maxDeadlineBytes.
// See journal/bugs/1015-lost-approval-holds-an-expired-trade.md.
func (p *planner) openLost(ctx context.Context, lost *candidate) *block.Disclosure {
	disclosure, tried := lost.open(p.trade), *p.trade
	if len(tried.Notaries) == 0 {
		return disclosure
	}
	next := min(block.GetMinute(time.Now())+maxNotaryLead, block.GetMinute(tried.Deadline))
	remainingCount := min(
		int(2*p.options.RotationInterval/time.Minute)+maxNotaryLead+1,
		maxDeadlineBytes/(len(tried.Terms)+1),
	)
	for ; disclosure == nil && remainingCount > 0 && next > 0 && ctx.Err() == nil; remainingCount, next = remainingCount-1, next-1 {
		yield.ToPoller()
		tried.Deadline = next.GetStart()
		disclosure = lost.open(&tried)
	}
	return disclosure
}

func (s *Service) listOutgoing(party block.MemberID, keyCount int) []pair {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.follower.directory.listOutgoing(party, keyCount)
}
