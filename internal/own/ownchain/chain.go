// Package ownchain is the replicated state of an organization's own chain: the
// items that its Raft log holds, their deterministic application, and the
// indexes that find a block, a record or an idempotency key in the log.
//
// The indexes derive from the log. They change in memory, reach the disk with
// a checkpoint, and are rebuilt by replay if they are lost or corrupt. A Chain
// belongs to one goroutine, except where a method says otherwise.
package ownchain

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sort"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	blockFileName   = "blocks.index"
	summaryFileName = "summaries.index"
	keyFileName     = "keys.index"
)

// Options locates a chain.
type Options struct {
	FS        vfs.FS
	Directory string
	NetworkID block.Hash
	Member    block.MemberID
	// CheckpointBytes is the growth of the log at which a checkpoint is due. The default is 32 MiB.
	CheckpointBytes int64
	// IgnoresCheckpoint makes Open discard the checkpoint, so that no entry is applied.
	IgnoresCheckpoint bool
	// Published, unless it is zero, is a block that Check compares with the log.
	Published block.ID
	// CreateTemporary, unless it is nil or fails, holds the indexes that Check rebuilds. They are otherwise in memory.
	CreateTemporary func() (vfs.File, error)
}

func (o *Options) getIdentity() raftlog.Identity {
	return sha256.Sum256(append(o.NetworkID[:], o.Member[:]...))
}

func (o *Options) getSeed(name string) uint32 { return o.getIdentity().GetSeed(name) }

func (o *Options) getPath(name string) string { return filepath.Join(o.Directory, name) }

func (o *Options) removeFile(name string) error {
	if err := o.FS.Remove(o.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Chain is one node's copy of the own chain.
type Chain struct {
	slotReader
	options   Options
	summaries *slotfile.Table
	keys      keyTable
	files     []io.Closer

	// checkpointed is the state that the index files hold.
	checkpointed state
	// lostContent has the records whose content is intact on no node, as far as this process knows.
	lostContent  sequenceSet
	recentBodies recentBodies
	lookahead    lookahead
	// erasedPages has the pages of blocks with an erasure or a mark that no checkpoint has taken yet.
	erasedPages map[uint64]bool
	// erasedAhead maps the records of EraseAhead to their Erasure.TagSequence, until their erasure is applied.
	erasedAhead map[uint64]uint64
	// hasUnlistedErasure is set from an EraseAhead until PrepareErasureList.
	hasUnlistedErasure bool
	// emptyPrefixCount is the number of first blocks that FindFirstRecord has found to be empty.
	emptyPrefixCount uint64
	// recordlessPrefixCount is the same for FindFirstHeldRecord.
	recordlessPrefixCount uint64
}

// slotReader reads the slots of the applied blocks, and the log's items that they point to.
type slotReader struct {
	state
	log    *raftlog.Log
	blocks *slotfile.Table
}

// Open opens or creates the chain at its last checkpoint. The caller applies
// the later entries of Log as Raft commits them. If an index is corrupt, the
// chain opens empty and the whole log has to be applied.
func Open(options Options) (*Chain, error) {
	if err := options.FS.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	checkpoint, err := readCheckpoint(&options)
	var chain *Chain
	if err == nil && !options.IgnoresCheckpoint {
		chain, err = openAt(options, checkpoint)
	}
	if options.IgnoresCheckpoint || errors.Is(err, slotfile.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		err = discardCheckpoint(&options)
		if err == nil {
			chain, err = openAt(options, newEmptyState(&options))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the own chain in %s: %w", options.Directory, err)
	}
	return chain, nil
}

func openAt(options Options, checkpoint state) (*Chain, error) {
	log, err := raftlog.Open(options.FS, options.Directory, options.getIdentity(), checkpoint.appliedIndex)
	if err != nil {
		return nil, err
	}
	openIndex := options.FS.OpenReadWrite
	if checkpoint.appliedIndex == 0 {
		openIndex = options.FS.Create
	}
	c := newChain(options, log, checkpoint)
	err = c.openIndexes(openIndex)
	if err == nil {
		err = errors.Join(
			c.keys.runs.removeUnlisted(),
			durable.SyncDirectory(options.FS, options.Directory),
			durable.SyncDirectory(options.FS, filepath.Dir(options.Directory)),
		)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	log.AddErasedRegions(checkpoint.erasedRegions)
	return c, nil
}

func newChain(options Options, log *raftlog.Log, checkpoint state) *Chain {
	return &Chain{
		slotReader: slotReader{state: checkpoint, log: log}, options: options, files: []io.Closer{log},
		checkpointed: checkpoint, erasedPages: map[uint64]bool{}, erasedAhead: map[uint64]uint64{},
	}
}

// openIndexes fails with slotfile.ErrCorrupt unless the log, the indexes and the checkpoint belong together.
func (c *Chain) openIndexes(open slotfile.OpenFunc) (err error) {
	c.blocks, err = c.openIndex(open, blockFileName, blockSlotBytes)
	if err != nil {
		return err
	}
	c.summaries, err = c.openIndex(open, summaryFileName, summarySlotBytes)
	if err != nil {
		return err
	}
	keys, err := c.openIndex(open, keyFileName, keySlotBytes)
	if err != nil {
		return err
	}
	c.keys = keyTable{
		file:        keys.File,
		runs:        keyRuns{options: &c.options, create: c.options.FS.Create},
		storedCount: c.keyCount,
		census:      *c.getKeyCensus(),
		writtenEnd:  1,
	}
	c.files = append(c.files, &c.keys.runs)
	c.keys.growFilters(c.keyCount)
	if c.appliedIndex == 0 {
		return nil
	}
	c.keys.writtenEnd = getWrittenSlotEnd(c.keyCount)
	err = c.keys.runs.openListed(slotfile.OpenOrEmpty(c.options.FS), c.keyRuns)
	for _, index := range c.listIndexes() {
		// The last slot reveals a truncation now, and not in the middle of a request.
		err = errors.Join(err, index.CheckStamp(c.appliedIndex, c.log.Last().Index), index.Verify(index.end-1, index.end))
	}
	if err != nil {
		return err
	}
	return c.checkCheckpoint()
}

func (c *Chain) openIndex(open slotfile.OpenFunc, name string, slotBytes int) (*slotfile.Table, error) {
	layout := slotfile.Layout{SlotBytes: slotBytes, Seed: c.options.getSeed(name)}
	table, err := slotfile.OpenTable(open, c.options.getPath(name), layout)
	if err == nil {
		c.files = append(c.files, table)
	}
	return table, err
}

// checkpointedIndex is an index file with the slot after those that the last checkpoint covers.
type checkpointedIndex struct {
	*slotfile.File
	end uint64
}

func (c *Chain) listIndexes() []checkpointedIndex {
	stored := &c.checkpointed
	return []checkpointedIndex{
		{c.log.Index().File, stored.appliedIndex + 1},
		{c.blocks.File, stored.head.Sequence + 1},
		{c.summaries.File, stored.head.Sequence/summaryBlocks + 1},
		{c.keys.file, getWrittenSlotEnd(stored.keyCount)},
	}
}

// checkCheckpoint detects intact files that come from another history of the same chain, as after a restore.
func (c *Chain) checkCheckpoint() error {
	entryChecksum, err := c.log.GetChecksum(c.appliedIndex)
	if err != nil {
		return err
	}
	head, err := c.GetID(c.head.Sequence)
	if err == nil && (entryChecksum != c.appliedChecksum || head != c.head) {
		return fmt.Errorf("%w: the checkpoint at entry %d was made from another log", slotfile.ErrCorrupt, c.appliedIndex)
	}
	return err
}

// Close closes the files without writing.
func (c *Chain) Close() error {
	var errs []error
	for _, file := range c.files {
		errs = append(errs, file.Close())
	}
	return errors.Join(errs...)
}

// Log returns the chain's Raft log.
func (c *Chain) Log() *raftlog.Log { return c.log }

// Head returns the last block, or sequence 0 with the network ID.
func (c *Chain) Head() block.ID { return c.head }

// AppliedIndex returns the index of the last applied entry.
func (c *Chain) AppliedIndex() uint64 { return c.appliedIndex }

// AppliedOffset returns the log offset after the last applied entry.
func (c *Chain) AppliedOffset() int64 { return c.appliedOffset }

// UnresolvedSequence returns the first adopted block whose erasure tags no
// ItemLastErasure has followed, or 0.
func (c *Chain) UnresolvedSequence() uint64 { return c.unresolvedSequence }

// GetSigningKey returns the key in effect at a block, or the zero value before block 1.
func (c *Chain) GetSigningKey(sequence uint64) SigningKey {
	for i := len(c.signingKeys) - 1; i >= 0; i-- {
		if c.signingKeys[i].FirstSequence <= sequence {
			return c.signingKeys[i]
		}
	}
	return SigningKey{}
}

// FindEntry returns the index of the entry that has added the block at sequence, and the last block before that entry.
func (c *Chain) FindEntry(sequence uint64) (index, previousSequence uint64, _ error) {
	slot, err := c.getSlot(sequence)
	index = 1 + uint64(sort.Search(int(c.appliedIndex), func(i int) bool {
		_, endOffset, offsetErr := c.log.GetOffsets(uint64(i) + 1)
		err = cmp.Or(err, offsetErr)
		return endOffset > slot.item.Offset
	}))
	entryOffset, _, offsetErr := c.log.GetOffsets(index)
	for err = cmp.Or(err, offsetErr); err == nil && sequence > 0 && slot.item.Offset >= entryOffset; {
		if sequence--; sequence > 0 {
			slot, err = c.getSlot(sequence)
		}
	}
	return index, sequence, err
}

// FindKey returns the sequence of the block that used an idempotency key, or 0.
func (c *Chain) FindKey(digest KeyDigest) (uint64, error) { return c.findKeyAfter(digest, 0) }

func (c *Chain) findKeyAfter(digest KeyDigest, afterSequence uint64) (uint64, error) {
	if digest == (KeyDigest{}) {
		return 0, nil
	}
	return c.keys.find(digest, afterSequence, c.head.Sequence)
}

// ReadFinalized returns the version that the chain's directory has finalized, without opening the chain.
func ReadFinalized(options Options) (protocol.Version, error) {
	return raftlog.ReadFinalized(options.FS, options.Directory, options.getIdentity())
}
