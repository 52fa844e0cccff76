package matching

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/api/decisions"
)

// maxEntryCount takes about 40 MiB, and is 15 minutes of a member's peak.
const maxEntryCount = 128 << 10

// Entry is an addressed proposal. It is immutable, and has all that opens the block, which may be in the archive by then.
type Entry struct {
	ID         block.ID
	Label      inbox.LabelHash
	ExposedAt  time.Time
	commitment block.Hash
	tags       inbox.Tags
}

func (e *Entry) getTradeID() decisions.TradeID {
	return decisions.TradeID{Counterparty: e.ID.Creator, Label: e.Label}
}

// entryList ascends by sequence.
type entryList []*Entry

func (l entryList) search(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(l, sequence, func(entry *Entry, sequence uint64) int {
		return cmp.Compare(entry.ID.Sequence, sequence)
	})
}

// insertEntry reports false if the list at key has an entry with that sequence.
func insertEntry[Key comparable](lists map[Key]entryList, key Key, entry *Entry) bool {
	index, isFound := lists[key].search(entry.ID.Sequence)
	if !isFound {
		lists[key] = slices.Insert(lists[key], index, entry)
	}
	return !isFound
}

// deleteEntry reports false if the list at key has no entry with that sequence.
func deleteEntry[Key comparable](lists map[Key]entryList, key Key, entry *Entry) bool {
	list := lists[key]
	index, isFound := list.search(entry.ID.Sequence)
	switch {
	case !isFound:
	case len(list) == 1:
		delete(lists, key)
	case index < len(list)/2: // The oldest entries go first, so this moves few.
		copy(list[1:], list[:index])
		list[0], lists[key] = nil, list[1:]
	default:
		lists[key] = slices.Delete(list, index, index+1)
	}
	return isFound
}

// table has the proposals to this member that are not known to be answered or cancelled.
type table struct {
	byProposer map[block.MemberID]entryList
	byTrade    map[decisions.TradeID]entryList
	entryCount int
	// droppedCounts has the number of each proposer's entries that a full table has dropped.
	droppedCounts map[block.MemberID]uint64
}

func newTable() table {
	return table{
		byProposer: map[block.MemberID]entryList{}, byTrade: map[decisions.TradeID]entryList{},
		droppedCounts: map[block.MemberID]uint64{},
	}
}

// add reports whether entry is new. A full table drops the oldest entry of the proposer with the most, so a flood
// displaces only itself.
func (t *table) add(entry *Entry) bool {
	if !insertEntry(t.byProposer, entry.ID.Creator, entry) {
		return false
	}
	insertEntry(t.byTrade, entry.getTradeID(), entry)
	if t.entryCount++; t.entryCount > maxEntryCount {
		longest := t.byProposer[entry.ID.Creator]
		for _, list := range t.byProposer {
			if len(list) > len(longest) {
				longest = list
			}
		}
		t.droppedCounts[longest[0].ID.Creator]++
		t.remove(longest[0])
	}
	return true
}

func (t *table) remove(entry *Entry) {
	if deleteEntry(t.byProposer, entry.ID.Creator, entry) {
		deleteEntry(t.byTrade, entry.getTradeID(), entry)
		t.entryCount--
	}
}

// listAfter returns up to limit entries of kinds, by proposer and sequence, whose sequences exceed getPassed of their proposer.
func (t *table) listAfter(kinds kindNames, getPassed func(block.MemberID) uint64, limit int) (entries []*Entry) {
	var proposers []block.MemberID
	for proposer, list := range t.byProposer {
		if list[len(list)-1].ID.Sequence > getPassed(proposer) {
			proposers = append(proposers, proposer)
		}
	}
	slices.SortFunc(proposers, block.MemberID.Compare)
	for ; len(proposers) > 0 && len(entries) < limit; proposers = proposers[1:] {
		list := t.byProposer[proposers[0]]
		start, _ := list.search(getPassed(proposers[0]) + 1)
		for i := start; i < len(list) && len(entries) < limit; i++ {
			if kinds.allows(list[i].Label.Kind) {
				entries = append(entries, list[i])
			}
		}
	}
	return entries
}

func (t *table) listAll() []*Entry {
	return t.listAfter(nil, func(block.MemberID) uint64 { return 0 }, t.entryCount)
}

// Position follows the entries of earlier proposers, and those of Proposer up to Sequence. It is valid on every node.
type Position struct {
	Proposer block.MemberID
	Sequence uint64
}

func (p Position) getPassed(proposer block.MemberID) uint64 {
	return [...]uint64{block.MaxSequence, p.Sequence, 0}[proposer.Compare(p.Proposer)+1]
}
