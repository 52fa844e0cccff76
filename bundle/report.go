package bundle

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// Report is what a bundle proves. Exactly one of Decision, Interval and
// Equivocation is set.
type Report struct {
	Network      block.Hash          `json:"network"`
	Decision     *DecisionReport     `json:"decision,omitempty"`
	Interval     *IntervalReport     `json:"interval,omitempty"`
	Equivocation *EquivocationReport `json:"equivocation,omitempty"`
	// Stamps has each notary's first stamp of the decision's block, or of the interval's last, sorted by notary.
	Stamps []Stamp `json:"stamps,omitempty"`
	// Notes name what is missing, unopened, late or out of order.
	Notes []Note `json:"notes,omitempty"`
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
	// StatusErasedUnproved means that the exporter states that it has erased the record. A barred member cannot sign that.
	StatusErasedUnproved Status = "erased_unproved"
	// StatusLost means that the exporter states that it has lost the record in a restore.
	StatusLost Status = "lost"
	// StatusEmpty means that the block never had a record.
	StatusEmpty Status = "empty"
)

// Statuses lists every Status that a report always counts. It counts StatusErasedUnproved only if a block has it.
var Statuses = []Status{StatusDisclosed, StatusWithheld, StatusErased, StatusEmpty, StatusLost}

func newCounts() map[Status]int {
	counts := map[Status]int{}
	for _, status := range Statuses {
		counts[status] = 0
	}
	return counts
}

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
	// every block other than a stamp that has a tag and references the decision, without a verdict.
	Answers []Answer `json:"answers"`
	// The remaining fields need the terms. State is the decision.State that Answers give.
	State string         `json:"state,omitempty"`
	Rule  *decision.Rule `json:"rule,omitempty"`
	// Trade is set for the proposal of a trade.
	Trade *decision.TradeLabel `json:"trade,omitempty"`
	// Supersedes is the proposal that this one replaces, as its opened terms state.
	Supersedes *block.ID `json:"supersedes,omitempty"`
	// MissingParties have no verdict in the bundle. They gave none, or it was left out.
	MissingParties []block.MemberID `json:"missing_parties,omitempty"`
	Commit         *CommitReport    `json:"commit,omitempty"`
}

// HasNotaries reports whether only the votes of notaries close the decision.
func (r *DecisionReport) HasNotaries() bool { return r.Rule != nil && len(r.Rule.Notaries) > 0 }

// CommitReport shows on what the proposer's commit rests.
type CommitReport struct {
	ID block.ID `json:"id"`
	// Approvals are those of the bundle that the commit names, in its references or its opened terms.
	// They provably precede it.
	Approvals []block.ID `json:"approvals"`
	// MeetsRule reports whether Approvals suffice. It is nil if there is no rule.
	MeetsRule *bool `json:"meets_rule,omitempty"`
}

// Answer is a block that answers a decision.
type Answer struct {
	Block
	Verdict block.Verdict `json:"verdict,omitempty"`
}

// IntervalReport accounts for every block of an interval.
type IntervalReport struct {
	// Counts has an entry for each of Statuses.
	Counts map[Status]int  `json:"counts"`
	Blocks []IntervalBlock `json:"blocks"`
	// PreviousHash links the first block to the interval before it.
	PreviousHash block.Hash `json:"previous_hash"`
}

// IntervalBlock is a block of an interval, with its verdict if the bundle opens the proposal's terms.
// The kind in the metadata is only the creator's label.
type IntervalBlock struct {
	Block
	Verdict  block.Verdict `json:"verdict,omitempty"`
	Proposal *block.ID     `json:"proposal,omitempty"`
}

// EquivocationReport names a member and two of its blocks with one sequence.
type EquivocationReport struct {
	Offender     block.MemberID `json:"offender"`
	OffenderName string         `json:"offender_name"`
	Blocks       [2]block.ID    `json:"blocks"`
}
