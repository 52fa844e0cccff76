package decisions

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// tables are the buckets of one transaction. Integers are big-endian, and a sequence is that of a row's own block.
type tables struct {
	// rows maps sequence to the revision of the last change | row | CRC-32C.
	rows *bbolt.Bucket
	// listing maps member | state | sequence to the deadline. Every decision is also listed under anyMember.
	listing *bbolt.Bucket
	// proposals has the keys proposer | the proposal's sequence | sequence, for rows that keep a copy.
	proposals *bbolt.Bucket
	// changes has the keys revision | sequence, for the last change of each row.
	changes *bbolt.Bucket
	// awaited maps sequence to the bits of the tags that can change the decision | CRC-32C.
	awaited *bbolt.Bucket
	// checkpoints has the latest checkpoint, and that of revision n under the number of n's trailing zero bits.
	// Their ages then grow exponentially, so a cursor of any age finds one that is at most a few times as old.
	checkpoints *bbolt.Bucket
}

var (
	tableNames          = [...]string{"rows", "listing", "proposals", "changes", "awaited", "checkpoints"}
	latestCheckpointKey = []byte("latest")
	anyMember           block.MemberID
)

const (
	integerBytes = 8
	// appendFillFraction suits tables whose keys mostly ascend.
	appendFillFraction = 0.9
)

func createTables(tx *bbolt.Tx) error {
	for _, name := range tableNames {
		if _, err := tx.CreateBucketIfNotExists([]byte(name)); err != nil {
			return err
		}
	}
	return nil
}

func openTables(tx *bbolt.Tx) (t tables) {
	for i, field := range [...]**bbolt.Bucket{&t.rows, &t.listing, &t.proposals, &t.changes, &t.awaited, &t.checkpoints} {
		*field = tx.Bucket([]byte(tableNames[i]))
		(*field).FillPercent = appendFillFraction
	}
	return t
}

func encodeIntegers(prefix []byte, integers ...uint64) []byte {
	data := append(make([]byte, 0, len(prefix)+integerBytes*len(integers)), prefix...)
	for _, integer := range integers {
		data = binary.BigEndian.AppendUint64(data, integer)
	}
	return data
}

func getKeySequence(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-integerBytes:]) }

func getListingPrefix(member block.MemberID, state decision.State) []byte {
	return append(member[:], byte(state))
}

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, checksum.Compute(data))
}

func verifyChecksum(value []byte) ([]byte, error) {
	size := len(value) - checksum.Size
	if size < 1 || checksum.Compute(value[:size]) != binary.BigEndian.Uint32(value[size:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in a value of %d bytes", errCorrupt, len(value))
	}
	return value[:size], nil
}

// scanSequences yields the sequences and values of the keys prefix | sequence, beginning at start.
func scanSequences(bucket *bbolt.Bucket, prefix []byte, start uint64, isDescending bool) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		entries, startKey := bucket.Cursor(), encodeIntegers(prefix, start)
		advance := entries.Next
		key, value := entries.Seek(startKey)
		if isDescending {
			if advance = entries.Prev; key == nil {
				key, value = entries.Last()
			} else if !bytes.Equal(key, startKey) {
				key, value = entries.Prev()
			}
		}
		for key != nil && bytes.HasPrefix(key, prefix) && yield(getKeySequence(key), value) {
			key, value = advance()
		}
	}
}

// getRow returns nil if there is no row at sequence.
func (t tables) getRow(sequence uint64) (stored *row, revision uint64, err error) {
	value := t.rows.Get(encodeIntegers(nil, sequence))
	if value == nil {
		return nil, 0, nil
	}
	if value, err = verifyChecksum(value); err != nil {
		return nil, 0, err
	}
	stored, err = decodeRow(value[integerBytes:])
	return stored, binary.BigEndian.Uint64(value), err
}

// getRows omits the sequences that have no row.
func (t tables) getRows(sequences []uint64) ([]*row, error) {
	rows := make([]*row, 0, len(sequences))
	for _, sequence := range sequences {
		if stored, _, err := t.getRow(sequence); err != nil {
			return nil, err
		} else if stored != nil {
			rows = append(rows, stored)
		}
	}
	return rows, nil
}

type indexEntry struct {
	bucket     *bbolt.Bucket
	key, value []byte
}

func (t tables) listIndexEntries(r *row, revision uint64) []indexEntry {
	if r.proposal == nil {
		return nil
	}
	sequence, id := r.record.Sequence, r.proposal.ID
	entries := []indexEntry{{t.changes, encodeIntegers(nil, revision, sequence), nil}}
	if id != r.record {
		entries = append(entries, indexEntry{t.proposals, encodeIntegers(id.Creator[:], id.Sequence, sequence), nil})
	}
	members := []block.MemberID{anyMember, id.Creator}
	if r.proposal.Rule != nil {
		members = append(members, r.proposal.Rule.Parties...)
	}
	deadline := encodeIntegers(nil, uint64(r.getDeadline()))
	for _, member := range members {
		entries = append(
			entries,
			indexEntry{t.listing, encodeIntegers(getListingPrefix(member, r.state), sequence), deadline},
		)
	}
	return entries
}

// deleteRow returns the tag bits that the row at sequence has awaited, if there was one.
func (t tables) deleteRow(sequence uint64) (awaited []uint64, err error) {
	stored, revision, err := t.getRow(sequence)
	if stored == nil {
		return nil, err
	}
	key := encodeIntegers(nil, sequence)
	if value := t.awaited.Get(key); value != nil {
		awaited, err = decodeTagBits(nil, value)
	}
	for _, entry := range t.listIndexEntries(stored, revision) {
		err = errors.Join(err, entry.bucket.Delete(entry.key))
	}
	return awaited, errors.Join(err, t.awaited.Delete(key), t.rows.Delete(key))
}

func (t tables) insertRow(r *row, revision uint64, awaited []uint64) error {
	key := encodeIntegers(nil, r.record.Sequence)
	err := t.rows.Put(key, appendChecksum(append(encodeIntegers(nil, revision), r.encode()...)))
	for _, entry := range t.listIndexEntries(r, revision) {
		err = errors.Join(err, entry.bucket.Put(entry.key, entry.value))
	}
	if len(awaited) > 0 {
		err = errors.Join(err, t.awaited.Put(key, appendChecksum(encodeIntegers(nil, awaited...))))
	}
	return err
}

func decodeTagBits(dst []uint64, value []byte) ([]uint64, error) {
	data, err := verifyChecksum(value)
	for encoded := range slices.Chunk(data, integerBytes) {
		dst = append(dst, binary.BigEndian.Uint64(encoded))
	}
	return dst, err
}

// listChanged returns the ascending sequences of the decisions that have changed after revision, unless they exceed limit.
func (t tables) listChanged(revision uint64, limit int) (sequences []uint64, isComplete bool) {
	entries := t.changes.Cursor()
	for key, _ := entries.Seek(encodeIntegers(nil, revision+1)); key != nil; key, _ = entries.Next() {
		if len(sequences) == limit {
			return nil, false
		}
		sequences = append(sequences, getKeySequence(key))
	}
	slices.Sort(sequences)
	return sequences, true
}

// checkpoint states that the rows of a revision hold every answer of position that makes a change.
type checkpoint struct {
	// revision counts the transactions of the file.
	revision uint64
	position *Position
	// recorded is the last own block that has been read. It can be ahead of position, since it need not be published.
	recorded block.ID
	// forkDigest identifies the blocks of the forked chains.
	forkDigest block.Hash
}

func (t tables) putCheckpoint(c checkpoint) error {
	data := c.recorded.AppendEncoding(encodeIntegers(c.forkDigest[:], c.revision))
	data = appendChecksum(c.position.appendEncoding(data))
	level := []byte{byte(bits.TrailingZeros64(c.revision))}
	return errors.Join(t.checkpoints.Put(latestCheckpointKey, data), t.checkpoints.Put(level, data))
}

func decodeCheckpoint(value []byte) (saved checkpoint, _ error) {
	if value == nil {
		return checkpoint{position: newEmptyPosition()}, nil
	}
	data, err := verifyChecksum(value)
	reader := binenc.NewReader(data)
	reader.ReadInto("fork digest", saved.forkDigest[:])
	saved.revision, saved.recorded, saved.position = reader.ReadUint64("revision"), readID(&reader), readPosition(&reader)
	return saved, errors.Join(err, reader.Finish())
}

func (t tables) getLatestCheckpoint() (checkpoint, error) {
	return decodeCheckpoint(t.checkpoints.Get(latestCheckpointKey))
}

// findRevision returns the revision of the newest checkpoint that position covers, or 0.
func (t tables) findRevision(view blockstore.View, position *Position) (revision uint64, _ error) {
	err := t.checkpoints.ForEach(func(_, value []byte) error {
		saved, err := decodeCheckpoint(value)
		if err != nil || saved.revision <= revision {
			return err
		}
		isCovered, err := position.covers(view, saved.position)
		if isCovered {
			revision = saved.revision
		}
		return err
	})
	return revision, err
}

// listSequences returns the first limit sequences that request selects, in its order.
func (t tables) listSequences(request *ListRequest, limit int) (sequences []uint64) {
	latestDeadline := int64(math.MaxInt64)
	if !request.OverdueAt.IsZero() {
		latestDeadline = request.OverdueAt.UnixMicro() - 1
	}
	for state := decision.Pending; state <= decision.Disputed; state++ {
		isAlwaysClosed := state >= decision.Committed && state <= decision.Superseded
		if !request.selectsState(state) || isAlwaysClosed && !request.OverdueAt.IsZero() {
			continue
		}
		end, prefix := len(sequences)+limit, getListingPrefix(request.Party, state)
		for sequence, deadline := range scanSequences(t.listing, prefix, request.StartSequence, request.IsNewestFirst) {
			if int64(binary.BigEndian.Uint64(deadline)) <= latestDeadline {
				if sequences = append(sequences, sequence); len(sequences) == end {
					break
				}
			}
		}
	}
	slices.Sort(sequences)
	if request.IsNewestFirst {
		slices.Reverse(sequences)
	}
	return sequences[:min(limit, len(sequences))]
}
