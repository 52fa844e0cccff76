package decisions

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/pagetree"
)

// tables are the key ranges of one transaction. Integers are big-endian, and a sequence is that of a row's own block.
type tables struct {
	// rows maps sequence to the revision of the last change | row.
	rows table
	// listing maps member | state | sequence to the deadline | the checksum of the kind, which a row of the
	// previous release lacks. Every decision is also listed under anyMember.
	listing table
	// proposals has the keys proposer | the proposal's sequence | sequence, for rows that keep a copy.
	proposals table
	// changes has the keys revision | sequence, for the last change of each row.
	changes table
	// awaited maps sequence to the bits of the tags that can change the decision.
	awaited table
	// checkpoints has the keys of checkpoint.go.
	checkpoints table
	// erasures has the bounds of the erasures under the empty key, and a sequence under lastAdoptedErasureKey.
	erasures table
	// reevaluated has the reevaluations. An empty value stands for sequence 0.
	reevaluated table
	// notices maps a number, from 1 on, to the digest of its noticeSet | kind | record.
	// noticed has the keys kind | sequence of those records.
	notices, noticed table
	// lost maps sequence to the ID of a record that a restore has lost, until it has a notice.
	lost table
	// notarized has the keys notary | minute | sequence of due_votes.go.
	notarized table
}

var anyMember block.MemberID

const integerBytes = 8

// table is the keys of a transaction that start with number.
type table struct {
	tx     *pagetree.Transaction
	number byte
}

func (t table) qualifyKey(key []byte) []byte { return append([]byte{t.number}, key...) }
func (t table) get(key []byte) []byte        { return t.tx.Get(t.qualifyKey(key)) }
func (t table) put(key, value []byte)        { t.tx.Put(t.qualifyKey(key), value) }
func (t table) delete(key []byte)            { t.tx.Delete(t.qualifyKey(key)) }

// scanEntries yields the entries whose keys have prefix, beginning at start.
func (t table) scanEntries(prefix, start []byte, isDescending bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range t.tx.Scan(t.qualifyKey(start), isDescending) {
			if key[0] != t.number || !bytes.HasPrefix(key[1:], prefix) || !yield(key[1:], value) {
				return
			}
		}
	}
}

func openTables(tx *pagetree.Transaction) tables {
	return tables{
		rows: table{tx, 0}, listing: table{tx, 1}, proposals: table{tx, 2}, changes: table{tx, 3},
		awaited: table{tx, 4}, checkpoints: table{tx, 5}, erasures: table{tx, 6}, reevaluated: table{tx, 7},
		notices: table{tx, 8}, noticed: table{tx, 9}, lost: table{tx, 10}, notarized: table{tx, 11},
	}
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

// scanSequences yields the sequences and values of the keys prefix | sequence, beginning at start.
func scanSequences(bucket table, prefix []byte, start uint64, isDescending bool) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for key, value := range bucket.scanEntries(prefix, encodeIntegers(prefix, start), isDescending) {
			if !yield(getKeySequence(key), value) {
				return
			}
		}
	}
}

// getRow returns nil if there is no row at sequence.
func (t tables) getRow(sequence uint64) (stored *row, revision uint64, err error) {
	value := t.rows.get(encodeIntegers(nil, sequence))
	if value == nil {
		return nil, 0, nil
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
	bucket     table
	key, value []byte
}

func (t tables) listIndexEntries(r *row, revision uint64) []indexEntry {
	if r.proposal == nil {
		return nil
	}
	sequence, id := r.record.Sequence, r.proposal.ID
	entries := append(t.listNotaryEntries(r), indexEntry{t.changes, encodeIntegers(nil, revision, sequence), nil})
	if id != r.record {
		entries = append(entries, indexEntry{t.proposals, encodeIntegers(id.Creator[:], id.Sequence, sequence), nil})
	}
	members := []block.MemberID{anyMember, id.Creator}
	if r.proposal.Rule != nil {
		members = append(members, r.proposal.Rule.Parties...)
	}
	value := appendKindChecksum(encodeIntegers(nil, uint64(r.getDeadline())), r.kind)
	for _, member := range members {
		entries = append(
			entries,
			indexEntry{t.listing, encodeIntegers(getListingPrefix(member, r.state), sequence), value},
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
	awaited = decodeTagBits(nil, t.awaited.get(key))
	for _, entry := range t.listIndexEntries(stored, revision) {
		entry.bucket.delete(entry.key)
	}
	t.awaited.delete(key)
	t.rows.delete(key)
	return awaited, nil
}

func (t tables) insertRow(r *row, revision uint64, awaited []uint64) {
	key := encodeIntegers(nil, r.record.Sequence)
	t.rows.put(key, append(encodeIntegers(nil, revision), r.encode()...))
	for _, entry := range t.listIndexEntries(r, revision) {
		entry.bucket.put(entry.key, entry.value)
	}
	if len(awaited) > 0 {
		t.awaited.put(key, encodeIntegers(nil, awaited...))
	}
}

// addErasure adds id to the row of the own block at sequence, which has erased it.
func (t tables) addErasure(sequence uint64, id block.ID, revision uint64) error {
	stored, _, err := t.getRow(sequence)
	if stored == nil {
		stored = &row{record: block.ID{Creator: id.Creator, Sequence: sequence}}
	}
	if index, isFound := slices.BinarySearchFunc(stored.erased, id, block.ID.Compare); !isFound {
		stored.erased = slices.Insert(stored.erased, index, id)
		t.insertRow(stored, revision, nil)
	}
	return err
}

func decodeTagBits(dst []uint64, value []byte) []uint64 {
	for encoded := range slices.Chunk(value, integerBytes) {
		dst = append(dst, binary.BigEndian.Uint64(encoded))
	}
	return dst
}

// listChanged returns the ascending sequences of the decisions that have changed after revision or that one of
// requests selects, unless they exceed limit.
func (t tables) listChanged(
	revision uint64,
	requests []ListRequest,
	limit int,
) (sequences []uint64, isComplete bool) {
	for i := range requests {
		if sequences = append(sequences, t.listSequences(&requests[i], limit)...); len(sequences) >= limit {
			return nil, false
		}
	}
	for key := range t.changes.scanEntries(nil, encodeIntegers(nil, revision+1), false) {
		if len(sequences) == limit {
			return nil, false
		}
		sequences = append(sequences, getKeySequence(key))
	}
	slices.Sort(sequences)
	return slices.Compact(sequences), true
}

// listSequences returns the first limit sequences that request selects, in its order.
func (t tables) listSequences(request *ListRequest, limit int) (sequences []uint64) {
	latestDeadline := int64(math.MaxInt64)
	if !request.OverdueAt.IsZero() {
		latestDeadline = request.OverdueAt.UnixMicro() - 1
	}
	parties, mayHaveKind := request.Parties, newKindMatcher(request.Kinds)
	if len(parties) == 0 {
		parties = []block.MemberID{anyMember}
	}
	for state := decision.Pending; state <= decision.Expired; state++ {
		if !request.selectsState(state) || state.IsConclusive() && !request.OverdueAt.IsZero() {
			continue
		}
		for _, party := range parties {
			end, prefix := len(sequences)+limit, getListingPrefix(party, state)
			for sequence, value := range scanSequences(t.listing, prefix, request.StartSequence, request.IsNewestFirst) {
				if int64(binary.BigEndian.Uint64(value)) <= latestDeadline && mayHaveKind(value[integerBytes:]) {
					if sequences = append(sequences, sequence); len(sequences) == end {
						break
					}
				}
			}
		}
	}
	return request.selectFirst(sequences, limit)
}
