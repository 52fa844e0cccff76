package archive

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

const (
	groupBits = 6
	// MaxGroupCount bounds the groups of a segment.
	MaxGroupCount = 1 << groupBits
	// MaxSerial gives a Position 32 bits. It allows 2 PB, or over 30 years at 45,000 blocks/s.
	MaxSerial = 1<<(32-groupBits) - 2
	// maxTileBytes is exceeded only by a single range.
	maxTileBytes = 16 << 10
)

// Position identifies a group. A later group has a greater position.
type Position uint32

// GetPosition returns the position of the group at index in a segment.
func GetPosition(serial uint32, index int) Position {
	return Position(serial<<groupBits) + Position(index)
}

// GetSerial returns the group's segment.
func (p Position) GetSerial() uint32 { return uint32(p >> groupBits) }

// Manifest describes one segment. It is immutable.
type Manifest struct {
	// Upload has the tiles.
	Upload
	chainsPart Reference
	// Heads are the main heads of all creators at the segment's end, sorted.
	Heads []block.ID
	// Spans are sorted by branch.
	Spans   []Span
	Stripes []Stripe
}

// Span is a segment's blocks of one branch. It authenticates them without the tiles, and its signature covers the last
// ones, at which a neighbor's ranges need not end.
type Span struct {
	Branch    uint32
	First     uint64
	Last      block.ID
	Signature block.Signature
	// UnixMilli is the stored time of the last block.
	UnixMilli int64
}

// Stripe is the groups up to but excluding End that follow the previous stripe.
type Stripe struct {
	End Position
	// Tiles are sorted by branch and sequence.
	Tiles []Tile
}

// Tile is consecutive entries of one branch.
type Tile struct {
	BranchKey
	First, Last uint64
	extent
}

func (m *Manifest) code(c *binenc.Codec) {
	binenc.CodeNumber(c, &m.Serial, MaxSerial, "serial")
	c.CodeArray(m.ID[:])
	m.chainsPart.Code(c)
	codeID := func(id *block.ID) {
		c.CodeArray(id.Creator[:])
		codeHead(c, id)
	}
	codeList(c, &m.Heads, codeID)
	codeList(c, &m.Spans, func(span *Span) {
		binenc.CodeNumber(c, &span.Branch, math.MaxUint32, "branch")
		c.CodeInteger(&span.First)
		codeID(&span.Last)
		c.CodeArray(span.Signature[:])
		binenc.CodeNumber(c, &span.UnixMilli, math.MaxInt64, "time")
	})
	offset := 0
	codeList(c, &m.Stripes, func(stripe *Stripe) {
		binenc.CodeNumber(c, &stripe.End, math.MaxUint32, "position")
		codeList(c, &stripe.Tiles, func(tile *Tile) {
			tile.BranchKey.code(c)
			c.CodeInteger(&tile.First)
			laterCount := tile.Last - tile.First
			c.CodeInteger(&laterCount)
			tile.extent.code(c)
			if c.IsDecoding {
				tile.Last, tile.offset = tile.First+laterCount, offset
			}
			offset += tile.length
		})
	})
}

// findTile returns the tile that holds a block, or nil, and the index of its stripe.
func (m *Manifest) findTile(branch BranchKey, sequence uint64) (_ *Tile, stripeIndex int) {
	for index, stripe := range m.Stripes {
		count := countWhile(stripe.Tiles, func(t *Tile) bool {
			order := t.compare(branch)
			return order < 0 || order == 0 && t.First <= sequence
		})
		if count > 0 && stripe.Tiles[count-1].BranchKey == branch && sequence <= stripe.Tiles[count-1].Last {
			return &stripe.Tiles[count-1], index
		}
	}
	return nil, 0
}

// TimeRun is consecutive blocks that the archiving node has stored in one millisecond.
type TimeRun struct {
	BlockCount int
	UnixMilli  int64
}

// Entry is a signed range. In a tile it is:
//
//	group index (1) | range encoding | run count | per run: block count, milliseconds after the previous run
type Entry struct {
	block.Range
	// Times covers the blocks in order.
	Times []TimeRun
	// A Builder sets these.
	Branch   uint32
	Position Position
	// hashed caches the result of hashRange.
	hashed *block.HashedRange
}

// GetBranchKey returns the entry's branch.
func (e *Entry) GetBranchKey() BranchKey { return BranchKey{e.Creator, e.Branch} }

func (e *Entry) hashRange() (_ *block.HashedRange, err error) {
	if e.hashed == nil {
		if e.hashed, err = block.HashRange(e.Range); err != nil {
			return nil, fmt.Errorf("%w: blocks %d to %d of %s: %w", ErrInvalid, e.First, e.Last(), e.Creator, err)
		}
	}
	return e.hashed, nil
}

func (e *Entry) appendEncoding(dst []byte) []byte {
	dst = e.Range.AppendEncoding(append(dst, byte(e.Position%MaxGroupCount)))
	dst = binary.AppendUvarint(dst, uint64(len(e.Times)))
	previous := int64(0)
	for _, run := range e.Times {
		difference := run.UnixMilli - previous
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(run.BlockCount)), uint64(difference<<1^difference>>63))
		previous = run.UnixMilli
	}
	return dst
}

// appendEntries decodes a tile. The entries alias data.
func appendEntries(dst []Entry, serial uint32, tile *Tile, data []byte) ([]Entry, error) {
	next := tile.First
	for len(data) > 0 {
		entry := Entry{Branch: tile.Number, Position: GetPosition(serial, int(data[0]%MaxGroupCount))}
		var err error
		if entry.Range, data, err = block.DecodeRange(data[1:]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		fields := binenc.NewReader(data)
		entry.Times = make([]TimeRun, fields.ReadCount("time count", entry.Count, 2))
		unixMilli, remainingCount := int64(0), entry.Count
		for i := range entry.Times {
			count := int(fields.ReadUvarint("block count", 1, uint64(remainingCount)))
			difference := fields.ReadUvarint("time", 0, math.MaxUint64)
			unixMilli, remainingCount = unixMilli+(int64(difference>>1)^-int64(difference&1)), remainingCount-count
			entry.Times[i] = TimeRun{count, unixMilli}
		}
		if remainingCount != 0 || entry.Creator != tile.Creator || entry.First != next {
			fields.Failf("blocks %d to %d of %s do not fit their tile or times", entry.First, entry.Last(), entry.Creator)
		}
		if err := fields.Err(); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		dst, data, next = append(dst, entry), fields.Rest(), entry.Last()+1
	}
	if next != tile.Last+1 {
		return nil, fmt.Errorf("%w: a tile of %s ends at block %d, expected %d", ErrInvalid, tile.Creator, next-1, tile.Last)
	}
	return dst, nil
}
