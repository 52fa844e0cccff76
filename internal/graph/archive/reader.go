package archive

import (
	"crypto/sha256"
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
	// IsRepetitive suits callers that page, or look up many nearby blocks. Stripes are then cached, and lookups read ahead.
	IsRepetitive bool
}

// NewReader makes no request.
func (a *Archive) NewReader(checkpoint Checkpoint) Reader {
	return Reader{Checkpoint: checkpoint, archive: a}
}

// loadPart returns decoded metadata, which takes memoryFactor times its size. The caller must not modify it.
func loadPart[T any](r Reader, part Reference, memoryFactor int, code func(*T, *binenc.Codec)) (_ *T, err error) {
	cached := r.archive.findCached(part.hash)
	if decoded, isDecoded := cached.(*T); isDecoded {
		return decoded, nil
	}
	if r.IsCacheOnly {
		return nil, ErrNotCached
	}
	loaded := new(T)
	data, isCached := cached.([]byte)
	if !isCached {
		data, err = r.archive.readMetadata(part)
	}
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
		tile, stripeIndex := manifest.findTile(BranchKey{chain.Creator, branch}, sequence)
		if tile == nil {
			continue
		}
		entries, err := r.lookUpTile(manifest, tile, stripeIndex, sequence)
		if err != nil {
			return Entry{}, err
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

// ContainsAll reports whether the segments up to state hold all of ids.
func (r Reader) ContainsAll(state *State, ids []block.ID) (bool, error) {
	err := r.Prefetch(slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		chain := state.FindChain(id.Creator)
		return chain == nil || id.Sequence >= chain.Branches[MainBranch].Head.Sequence
	}), nil)
	if err != nil {
		return false, err
	}
	for _, id := range ids {
		chain := state.FindChain(id.Creator)
		if chain == nil {
			return false, nil
		}
		branch, err := r.FindForkBranch(chain, id)
		if err != nil || id.Sequence > chain.Branches[branch].Head.Sequence {
			return false, err
		}
		if hash, err := r.ReadHash(chain, branch, id.Sequence); err != nil || hash != id.Hash {
			return false, err
		}
	}
	return true, nil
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
	entries, err := r.ReadStripes(manifest, manifest.Stripes, isFork)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = blocks.add(&entries[i])
	}
	if err != nil {
		return nil, err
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
