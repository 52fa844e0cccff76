package decisions

import (
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// Matcher recognizes the verdicts on open decisions while the index reads the log. It costs one map
// lookup per tag, and no pass over the log of its own. It is safe for concurrent use.
type Matcher struct {
	self block.MemberID

	mutex sync.Mutex
	// expected maps the bits of each awaited tag to the own sequence that keeps its decision.
	expected map[uint64]uint64
	// matches has the highest sequence of each match that was not yet taken.
	matches map[match]uint64
	// lastOwnTagged is the sequence of the last own block with a tag.
	lastOwnTagged uint64
}

type match struct {
	recordSequence uint64
	member         block.MemberID
}

// NewMatcher returns the Matcher for a node of self.
func NewMatcher(self block.MemberID) *Matcher {
	return &Matcher{self: self, expected: map[uint64]uint64{}, matches: map[match]uint64{}}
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
			key := match{recordSequence, stored.Creator}
			m.matches[key] = max(m.matches[key], dst[i].Sequence)
		}
	}
	return dst
}

func (m *Matcher) addMatch(recordSequence uint64, id block.ID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := match{recordSequence, id.Creator}
	m.matches[key] = max(m.matches[key], id.Sequence)
}

func (m *Matcher) addExpected(keys []refindex.Key, recordSequence uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := range keys {
		bits, _ := keys[i].GetTagBits()
		m.expected[bits] = recordSequence
	}
}

func (m *Matcher) removeExpected(keys []refindex.Key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := range keys {
		bits, _ := keys[i].GetTagBits()
		delete(m.expected, bits)
	}
}

// takeMatches adds the decisions with a match to changed. It keeps the matches beyond position for the next call.
func (m *Matcher) takeMatches(position *Position, changed map[uint64]bool) (lastOwnTagged uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, sequence := range m.matches {
		changed[key.recordSequence] = true
		if sequence <= position.heads[key.member] || position.standing.isBarred(key.member) {
			delete(m.matches, key)
		}
	}
	return m.lastOwnTagged
}
