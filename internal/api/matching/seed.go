package matching

import (
	"context"
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

var errNoSeed = errors.New("the search of the log has no start")

// seed is where a search without a snapshot starts: at the floor of the oldest own key, with the members' keys until there.
type seed struct {
	history     chainHistory
	keySequence uint64
	start       chainPositions
	keys        map[block.MemberID][]publishedKey
}

// seedFollower gives the follower its start. The index may have to read the archive, so the mutex stays free meanwhile.
func (s *Service) seedFollower(ctx context.Context) error {
	if err := s.seedLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.seedLock.Release(1)
	s.mutex.Lock()
	keys, isSeeded := s.follower.keys, s.follower.searched != nil
	s.mutex.Unlock()
	if isSeeded || keys == nil || len(keys.live) == 0 {
		return nil
	}
	found, err := s.findSeed(ctx, keys)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.follower.applySeed(found)
	return nil
}

func (s *Service) findSeed(ctx context.Context, own *ownKeys) (*seed, error) {
	oldest, view := &own.live[0], s.options.View
	result := &seed{own.chainHistory, oldest.record.Sequence, chainPositions{}, map[block.MemberID][]publishedKey{}}
	for member, sequence := range oldest.floor {
		result.start[member] = min(sequence, view.Head(member).Sequence)
	}
	found, err := findKeyBlocks(ctx, s.options.Index, result.start)
	if err != nil {
		return nil, err
	}
	for member, sequences := range found {
		for _, keySequence := range sequences {
			stored, err := view.ReadRangeAt(member, keySequence)
			if err != nil {
				return nil, err
			}
			for sequence, tags := range stored.RecordTagPairs() {
				if sequence == keySequence && tags[0] == inbox.KeyMarker {
					result.keys[member] = append(result.keys[member], publishedKey{sequence: sequence, public: tags[1]})
				}
			}
		}
	}
	return result, ctx.Err()
}

// applySeed ignores a seed from before a restore or the erasure of its key.
func (f *follower) applySeed(found *seed) {
	if found.history != f.history || found.keySequence != f.oldestKeySequence {
		return
	}
	for member, keys := range found.keys {
		for i := range keys {
			f.directory.addKey(member, keys[i].sequence, keys[i].public)
		}
	}
	// The next step adopts the later own keys.
	f.searched, f.keySequence, f.scanner, f.keys = found.start, found.keySequence, nil, nil
	f.restartCount++
}

// findKeyBlocks returns, for each member of limits, the sequences of its last main-branch blocks up to that limit whose
// tags may be those of a key.
func findKeyBlocks(
	ctx context.Context,
	index *refindex.Index,
	limits chainPositions,
) (map[block.MemberID][]uint64, error) {
	var keys []refindex.Key
	for member := range limits {
		keys = append(keys, refindex.GetTagKey(member, &inbox.KeyMarker))
	}
	found := map[block.MemberID][]uint64{}
	for page := (refindex.TagPage{HasMore: true}); page.HasMore; {
		var err error
		if page, err = index.FindTags(ctx, keys, page.End); err != nil {
			return nil, err
		}
		for _, source := range page.Sources {
			sequences := found[source.Creator]
			index, isKnown := slices.BinarySearch(sequences, source.Sequence)
			if source.Hash == (block.Hash{}) && source.Sequence <= limits[source.Creator] && !isKnown {
				sequences = slices.Insert(sequences, index, source.Sequence)
				found[source.Creator] = slices.Delete(sequences, 0, max(len(sequences)-proposerKeyCount, 0))
			}
		}
	}
	return found, nil
}
