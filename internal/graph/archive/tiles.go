package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

const (
	// maxReadBytes is two stripes, which a sequential reader holds in memory.
	maxReadBytes = 9 << 20
	// A lookup reads its whole stripe if denseMissCount of the last recentMissCount misses were in it.
	denseMissCount, recentMissCount = 3, 8
	// cachedEntryBytes is the memory of an entry besides its bodies.
	cachedEntryBytes = 400
)

// getCacheKey includes what a tile's entries take from the manifest.
func getCacheKey(manifest *Manifest, tile *Tile) block.Hash {
	return sha256.Sum256(fmt.Appendf(slices.Clip(tile.hash[:]), "%d %d", manifest.Serial, tile.Number))
}

// readTiles returns the entries of each of tiles, which are in the manifest's order. Nearby tiles share a request, and
// without usesCache its memory.
func (r Reader) readTiles(manifest *Manifest, tiles []*Tile, usesCache bool) ([][]Entry, error) {
	entries := make([][]Entry, len(tiles))
	var missing []extent
	var missingIndexes []int
	for index, tile := range tiles {
		if usesCache {
			entries[index], _ = r.archive.findCached(getCacheKey(manifest, tile)).([]Entry)
		}
		if entries[index] == nil {
			missing, missingIndexes = append(missing, tile.extent), append(missingIndexes, index)
		}
	}
	if r.IsCacheOnly && len(missing) > 0 {
		return nil, ErrNotCached
	}
	return entries, r.archive.readExtents(manifest.Upload, tilesSuffix, missing, func(i int, data []byte) error {
		if usesCache {
			data = bytes.Clone(data)
		}
		tile := tiles[missingIndexes[i]]
		decoded, err := appendEntries(nil, manifest.Serial, tile, data)
		if entries[missingIndexes[i]] = decoded; usesCache && err == nil {
			r.archive.addCached(getCacheKey(manifest, tile), decoded, len(data)+len(decoded)*cachedEntryBytes)
		}
		return err
	})
}

func selectTiles(stripes []Stripe, isSelected func(*Tile) bool) (tiles []*Tile) {
	for _, stripe := range stripes {
		for i := range stripe.Tiles {
			if isSelected(&stripe.Tiles[i]) {
				tiles = append(tiles, &stripe.Tiles[i])
			}
		}
	}
	return tiles
}

// SelectAll is the argument of ReadStripes for whole stripes.
func SelectAll(*Tile) bool { return true }

// CountBytes returns the size of the stripe's selected tiles.
func (s *Stripe) CountBytes(isSelected func(*Tile) bool) (byteCount int) {
	for _, tile := range selectTiles([]Stripe{*s}, isSelected) {
		byteCount += tile.length
	}
	return byteCount
}

// CutStripes returns the first of stripes that one read should take. It returns at least one.
func CutStripes(stripes []Stripe, isSelected func(*Tile) bool) []Stripe {
	byteCount := 0
	for index := range stripes {
		if byteCount += stripes[index].CountBytes(isSelected); byteCount > maxReadBytes && index > 0 {
			return stripes[:index]
		}
	}
	return stripes
}

// ReadStripes returns the entries of the selected tiles in consecutive stripes of manifest. They are sorted by
// position, and each follows its parent. The caller must not modify their slices.
func (r Reader) ReadStripes(manifest *Manifest, stripes []Stripe, isSelected func(*Tile) bool) ([]Entry, error) {
	return r.readSortedEntries(manifest, selectTiles(stripes, isSelected), r.IsRepetitive)
}

func (r Reader) readSortedEntries(manifest *Manifest, tiles []*Tile, usesCache bool) ([]Entry, error) {
	byTile, err := r.readTiles(manifest, tiles, usesCache)
	if err != nil {
		return nil, err
	}
	entries := slices.Concat(byTile...)
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	return entries, nil
}

// ReadIntactEntries returns the entries of all tiles that are not damaged.
func (r Reader) ReadIntactEntries(manifest *Manifest) (entries []Entry, _ error) {
	for _, stripe := range manifest.Stripes {
		start := stripe.Tiles[0].offset
		data, err := r.archive.readBytes(manifest.Upload, tilesSuffix, start, stripe.CountBytes(SelectAll))
		for i := 0; i < len(stripe.Tiles) && err == nil; i++ {
			tile := &stripe.Tiles[i]
			if content := data[tile.offset-start:][:tile.length]; sha256.Sum256(content) == tile.hash {
				entries, err = appendEntries(entries, manifest.Serial, tile, content)
			}
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return entries, nil
}

// lookUpTile returns the entries of the tile that holds the block at sequence, through the cache.
func (r Reader) lookUpTile(manifest *Manifest, tile *Tile, stripeIndex int, sequence uint64) ([]Entry, error) {
	if entries, isCached := r.archive.findCached(getCacheKey(manifest, tile)).([]Entry); isCached {
		return entries, nil
	}
	tiles := []*Tile{tile}
	switch {
	case !r.IsRepetitive:
	case sequence == tile.First: // The caller probably follows the branch.
		tiles = selectTiles(manifest.Stripes[stripeIndex:], func(later *Tile) bool {
			return later.BranchKey == tile.BranchKey && later.First >= tile.First
		})
		tiles = tiles[:min(len(tiles), maxConcurrentCount)]
	case r.archive.recordMiss(manifest.Stripes[stripeIndex].End):
		tiles = selectTiles(manifest.Stripes[stripeIndex:][:1], SelectAll)
	}
	entries, err := r.readTiles(manifest, tiles, true)
	if errors.Is(err, ErrDamaged) && len(tiles) > 1 {
		tiles = []*Tile{tile}
		entries, err = r.readTiles(manifest, tiles, true)
	}
	if err != nil {
		return nil, err
	}
	return entries[slices.Index(tiles, tile)], nil
}

// recordMiss reports whether lookups are dense in the stripe that ends at a position.
func (a *Archive) recordMiss(stripeEnd Position) (isDense bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	count := 0
	copy(a.recentMisses[1:], a.recentMisses[:])
	a.recentMisses[0] = stripeEnd
	for _, end := range a.recentMisses {
		if end == stripeEnd {
			count++
		}
	}
	return count >= denseMissCount
}

// Prefetch caches the tiles of main-branch blocks, with concurrent requests. The heads of an old frontier are in few
// stripes, and take about one request each. It ignores the hashes of ids. Unless it is nil, use gets the IDs of each
// segment while the cache still has their tiles. Its calls can overlap.
func (r Reader) Prefetch(ids []block.ID, use func([]block.ID)) error {
	bySerial := map[uint32][]block.ID{}
	for _, id := range ids {
		serial, err := r.FindMainSerial(id.Creator, id.Sequence)
		if err != nil {
			return err
		}
		bySerial[serial] = append(bySerial[serial], id)
	}
	serials := slices.Sorted(maps.Keys(bySerial))
	return r.archive.runEach(len(serials), func(index int) error {
		manifest, err := r.LoadManifest(serials[index])
		if err != nil {
			return err
		}
		var tiles []*Tile
		for _, id := range bySerial[serials[index]] {
			if tile, _ := manifest.findTile(BranchKey{id.Creator, MainBranch}, id.Sequence); tile != nil {
				tiles = append(tiles, tile)
			}
		}
		slices.SortFunc(tiles, func(a, b *Tile) int { return a.offset - b.offset })
		if _, err = r.readTiles(manifest, slices.Compact(tiles), true); err == nil && use != nil {
			use(bySerial[serials[index]])
		}
		return err
	})
}
