package feed

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

const cursorVersion = 1

// ErrMalformedCursor reports text that EncodeCursor did not produce.
var ErrMalformedCursor = errors.New("cursor is malformed")

// EncodeCursor returns the text form of a cursor. It is never empty.
func EncodeCursor(heads block.Frontier) string {
	return base64.RawURLEncoding.EncodeToString(heads.AppendEncoding([]byte{cursorVersion}))
}

// DecodeCursor parses the result of EncodeCursor. The empty string precedes all blocks.
func DecodeCursor(text string) (block.Frontier, error) {
	if text == "" {
		return nil, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) == 0 || data[0] != cursorVersion {
		return nil, fmt.Errorf("%w: it is not base64url of format version %d", ErrMalformedCursor, cursorVersion)
	}
	heads, rest, err := block.DecodeFrontier(data[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedCursor, err)
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow its last head", ErrMalformedCursor, len(rest))
	}
	return heads, nil
}

// headSet holds the last block that a reader has passed on each branch.
type headSet map[block.ID]struct{}

func newHeadSet(heads block.Frontier) headSet {
	set := make(headSet, len(heads))
	for _, head := range heads {
		set[head] = struct{}{}
	}
	return set
}

// advance replaces ancestor by id. If ancestor is not a head, id starts another branch.
func (s headSet) advance(ancestor, id block.ID) {
	delete(s, ancestor)
	s[id] = struct{}{}
}

func (s headSet) toFrontier() block.Frontier {
	return block.NewFrontier(slices.AppendSeq(make([]block.ID, 0, len(s)), maps.Keys(s)))
}
