package blockorder

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// HeadSet holds the last block that a reader has passed on each branch.
type HeadSet map[block.ID]struct{}

// NewHeadSet returns the set of heads.
func NewHeadSet(heads block.Frontier) HeadSet {
	set := make(HeadSet, len(heads))
	for _, head := range heads {
		set[head] = struct{}{}
	}
	return set
}

// Advance replaces ancestor by id. If ancestor is not a head, id starts another branch.
func (s HeadSet) Advance(ancestor, id block.ID) {
	delete(s, ancestor)
	s[id] = struct{}{}
}

// ToFrontier returns the heads, sorted.
func (s HeadSet) ToFrontier() block.Frontier {
	return block.NewFrontier(slices.AppendSeq(make([]block.ID, 0, len(s)), maps.Keys(s)))
}
