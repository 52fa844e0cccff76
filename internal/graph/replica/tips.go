package replica

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// tipBlocksPerSecond, twice the consortium's peak, limits how fast tips
// advance. A member that ingested someone's backlog quickly and pointed to its
// end would stall its own blocks at every member that is still fetching it.
// The limit of all creators together grows with the mesh's rate, up to
// maxTipBlocksPerSecond; tips would otherwise fall behind for good.
const tipBlocksPerSecond, maxTipBlocksPerSecond = 90_000, 900_000

// tipSelectionTimeout is how long a selected tip may take to appear in an own block. After that it is selected
// again: its proposal or its leader may have failed.
const tipSelectionTimeout = 3 * time.Second

type tipCreator struct {
	id block.MemberID
	// eligible is the highest sequence that may be a tip, and selected the last that was.
	eligible, selected uint64
	selectedAt         time.Time
	// witnessed is the highest sequence that an own block points to.
	witnessed uint64
	// lastRecord is at least the last block that has a record and is no stamp, or has a barred member's new block in its past.
	lastRecord uint64
	// head is the durable one, as of the selector's version.
	head        uint64
	isAdvancing bool
}

// tipSelector picks tips in a round-robin order that each node shuffles for
// itself: members that all pick alike spread a block into every ancestry ten
// times more slowly. It is safe for concurrent use.
type tipSelector struct {
	mutex  sync.Mutex
	random *rand.Rand
	order  []*tipCreator
	// advancing has the creators whose head is beyond their eligible.
	advancing  []*tipCreator
	version    blockstore.Version
	creators   map[block.MemberID]*tipCreator
	barred     barredHeads
	position   int
	advancedAt time.Time
}

func newTipSelector(random *rand.Rand, now time.Time) *tipSelector {
	return &tipSelector{random: random, advancedAt: now}
}

// setCreators sets the other members in good standing.
func (s *tipSelector) setCreators(ids []block.MemberID, durable blockstore.View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.creators
	s.advancing = nil
	s.order, s.creators = nil, map[block.MemberID]*tipCreator{}
	for _, id := range ids {
		creator := previous[id]
		if creator == nil {
			head := durable.Head(id).Sequence
			creator = &tipCreator{id: id, eligible: head, lastRecord: head}
		}
		if creator.isAdvancing {
			s.advancing = append(s.advancing, creator)
		}
		s.order, s.creators[id] = append(s.order, creator), creator
	}
	s.random.Shuffle(len(s.order), func(i, j int) { s.order[i], s.order[j] = s.order[j], s.order[i] })
}

func (s *tipSelector) setBarred(rules barredTipRules) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.barred.barredTipRules, s.barred.digest = rules, block.Hash{}
}

func (s *tipSelector) countWithheldHeads() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.barred.withheldCount
}

// countFrontierHeads returns the size of the frontier when the barred members' blocks last changed.
func (s *tipSelector) countFrontierHeads() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.barred.frontierHeadCount
}

func (s *tipSelector) recordGroup(group []*block.HashedRange, self block.MemberID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, signed := range group {
		// A notary appends a stamp each minute, for which a quiet network needs no witness and no further stamp.
		if creator := s.creators[signed.Creator]; creator != nil && signed.HasOrdinaryRecord() {
			creator.lastRecord = max(creator.lastRecord, signed.LastRecordSequence)
		}
		if signed.Creator != self {
			continue
		}
		for _, pointer := range signed.Pointers() {
			s.barred.recordOwnPointer(pointer.ID)
			if creator := s.creators[pointer.ID.Creator]; creator != nil && pointer.Kind == block.PointerTip {
				creator.witnessed = max(creator.witnessed, pointer.ID.Sequence)
			}
		}
	}
}

// advance shares the blocks allowed since its last call among the creators:
// those with few new blocks get all of them, and the others equal parts.
func (s *tipSelector) advance(
	durable blockstore.View,
	getLimit func(block.MemberID) uint64,
	meshBlocksPerSecond float64,
	now time.Time,
) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seconds := min(now.Sub(s.advancedAt), heartbeatInterval).Seconds()
	creatorBudget := uint64(seconds * tipBlocksPerSecond)
	budget := uint64(seconds * min(max(2*meshBlocksPerSecond, tipBlocksPerSecond), maxTipBlocksPerSecond))
	s.advancedAt = now
	for _, head := range s.barred.scan(durable, now) {
		if creator := s.creators[head.Creator]; creator != nil {
			creator.lastRecord = max(creator.lastRecord, head.Sequence)
		}
	}
	var changedHeads block.Frontier
	changedHeads, s.version = durable.AppendChangedMainHeads(nil, s.version)
	for _, head := range changedHeads {
		if creator := s.creators[head.Creator]; creator != nil {
			if !creator.isAdvancing {
				s.advancing = append(s.advancing, creator)
			}
			creator.head, creator.isAdvancing = head.Sequence, true
		}
	}
	type lag struct {
		creator    *tipCreator
		blockCount uint64
	}
	var lags []lag
	for _, creator := range s.advancing {
		if head := min(creator.head, getLimit(creator.id)); head > creator.eligible {
			lags = append(lags, lag{creator, head - creator.eligible})
		}
	}
	slices.SortFunc(lags, func(a, b lag) int { return cmp.Compare(a.blockCount, b.blockCount) })
	for index, next := range lags {
		share := min(next.blockCount, creatorBudget, budget/uint64(len(lags)-index))
		next.creator.eligible += share
		budget -= share
	}
	s.advancing = slices.DeleteFunc(s.advancing, func(creator *tipCreator) bool {
		creator.isAdvancing = creator.head > creator.eligible
		return !creator.isAdvancing
	})
}

func (r *Replica) getTipLimit(creator block.MemberID) uint64 {
	released, _ := r.oldPointers.GetLimits(creator)
	return min(r.quotas.GetTipLimit(creator), released)
}

// SelectTips returns up to limit blocks of other members that have a second holder,
// each later than that member's last tip. With recordsOnly it skips members whose new
// blocks are all empty, so that witnessing stops when the network is quiet.
func (r *Replica) SelectTips(limit int, recordsOnly bool) []block.ID {
	now := r.options.Loop.Now()
	tips := r.tips.selectBarredHeads(limit, now)
	for _, tip := range r.tips.selectSequences(limit-len(tips), recordsOnly, r.GetConfirmedSequence, now) {
		var err error
		if tip.Hash, err = r.options.Store.Durable().WithArchiveBudget().HashAt(tip.Creator, tip.Sequence); err == nil {
			tips = append(tips, tip)
		}
	}
	return tips
}

func (s *tipSelector) selectBarredHeads(limit int, now time.Time) []block.ID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.barred.selectTips(limit, now)
}

func (s *tipSelector) selectSequences(
	limit int,
	recordsOnly bool,
	getConfirmedSequence func(block.MemberID) uint64,
	now time.Time,
) (tips []block.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for count := 0; count < len(s.order) && len(tips) < limit; count++ {
		s.position = (s.position + 1) % len(s.order)
		creator := s.order[s.position]
		if creator.witnessed > creator.selected || now.Sub(creator.selectedAt) > tipSelectionTimeout {
			creator.selected = creator.witnessed
		}
		if creator.eligible <= creator.selected || recordsOnly && creator.lastRecord <= creator.selected {
			continue
		}
		if sequence := min(creator.eligible, getConfirmedSequence(creator.id)); sequence > creator.selected {
			creator.selected, creator.selectedAt = sequence, now
			tips = append(tips, block.ID{Creator: creator.id, Sequence: sequence})
		}
	}
	return tips
}
