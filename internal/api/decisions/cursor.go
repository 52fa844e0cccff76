package decisions

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// The versions differ from the first byte of a block cursor.
const (
	format2CursorVersion = 'D'
	format3CursorVersion = 'E'
	// anonymousCursorVersion lacks the member and the notices.
	anonymousCursorVersion = 'F'
	// ownedCursorVersion lacks the history of the notices and the lost heads.
	ownedCursorVersion = 'G'
	cursorVersion      = 'H'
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
	// beforeRestore is the progress at the last restore that has lost records which the stream followed, or nil.
	beforeRestore *restoredProgress
	// lastErasedRecord is the highest sequence of a record that was erased when the stream read the rows.
	lastErasedRecord uint64
	// unprovenErasure is the last own block whose erasures may have hidden changes from the stream.
	unprovenErasure uint64
	// notices are those that the stream has passed.
	notices noticeSet
	// noticeHistory is 1 more than the own chain's history in which it has passed them, or 0 if that is unknown.
	noticeHistory uint64
	// lostHeads has, for each member, the highest head that the cursor has named when a node has not received one.
	lostHeads []block.ID
	// lastRecordAtLoss is the last own block that the stream had reached when it lost one of those heads.
	lastRecordAtLoss uint64
	// earlierLoss is set in a cursor of an earlier format, until it is converted.
	earlierLoss *lossSummary
}

// lossSummary is what a cursor of format 3 has of a loss. Any record up to lastSequence may be among the lost ones.
type lossSummary struct{ count, lastSequence uint64 }

// unknownLoss is that of a cursor of format 2, which may have been issued before or after any restore.
var unknownLoss = lossSummary{lastSequence: block.MaxSequence}

func (p *progress) getEnd() *Position { return cmp.Or(p.to, p.from) }

// hasReturnedRecords reports whether the stream follows records at p.to that it did not follow at p.from: those that a
// newer backup has returned, or those of an omitted member.
func (p *progress) hasReturnedRecords() bool {
	return p.from.loss.findFirstOutside(p.to.loss) != 0 || slices.ContainsFunc(p.from.forks, isOmission)
}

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

func readProgress(reader *binenc.Reader, readPosition func(*binenc.Reader) *Position) progress {
	decoded := progress{from: readPosition(reader)}
	if reader.ReadUvarint("interval flag", 0, 1) == 1 {
		decoded.readInterval(reader, readPosition(reader))
	}
	return decoded
}

func (c *cursor) encode(self block.MemberID) string {
	data := binary.AppendUvarint(append([]byte{cursorVersion}, self[:]...), c.notices.count)
	data = appendIDs(encodeIntegers(data, c.notices.digest, c.noticeHistory), c.lostHeads)
	data = c.appendEncoding(binary.AppendUvarint(data, c.lastRecordAtLoss))
	data = binary.AppendUvarint(binary.AppendUvarint(data, c.lastErasedRecord), c.unprovenErasure)
	if earlier := c.beforeRestore; earlier != nil {
		if data = append(earlier.appendEncoding(data), 0); earlier.hasErasure {
			data[len(data)-1] = 1
		}
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

func decodeCursor(text string, self block.MemberID) (cursor, error) {
	if text == "" {
		return cursor{progress: progress{from: newEmptyPosition()}}, nil
	}
	whole, suffixes, hasSuffixes := strings.Cut(text, feed.SuffixSeparator)
	decoded, err := decodeWholeCursor(whole, self)
	if err != nil || !hasSuffixes {
		return decoded, err
	}
	return applySuffixes(decoded, suffixes, self)
}

func decodeWholeCursor(text string, self block.MemberID) (decoded cursor, _ error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	reader := binenc.NewReader(data)
	owner := self
	switch version := reader.ReadUvarint("version", format2CursorVersion, cursorVersion); version {
	case cursorVersion, ownedCursorVersion:
		reader.ReadInto("member", owner[:])
		notices := noticeSet{readSequence(&reader), reader.ReadUint64("digest of the notices")}
		var history, lastRecordAtLoss uint64
		var lostHeads []block.ID
		if version == cursorVersion {
			history, lostHeads = reader.ReadUint64("history of the notices"), readIDs(&reader)
			lastRecordAtLoss = readSequence(&reader)
		}
		decoded = readCursor(&reader)
		decoded.notices, decoded.noticeHistory, decoded.lostHeads = notices, history, lostHeads
		decoded.lastRecordAtLoss = lastRecordAtLoss
	case anonymousCursorVersion:
		decoded = readCursor(&reader)
	case format3CursorVersion:
		decoded = readFormat3Cursor(&reader)
	default:
		decoded.earlierLoss = &unknownLoss
		if decoded.from = readFormat2Position(&reader, self); len(reader.Rest()) > 0 {
			decoded.readInterval(&reader, readFormat2Position(&reader, self))
		}
	}
	if err != nil || reader.Finish() != nil {
		return cursor{}, connect.NewError(connect.CodeInvalidArgument, "cursor is not one that WatchDecisions has returned")
	}
	if owner != self {
		return cursor{}, connect.Errorf(connect.CodeFailedPrecondition,
			"cursor belongs to member %s, but this is %s; start without a cursor", owner, self)
	}
	return decoded, nil
}

func readCursor(reader *binenc.Reader) (decoded cursor) {
	decoded.progress = readProgress(reader, readPosition)
	decoded.lastErasedRecord, decoded.unprovenErasure = readSequence(reader), readSequence(reader)
	if len(reader.Rest()) > 0 {
		decoded.beforeRestore = &restoredProgress{progress: readProgress(reader, readPosition)}
		decoded.beforeRestore.hasErasure = reader.ReadUvarint("erasure flag", 0, 1) == 1
	}
	return decoded
}

func readFormat3Cursor(reader *binenc.Reader) (decoded cursor) {
	var summary *lossSummary
	readFormat3Position := func(reader *binenc.Reader) *Position {
		position := readBlocks(reader)
		summary = &lossSummary{readSequence(reader), readSequence(reader)}
		position.loss = newLossUpTo(summary.lastSequence)
		return position
	}
	decoded.progress = readProgress(reader, readFormat3Position)
	decoded.earlierLoss = summary
	for reader.Err() == nil && len(reader.Rest()) > 0 {
		decoded.beforeRestore = &restoredProgress{readProgress(reader, readFormat3Position), true}
	}
	return decoded
}

// readFormat2Position reads a position that has the hash of the head of self only.
func readFormat2Position(reader *binenc.Reader, self block.MemberID) *Position {
	position := newEmptyPosition()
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
