package ownchain

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	checkpointFileName = "checkpoint"

	// A checkpoint is due after this many changed slots or bytes of log. They
	// bound the memory of the indexes and the replay at start-up.
	checkpointSlots = 1 << 15
	checkpointBytes = 32 << 20
)

// SigningKey is a key with the block in which it took effect.
type SigningKey struct {
	FirstSequence uint64
	Key           block.PublicKey
}

// state is what a checkpoint file holds, followed by its checksum.
type state struct {
	appliedIndex       uint64
	appliedOffset      int64
	head               block.ID
	keyCount           uint64
	unresolvedSequence uint64
	signingKeys        []SigningKey
}

func (s *state) encode() []byte {
	data := s.head.AppendEncoding(nil)
	for _, field := range []uint64{s.appliedIndex, uint64(s.appliedOffset), s.keyCount, s.unresolvedSequence} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	data = binary.AppendUvarint(data, uint64(len(s.signingKeys)))
	for _, key := range s.signingKeys {
		data = append(binary.BigEndian.AppendUint64(data, key.FirstSequence), key.Key[:]...)
	}
	return binary.BigEndian.AppendUint64(data, uint64(slotfile.Checksum(data)))
}

func readCheckpoint(options *Options) (stored state, err error) {
	data, err := durable.ReadFile(options.FS, options.getPath(checkpointFileName))
	if err != nil {
		return state{}, err
	}
	reader := binenc.NewReader(data)
	stored.head = ReadID(&reader)
	stored.appliedIndex, stored.appliedOffset = reader.ReadUint64(
		"applied index",
	), int64(
		reader.ReadUint64("applied offset"),
	)
	stored.keyCount, stored.unresolvedSequence = reader.ReadUint64("key count"), reader.ReadUint64("unresolved sequence")
	stored.signingKeys = make([]SigningKey, reader.ReadCount("signing key count", math.MaxInt32, len(block.PublicKey{})))
	for i := range stored.signingKeys {
		stored.signingKeys[i].FirstSequence = reader.ReadUint64("first sequence")
		reader.ReadInto("signing key", stored.signingKeys[i].Key[:])
	}
	checksum := slotfile.Checksum(data[:len(data)-len(reader.Rest())])
	if reader.ReadUint64("checksum") != uint64(checksum) || reader.Finish() != nil {
		return state{}, fmt.Errorf("%w: %s fails its checksum", slotfile.ErrCorrupt, options.getPath(checkpointFileName))
	}
	return stored, nil
}

func discardCheckpoint(options *Options) error {
	if err := options.removeFile(checkpointFileName); err != nil {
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
		float64(c.appliedOffset-c.checkpointed.appliedOffset)/float64(cmp.Or(c.options.CheckpointBytes, checkpointBytes)),
	)
}

// Checkpoint makes the indexes durable as of one applied entry.
type Checkpoint struct {
	chain          *Chain
	state          state
	overwriteCount uint64
	flushes        []func() error
}

// BeginCheckpoint captures the current state. Only one checkpoint is active at a time.
func (c *Chain) BeginCheckpoint() *Checkpoint {
	c.keyCount = c.keys.getCount()
	if c.head.Sequence%summaryBlocks != 0 {
		c.summaries.Put(getSummaryIndex(c.head.Sequence), c.summary.encode())
	}
	c.log.Protect(c.appliedOffset)
	stamp := c.appliedIndex
	return &Checkpoint{
		chain:          c,
		state:          c.state,
		overwriteCount: c.log.ReleaseOverwrites(),
		flushes: []func() error{
			c.log.Index().BeginFlush(stamp),
			c.blocks.BeginFlush(stamp),
			c.summaries.BeginFlush(stamp),
			c.keys.beginFlush(stamp),
		},
	}
}

// IsRunnable reports whether the log has made durable what the checkpoint
// covers: its entries, and their erasures, which no replay will repeat.
func (p *Checkpoint) IsRunnable() bool {
	return p.chain.log.Durable().Index >= p.state.appliedIndex && p.chain.log.DurableOverwriteCount() >= p.overwriteCount
}

// Run writes the checkpoint once it is runnable. It runs on any goroutine.
func (p *Checkpoint) Run() error {
	for _, flush := range p.flushes {
		if err := flush(); err != nil {
			return err
		}
	}
	return durable.ReplaceFile(p.chain.options.FS, p.chain.options.getPath(checkpointFileName), p.state.encode())
}

// End records that Run has succeeded.
func (p *Checkpoint) End() {
	chain := p.chain
	chain.log.Index().EndFlush()
	chain.blocks.EndFlush()
	chain.summaries.EndFlush()
	chain.keys.endFlush()
	chain.checkpointed = p.state
}
