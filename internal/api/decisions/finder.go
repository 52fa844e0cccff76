package decisions

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

const (
	// maxForkedAnswers limits how often one verdict of one member is listed from its fork branches.
	maxForkedAnswers = 16
	// Each of the cache's two generations ends at maxCachedSearches, about 12 MiB, or from minCachedSearches on after
	// generationLifetime. Most decisions have closed by then, and each collection of garbage visits their searches.
	minCachedSearches, maxCachedSearches = 1 << 10, 32 << 10
	generationLifetime                   = 30 * time.Second
)

// Answer is a verdict with what the node knows of its block.
type Answer struct {
	decision.Answer
	ExposedAt time.Time
}

type foundAnswer struct {
	Answer
	references []block.ID
}

// search is what is known of one member's answers to one proposal.
type search struct {
	answers []foundAnswer
	// The search has covered the index up to end, and the member's main branch up to headSequence.
	end          refindex.Position
	headSequence uint64
	// keys are those of the member's verdicts. A call that waits repeats its search after each block.
	keys []refindex.Key
}

// searchKey has all that a search depends on, because the inbox evaluates a block under an assumed salt and rule.
type searchKey struct {
	proposal    block.Hash
	termsSalt   block.Salt
	hasNotaries bool
	member      block.MemberID
}

func newSearchKey(proposal *decision.Proposal, member block.MemberID) searchKey {
	return searchKey{proposal.ID.Hash, proposal.TermsSalt, proposal.HasNotaries(), member}
}

// finder looks verdicts up by their tags. It continues recent searches instead of repeating them, so
// following a decision costs one pass over the index files.
type finder struct {
	self   block.MemberID
	view   blockstore.View
	index  *refindex.Index
	floors floors
	loader sourceLoader
	// keyCount is the number of keys looked up so far, by which tests bound the work of a call.
	keyCount atomic.Int64

	mutex        sync.Mutex
	recent, aged map[searchKey]search
	// agedAt is when recent has started.
	agedAt time.Time
}

func (f *finder) findTags(ctx context.Context, keys []refindex.Key, since refindex.Position) (refindex.TagPage, error) {
	f.keyCount.Add(int64(len(keys)))
	return f.index.FindTags(ctx, keys, since)
}

func (f *finder) loadSearch(key searchKey) search {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if cached, isFound := f.recent[key]; isFound {
		return cached
	}
	return f.aged[key]
}

func (f *finder) storeSearch(key searchKey, result search) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isExpired := len(f.recent) >= minCachedSearches && time.Since(f.agedAt) >= generationLifetime
	if f.recent == nil || len(f.recent) >= maxCachedSearches || isExpired {
		f.recent, f.aged, f.agedAt = map[searchKey]search{}, f.recent, time.Now()
	}
	f.recent[key] = result
}

// hasLastAnswer reports whether member has one of answers after which only a fork can give another.
func hasLastAnswer(proposal *decision.Proposal, answers []foundAnswer, member block.MemberID) bool {
	return slices.ContainsFunc(answers, func(answer foundAnswer) bool {
		return answer.Block.Creator == member && !proposal.IsReversible(answer.Verdict)
	})
}

// find returns the answers on each branch of each of members, which are distinct, by block ID.
func (f *finder) find(
	ctx context.Context,
	proposal *decision.Proposal,
	members []block.MemberID,
) ([]foundAnswer, error) {
	var answers []foundAnswer
	// The searches that ended at one position continue in one query.
	outdated := map[refindex.Position]map[block.MemberID]*search{}
	for _, member := range members {
		cached := f.loadSearch(newSearchKey(proposal, member))
		headSequence := f.view.Head(member).Sequence
		if !f.view.HasForks(member) &&
			(hasLastAnswer(proposal, cached.answers, member) || cached.headSequence == headSequence) {
			answers = append(answers, cached.answers...)
			continue
		}
		cached.end = f.findStart(proposal, member, cached.end)
		if outdated[cached.end] == nil {
			outdated[cached.end] = map[block.MemberID]*search{}
		}
		outdated[cached.end][member] = &search{
			answers: slices.Clip(cached.answers), headSequence: headSequence, keys: cached.keys,
		}
	}
	for since, searches := range outdated {
		if err := f.continueSearches(ctx, proposal, searches, since); err != nil {
			return nil, err
		}
		for _, result := range searches {
			answers = append(answers, result.answers...)
		}
	}
	slices.SortFunc(answers, func(a, b foundAnswer) int { return a.Block.Compare(b.Block) })
	return answers, nil
}

func (f *finder) continueSearches(
	ctx context.Context,
	proposal *decision.Proposal,
	searches map[block.MemberID]*search,
	since refindex.Position,
) error {
	unfinished := maps.Clone(searches)
	var keyless []block.MemberID
	for member, result := range searches {
		if result.keys == nil {
			keyless = append(keyless, member)
		}
	}
	for _, key := range listTagKeys(proposal, keyless) {
		result := searches[key.GetMember()]
		result.keys = append(result.keys, key)
	}
	isAnswered := func(member block.MemberID, result *search) bool {
		return hasLastAnswer(proposal, result.answers, member) && !f.view.HasForks(member)
	}
	for page := (refindex.TagPage{End: since, HasMore: true}); page.HasMore && len(unfinished) > 0; {
		keys := make([]refindex.Key, 0, 2*len(unfinished)+1)
		for _, result := range unfinished {
			keys = append(keys, result.keys...)
		}
		var err error
		if page, err = f.findTags(ctx, keys, page.End); err != nil {
			return err
		}
		for _, source := range page.Sources {
			if result := unfinished[source.Creator]; !isAnswered(source.Creator, result) {
				result.answers, err = f.addSource(proposal, result.answers, source)
			}
			if err := cmp.Or(ctx.Err(), err); err != nil {
				return err
			}
		}
		// A call that times out leaves its pages to the next.
		for member, result := range unfinished {
			covered := search{answers: slices.Clone(result.answers), end: page.End, keys: result.keys}
			if !page.HasMore {
				covered.headSequence = result.headSequence
			}
			f.storeSearch(newSearchKey(proposal, member), covered)
		}
		maps.DeleteFunc(unfinished, isAnswered)
	}
	return nil
}

// findStart returns the position from which to search for member's verdicts on proposal. end is that of an earlier
// search, or zero.
func (f *finder) findStart(
	proposal *decision.Proposal,
	member block.MemberID,
	end refindex.Position,
) refindex.Position {
	origin := proposal.ID
	if origin.Creator == f.self {
		end = cmp.Or(end, f.floors.find(origin.Sequence))
		if head := f.view.Head(f.self); head.Sequence < origin.Sequence { // The proposal is not published yet.
			origin = head
		}
	}
	return f.index.FindStart(origin, member, end)
}

// addSource adds the verdict of source to answers, which are sorted, unless it has none or is no answer.
func (f *finder) addSource(
	proposal *decision.Proposal,
	answers []foundAnswer,
	source block.ID,
) ([]foundAnswer, error) {
	stored, err := f.loader.load(source)
	if err != nil {
		return answers, err
	}
	verdict, isFound := proposal.FindVerdict(stored.Header)
	equalCount := 0
	for _, earlier := range answers {
		if proposal.IsReversal(earlier.Verdict, verdict) {
			continue
		}
		if isLater, err := isAncestor(f.view, earlier.Block, stored.ID); isLater || err != nil {
			return answers, err
		}
		if earlier.Verdict == verdict && earlier.Block.Creator == source.Creator {
			equalCount++
		}
	}
	if isOnMainBranch := (source.Hash == block.Hash{}); isFound && (isOnMainBranch || equalCount < maxForkedAnswers) {
		answer := Answer{decision.Answer{Block: stored.ID, Verdict: verdict}, stored.ExposedAt}
		answers = append(answers, foundAnswer{answer, stored.Header.ListReferences()})
		slices.SortFunc(answers, func(a, b foundAnswer) int { return a.Block.Compare(b.Block) })
	}
	return answers, nil
}

// listTagKeys returns the keys of the verdicts that members may give.
func listTagKeys(proposal *decision.Proposal, members []block.MemberID) []refindex.Key {
	if len(members) == 0 {
		return nil
	}
	keys := make([]refindex.Key, 0, 2*len(members)+1)
	for member, tag := range proposal.IterateTags(members) {
		keys = append(keys, refindex.GetTagKey(member, &tag))
	}
	return keys
}
