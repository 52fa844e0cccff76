package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/roster"
)

// The text of a cursor is the base64url form of:
//
//	version | frontier | [flags | [fork summary] | [index hint] | [repeated creators]]
//
// Any number of suffixes can follow, each SuffixSeparator and a CursorChange in the same form.
const (
	cursorVersion = 1

	flagReduced = 1 << iota
	flagForkSummary
	flagIndexHint
	flagRepeatedCreators
)

var (
	// ErrMalformedCursor reports text that Cursor.Encode did not produce.
	ErrMalformedCursor = errors.New("cursor is malformed")
	// ErrForeignCursor reports a cursor with a ForkSummary that this node cannot resolve, but another may.
	ErrForeignCursor = errors.New(
		"cursor is among more forks than it can name, so only the node that issued it can resume it")
)

// Cursor stands for the blocks that a reader has passed. The zero value precedes all blocks.
type Cursor struct {
	Heads block.Frontier
	// IsReduced is set if Heads may omit forks that are in their past.
	IsReduced bool
	Forks     ForkSummary
	Hint      IndexHint
	// RepeatedCreators are those of a summary that was dropped, in ascending order. A Reader ignores them.
	RepeatedCreators []block.MemberID
}

// DropSummary makes the cursor valid on every node. Any later block of the summarized creators can then be a repetition,
// also after the end of the log, since a node can receive such a block again at any time.
func (c *Cursor) DropSummary() {
	c.RepeatedCreators, c.Forks = uniteCreators(c.RepeatedCreators, c.Forks.Creators), ForkSummary{}
	c.Hint = IndexHint{}
}

func uniteCreators(a, b []block.MemberID) []block.MemberID {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), block.MemberID.Compare))
}

// ForkSummary stands for passed blocks whose heads are too many to list, because no passed block points to them. A node
// that it does not describe refuses the cursor, rather than repeat blocks.
type ForkSummary struct {
	// Creators is empty in a cursor that needs no summary.
	Creators []block.MemberID
	// Their blocks before Position are passed, in the log that has Anchor there.
	Position blockstore.GroupPosition
	Anchor   uint32
	// Digest, unless zero, identifies their passed blocks in any view that holds exactly those.
	Digest block.Hash
}

// translate makes Position and Anchor those of view's log, or returns ErrForeignCursor.
func (f *ForkSummary) translate(view blockstore.View) (err error) {
	if len(f.Creators) == 0 {
		return nil
	}
	if hasAnchor, err := f.HasAnchorIn(view); hasAnchor || err != nil {
		return err
	}
	end, isMatch := f.MatchDigest(view)
	if !isMatch {
		return ErrForeignCursor
	}
	f.Position = end
	f.Anchor, err = view.GetAnchor(end)
	return err
}

// HasAnchorIn reports whether Position is one of view's log.
func (f *ForkSummary) HasAnchorIn(view blockstore.View) (bool, error) {
	anchor, err := view.GetAnchor(f.Position)
	if errors.Is(err, blockstore.ErrNotFound) {
		return false, nil
	}
	return err == nil && anchor == f.Anchor, err
}

// MatchDigest reports whether the passed blocks of Creators are exactly those that view has before end.
func (f *ForkSummary) MatchDigest(view blockstore.View) (end blockstore.GroupPosition, isMatch bool) {
	digest, end := view.GetDigest(f.Creators)
	return end, digest == f.Digest && digest != block.Hash{}
}

// IndexHint lets the reference index that has Generation skip the entries before Ordinal, which Heads covers too.
type IndexHint struct{ Generation, Ordinal uint64 }

// GetEndCursor returns the frontier of view, and the cursor that follows it.
func GetEndCursor(view blockstore.View) (block.Frontier, Cursor, error) {
	frontier, end := view.GetFrontierAndEnd()
	cursor := Cursor{Heads: frontier, IsReduced: len(view.ListForked()) > 0}
	if len(frontier) <= maxCursorHeads {
		return frontier, cursor, nil
	}
	passed := newProgress(view, cursor, &Filter{})
	passed.position = end
	passed.summarizeForks()
	err := passed.completeSummary(true)
	return frontier, passed.getCursor(), err
}

// Encode returns the text form of a cursor. It is never empty.
func (c Cursor) Encode() string {
	var flags byte
	var fields []byte
	if c.IsReduced {
		flags |= flagReduced
	}
	if forks := &c.Forks; len(forks.Creators) > 0 {
		flags |= flagForkSummary
		fields = appendCreators(fields, forks.Creators)
		fields = binary.BigEndian.AppendUint64(fields, uint64(forks.Position))
		fields = append(binary.AppendUvarint(fields, uint64(forks.Anchor)), forks.Digest[:]...)
	}
	if c.Hint.Ordinal > 0 {
		flags |= flagIndexHint
		fields = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(fields, c.Hint.Generation), c.Hint.Ordinal)
	}
	if len(c.RepeatedCreators) > 0 {
		flags |= flagRepeatedCreators
		fields = appendCreators(fields, c.RepeatedCreators)
	}
	data := c.Heads.AppendEncoding([]byte{cursorVersion})
	if flags != 0 {
		data = append(append(data, flags), fields...)
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

// DecodeCursor parses the result of Cursor.Encode, and any suffixes after it. The empty string gives the zero Cursor.
func DecodeCursor(text string) (cursor Cursor, err error) {
	if text == "" {
		return Cursor{}, nil
	}
	text, suffixes, hasSuffixes := strings.Cut(text, SuffixSeparator)
	if cursor, err = decodePart(text); err != nil || !hasSuffixes {
		return cursor, err
	}
	heads, later := cursor.Heads, []block.ID(nil)
	for suffix := range strings.SplitSeq(suffixes, SuffixSeparator) {
		if cursor, err = decodePart(suffix); err != nil {
			return Cursor{}, err
		}
		later = append(later, cursor.Heads...)
	}
	cursor.Heads = advanceHeads(heads, keepHighestHeads(later))
	return cursor, nil
}

func decodePart(text string) (cursor Cursor, err error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) == 0 || data[0] != cursorVersion {
		return Cursor{}, fmt.Errorf("%w: it is not base64url of format version %d", ErrMalformedCursor, cursorVersion)
	}
	cursor.Heads, data, err = block.DecodeFrontier(data[1:])
	if err == nil && len(data) > 0 {
		err = cursor.decodeOptionalFields(data)
	}
	if err != nil {
		return Cursor{}, fmt.Errorf("%w: %w", ErrMalformedCursor, err)
	}
	return cursor, nil
}

func (c *Cursor) decodeOptionalFields(data []byte) error {
	fields := binenc.NewReader(data)
	flags := fields.ReadUvarint("flags", flagReduced, flagReduced|flagForkSummary|flagIndexHint|flagRepeatedCreators)
	c.IsReduced = flags&flagReduced != 0
	if forks := &c.Forks; flags&flagForkSummary != 0 {
		forks.Creators = readCreators(&fields)
		forks.Position = blockstore.GroupPosition(fields.ReadUint64("position"))
		forks.Anchor = uint32(fields.ReadUvarint("anchor", 0, 1<<32-1))
		fields.ReadInto("digest", forks.Digest[:])
	}
	if flags&flagIndexHint != 0 {
		c.Hint = IndexHint{fields.ReadUint64("index generation"), fields.ReadUint64("index ordinal")}
	}
	if flags&flagRepeatedCreators != 0 {
		c.RepeatedCreators = readCreators(&fields)
	}
	return fields.Finish()
}

func appendCreators(fields []byte, creators []block.MemberID) []byte {
	fields = binary.AppendUvarint(fields, uint64(len(creators)))
	for _, creator := range creators {
		fields = append(fields, creator[:]...)
	}
	return fields
}

func readCreators(fields *binenc.Reader) []block.MemberID {
	creators := make([]block.MemberID, fields.ReadUvarint("forked creator count", 1, roster.MaxMembers))
	for i := range creators {
		fields.ReadInto("forked creator", creators[i][:])
	}
	return creators
}
