package ownchain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	checkpointFileName = "checkpoint"
	// checkpointSeedName seeds the checksum, and so tells the format.
	checkpointSeedName = checkpointFileName + "/5"
	// extendedSeedName replaces it if the checkpoint starts with that of the archive and the runs of keys. Either needs a
	// finalized upgrade.
	extendedSeedName = checkpointFileName + "/7"

	// A checkpoint is due after this many changed slots or bytes of log. They
	// bound the memory of the indexes and the replay at start-up.
	checkpointSlots = 1 << 15
	checkpointBytes = 32 << 20
	// By default the hash tables take the first 16,384 keys, so that a short chain has few files.
	checkpointBytesPerTableKey = 2 << 10
)

// SigningKey is a key with the block in which it took effect.
type SigningKey struct {
	FirstSequence uint64
	Key           block.PublicKey
}

// errEarlierCheckpoint makes Open rebuild the indexes. Their unused slots were zeros in format 1, formats 2 and 3
// have no erasureCensus, and format 4 has no losses.
var errEarlierCheckpoint = fmt.Errorf("%w: the checkpoint has an earlier format", slotfile.ErrCorrupt)

// state is what a checkpoint file holds, followed by its checksum.
type state struct {
	appliedIndex  uint64
	appliedOffset int64
	// appliedChecksum ties the checkpoint to the log that it was made from.
	appliedChecksum uint32
	head            block.ID
	// keyCount keys are in the hash tables. keyRuns have the others, and are current only in a checkpoint that has run.
	keyCount           uint64
	keyRuns            []keyRunInfo
	unresolvedSequence uint64
	signingKeys        []SigningKey
	archiveCheckpoint  string
	// missingContent has the available records whose content is not known to be intact in this node's log.
	missingContent sequenceSet
	losses         losses
	// summary covers the blocks after the last complete summary. The index has only complete ones, so none of its
	// slots has an older valid value to revert to.
	summary summary
	// keyPageCounts is keyCensus.pageCounts. It is current only in a checkpoint that has run.
	keyPageCounts []byte
	// erasedPageCounts is erasureCensus.pageCounts, likewise.
	erasedPageCounts []byte
	// erasedRegions is raftlog.Log.ListErasedRegions, likewise.
	erasedRegions []raftlog.Extent
}

func newEmptyState(options *Options) state {
	return state{head: block.ID{Creator: options.Member, Hash: options.NetworkID}, summary: emptySummary}
}

func (s *state) getKeyCensus() *keyCensus { return &keyCensus{s.head.Sequence, s.keyPageCounts} }

func (s *state) encode(options *Options) []byte {
	data, seedName := []byte(nil), checkpointSeedName
	if s.archiveCheckpoint != "" || len(s.keyRuns) > 0 {
		data = binary.AppendUvarint(binenc.AppendPrefixed(data, s.archiveCheckpoint), uint64(len(s.keyRuns)))
		for _, run := range s.keyRuns {
			data = binary.AppendUvarint(binary.BigEndian.AppendUint64(data, run.id), run.keyCount)
		}
		seedName = extendedSeedName
	}
	data = s.head.AppendEncoding(data)
	for _, field := range []uint64{
		s.appliedIndex, uint64(s.appliedOffset), uint64(s.appliedChecksum), s.keyCount, s.unresolvedSequence,
	} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	data = binary.AppendUvarint(data, uint64(len(s.signingKeys)))
	for _, key := range s.signingKeys {
		data = append(binary.BigEndian.AppendUint64(data, key.FirstSequence), key.Key[:]...)
	}
	data = s.losses.appendEncoding(s.missingContent.appendEncoding(data))
	data = append(data, s.summary.encode()...)
	data = binenc.AppendPrefixed(data, s.keyPageCounts)
	data = binenc.AppendPrefixed(data, s.erasedPageCounts)
	for _, region := range s.erasedRegions {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(region.Offset)), uint64(region.Length))
	}
	return binary.BigEndian.AppendUint64(data, uint64(checksum.ComputeSeeded(options.getSeed(seedName), data)))
}

func readCheckpoint(options *Options) (stored state, err error) {
	path := options.getPath(checkpointFileName)
	data, err := durable.ReadFile(options.FS, path)
	if err != nil {
		return state{}, err
	}
	errCorrupt := fmt.Errorf("%w: %s fails its checksum", slotfile.ErrCorrupt, path)
	const checksumBytes = 8
	if len(data) <= checksumBytes {
		return state{}, errCorrupt
	}
	fields := data[:len(data)-checksumBytes]
	reader := binenc.NewReader(fields)
	switch binary.BigEndian.Uint64(data[len(fields):]) {
	case uint64(checksum.ComputeSeeded(options.getSeed(extendedSeedName), fields)):
		stored.archiveCheckpoint = string(reader.ReadPrefixed("archive checkpoint", maxArchiveCheckpointBytes))
		stored.keyRuns = make([]keyRunInfo, reader.ReadCount("key run count", math.MaxInt32, 1))
		for i := range stored.keyRuns {
			stored.keyRuns[i] = keyRunInfo{reader.ReadUint64("key run"), reader.ReadUvarint("key count", 1, maxMergedKeys)}
		}
	case uint64(checksum.ComputeSeeded(options.getSeed(checkpointSeedName), fields)):
	case uint64(checksum.ComputeSeeded(options.getSeed(checkpointFileName+"/4"), fields)),
		uint64(checksum.ComputeSeeded(options.getSeed(checkpointFileName), fields)), uint64(checksum.Compute(fields)):
		return state{}, errEarlierCheckpoint
	default:
		return state{}, errCorrupt
	}
	stored.head = ReadID(&reader)
	stored.appliedIndex = reader.ReadUint64("applied index")
	stored.appliedOffset = int64(reader.ReadUint64("applied offset"))
	stored.appliedChecksum = uint32(reader.ReadUint64("applied checksum"))
	stored.keyCount = reader.ReadUint64("key count")
	stored.unresolvedSequence = reader.ReadUint64("unresolved sequence")
	stored.signingKeys = make([]SigningKey, reader.ReadCount("signing key count", math.MaxInt32, len(block.PublicKey{})))
	for i := range stored.signingKeys {
		stored.signingKeys[i].FirstSequence = reader.ReadUint64("first sequence")
		reader.ReadInto("signing key", stored.signingKeys[i].Key[:])
	}
	stored.missingContent = readSequenceSet(&reader)
	stored.losses = readLosses(&reader)
	summarySlot := reader.ReadBytes("summary", summarySlotBytes)
	stored.keyPageCounts = reader.ReadPrefixed("key page counts", math.MaxInt32)
	stored.erasedPageCounts = reader.ReadPrefixed("erased page counts", math.MaxInt32)
	for reader.Err() == nil && len(reader.Rest()) > 0 {
		stored.erasedRegions = append(stored.erasedRegions, raftlog.Extent{
			Offset: int64(reader.ReadUvarint("erased offset", 0, uint64(stored.appliedOffset))),
			Length: uint32(reader.ReadUvarint("erased length", 0, raftlog.MaxDataBytes)),
		})
	}
	if reader.Finish() != nil {
		return state{}, errCorrupt
	}
	stored.summary = decodeSummary(summarySlot)
	return stored, nil
}

func discardCheckpoint(options *Options) error {
	err := errors.Join(options.removeFile(checkpointFileName), options.removeFile(checkpointFileName+".tmp"))
	if err != nil {
		return err
	}
	return durable.SyncDirectory(options.FS, options.Directory)
}

// DiscardCheckpoint makes the next Open rebuild the indexes. Call it after an
// error that wraps slotfile.ErrCorrupt.
func (c *Chain) DiscardCheckpoint() error { return discardCheckpoint(&c.options) }

// GetCheckpointLoad returns the changes since the last checkpoint began, as a
// multiple of the amount at which the next one is due.
func (c *Chain) GetCheckpointLoad() float64 {
	slotCount := uint64(c.blocks.ChangedCount()) + c.appliedIndex - c.checkpointed.appliedIndex
	return max(
		float64(slotCount)/checkpointSlots,
		float64(c.appliedOffset-c.checkpointed.appliedOffset)/float64(c.getCheckpointBytes()),
	)
}

func (c *Chain) getCheckpointBytes() int64 { return cmp.Or(c.options.CheckpointBytes, checkpointBytes) }

// Checkpoint makes the indexes durable as of one applied entry.
type Checkpoint struct {
	chain          *Chain
	state          state
	overwriteCount uint64
	flushes        []func() error
	keyFlush       *keyFlush
}

// BeginCheckpoint captures the current state. Only one checkpoint is active at a time.
func (c *Chain) BeginCheckpoint() *Checkpoint {
	_, finalized := c.log.GetFinalized()
	writesRun := finalized >= protocol.V5 && int64(c.keys.storedCount) >= c.getCheckpointBytes()/checkpointBytesPerTableKey
	keyFlush := c.keys.beginFlush(c.appliedIndex, c.head.Sequence, writesRun)
	c.keyCount = keyFlush.countTableKeys()
	c.log.Protect(c.appliedOffset)
	stamp, captured := c.appliedIndex, c.state
	captured.missingContent = c.missingContent.clone()
	captured.erasedRegions = c.log.ListErasedRegions()
	checkpoint := &Checkpoint{
		chain:          c,
		state:          captured,
		overwriteCount: c.log.ReleaseOverwrites(),
		keyFlush:       keyFlush,
	}
	checkpoint.flushes = []func() error{
		// The slot of a committed entry never changes, so it has no older valid value to revert to.
		c.log.Index().BeginFlush(stamp, c.appliedIndex),
		c.beginBlockFlush(stamp, &checkpoint.state),
		c.summaries.BeginFlush(stamp, c.head.Sequence/summaryBlocks),
	}
	return checkpoint
}

// IsRunnable reports whether the log has made durable what the checkpoint
// covers: its entries, and their erasures, which no replay will repeat. Large erasures may be pending:
// the erasure check of the next process finds them through state.erasedRegions.
func (p *Checkpoint) IsRunnable() bool {
	return p.chain.log.Durable().Index >= p.state.appliedIndex && p.chain.log.DurableOverwriteCount() >= p.overwriteCount
}

// Run writes the checkpoint once it is runnable. It runs on any goroutine.
func (p *Checkpoint) Run() error {
	if err := p.flushIndexes(); err != nil {
		return err
	}
	options := &p.chain.options
	return durable.ReplaceFile(options.FS, options.getPath(checkpointFileName), p.state.encode(options))
}

func (p *Checkpoint) flushIndexes() error {
	for _, flush := range p.flushes {
		if err := flush(); err != nil {
			return err
		}
	}
	if err := p.keyFlush.run(); err != nil {
		return err
	}
	p.state.keyPageCounts, p.state.keyRuns = p.keyFlush.census.pageCounts, p.keyFlush.runs
	return nil
}

// End records that Run has succeeded.
func (p *Checkpoint) End() {
	chain := p.chain
	chain.log.Index().EndFlush()
	chain.blocks.EndFlush()
	chain.summaries.EndFlush()
	chain.keys.endFlush(p.keyFlush)
	chain.checkpointed = p.state
}
