package decisions

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// Matcher recognizes the verdicts on open decisions while the index reads the log. It costs one map
// lookup per tag, and no pass over the log of its own. It is safe for concurrent use.
type Matcher struct {
	self block.MemberID

	mutex sync.Mutex
	// expected maps the bits of each awaited tag to the own sequence that keeps its decision.
	expected map[uint64]uint64
	matches  []match
	// lastOwnTagged is the sequence of the last own block with a tag.
	lastOwnTagged uint64
}

// match is a block that may answer the decision that the own block at recordSequence keeps.
type match struct {
	recordSequence uint64
	member         block.MemberID
	sequence       uint64
}

// NewMatcher returns the Matcher for a node of self.
func NewMatcher(self block.MemberID) *Matcher {
	return &Matcher{self: self, expected: map[uint64]uint64{}}
}

// AppendKeys implements refindex.Options.AppendKeys.
func (m *Matcher) AppendKeys(dst []refindex.BlockKey, stored *block.Range) []refindex.BlockKey {
	start := len(dst)
	dst = refindex.AppendReferenceAndTagKeys(dst, stored)
	if len(dst) == start {
		return dst
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := start; i < len(dst); i++ {
		bits, isTag := dst[i].Key.GetTagBits()
		if isTag && stored.Creator == m.self {
			m.lastOwnTagged = max(m.lastOwnTagged, dst[i].Sequence)
		}
		if recordSequence, isExpected := m.expected[bits]; isExpected {
			m.matches = append(m.matches, match{recordSequence, stored.Creator, dst[i].Sequence})
		}
	}
	return dst
}

// loadExpected replaces the awaited tags by the stored ones.
func (m *Matcher) loadExpected(stored tables) error {
	expected := map[uint64]uint64{}
	var tags []uint64
	for sequence, value := range scanSequences(stored.awaited, nil, 0, false) {
		tags = decodeTagBits(tags[:0], value)
		for _, bits := range tags {
			expected[bits] = sequence
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expected = expected
	return nil
}

// matchLog matches the main branches after held, which the index may have read before their tags were awaited.
// omitted is the second argument of View.ScanMain.
func (m *Matcher) matchLog(view blockstore.View, held *Position, omitted map[block.MemberID]uint64) error {
	scanner, err := view.ScanMain(slices.SortedFunc(maps.Values(held.heads), block.ID.Compare), omitted)
	var keys []refindex.BlockKey
	for err == nil && m.hasExpected() {
		var group blockstore.Group
		group, err = scanner.Next()
		for i := range group.Ranges {
			keys = m.AppendKeys(keys[:0], &group.Ranges[i])
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (m *Matcher) hasExpected() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.expected) > 0
}

func (m *Matcher) addMatches(matches ...match) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.matches = append(m.matches, matches...)
}

func (m *Matcher) replaceExpected(recordSequence uint64, removed, added []uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, bits := range removed {
		// The verdict that follows an erased import awaits the same tags.
		if m.expected[bits] == recordSequence {
			delete(m.expected, bits)
		}
	}
	for _, bits := range added {
		m.expected[bits] = recordSequence
	}
}

func (m *Matcher) takeMatches() (matches []match, lastOwnTagged uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	matches, m.matches = m.matches, nil
	return matches, m.lastOwnTagged
}
