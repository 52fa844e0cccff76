package decisions

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"math"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// The versions differ from the first byte of a block cursor.
const (
	format2CursorVersion = 'D'
	cursorVersion        = 'E'
)

// progress stands for all changes up to from, and for some of those between from and to. Those have
// one order on every node: by the own sequence that keeps the decision, and then as listChanges gives them.
type progress struct {
	from *Position
	// to is nil if no change after from was delivered.
	to *Position
	// The delivered changes are those of the sequences before nextSequence, and deliveredCount of its own.
	nextSequence   uint64
	deliveredCount int
}

// cursor is the progress of a stream.
type cursor struct {
	progress
	// beforeRestores has the progress at each restore that the stream has passed, oldest first.
	beforeRestores []progress
}

func (p *progress) getEnd() *Position { return cmp.Or(p.to, p.from) }

func (p *progress) appendEncoding(dst []byte) []byte {
	dst = p.from.appendEncoding(dst)
	if p.to == nil {
		return append(dst, 0)
	}
	dst = binary.AppendUvarint(p.to.appendEncoding(append(dst, 1)), p.nextSequence)
	return binary.AppendUvarint(dst, uint64(p.deliveredCount))
}

func (p *progress) readInterval(reader *binenc.Reader, to *Position) {
	p.to, p.nextSequence = to, readSequence(reader)
	p.deliveredCount = int(reader.ReadUvarint("delivered count", 0, math.MaxInt32))
}

func readProgress(reader *binenc.Reader) progress {
	decoded := progress{from: readPosition(reader)}
	if reader.ReadUvarint("interval flag", 0, 1) == 1 {
		decoded.readInterval(reader, readPosition(reader))
	}
	return decoded
}

func (c *cursor) encode() string {
	data := c.appendEncoding([]byte{cursorVersion})
	for _, earlier := range c.beforeRestores {
		data = earlier.appendEncoding(data)
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

func decodeCursor(text string, self block.MemberID) (decoded cursor, _ error) {
	if text == "" {
		return cursor{progress: progress{from: newEmptyPosition()}}, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	reader := binenc.NewReader(data)
	if reader.ReadUvarint("version", format2CursorVersion, cursorVersion) == cursorVersion {
		decoded.progress = readProgress(&reader)
		for reader.Err() == nil && len(reader.Rest()) > 0 {
			decoded.beforeRestores = append(decoded.beforeRestores, readProgress(&reader))
		}
	} else if decoded.from = readFormat2Position(&reader, self); len(reader.Rest()) > 0 {
		decoded.readInterval(&reader, readFormat2Position(&reader, self))
	}
	if err != nil || reader.Finish() != nil {
		return cursor{}, connect.NewError(connect.CodeInvalidArgument, "cursor is not one that WatchDecisions has returned")
	}
	return decoded, nil
}

// readFormat2Position reads a position that has the hash of the head of self only.
func readFormat2Position(reader *binenc.Reader, self block.MemberID) *Position {
	position := newEmptyPosition()
	position.loss = unknownLoss
	var ownHash block.Hash
	reader.ReadInto("own hash", ownHash[:])
	for range reader.ReadCount("head count", maxEncodedCount, len(block.MemberID{})) {
		var head block.ID
		reader.ReadInto("member", head.Creator[:])
		if head.Sequence = readSequence(reader); head.Creator == self {
			head.Hash = ownHash
		}
		position.heads[head.Creator] = head
	}
	for _, lastGood := range readIDs(reader) {
		position.standing[lastGood.Creator] = lastGood
	}
	return position
}
