package bundle

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// Report is what a bundle proves. Exactly one of Decision, Interval and
// Equivocation is set.
type Report struct {
	Network      block.Hash          `json:"network"`
	Decision     *DecisionReport     `json:"decision,omitempty"`
	Interval     *IntervalReport     `json:"interval,omitempty"`
	Equivocation *EquivocationReport `json:"equivocation,omitempty"`
}

// Status says what a bundle shows of a block's record.
type Status string

// Record statuses.
const (
	// StatusDisclosed means that at least one part is opened.
	StatusDisclosed Status = "disclosed"
	// StatusWithheld means that the block has a record of which nothing is shown.
	StatusWithheld Status = "withheld"
	// StatusErased means that the creator signed that it erased the record.
	// Parts may be opened nevertheless.
	StatusErased Status = "erased"
	// StatusEmpty means that the block never had a record.
	StatusEmpty Status = "empty"
)

// Block is a block that its creator provably signed.
type Block struct {
	ID          block.ID `json:"id"`
	CreatorName string   `json:"creator_name"`
	Status      Status   `json:"status"`
	// IsCreatorRevoked reports that the creator is revoked. If its key leaked, a
	// block of any sequence may be forged, unless it is an ancestor of the last
	// good block. An interval that ends at that block proves the ancestry.
	IsCreatorRevoked bool `json:"creator_revoked,omitempty"`
	// IsRevoked reports that the block lies past the last good block of a revoked creator.
	IsRevoked bool `json:"revoked,omitempty"`
	// The parts that are not opened are nil.
	Metadata *Metadata `json:"metadata,omitempty"`
	Terms    []byte    `json:"terms,omitzero"`
	Payload  []byte    `json:"payload,omitzero"`
}

// Metadata is block.Metadata with JSON names.
type Metadata struct {
	Kind        string    `json:"kind"`
	RecordedAt  time.Time `json:"recorded_at"`
	EffectiveAt time.Time `json:"effective_at,omitzero"`
}

// DecisionReport shows a decision and the answers to it. A bundle cannot prove
// that it holds every answer.
type DecisionReport struct {
	Block
	// Answers is sorted by creator and sequence. If the terms are opened, it
	// holds each member's earliest verdict in the bundle. Otherwise it holds
	// every block that has a tag and references the decision, without a verdict.
	Answers []Answer `json:"answers"`
}

// Answer is a block that references a decision.
type Answer struct {
	Block
	Verdict block.Verdict `json:"verdict,omitempty"`
}

// IntervalReport accounts for every block of an interval.
type IntervalReport struct {
	// Counts has an entry for every Status.
	Counts map[Status]int `json:"counts"`
	Blocks []Block        `json:"blocks"`
}

// EquivocationReport names a member and two of its blocks with one sequence.
type EquivocationReport struct {
	Offender     block.MemberID `json:"offender"`
	OffenderName string         `json:"offender_name"`
	Blocks       [2]block.ID    `json:"blocks"`
}
