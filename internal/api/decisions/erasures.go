package decisions

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// erasures bounds what the erased records of decisions can have hidden from a stream. It says nothing of a single decision.
type erasures struct {
	// lastRecord is the highest sequence of such a record, and lastBlock that of a block which has erased one.
	lastRecord, lastBlock uint64
	// lastRevision is the last revision that has changed a decision which is now erased.
	lastRevision uint64
	// lastOpenBlock is the last block that has erased a decision which the node did not know to be final.
	lastOpenBlock uint64
}

func (t tables) getErasures() erasures {
	reader := binenc.NewReader(t.erasures.get(nil)) // reads zeros if there is no value
	return erasures{
		reader.ReadUint64("record"), reader.ReadUint64("block"), reader.ReadUint64("revision"), reader.ReadUint64("block"),
	}
}

func (t tables) putErasures(e erasures) {
	t.erasures.put(nil, encodeIntegers(nil, e.lastRecord, e.lastBlock, e.lastRevision, e.lastOpenBlock))
}

// recordErasures notes the erasures in stored, whose rows the stream is about to read. It has delivered all changes of
// an erased decision only if that was final, and c.from, which covers revision, follows its record and its last change.
func (c *cursor) recordErasures(stored erasures, revision uint64, self block.MemberID) {
	c.lastErasedRecord = max(c.lastErasedRecord, stored.lastRecord)
	c.unprovenErasure = max(c.unprovenErasure, stored.lastOpenBlock)
	if stored.lastRevision > revision || stored.lastRecord > c.from.getLastRecord(self) || c.hasReturnedRecords() {
		c.unprovenErasure = max(c.unprovenErasure, stored.lastBlock)
	}
}
