package archive

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

const (
	// MaxPrefetchCount blocks in different segments, with their manifests, fit the cache.
	MaxPrefetchCount = 64
	// maxTileGapBytes of other tiles are read between two needed ones, which takes less time than a request.
	maxTileGapBytes = 256 << 10
)

// Prefetch caches the tiles of main-branch blocks, with concurrent requests. The heads of an old frontier are in few
// stripes, and take about one request each. It ignores the hashes of ids.
func (r Reader) Prefetch(ids []block.ID) error {
	bySerial := map[uint32][]block.ID{}
	for _, id := range ids {
		serial, err := r.FindMainSerial(id.Creator, id.Sequence)
		if err != nil {
			return err
		}
		bySerial[serial] = append(bySerial[serial], id)
	}
	serials := slices.Sorted(maps.Keys(bySerial))
	batches := make([][]tileBatch, len(serials))
	err := r.archive.runEach(len(serials), func(index int) (err error) {
		batches[index], err = r.listUncachedTiles(serials[index], bySerial[serials[index]])
		return err
	})
	if err != nil {
		return err
	}
	all := slices.Concat(batches...)
	return r.archive.runEach(len(all), func(index int) error {
		_, err := r.cacheTiles(all[index].manifest, all[index].tiles...)
		return err
	})
}

// tileBatch is nearby tiles of one stripe, in order.
type tileBatch struct {
	manifest *Manifest
	tiles    []*Tile
}

func (r Reader) listUncachedTiles(serial uint32, ids []block.ID) (batches []tileBatch, _ error) {
	manifest, err := r.LoadManifest(serial)
	if err != nil {
		return nil, err
	}
	byStripe := make([][]*Tile, len(manifest.Stripes))
	for _, id := range ids {
		tile, index := manifest.findTile(BranchKey{id.Creator, MainBranch}, id.Sequence)
		if tile != nil && r.archive.findCached(getCacheKey(manifest, tile)) == nil {
			byStripe[index] = append(byStripe[index], tile)
		}
	}
	for _, tiles := range byStripe {
		slices.SortFunc(tiles, func(a, b *Tile) int { return a.offset - b.offset })
		tiles = slices.Compact(tiles)
		for index, tile := range tiles {
			if index == 0 || tile.offset-tiles[index-1].offset > maxTileGapBytes {
				batches = append(batches, tileBatch{manifest: manifest})
			}
			last := &batches[len(batches)-1]
			last.tiles = append(last.tiles, tile)
		}
	}
	return batches, nil
}
