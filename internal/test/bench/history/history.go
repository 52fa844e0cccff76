// Package history generates real signed and cross-linked block histories for
// benchmarks, and writes them as node data directories. A seed determines every
// byte, so each machine can generate its own share.
package history

import (
	"crypto"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// Organization is a member that may create blocks.
type Organization struct {
	// Signer holds the key of Credential, which block 1 carries.
	Signer     crypto.Signer
	Credential block.Credential
	// HasContent makes each block commit to the record that GetRecord returns.
	// Otherwise commitments are pseudorandom, which is faster and which no other
	// organization can tell apart. Set it for organizations that run nodes.
	HasContent bool
}

// Segment is a period of the history.
type Segment struct {
	// Creators indexes Options.Organizations. Weights gives each one's share of
	// BlockCount; nil means equal shares.
	Creators   []int
	Weights    []float64
	BlockCount uint64
	Span       time.Duration
	// DrawPayloadSize must depend only on random. Nil gives empty payloads.
	DrawPayloadSize func(random *rand.Rand) int
	ErasedFraction  float64
	// MissingAt lists the organizations whose nodes lack the segment.
	MissingAt []int
	// HasFullRanges gives every range MaxBlocksPerSignature blocks, at evenly
	// spaced times, as a node stores them after a catch-up. Otherwise blocks have
	// Poisson arrivals, and a creator publishes at most every PublishInterval.
	HasFullRanges bool
	// TagCount is the number of random tags in each block of a creator without content.
	TagCount int
}

// Options describes a history.
type Options struct {
	Seed          uint64
	Roster        *roster.Roster
	Organizations []Organization
	// Segments are consecutive, oldest first.
	Segments []Segment
	// End is the time at which the last segment ends. Records hold their time, so
	// all machines must use the same value.
	End time.Time
	// SegmentBytes is passed to blockstore.Open.
	SegmentBytes int64
	// SyntheticTagCount is the number of further entries in each reference index, which belong to no block.
	SyntheticTagCount uint64
	// OnProgress, if set, receives the number of blocks written so far.
	OnProgress func(blockCount uint64)
}

// History is a validated description. Its methods are safe for concurrent use.
type History struct {
	options Options
	// heads[i][organization] is the last sequence before segment i. It has one
	// more row than there are segments, and so has starts.
	heads  [][]uint64
	starts []time.Time
}

// New validates options and apportions the blocks. It generates nothing.
func New(options Options) (*History, error) {
	h := &History{options: options, heads: [][]uint64{make([]uint64, len(options.Organizations))}}
	h.starts = []time.Time{options.End}
	for _, segment := range slices.Backward(options.Segments) {
		h.starts = slices.Insert(h.starts, 0, h.starts[0].Add(-segment.Span))
	}
	for i := range options.Segments {
		if err := h.addSegment(i); err != nil {
			return nil, fmt.Errorf("history segment %d: %w", i, err)
		}
	}
	return h, nil
}

func (h *History) addSegment(index int) error {
	segment := &h.options.Segments[index]
	weights := segment.Weights
	if weights == nil {
		weights = slices.Repeat([]float64{1}, len(segment.Creators))
	}
	if len(segment.Creators) == 0 || len(weights) != len(segment.Creators) || segment.Span < 0 {
		return fmt.Errorf("%d creators, %d weights and span %s; expected one weight for each of at least one creator, "+
			"and a span of at least 0", len(segment.Creators), len(weights), segment.Span)
	}
	var total, cumulative float64
	for _, weight := range weights {
		total += weight
	}
	if slices.Min(weights) < 0 || !(total > 0) {
		return errors.New("weights must not be negative, and their sum must be positive")
	}
	heads, assigned := slices.Clone(h.heads[index]), uint64(0)
	for i, creator := range segment.Creators {
		if creator < 0 || creator >= len(heads) {
			return fmt.Errorf("creator %d is outside 0 to %d", creator, len(heads)-1)
		}
		cumulative += weights[i]
		share := uint64(math.Round(float64(segment.BlockCount)*(cumulative/total))) - assigned
		heads[creator], assigned = heads[creator]+share, assigned+share
		if share == 0 || h.heads[index][creator] == 0 {
			continue
		}
		if earlier := h.findSegment(creator, h.heads[index][creator]); !h.canDependOn(index, earlier) {
			return fmt.Errorf("it continues the chain of creator %d from segment %d, so it must be missing wherever that one is",
				creator, earlier)
		}
	}
	h.heads = append(h.heads, heads)
	return nil
}

// canDependOn reports whether every organization that has segment later has
// segment earlier too.
func (h *History) canDependOn(later, earlier int) bool {
	return !slices.ContainsFunc(h.options.Segments[earlier].MissingAt, func(organization int) bool {
		return !slices.Contains(h.options.Segments[later].MissingAt, organization)
	})
}

// findSegment returns the segment that holds a block of the history.
func (h *History) findSegment(creator int, sequence uint64) int {
	return slices.IndexFunc(h.heads[1:], func(heads []uint64) bool { return heads[creator] >= sequence })
}

// GetSegmentHeads returns each organization's last sequence after each segment,
// indexed by segment and then by organization. The caller must not modify it.
func (h *History) GetSegmentHeads() [][]uint64 { return h.heads[1:] }

// ListTestOrganizations returns the members of a test network as organizations
// without content.
func ListTestOrganizations(network *testnetwork.Network) []Organization {
	organizations := make([]Organization, len(network.Members))
	for i, member := range network.Members {
		organizations[i] = Organization{Signer: member.SigningKey, Credential: member.Credential}
	}
	return organizations
}
