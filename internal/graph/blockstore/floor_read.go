package blockstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// ArchiveMiss is a read below the floor that a view of an event loop has refused with ErrArchiveUnavailable.
type ArchiveMiss struct {
	// Target may lack its hash.
	Target block.ID
	// Load waits for the object store. The same read then succeeds.
	Load func() error
	// Hedge asks the neighbors too, if they may answer the read. It does not block.
	Hedge func()
}

// OnArchiveMiss sets the handler of such reads, which runs on the reader's goroutine. Without one, every view waits.
func (s *Store) OnArchiveMiss(handle func(ArchiveMiss)) { s.onArchiveMiss.Store(&handle) }

// getArchiveReader reads ahead only for applications and the indexes. A neighbor must not multiply its requests.
func (v locator) getArchiveReader(f *floor) archive.Reader {
	reader := f.reader
	reader.IsRepetitive = v.level == durableLevel && !v.isOnLoop && !v.keepsArchivedHashes
	return reader
}

// readBelowFloor calls read with a reader that waits for the store only if v may. Unless it is nil, hedge runs
// if the store fails or is late.
func readBelowFloor[T any](
	v locator,
	f *floor,
	target block.ID,
	hedge func(),
	read func(archive.Reader) (T, error),
) (T, error) {
	reader, handle := v.getArchiveReader(f), v.store.onArchiveMiss.Load()
	if reader.IsCacheOnly = v.isCacheOnly || v.isOnLoop && handle != nil; v.isCacheOnly {
		return read(reader)
	}
	if hedge == nil {
		hedge = func() {}
	}
	result, err := read(reader)
	if errors.Is(err, archive.ErrNotCached) {
		(*handle)(ArchiveMiss{Target: target, Hedge: hedge, Load: func() error {
			_, err := read(f.reader)
			return err
		}})
	} else if err != nil {
		hedge()
	}
	if errors.Is(err, archive.ErrInvalid) {
		err = fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
	}
	return result, err
}

// findArchivedBranch returns the archived branch of a block below the floor.
func (f *floor) findArchivedBranch(key branchKey, sequence uint64) (*archive.Chain, uint32) {
	return f.state.FindChain(key.creator), cutPieces(f.byLocal[key], sequence)[0].archived
}

// findLocalBranch returns the local branch of an archived block. isFound is false beyond the archived branch.
func (f *floor) findLocalBranch(key archive.BranchKey, sequence uint64) (number uint32, isFound bool) {
	if pieces := cutPieces(f.byArchived[key], sequence); len(pieces) > 0 {
		return pieces[0].local, true
	}
	return mainBranch, false
}

// convertEntry returns an archived range as a record. Its branch is that of its last block: if the archive has chosen
// another main branch than this store, the first blocks can be on an ancestor.
func (f *floor) convertEntry(entry *archive.Entry) record {
	converted := record{signed: entry.Range}
	converted.branch, _ = f.findLocalBranch(entry.GetBranchKey(), entry.Last())
	converted.setTimes(convertTimes(entry.Times))
	return converted
}

// locateBelowFloor reads the range of a block below the floor.
func (v locator) locateBelowFloor(f *floor, key branchKey, sequence uint64) (location, error) {
	chain, number := f.findArchivedBranch(key, sequence)
	entry, err := readBelowFloor(v, f, block.ID{Creator: key.creator, Sequence: sequence}, nil,
		func(reader archive.Reader) (archive.Entry, error) { return reader.ReadEntry(chain, number, sequence) })
	if err != nil {
		return location{}, err
	}
	entry.Bodies = bytes.Clone(entry.Bodies) // They alias the cache.
	at := extent{offset: uint32(entry.Position), groupOffset: uint32(entry.Position)}
	return location{segment: archivedSegment, extent: at, archived: new(f.convertEntry(&entry))}, nil
}

// readHashBelowFloor returns the hash of a main-branch block below the floor. It caches the results that an event
// loop needs, which take less memory than their tiles.
func (v locator) readHashBelowFloor(f *floor, creator block.MemberID, sequence uint64) (block.Hash, error) {
	chain, number := f.findArchivedBranch(branchKey{creator, mainBranch}, sequence)
	return readBelowFloor(v, f, block.ID{Creator: creator, Sequence: sequence},
		func() { v.reportMissingHash(creator, sequence) },
		func(reader archive.Reader) (block.Hash, error) {
			hash, err := reader.ReadHash(chain, number, sequence)
			if err == nil && (v.level == committedLevel || v.keepsArchivedHashes) {
				v.store.fetched.put(creator, sequence, hash)
			}
			return hash, err
		})
}

func (f *floor) mayHaveForkBlock(id block.ID) bool {
	if f == nil {
		return false
	}
	span, hasForks := f.forkSpans[id.Creator]
	return hasForks && span.first <= id.Sequence && id.Sequence <= span.last
}

// findForkBranchBelowFloor returns the local fork branch that holds id below the floor, or else mainBranch.
func (v locator) findForkBranchBelowFloor(f *floor, id block.ID) (uint32, error) {
	if !f.mayHaveForkBlock(id) || v.Head(id.Creator) == id {
		return mainBranch, nil
	}
	if number, isLoaded := f.loadedForks.find(id); isLoaded {
		return number, nil
	}
	return readBelowFloor(v, f, id, nil, func(reader archive.Reader) (uint32, error) {
		number, err := f.searchArchivedForks(reader, id)
		if err == nil && v.isOnLoop && !reader.IsCacheOnly {
			f.loadedForks.put(id, number)
		}
		return number, err
	})
}

func (f *floor) searchArchivedForks(reader archive.Reader, id block.ID) (uint32, error) {
	chain := f.state.FindChain(id.Creator)
	archived, err := reader.FindForkBranch(chain, id)
	if err != nil {
		return mainBranch, err
	}
	local, _ := f.findLocalBranch(archive.BranchKey{Creator: id.Creator, Number: archived}, id.Sequence)
	if local == mainBranch || archived != archive.MainBranch {
		return local, nil
	}
	if hash, err := reader.ReadHash(chain, archived, id.Sequence); hash != id.Hash || err != nil {
		return mainBranch, err
	}
	return local, nil
}

// trimRecord removes the blocks below the floor from a local record, and reports whether any block remains. It accepts
// nil.
func (f *floor) trimRecord(stored *record, segment uint32) (hasBlocks bool) {
	if !f.isShared(segment) {
		return true
	}
	last := f.getLastSequence(branchKey{stored.signed.Creator, stored.branch})
	if last >= stored.signed.First && last < stored.signed.Last() {
		if hashed, err := block.HashRange(stored.signed); err == nil { // It was hashed before it was stored.
			stored.signed = hashed.TrimBefore(last + 1).Range
		}
	}
	return last < stored.signed.Last()
}

// MaxPrefetchCount hashes stay cached until the caller of PrefetchHashes has read them.
const MaxPrefetchCount = maxFetchedHashCount / 4

// PrefetchHashes speeds up HashAt and Contains for main-branch blocks below the floor, with few requests for the heads
// of a frontier. It ignores other blocks, and the hashes of ids.
func (v View) PrefetchHashes(ids []block.ID) error {
	f := v.store.files.floor.Load()
	if f == nil || v.isOnLoop {
		return nil
	}
	return f.reader.Prefetch(slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		key := branchKey{id.Creator, mainBranch}
		if id.Sequence == 0 || id.Sequence >= f.getLastSequence(key) {
			return true
		}
		_, number := f.findArchivedBranch(key, id.Sequence)
		_, isFetched := v.store.fetched.find(id.Creator, id.Sequence)
		return number != archive.MainBranch || isFetched || v.IsRecentMainBlock(id)
	}), func(cached []block.ID) {
		if v.level == committedLevel || v.keepsArchivedHashes {
			f.keepHashes(&v.store.fetched, cached)
		}
	})
}

// keepHashes adds the hashes of blocks that are on the main branches of store and archive. It hashes each range once,
// and ends at an error, which the reader of that hash meets again.
func (f *floor) keepHashes(fetched *fetchedHashes, ids []block.ID) {
	var hashed *block.HashedRange
	for _, id := range slices.SortedFunc(slices.Values(ids), block.ID.Compare) {
		if hashed == nil || hashed.Creator != id.Creator || hashed.Last() < id.Sequence {
			entry, err := f.reader.ReadEntry(f.state.FindChain(id.Creator), archive.MainBranch, id.Sequence)
			if err == nil {
				hashed, err = block.HashRange(entry.Range)
			}
			if err != nil {
				return
			}
		}
		hash, _ := hashed.HashAt(id.Sequence)
		fetched.put(id.Creator, id.Sequence, hash)
	}
}

// IsBelowFloor reports whether a creator's main-branch block at sequence is read from the archive.
func (v View) IsBelowFloor(creator block.MemberID, sequence uint64) bool {
	return sequence > 0 && sequence <= v.store.files.floor.Load().getLastSequence(branchKey{creator, mainBranch})
}

// LacksArchivedBlocks reports whether a scan from held may have to read the archive. It ignores the hashes of held.
func (v View) LacksArchivedBlocks(held []block.ID) bool {
	f := v.store.files.floor.Load()
	if f == nil {
		return false
	}
	sequences := map[block.MemberID]uint64{}
	for _, id := range held {
		sequences[id.Creator] = max(sequences[id.Creator], id.Sequence)
	}
	return slices.ContainsFunc(f.state.Chains, func(chain *archive.Chain) bool {
		return sequences[chain.Creator] < f.getLastSequence(branchKey{chain.Creator, mainBranch})
	})
}

// IsStoredBefore reports whether the group of a held block precedes a position, or returns ErrNotFound. Unlike
// LocateGroup, it does not need the archive to compare the head of a quiet creator with a local position.
func (v View) IsStoredBefore(id block.ID, at GroupPosition) (bool, error) {
	if at.toPosition().segment != archivedSegment && v.store.files.floor.Load() != nil {
		number, err := v.findBranch(id)
		if err != nil || id.Sequence <= v.store.files.floor.Load().getLastSequence(branchKey{id.Creator, number}) {
			return err == nil, err
		}
	}
	found, err := v.LocateGroup(id)
	return found < at && err == nil, err
}

// IsStable reports whether the groups before a position stay the same when the floor rises, until it passes them.
func (v View) IsStable(at GroupPosition) bool {
	f := v.store.files.floor.Load()
	return f == nil || at.toPosition().segment > f.lastSharedSegment
}

// GetStablePosition returns a position at or before at that no change counted by CountRewrites has affected.
func (v View) GetStablePosition(at GroupPosition) GroupPosition {
	if !v.IsStable(at) {
		return 0
	}
	return position{segment: at.toPosition().segment}.toGroupPosition()
}

// getArchivedAnchor is GetAnchor below the floor.
func (v locator) getArchivedAnchor(f *floor, at position) (uint32, error) {
	serial := archive.Position(at.offset).GetSerial()
	if f == nil || serial == 0 || serial > f.state.Serial {
		return 0, ErrNotFound
	}
	return readBelowFloor(v, f, block.ID{Sequence: uint64(serial)}, nil, func(reader archive.Reader) (uint32, error) {
		manifest, _, err := reader.LocateManifest(serial)
		return getManifestAnchor(manifest), err
	})
}

func getManifestAnchor(manifest archive.Reference) uint32 {
	hash := manifest.GetHash()
	return binary.LittleEndian.Uint32(hash[:])
}

// missingStore stands for the object store of a node that has a floor and has lost its setting.
type missingStore struct{ objectstore.Store }

// ErrNoArchive reports a store with a floor but without Options.Archive.
var ErrNoArchive = errors.New("older blocks are in an archive, but none is configured")

func (missingStore) Get(context.Context, string, int, int) ([]byte, error) { return nil, ErrNoArchive }
