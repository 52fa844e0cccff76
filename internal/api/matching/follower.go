package matching

import (
	"errors"
	"io"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/graph/blockorder"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// stepBytes is how much of the log one step searches, in about a millisecond.
const stepBytes = 512 << 10

// chainPositions has a sequence of each member's main branch. That of an absent member is 0.
type chainPositions map[block.MemberID]uint64

func (p chainPositions) countBlocks() (count uint64) {
	for _, sequence := range p {
		count += sequence
	}
	return count
}

// searchState is what a snapshot stores.
type searchState struct {
	history chainHistory
	// searched ends the blocks that were searched under all own keys up to the one at keySequence. It is nil at first.
	searched    chainPositions
	keySequence uint64
	directory   directory
	table       table
}

// follower searches the log for keys, and for the proposals to this member. It reads only main branches, since a member
// with a fork is barred.
type follower struct {
	options *Options
	searchState
	// keys are those with which the state was prepared, or nil before the snapshot is read.
	keys *ownKeys
	// oldestKeySequence is that of the oldest live key so far. Unlike keys, it outlasts a seed.
	oldestKeySequence uint64
	scanner           *blockstore.Scanner
	// addedCount counts the entries so far, and restartCount the times that earlier blocks were to be searched again.
	addedCount, restartCount uint64
	// nextSave is the time of the next snapshot, and hasChanged set if the last one is outdated.
	nextSave   time.Time
	hasChanged bool
}

func (f *follower) newState(history chainHistory) searchState {
	return searchState{history: history, table: newTable(), directory: directory{
		self: f.options.Self, network: f.options.Replica.Roster().NetworkID(), members: map[block.MemberID]*memberKeys{},
	}}
}

// step searches the next part of the log under keys. It returns errNoSeed until the state has had applySeed.
func (f *follower) step(keys *ownKeys) (isAtEnd bool, err error) {
	if keys != f.keys {
		f.adoptKeys(keys)
	}
	if len(keys.live) == 0 {
		return true, nil
	}
	if f.searched == nil {
		return false, errNoSeed
	}
	if f.scanner == nil {
		if f.scanner, err = f.options.View.ScanMain(nil, nil); err != nil {
			return false, err
		}
		f.scanner.OmitMainThrough(f.searched)
	}
	for byteCount := 0; byteCount < stepBytes; f.scanner.Advance() {
		group, err := f.scanner.Peek()
		if errors.Is(err, io.EOF) {
			return true, nil
		}
		for i := 0; i < len(group.Ranges) && err == nil; i++ {
			byteCount += group.Ranges[i].EncodedSize()
			err = f.searchRange(&group.Ranges[i], group.Times[i])
		}
		if err != nil {
			f.scanner = nil
			return false, err
		}
	}
	return false, nil
}

// adoptKeys drops the entries of erased keys, and returns to the floor of each new one.
func (f *follower) adoptKeys(keys *ownKeys) {
	if f.directory.members == nil {
		f.searchState = f.loadSnapshot()
	}
	// A restore can have lost the records because of which entries were removed.
	if f.history != keys.chainHistory || len(keys.live) == 0 {
		f.searchState = f.newState(keys.chainHistory)
	} else if oldest := &keys.live[0]; oldest.record.Sequence != f.oldestKeySequence &&
		f.searched.countBlocks() < oldest.floor.countBlocks() { // The blocks in between are for erased keys.
		f.searchState = f.newState(keys.chainHistory)
	}
	if len(keys.live) > 0 {
		f.oldestKeySequence = keys.live[0].record.Sequence
	}
	f.directory.setOwnKeys(keys.live)
	for _, key := range keys.live {
		if key.record.Sequence > f.keySequence && f.searched != nil {
			for member, sequence := range f.searched {
				f.searched[member] = min(sequence, key.floor[member])
			}
			f.keySequence, f.scanner = key.record.Sequence, nil
			f.restartCount++
		}
	}
	for _, entry := range f.table.listAll() {
		if f.directory.findIncoming(entry.ID.Creator, entry.ID.Sequence, &entry.tags) == nil {
			f.table.remove(entry)
		}
	}
	// The snapshot names the proposals to an erased key, which nothing else on the disk does.
	f.keys, f.hasChanged, f.nextSave = keys, true, time.Time{}
}

func (f *follower) searchRange(stored *block.Range, times blockstore.StoredTimes) (err error) {
	creator, searched := stored.Creator, f.searched[stored.Creator]
	var hashed *blockorder.Range
	for sequence, tags := range stored.RecordTagPairs() {
		if sequence <= searched {
			continue
		}
		if tags[0] == inbox.KeyMarker {
			f.directory.addKey(creator, sequence, tags[1])
			continue
		}
		found := f.directory.findIncoming(creator, sequence, (*inbox.Tags)(&tags))
		if found == nil {
			continue
		}
		if hashed == nil {
			if hashed, err = blockorder.NewRange(f.options.View, *stored, times); err != nil {
				return err
			}
		}
		if f.table.add(newEntry(hashed, sequence, found)) {
			f.addedCount++
		}
	}
	f.searched[creator], f.hasChanged = max(searched, stored.Last()), true
	return nil
}

func newEntry(stored *blockorder.Range, sequence uint64, key *pair) *Entry {
	header := stored.GetHeader(sequence)
	entry := &Entry{
		ID: stored.GetID(sequence), ExposedAt: stored.GetStoredAt(sequence),
		commitment: header.Commitment, tags: inbox.Tags(header.Tags),
	}
	entry.Label = key.ReadLabel(&entry.tags)
	return entry
}
