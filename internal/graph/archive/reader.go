package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// Reader reads the archive that a checkpoint authenticates. It is safe for concurrent use.
type Reader struct {
	Checkpoint
	archive *Archive
	// IsCacheOnly makes a read that needs the store fail with ErrNotCached, so that an event loop can use it.
	IsCacheOnly bool
}

// NewReader makes no request.
func (a *Archive) NewReader(checkpoint Checkpoint) Reader {
	return Reader{Checkpoint: checkpoint, archive: a}
}

// loadPart returns decoded metadata, which takes memoryFactor times its size. The caller must not modify it.
func loadPart[T any](r Reader, part Reference, memoryFactor int, code func(*T, *binenc.Codec)) (*T, error) {
	if cached, isCached := r.archive.findCached(part.hash).(*T); isCached {
		return cached, nil
	}
	if r.IsCacheOnly {
		return nil, ErrNotCached
	}
	loaded := new(T)
	data, err := r.archive.readMetadata(part)
	if err == nil {
		err = decode(data, func(c *binenc.Codec) { code(loaded, c) })
	}
	if err != nil {
		return nil, err
	}
	r.archive.addCached(part.hash, loaded, memoryFactor*len(data))
	return loaded, nil
}

// LoadManifest returns a manifest that the caller must not modify.
func (r Reader) LoadManifest(serial uint32) (*Manifest, error) {
	const memoryFactor = 2
	part, _, err := r.LocateManifest(serial)
	if err != nil {
		return nil, err
	}
	return loadPart(r, part, memoryFactor, (*Manifest).code)
}

// LoadState returns the state at the end of a segment, or the empty one for serial 0.
func (r Reader) LoadState(serial uint32) (*State, error) {
	const memoryFactor = 3
	if serial == 0 {
		return &State{}, nil
	}
	manifest, err := r.LoadManifest(serial)
	if err != nil {
		return nil, err
	}
	shared, err := loadPart(r, manifest.chainsPart, memoryFactor, (*State).codeChains)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(
		shared.Chains,
		manifest.Heads,
		func(c *Chain, id block.ID) bool { return c.Creator == id.Creator },
	) {
		return nil, fmt.Errorf("%w: the heads of segment %d are not those of its chains", ErrInvalid, serial)
	}
	state := shared.clone()
	state.Serial, state.chainsPart = serial, manifest.chainsPart
	for i, chain := range state.Chains {
		chain.Branches[MainBranch].Head = manifest.Heads[i]
	}
	return state, nil
}

// visitTiles reads tiles of one stripe, which are in order, with one request. data aliases that of the other tiles.
func (r Reader) visitTiles(manifest *Manifest, tiles []*Tile, visit func(tile *Tile, data []byte) error) error {
	if len(tiles) == 0 {
		return nil
	}
	if r.IsCacheOnly {
		return ErrNotCached
	}
	start, last := tiles[0].offset, tiles[len(tiles)-1]
	data, err := r.archive.readBytes(manifest.Upload, tilesSuffix, start, last.offset+last.length-start)
	for i := 0; i < len(tiles) && err == nil; i++ {
		content := data[tiles[i].offset-start:][:tiles[i].length]
		if err = r.archive.checkHash(manifest.Upload, tilesSuffix, tiles[i].offset, content, tiles[i].hash); err == nil {
			err = visit(tiles[i], content)
		}
	}
	return err
}

// ReadStripe returns the entries of the selected tiles in a stripe. They are sorted by position, and each follows its
// parent. It makes one request, and bypasses the cache.
func (r Reader) ReadStripe(manifest *Manifest, stripe *Stripe, isSelected func(*Tile) bool) (entries []Entry, _ error) {
	var tiles []*Tile
	for i := range stripe.Tiles {
		if isSelected(&stripe.Tiles[i]) {
			tiles = append(tiles, &stripe.Tiles[i])
		}
	}
	err := r.visitTiles(manifest, tiles, func(tile *Tile, data []byte) (err error) {
		entries, err = appendEntries(entries, manifest.Serial, tile, data)
		return err
	})
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	return entries, err
}

// ReadIntactEntries returns the entries of all tiles that are not damaged.
func (r Reader) ReadIntactEntries(manifest *Manifest) (entries []Entry, _ error) {
	for _, stripe := range manifest.Stripes {
		start, last := stripe.Tiles[0].offset, stripe.Tiles[len(stripe.Tiles)-1]
		data, err := r.archive.readBytes(manifest.Upload, tilesSuffix, start, last.offset+last.length-start)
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

// SelectAll is the argument of ReadStripe for a whole stripe.
func SelectAll(*Tile) bool { return true }

// cacheTiles adds tiles of one stripe to the cache, and returns the entries of the last.
func (r Reader) cacheTiles(manifest *Manifest, tiles ...*Tile) (entries []Entry, _ error) {
	const entryBytes = 400
	err := r.visitTiles(manifest, tiles, func(tile *Tile, data []byte) (err error) {
		if entries, err = appendEntries(nil, manifest.Serial, tile, bytes.Clone(data)); err == nil {
			r.archive.addCached(getCacheKey(manifest, tile), entries, len(data)+len(entries)*entryBytes)
		}
		return err
	})
	return entries, err
}

// getCacheKey includes what a tile's entries take from the manifest.
func getCacheKey(manifest *Manifest, tile *Tile) block.Hash {
	return sha256.Sum256(fmt.Appendf(tile.hash[:len(tile.hash):len(tile.hash)], "%d %d", manifest.Serial, tile.Number))
}

// FindMainSerial returns the segment that holds a main-branch block, or SegmentCount+1.
func (r Reader) FindMainSerial(creator block.MemberID, sequence uint64) (uint32, error) {
	return r.FindSerial(func(reached Sequences) bool { return reached.Get(creator) >= sequence })
}

// listSerials returns the segments that may hold a block of chain.
func (r Reader) listSerials(chain *Chain, branch uint32, sequence uint64) (serials []uint32, _ error) {
	if branch == MainBranch {
		serial, err := r.FindMainSerial(chain.Creator, sequence)
		return []uint32{serial}, err
	}
	for _, span := range chain.forkSpans {
		if span.serial >= chain.Branches[branch].FirstSerial && span.first <= sequence && sequence <= span.last {
			serials = append(serials, span.serial)
		}
	}
	return serials, nil
}

// ReadEntry returns the range that holds a block of chain. The caller must not modify its slices.
func (r Reader) ReadEntry(chain *Chain, branch uint32, sequence uint64) (Entry, error) {
	serials, err := r.listSerials(chain, branch, sequence)
	if err != nil {
		return Entry{}, err
	}
	for _, serial := range serials {
		manifest, err := r.LoadManifest(serial)
		if err != nil {
			return Entry{}, err
		}
		tile, _ := manifest.findTile(BranchKey{chain.Creator, branch}, sequence)
		if tile == nil {
			continue
		}
		entries, isCached := r.archive.findCached(getCacheKey(manifest, tile)).([]Entry)
		if !isCached {
			if entries, err = r.cacheTiles(manifest, tile); err != nil {
				return Entry{}, err
			}
		}
		return entries[countWhile(entries, func(e *Entry) bool { return e.Last() < sequence })], nil
	}
	return Entry{}, fmt.Errorf("%w: no segment holds block %d of %s", ErrInvalid, sequence, chain.Creator)
}

// ReadHash returns the hash of a block of chain.
func (r Reader) ReadHash(chain *Chain, branch uint32, sequence uint64) (hash block.Hash, _ error) {
	if head := chain.Branches[branch].Head; head.Sequence == sequence {
		return head.Hash, nil
	}
	entry, err := r.ReadEntry(chain, branch, sequence)
	if err != nil {
		return hash, err
	}
	hashed, err := entry.hashRange()
	if err == nil {
		hash, _ = hashed.HashAt(sequence)
	}
	return hash, err
}

// forkBlocks maps the hashes of fork blocks to their branches.
type forkBlocks map[block.Hash]uint32

// FindForkBranch returns the fork branch of chain that holds id, or else MainBranch.
func (r Reader) FindForkBranch(chain *Chain, id block.ID) (uint32, error) {
	for _, span := range slices.Backward(chain.forkSpans) {
		if id.Sequence < span.first || id.Sequence > span.last {
			continue
		}
		blocks, err := r.loadForkBlocks(span.serial, chain.Creator)
		if branch, isFound := blocks[id.Hash]; isFound || err != nil {
			return branch, err
		}
	}
	return MainBranch, nil
}

// loadForkBlocks hashes a creator's fork blocks in a segment, whose number forkBlockCost bounds.
func (r Reader) loadForkBlocks(serial uint32, creator block.MemberID) (forkBlocks, error) {
	const blockBytes = 80
	part, _, err := r.LocateManifest(serial)
	if err != nil {
		return nil, err
	}
	key := sha256.Sum256(append(part.hash[:], creator[:]...))
	if cached, isCached := r.archive.findCached(key).(forkBlocks); isCached {
		return cached, nil
	}
	manifest, err := r.LoadManifest(serial)
	if err != nil {
		return nil, err
	}
	blocks, isFork := forkBlocks{}, func(t *Tile) bool { return t.Creator == creator && t.Number != MainBranch }
	for i := range manifest.Stripes {
		entries, err := r.ReadStripe(manifest, &manifest.Stripes[i], isFork)
		for j := 0; j < len(entries) && err == nil; j++ {
			err = blocks.add(&entries[j])
		}
		if err != nil {
			return nil, err
		}
	}
	r.archive.addCached(key, blocks, len(blocks)*blockBytes)
	return blocks, nil
}

func (f forkBlocks) add(entry *Entry) error {
	hashed, err := entry.hashRange()
	for i := 0; err == nil && i < hashed.Count; i++ {
		f[hashed.Hashes[i]] = entry.Branch
	}
	return err
}
