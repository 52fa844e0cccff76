package decisions

import (
	"bytes"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// The last whole checkpoint is stored under latestCheckpointKey, and under the number of the highest bit in which its
// revision differs from that of the one before. Their ages then grow exponentially, so a cursor of any age finds one that
// is at most a few times as old. A later one under partialCheckpointKey has, like the suffix of a cursor, only the heads of
// the members of the rows that were stored since.
var latestCheckpointKey, partialCheckpointKey = []byte("latest"), []byte("partial")

const (
	// wholeCheckpointInterval separates the whole checkpoints of a position with more than maxWholeHeadCount heads.
	wholeCheckpointInterval = time.Second
	maxWholeHeadCount       = 32
)

// wholeCheckpoint describes the last whole checkpoint.
type wholeCheckpoint struct {
	revision uint64
	// dueAt is when the next is.
	dueAt time.Time
	// changed has the members of the rows that were stored since. It is nil if the next checkpoint must be whole.
	changed map[block.MemberID]struct{}
}

func (w *wholeCheckpoint) recordChange(members []block.MemberID) {
	for i := 0; i < len(members) && w.changed != nil; i++ {
		w.changed[members[i]] = struct{}{}
	}
}

// checkpoint states that the rows of a revision hold every answer of position that makes a change, apart from
// those that its reevaluations have left.
type checkpoint struct {
	// revision counts the transactions of the file.
	revision uint64
	position *Position
	// recorded is the last own block that has been read. It can be ahead of position, since it need not be published.
	recorded block.ID
	// keptSequence is the last of those blocks that has a tag and a record, which may be erased.
	keptSequence uint64
	// lostCount counts those that have a tag and a commitment, and whose records restores have lost.
	lostCount uint64
	// initialSequence is the end of the own chain when the file was created.
	initialSequence uint64
	// forkDigest identifies the blocks of the forked chains.
	forkDigest block.Hash
}

// getStreamPosition returns the position up to which a stream follows the rows. A barred member publishes nothing
// more, so its streams do not wait for the blocks of its last records.
func (c *checkpoint) getStreamPosition(self block.MemberID) *Position {
	if !c.position.standing.isBarred(self) || c.recorded.Sequence <= c.position.heads[self].Sequence {
		return c.position
	}
	extended := c.position.clone()
	extended.unpublished = block.ID{Creator: anyMember, Sequence: c.recorded.Sequence, Hash: c.recorded.Hash}
	return extended
}

func (c *checkpoint) encode(position *Position) []byte {
	data := encodeIntegers(c.forkDigest[:], c.lostCount, c.keptSequence, c.initialSequence, c.revision)
	return position.appendEncoding(c.recorded.AppendEncoding(data))
}

// putCheckpoint stores that of the batch.
func (b *batch) putCheckpoint(stored tables) {
	if b.whole.changed != nil && len(b.reevaluated) == 0 && time.Now().Before(b.whole.dueAt) {
		members := slices.AppendSeq([]block.MemberID{b.self}, maps.Keys(b.whole.changed))
		members = slices.AppendSeq(members, maps.Keys(b.position.standing))
		stored.checkpoints.put(partialCheckpointKey, b.encode(b.position.selectHeads(members)))
		return
	}
	data := b.encode(b.position)
	stored.checkpoints.delete(partialCheckpointKey)
	stored.checkpoints.put(latestCheckpointKey, data)
	stored.checkpoints.put([]byte{byte(bits.Len64(b.revision^b.whole.revision) - 1)}, data)
	b.whole = wholeCheckpoint{revision: b.revision, dueAt: time.Now().Add(wholeCheckpointInterval)}
	if len(b.position.heads) > maxWholeHeadCount && b.isUpgradeFinalized() {
		b.whole.changed = map[block.MemberID]struct{}{}
	}
}

func decodeCheckpoint(value []byte) (saved checkpoint, _ error) {
	if value == nil {
		return checkpoint{position: newEmptyPosition()}, nil
	}
	reader := binenc.NewReader(value)
	reader.ReadInto("fork digest", saved.forkDigest[:])
	saved.lostCount = reader.ReadUint64("lost count")
	saved.keptSequence, saved.initialSequence = reader.ReadUint64("kept sequence"), reader.ReadUint64("initial sequence")
	saved.revision, saved.recorded, saved.position = reader.ReadUint64("revision"), readID(&reader), readPosition(&reader)
	if err := reader.Finish(); err != nil {
		return saved, fmt.Errorf("%w: checkpoint: %w", errCorrupt, err)
	}
	return saved, nil
}

func (t tables) getLatestCheckpoint() (checkpoint, error) {
	whole, err := decodeCheckpoint(t.checkpoints.get(latestCheckpointKey))
	value := t.checkpoints.get(partialCheckpointKey)
	if value == nil || err != nil {
		return whole, err
	}
	latest, err := decodeCheckpoint(value)
	maps.Copy(whole.position.heads, latest.position.heads)
	latest.position.heads = whole.position.heads
	return latest, err
}

// findRevision returns the revision of the newest checkpoint that position covers, or 0.
func (t tables) findRevision(view blockstore.View, position *Position) (revision uint64, _ error) {
	for key, value := range t.checkpoints.scanEntries(nil, nil, false) {
		saved, err := decodeCheckpoint(value)
		if bytes.Equal(key, partialCheckpointKey) {
			saved, err = t.getLatestCheckpoint()
		}
		if err != nil {
			return 0, err
		}
		if saved.revision <= revision {
			continue
		}
		if isCovered, err := position.covers(view, saved.position); err != nil {
			return 0, err
		} else if isCovered {
			revision = saved.revision
		}
	}
	return revision, nil
}
