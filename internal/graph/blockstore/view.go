package blockstore

import (
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
)

// View reads the committed or the durable blocks of a store. It is live: later
// calls see later blocks. It is safe for concurrent use.
//
// A creator's main branch is the one that this store held first. Other branches
// exist only for a creator that has equivocated.
type View struct{ locator }

// locator finds the position or the hash of one block, in memory, in a segment or in the archive.
type locator struct {
	store *Store
	level level
	// isOnLoop and hasArchiveBudget are set by WithArchiveBudget.
	isOnLoop            bool
	hasArchiveBudget    bool
	keepsArchivedHashes bool
	isCacheOnly         bool
}

// Version counts the changes of one view since Open. It is never 0.
type Version uint64

// StoredRange is a signed range and the times at which this node stored its blocks.
type StoredRange struct {
	block.Range
	Times StoredTimes
}

// Head returns the last block of a creator's main branch, or sequence 0 and the
// network ID if there is none.
func (v locator) Head(creator block.MemberID) block.ID {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	current := v.store.graph.getMainHead(creator, v.level)
	return block.ID{Creator: creator, Sequence: current.sequence, Hash: current.hash}
}

// ListForked returns the creators with fork branches, durable or not. The caller must not modify the result.
func (v View) ListForked() []block.MemberID {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	return v.store.graph.forked
}

// HasForks reports whether ListForked includes creator.
func (v View) HasForks(creator block.MemberID) bool { return slices.Contains(v.ListForked(), creator) }

// HashAt returns the hash of a block on a main branch, or ErrNotFound. Sequence 0
// gives the network ID. Heads and recent blocks are answered from memory.
func (v locator) HashAt(creator block.MemberID, sequence uint64) (block.Hash, error) {
	v.store.mu.RLock()
	hash, isHeld := v.findRecentHash(v.store.graph.chains[creator], sequence)
	if hash != nil {
		defer v.store.mu.RUnlock()
		return *hash, nil
	}
	v.store.mu.RUnlock()
	if !isHeld {
		return block.Hash{}, ErrNotFound
	}
	return v.computeHash(creator, sequence)
}

// Contains reports whether a block is held on any branch. The ID that Head
// returns for a creator without blocks counts as held.
func (v View) Contains(id block.ID) (bool, error) {
	_, err := v.findBranch(id)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// ReadRangeAt returns the range that holds a main-branch block, or ErrNotFound.
func (v View) ReadRangeAt(creator block.MemberID, sequence uint64) (StoredRange, error) {
	found, err := v.locateMain(creator, sequence)
	if err != nil {
		return StoredRange{}, err
	}
	return v.readStoredRange(found)
}

// ReadRange returns the range that holds a block on any branch, or ErrNotFound.
func (v View) ReadRange(id block.ID) (StoredRange, error) {
	_, found, err := v.locate(id)
	if err != nil {
		return StoredRange{}, err
	}
	return v.readStoredRange(found)
}

// LocateGroup returns the position of the group that holds a block, or ErrNotFound.
func (v View) LocateGroup(id block.ID) (GroupPosition, error) {
	_, found, err := v.locate(id)
	return position{found.segment, found.groupOffset}.toGroupPosition(), err
}

func (v View) readStoredRange(at location) (StoredRange, error) {
	read := v.store.readRecord
	if at.archived == nil && v.mustSpareArchive(at.segment) {
		read = v.store.readArchivedRecord
	}
	stored, err := read(at)
	if err != nil {
		return StoredRange{}, err
	}
	return StoredRange{stored.signed, stored.getTimes()}, nil
}

// CredentialAt returns the credential in effect at a held block, or ErrNotFound.
func (v View) CredentialAt(id block.ID) (block.Credential, error) {
	number, err := v.findBranch(id)
	if err != nil {
		return block.Credential{}, err
	}
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	if owner := v.store.graph.chains[id.Creator]; owner != nil {
		if credential, ok := owner.branches[number].findCredential(id.Sequence); ok {
			return credential, nil
		}
	}
	return block.Credential{}, ErrNotFound
}

// IsChainAncestor reports whether ancestor is descendant or precedes it on their
// creator's chain. It returns ErrNotFound unless both blocks are held.
func (v View) IsChainAncestor(ancestor, descendant block.ID) (bool, error) {
	ancestorBranch, err := v.findBranch(ancestor)
	if err != nil {
		return false, err
	}
	descendantBranch, err := v.findBranch(descendant)
	if err != nil || ancestor.Creator != descendant.Creator || ancestor.Sequence > descendant.Sequence {
		return false, err
	}
	if ancestor.Sequence == 0 {
		return true, nil
	}
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	branches := v.store.graph.chains[descendant.Creator].branches
	return branches[descendantBranch].findAncestor(ancestor.Sequence).number == ancestorBranch, nil
}
