package trace

import "github.com/salvora/blocklace/internal/test/checker/spec"

// The JSON names of the verdicts.
const (
	VerdictApprove   = "VERDICT_APPROVE"
	VerdictReject    = "VERDICT_REJECT"
	VerdictCommit    = "VERDICT_COMMIT"
	VerdictCancel    = "VERDICT_CANCEL"
	VerdictSupersede = "VERDICT_SUPERSEDE"
)

// VerdictValues maps each verdict to its value in a tag.
var VerdictValues = map[string]byte{
	VerdictApprove: 1, VerdictReject: 2, VerdictCommit: 3, VerdictCancel: 4, VerdictSupersede: 5,
}

// The JSON names of the states of a decision.
const (
	DecisionPending    = "DECISION_STATE_PENDING"
	DecisionApproved   = "DECISION_STATE_APPROVED"
	DecisionRejected   = "DECISION_STATE_REJECTED"
	DecisionCommitted  = "DECISION_STATE_COMMITTED"
	DecisionCancelled  = "DECISION_STATE_CANCELLED"
	DecisionSuperseded = "DECISION_STATE_SUPERSEDED"
	DecisionDisputed   = "DECISION_STATE_DISPUTED"
)

// The values of Change.Kind.
const (
	ChangeAdded       = "CHANGE_KIND_ADDED"
	ChangeVerdict     = "CHANGE_KIND_VERDICT"
	ChangeReevaluated = "CHANGE_KIND_REEVALUATED"
	ChangeErased      = "CHANGE_KIND_ERASED"
	ChangeLost        = "CHANGE_KIND_LOST"
)

// Rule says whose approvals a proposal needs.
type Rule struct {
	Parties           []spec.Member `json:"parties"`
	RequiredApprovals int           `json:"required_approvals"`
}

// ProposalRequest is the request of RecordProposal.
type ProposalRequest struct {
	Record Record `json:"record"`
	Rule   Rule   `json:"rule"`
}

// Recorded is the response of RecordProposal and RecordVerdict.
type Recorded struct {
	Receipt    *Receipt `json:"receipt"`
	Disclosure []byte   `json:"disclosure"`
}

// Proposal identifies a proposal by a disclosure of its terms or, at a member that keeps it, by its ID.
// With a disclosure, it is also the request of ImportDecision.
type Proposal struct {
	ID         *spec.ID `json:"id,omitempty"`
	Disclosure []byte   `json:"disclosure,omitempty"`
}

// VerdictRequest is the request of RecordVerdict, ListVerdicts and GetDecision.
type VerdictRequest struct {
	Proposal Proposal      `json:"proposal"`
	Verdict  string        `json:"verdict,omitempty"`
	Record   *Record       `json:"record,omitempty"`
	Members  []spec.Member `json:"members,omitempty"`
	Wait     string        `json:"wait,omitempty"`
}

// MemberVerdict is one member's verdict.
type MemberVerdict struct {
	Member          spec.Member `json:"member"`
	Verdict         string      `json:"verdict"`
	BlockID         spec.ID     `json:"block_id"`
	MemberConvicted bool        `json:"member_convicted"`
	Revoked         bool        `json:"revoked"`
	Disputed        bool        `json:"disputed"`
	Counts          bool        `json:"counts"`
}

// Verdicts is the response of ListVerdicts.
type Verdicts struct {
	Verdicts        []MemberVerdict `json:"verdicts"`
	PendingMembers  []string        `json:"pending_members"`
	RefusingMembers []string        `json:"refusing_members"`
	State           string          `json:"state"`
}

// Decision is the state of one proposal. An ID that the node has not set is zero.
type Decision struct {
	ID       spec.ID         `json:"id"`
	State    string          `json:"state"`
	Rule     *Rule           `json:"rule"`
	Verdicts []MemberVerdict `json:"verdicts"`
	RecordID spec.ID         `json:"record_id"`
	Kind     string          `json:"kind,omitempty"`
}

// DecisionResult is the response of GetDecision and ImportDecision.
type DecisionResult struct {
	Decision Decision `json:"decision"`
}

// DecisionQuery is the request of ListDecisions and WatchDecisions.
type DecisionQuery struct {
	Filter DecisionFilter `json:"filter"`
	Cursor string         `json:"cursor,omitempty"`
	Limit  int            `json:"limit,omitempty"`
	// These are only for a watch.
	IncludeTerms       bool `json:"include_terms,omitempty"`
	AcceptCursorSuffix bool `json:"accept_cursor_suffix,omitempty"`
}

// DecisionFilter selects decisions.
type DecisionFilter struct {
	States []string `json:"states,omitempty"`
	Kind   string   `json:"kind,omitempty"`
}

// Change is one change of a decision.
type Change struct {
	Kind          string         `json:"kind"`
	Decision      Decision       `json:"decision"`
	Verdict       *MemberVerdict `json:"verdict"`
	PreviousState string         `json:"previous_state"`
	Trade         *TradeLabel    `json:"trade,omitempty"`
}

// DecisionPage is a response of ListDecisions or WatchDecisions.
type DecisionPage struct {
	Decisions    []Decision `json:"decisions"`
	Changes      []Change   `json:"changes"`
	Cursor       string     `json:"cursor"`
	HasMore      bool       `json:"has_more"`
	CursorSuffix string     `json:"cursor_suffix,omitempty"`
}
