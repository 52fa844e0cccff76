package decisions

import (
	"encoding/base64"
	"encoding/binary"
	"math"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// cursorVersion differs from the first byte of a block cursor.
const cursorVersion = 'D'

// cursor stands for all changes up to from, and for some of those between from and to. Those have
// one order on every node: by the own sequence that keeps the decision, and then as listChanges gives them.
type cursor struct {
	from *Position
	// to is nil if no change after from was delivered.
	to *Position
	// The delivered changes are those of the sequences before nextSequence, and deliveredCount of its own.
	nextSequence   uint64
	deliveredCount int
}

func (c *cursor) encode() string {
	data := c.from.appendEncoding([]byte{cursorVersion})
	if c.to != nil {
		data = binary.AppendUvarint(c.to.appendEncoding(data), c.nextSequence)
		data = binary.AppendUvarint(data, uint64(c.deliveredCount))
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

func decodeCursor(text string) (cursor, error) {
	if text == "" {
		return cursor{from: newEmptyPosition()}, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	reader := binenc.NewReader(data)
	reader.ReadUvarint("version", cursorVersion, cursorVersion)
	decoded := cursor{from: readPosition(&reader)}
	if len(reader.Rest()) > 0 {
		decoded.to = readPosition(&reader)
		decoded.nextSequence = reader.ReadUvarint("next sequence", 0, block.MaxSequence)
		decoded.deliveredCount = int(reader.ReadUvarint("delivered count", 0, math.MaxInt32))
	}
	if err != nil || reader.Finish() != nil {
		return cursor{}, connect.NewError(connect.CodeInvalidArgument, "cursor is not one that WatchDecisions has returned")
	}
	return decoded, nil
}
