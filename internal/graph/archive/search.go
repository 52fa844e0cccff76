package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
)

const (
	// searchedSegmentCount segments are searched at once. The matches of most keys are in the first few after the start.
	searchedSegmentCount = 8
	// A page of a search ends with the stripe that reaches maxSearchBytes of tiles, or the group that reaches
	// maxMatchCount.
	maxSearchBytes, maxMatchCount = 8 << 20, 16 << 10
)

// Match is a block that has a key.
type Match struct {
	// Entry holds the block. The caller must not modify it.
	Entry    *Entry
	Sequence uint64
}

// ComputeID hashes the block's range once for all its matches.
func (m Match) ComputeID() (block.ID, error) {
	hashed, err := m.Entry.hashRange()
	if err != nil {
		return block.ID{}, err
	}
	hash, _ := hashed.HashAt(m.Sequence)
	return block.ID{Creator: m.Entry.Creator, Sequence: m.Sequence, Hash: hash}, nil
}

// search is the arguments of FindKeys.
type search struct {
	Reader
	keys map[Key]struct{}
	// fingerprints is sorted.
	fingerprints []uint64
	from         Position
	lastSerial   uint32
}

// FindKeys returns the first blocks that have one of keys, from the group at from to the end of the segment at
// lastSerial. They are whole groups' matches, by position, and each follows its ancestors. next continues the search,
// and is 0 at the end. Only then can there be no match. The number of requests is logarithmic in the archive's size.
func (r Reader) FindKeys(
	ctx context.Context,
	keys []Key,
	from Position,
	lastSerial uint32,
) (matches []Match, next Position, err error) {
	s := search{Reader: r, keys: map[Key]struct{}{}, from: from, lastSerial: lastSerial}
	hasher := newKeyHasher(r.indexSeed)
	for _, key := range keys {
		s.keys[key], s.fingerprints = struct{}{}, append(s.fingerprints, hasher.computeFingerprint(key))
	}
	slices.Sort(s.fingerprints)
	var serials []uint32
	// A segment takes fewer requests than a key does in the merged runs.
	for serial := from.GetSerial(); serial > 0 && serial <= lastSerial && len(serials) < max(len(keys), searchedSegmentCount); serial++ {
		serials = append(serials, serial)
	}
	for isComplete := false; len(matches) == 0; {
		serials = slices.DeleteFunc(serials, func(serial uint32) bool { return serial < s.from.GetSerial() })
		switch {
		case ctx.Err() != nil:
			err = ctx.Err()
		case len(serials) > 0:
			matches, err = s.searchSegments(serials[:min(len(serials), searchedSegmentCount)])
		case isComplete || s.from.GetSerial() > lastSerial:
			return nil, 0, nil
		default:
			serials, err = s.findSerials(ctx)
			isComplete = true
		}
		if err != nil {
			return nil, 0, err
		}
	}
	if s.from.GetSerial() > lastSerial {
		return matches, 0, nil
	}
	return matches, s.from, nil
}

// probe is the fingerprints to look up in one shard.
type probe struct {
	shardID
	fingerprints []uint64
}

// appendProbes adds the stored shards that hold the postings of p, unless its run is outside the search.
func (s *search) appendProbes(dst []probe, p probe) []probe {
	if first := p.getFirstSerial(); first > s.lastSerial || first+getRunLength(p.level) <= s.from.GetSerial() {
		return dst
	}
	if p.getWriter() <= s.SegmentCount {
		return append(dst, p)
	}
	return s.appendSourceProbes(dst, p)
}

func (s *search) appendSourceProbes(dst []probe, p probe) []probe {
	for _, source := range p.listSources() {
		dst = s.appendProbes(dst, probe{source, p.fingerprints})
	}
	return dst
}

// findSerials returns, sorted, the segments that may have one of the keys.
func (s *search) findSerials(ctx context.Context) ([]uint32, error) {
	var probes []probe
	for run := range (s.lastSerial-1)/getRunLength(maxLevel) + 1 {
		for i, fingerprint := range s.fingerprints {
			id := shardID{level: maxLevel, run: run}
			id.index = uint32(fingerprint >> id.getWidthBits())
			probes = s.appendProbes(probes, probe{id, s.fingerprints[i : i+1]})
		}
	}
	var mu sync.Mutex
	serials := map[uint32]bool{}
	for len(probes) > 0 {
		round := joinProbes(probes)
		probes = nil
		err := s.archive.runEach(len(round), func(i int) error {
			found, err := s.findPostings(round[i].shardID, round[i].fingerprints)
			mu.Lock()
			defer mu.Unlock()
			switch first := round[i].getFirstSerial(); {
			case err != nil && !isShardLacking(err):
				return err
			case round[i].level == 0:
				serials[first] = serials[first] || err != nil || len(found) > 0
			case err != nil:
				probes = s.appendSourceProbes(probes, round[i])
			default:
				for _, next := range found {
					serials[first+next.getValue()] = true
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(serials, func(serial uint32, isFound bool) bool { return !isFound || serial > s.lastSerial })
	return slices.Sorted(maps.Keys(serials)), nil
}

// joinProbes returns one probe per shard.
func joinProbes(probes []probe) (joined []probe) {
	slices.SortFunc(probes, func(a, b probe) int {
		return cmp.Or(cmp.Compare(a.getWriter(), b.getWriter()), cmp.Compare(a.level, b.level),
			cmp.Compare(a.fingerprints[0], b.fingerprints[0]))
	})
	for _, next := range probes {
		if len(joined) == 0 || joined[len(joined)-1].shardID != next.shardID {
			joined = append(joined, probe{shardID: next.shardID})
		}
		last := &joined[len(joined)-1]
		last.fingerprints = append(last.fingerprints, next.fingerprints...)
	}
	return joined
}

// candidates is the tiles of one stripe that may have one of the keys.
type candidates struct {
	manifest *Manifest
	tiles    []*Tile
	end      Position
}

// findCandidates returns all tiles of a segment whose run is damaged.
func (s *search) findCandidates(serial uint32) (byStripe []candidates, _ error) {
	found, err := s.findPostings(getStoredShard(serial, 0), s.fingerprints)
	selectsAll := isShardLacking(err)
	if !selectsAll && (err != nil || len(found) == 0) {
		return nil, err
	}
	manifest, err := s.LoadManifest(serial)
	if err != nil {
		return nil, err
	}
	isFound := map[uint32]bool{}
	for _, next := range found {
		isFound[next.getValue()] = true
	}
	tileCount := uint32(0)
	for index, stripe := range manifest.Stripes {
		tiles := selectTiles(manifest.Stripes[index:][:1], func(*Tile) bool {
			tileCount++
			return selectsAll || isFound[tileCount-1]
		})
		if len(tiles) > 0 && stripe.End > s.from {
			byStripe = append(byStripe, candidates{manifest, tiles, stripe.End})
		}
	}
	return byStripe, nil
}

// searchSegments returns the first matches in serials, and advances from.
func (s *search) searchSegments(serials []uint32) (matches []Match, _ error) {
	bySegment := make([][]candidates, len(serials))
	if err := s.archive.runEach(len(serials), func(i int) (err error) {
		bySegment[i], err = s.findCandidates(serials[i])
		return err
	}); err != nil {
		return nil, err
	}
	stripes, end, byteCount := slices.Concat(bySegment...), GetPosition(serials[len(serials)-1]+1, 0), 0
	for index, stripe := range stripes {
		for _, tile := range stripe.tiles {
			byteCount += tile.length
		}
		if byteCount >= maxSearchBytes {
			stripes, end = stripes[:index+1], stripe.end
			break
		}
	}
	byStripe := make([][]Entry, len(stripes))
	if err := s.archive.runEach(len(stripes), func(i int) (err error) {
		byStripe[i], err = s.readSortedEntries(stripes[i].manifest, stripes[i].tiles, true)
		return err
	}); err != nil {
		return nil, err
	}
	for _, entries := range byStripe {
		for i := range entries {
			entry := &entries[i]
			if len(matches) >= maxMatchCount && matches[len(matches)-1].Entry.Position < entry.Position {
				s.from = entry.Position
				return matches, nil
			}
			if entry.Position >= s.from {
				matches = s.appendMatches(matches, entry)
			}
		}
	}
	s.from = end
	return matches, nil
}

func (s *search) appendMatches(dst []Match, entry *Entry) []Match {
	start := len(dst)
	s.archive.visitKeys(&entry.Range, func(sequence uint64, key Key) {
		if _, isSearched := s.keys[key]; isSearched {
			dst = append(dst, Match{entry, sequence})
		}
	})
	return dst[:start+len(slices.Compact(dst[start:]))]
}
