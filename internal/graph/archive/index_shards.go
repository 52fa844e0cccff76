package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/internal/base/yield"
)

// storedIndex is the index object of one upload.
type storedIndex struct {
	Upload
	*indexDirectory
	pagesOffset int
}

// loadIndex reads the directory of the segment at serial.
func (r Reader) loadIndex(serial uint32, usesCache bool) (storedIndex, error) {
	const memoryFactor = 2
	_, located, err := r.listPath(serial)
	if err != nil {
		return storedIndex{}, err
	}
	loaded := storedIndex{Upload: located.part.Upload, pagesOffset: located.index.length}
	if cached, isCached := r.archive.findCached(located.index.hash).(*indexDirectory); isCached && usesCache {
		loaded.indexDirectory = cached
		return loaded, nil
	}
	loaded.indexDirectory = &indexDirectory{}
	err = r.archive.readExtents(loaded.Upload, indexSuffix, []extent{located.index}, func(_ int, data []byte) error {
		return decode(data, loaded.code)
	})
	if err == nil {
		r.archive.addCached(located.index.hash, loaded.indexDirectory, memoryFactor*located.index.length)
	}
	return loaded, err
}

// readPages returns the content of pages, which are in order.
func (r Reader) readPages(index storedIndex, pages []extent, usesCache bool) ([][]byte, error) {
	contents := make([][]byte, len(pages))
	var missing []extent
	var missingIndexes []int
	for i, page := range pages {
		if usesCache {
			contents[i], _ = r.archive.findCached(page.hash).([]byte)
		}
		if page.offset += index.pagesOffset; contents[i] == nil && page.length > 0 {
			missing, missingIndexes = append(missing, page), append(missingIndexes, i)
		}
	}
	return contents, r.archive.readExtents(index.Upload, indexSuffix, missing, func(i int, data []byte) error {
		if usesCache {
			data = slices.Clone(data)
			r.archive.addCached(missing[i].hash, data, len(data))
		}
		contents[missingIndexes[i]] = data
		return nil
	})
}

// scrubIndex checks the hashes of a segment's index, past the cache.
func (r Reader) scrubIndex(serial uint32) error {
	index, err := r.loadIndex(serial, false)
	if err == nil {
		_, err = r.readPages(index, slices.Concat(index.levels...), false)
	}
	return err
}

var errShardAbsent = errors.New("the shard is not stored")

// isShardLacking reports whether the sources of a shard must replace it.
func isShardLacking(err error) bool {
	return errors.Is(err, errShardAbsent) || errors.Is(err, ErrDamaged)
}

// loadShard returns the pages of a shard, or errShardAbsent.
func (r Reader) loadShard(id shardID) (storedIndex, []extent, error) {
	if id.getWriter() > r.SegmentCount {
		return storedIndex{}, nil, errShardAbsent
	}
	index, err := r.loadIndex(id.getWriter(), true)
	if err != nil {
		return index, nil, err
	}
	if int(id.level) >= len(index.levels) || len(index.levels[id.level]) == 0 {
		return index, nil, errShardAbsent
	}
	return index, index.levels[id.level], nil
}

// findPostings returns the postings of a shard that have one of fingerprints, which are sorted and within its bounds.
func (r Reader) findPostings(id shardID, fingerprints []uint64) (found []posting, _ error) {
	index, pages, err := r.loadShard(id)
	if err != nil {
		return nil, err
	}
	var selected []extent
	for _, fingerprint := range fingerprints {
		selected = append(selected, pages[id.getPageIndex(fingerprint, len(pages))])
	}
	contents, err := r.readPages(index, slices.Compact(selected), true)
	var postings []posting
	for i := 0; i < len(contents) && err == nil; i++ {
		yield.ToPoller()
		postings, err = appendPostings(postings[:0], contents[i])
		for _, next := range postings {
			for len(fingerprints) > 0 && fingerprints[0] < next.getFingerprint() {
				fingerprints = fingerprints[1:]
			}
			if len(fingerprints) > 0 && fingerprints[0] == next.getFingerprint() {
				found = append(found, next)
			}
		}
	}
	return found, err
}

// mergeSources returns the postings of the sources of id within the bounds of target, with values for target's run.
func (r Reader) mergeSources(id, target shardID) ([]posting, error) {
	sources := id.listSources()
	bySource := make([][]posting, len(sources))
	err := r.archive.runEach(len(sources), func(i int) (err error) {
		if bySource[i], err = r.readSource(sources[i], target); isShardLacking(err) && sources[i].level > 0 {
			bySource[i], err = r.mergeSources(sources[i], target)
		}
		return err
	})
	return slices.Concat(bySource...), err
}

func (r Reader) readSource(source, target shardID) (kept []posting, _ error) {
	index, pages, err := r.loadShard(source)
	if err != nil {
		return nil, err
	}
	low, end := target.getBounds()
	pages = pages[source.getPageIndex(low, len(pages)) : source.getPageIndex(end-1, len(pages))+1]
	contents, err := r.readPages(index, pages, false)
	kept = make([]posting, 0, len(pages)*postingsPerPage)
	for i := 0; i < len(contents) && err == nil; i++ {
		yield.ToPoller()
		kept, err = appendPostings(kept, contents[i])
	}
	kept = slices.DeleteFunc(kept, func(p posting) bool { return p.getFingerprint() < low || p.getFingerprint() >= end })
	for i, next := range kept {
		value := source.getFirstSerial() - target.getFirstSerial()
		if source.level > 0 {
			value += next.getValue()
		}
		kept[i] = newPosting(next.getFingerprint(), value)
	}
	return kept, err
}

// encodeIndex returns the segment's index. The writer omits a shard whose sources are lost, so that no damage stops
// the archive. A verification omits the same ones as stored.
func (b *Builder) encodeIndex(stored *indexDirectory) (object []byte, directory extent, _ error) {
	byLevel := [][]posting{b.postings}
	for level := uint32(1); level <= maxLevel && getFirstWriter(level) <= b.state.Serial; level++ {
		byLevel = append(byLevel, nil)
	}
	isOmitted := make([]bool, len(byLevel))
	if err := b.base.archive.runEach(len(byLevel)-1, func(index int) (err error) {
		level := index + 1
		if isOmitted[level] = stored != nil &&
			(level >= len(stored.levels) || len(stored.levels[level]) == 0); isOmitted[level] {
			return nil
		}
		id := getStoredShard(b.state.Serial, uint32(level))
		byLevel[level], err = b.base.mergeSources(id, id)
		if isOmitted[level] = isShardLacking(err); isOmitted[level] {
			return nil
		}
		return err
	}); err != nil {
		return nil, extent{}, err
	}
	var encoder indexEncoder
	for level := range byLevel {
		if isOmitted[level] {
			encoder.directory.levels = append(encoder.directory.levels, nil)
		} else {
			encoder.addShard(getStoredShard(b.state.Serial, uint32(level)), byLevel[level])
		}
		byLevel[level] = nil
	}
	object, directory = encoder.finish()
	return object, directory, nil
}

// compareOwnRun checks that the run of level 0 in stored describes the builder's tiles.
func (b *Builder) compareOwnRun(stored *indexDirectory) error {
	var encoder indexEncoder
	encoder.addShard(getStoredShard(b.state.Serial, 0), b.postings)
	if len(stored.levels) == 0 || !slices.EqualFunc(stored.levels[0], encoder.directory.levels[0],
		func(a, b extent) bool { return a.hash == b.hash }) {
		return fmt.Errorf("%w: the index of segment %d does not describe its blocks", ErrInvalid, b.state.Serial)
	}
	return nil
}
