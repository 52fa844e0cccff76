package feed

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/roster"
)

const (
	cursorVersion = 1
	// maxCursorHeads bounds a cursor's heads, apart from those in the group that is being read.
	// Only forks can exceed it.
	maxCursorHeads = roster.MaxMembers
	logIDSize      = 16
	positionSize   = 8
)

// ErrMalformedCursor reports text that CursorCodec.Encode did not produce.
var ErrMalformedCursor = errors.New("cursor is malformed")

// Cursor stands for the blocks that a reader has passed. The zero value precedes all blocks.
type Cursor struct {
	// Heads stand for themselves and their ancestors in the same chains, in any log.
	Heads block.Frontier
	// Position stands for the groups before it, in one log. It is zero until Heads would have
	// exceeded maxCursorHeads. From then on Heads omits fork branches, which another log repeats.
	Position blockstore.GroupPosition
}

// GetEndCursor returns the frontier of view, and the cursor that follows it.
func GetEndCursor(view blockstore.View) (block.Frontier, Cursor) {
	frontier, end := view.GetFrontierAndEnd()
	if len(frontier) > maxCursorHeads {
		return frontier, Cursor{Heads: selectHighestHeads(frontier), Position: end}
	}
	return frontier, Cursor{Heads: frontier}
}

// selectHighestHeads returns each creator's head with the highest sequence.
func selectHighestHeads(heads block.Frontier) (highest block.Frontier) {
	for index, head := range heads {
		if index+1 == len(heads) || heads[index+1].Creator != head.Creator {
			highest = append(highest, head)
		}
	}
	return highest
}

// CursorCodec converts the cursors of one open store to text and back:
//
//	base64url(version | frontier | [log ID (16) | position (8)])
type CursorCodec struct {
	// logID is random, because a reopened log can hold other groups at the same positions.
	logID [logIDSize]byte
}

// NewCursorCodec returns the codec for a store that was just opened.
func NewCursorCodec() (codec CursorCodec) {
	rand.Read(codec.logID[:])
	return codec
}

// Encode returns the text form of a cursor. It is never empty.
func (c CursorCodec) Encode(cursor Cursor) string {
	data := cursor.Heads.AppendEncoding([]byte{cursorVersion})
	if cursor.Position != 0 {
		data = binary.BigEndian.AppendUint64(append(data, c.logID[:]...), uint64(cursor.Position))
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

// Decode parses the result of any codec's Encode, and discards a position in another log.
// The empty string gives the zero Cursor.
func (c CursorCodec) Decode(text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) == 0 || data[0] != cursorVersion {
		return Cursor{}, fmt.Errorf("%w: it is not base64url of format version %d", ErrMalformedCursor, cursorVersion)
	}
	heads, rest, err := block.DecodeFrontier(data[1:])
	if err != nil {
		return Cursor{}, fmt.Errorf("%w: %w", ErrMalformedCursor, err)
	}
	if len(rest) != 0 && len(rest) != logIDSize+positionSize {
		return Cursor{}, fmt.Errorf("%w: %d bytes follow its last head", ErrMalformedCursor, len(rest))
	}
	cursor := Cursor{Heads: heads}
	if position, isLocal := bytes.CutPrefix(rest, c.logID[:]); isLocal {
		cursor.Position = blockstore.GroupPosition(binary.BigEndian.Uint64(position))
	}
	return cursor, nil
}
