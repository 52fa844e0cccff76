package trace

import (
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
)

// Record is the request of Append.
type Record struct {
	Kind           string    `json:"kind"`
	Terms          []byte    `json:"terms,omitempty"`
	Payload        []byte    `json:"payload,omitempty"`
	References     []spec.ID `json:"references,omitempty"`
	IdempotencyKey string    `json:"idempotency_key,omitempty"`
}

// Receipt is the response of Append.
type Receipt struct {
	ID        spec.ID `json:"id"`
	Signature []byte  `json:"signature"`
	Duplicate bool    `json:"duplicate"`
}

// Error is the body of a failed call, or the failure of one record of a batch.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Batch is the request of BatchAppend, or one message of StreamAppend.
type Batch struct {
	BatchID uint64   `json:"batch_id,omitempty,string"`
	Records []Record `json:"records"`
}

// Result is the outcome of one record of a batch.
type Result struct {
	Receipt *Receipt `json:"receipt"`
	Error   *Error   `json:"error"`
}

// BatchResults is the response of BatchAppend, or one message of StreamAppend.
type BatchResults struct {
	BatchID uint64   `json:"batch_id,omitempty,string"`
	Results []Result `json:"results"`
}

// Parts selects the parts that Disclose opens.
type Parts struct {
	Metadata bool `json:"metadata"`
	Terms    bool `json:"terms"`
	Payload  bool `json:"payload"`
}

// Lookup is the request of GetBlock, GetContent, GetWitnesses and Disclose.
type Lookup struct {
	ID                 spec.ID `json:"id"`
	IncludeAttestation bool    `json:"include_attestation,omitempty"`
	Parts              *Parts  `json:"parts,omitempty"`
}

// The values of Content.State that a run can produce.
const (
	StateAvailable     = "CONTENT_STATE_AVAILABLE"
	StateEmpty         = "CONTENT_STATE_EMPTY"
	StateErased        = "CONTENT_STATE_ERASED"
	StateLost          = "CONTENT_STATE_LOST"
	StateHeldElsewhere = "CONTENT_STATE_HELD_ELSEWHERE"
)

// Content is the response of GetContent.
type Content struct {
	State    string `json:"state"`
	Metadata struct {
		Kind       string    `json:"kind"`
		RecordedAt time.Time `json:"recorded_at"`
	} `json:"metadata"`
	Terms   []byte `json:"terms"`
	Payload []byte `json:"payload"`
}

// Disclosed is the response of Disclose.
type Disclosed struct {
	Disclosure []byte `json:"disclosure"`
}

// Erasure is the request of Erase.
type Erasure struct {
	IDs []spec.ID `json:"ids"`
}

// Filter selects blocks.
type Filter struct {
	Creators   []spec.Member `json:"creators,omitempty"`
	References *spec.ID      `json:"references,omitempty"`
	Kind       string        `json:"kind,omitempty"`
}

// Query is the request of ListBlocks and WatchBlocks.
type Query struct {
	Filter              Filter `json:"filter"`
	Cursor              string `json:"cursor,omitempty"`
	Limit               int    `json:"limit,omitempty"`
	IncludeAttestations bool   `json:"include_attestations"`
	AcceptCursorSuffix  bool   `json:"accept_cursor_suffix,omitempty"`
}

// Block is an exposed header.
type Block struct {
	spec.Header
	ID               spec.ID `json:"id"`
	CreatorConvicted bool    `json:"creator_convicted"`
	Revoked          bool    `json:"revoked"`
}

// Attestation is an encoded signed range with its credential.
type Attestation struct {
	Encoding []byte `json:"encoding"`
}

// BlockResult is the response of GetBlock.
type BlockResult struct {
	Block       Block       `json:"block"`
	Attestation Attestation `json:"attestation"`
}

// Evidence is the proof of an equivocation.
type Evidence struct {
	Offender spec.Member `json:"offender"`
	Proof    []byte      `json:"proof"`
}

// Page is a response of ListBlocks, WatchBlocks or ListEvidence.
type Page struct {
	Blocks       []Block       `json:"blocks"`
	Attestations []Attestation `json:"attestations"`
	Evidence     []Evidence    `json:"evidence"`
	Cursor       string        `json:"cursor"`
	CursorSuffix string        `json:"cursor_suffix,omitempty"`
	HasMore      bool          `json:"has_more"`
}

// RosterMember is one member of a roster.
type RosterMember struct {
	ID           spec.Member `json:"id"`
	RevokedAfter spec.ID     `json:"revoked_after"` // Zero unless it is revoked.
}

// Roster is the first page of GetRoster.
type Roster struct {
	Members []RosterMember `json:"members"`
}

// FrontierQuery is the request of WatchFrontier.
type FrontierQuery struct {
	Interval string `json:"interval,omitempty"`
}

// Frontier is the response of GetFrontier or WatchFrontier.
type Frontier struct {
	Heads []spec.ID `json:"heads"`
}

// Witness is a member's first block that has the requested block as an ancestor.
type Witness struct {
	Member  spec.Member `json:"member"`
	BlockID spec.ID     `json:"block_id"`
}

// Witnesses is the response of GetWitnesses.
type Witnesses struct {
	Witnesses []Witness `json:"witnesses"`
	Truncated bool      `json:"truncated"`
}

// Status is the response of GetStatus.
type Status struct {
	Member     spec.Member `json:"member"`
	Ready      bool        `json:"ready"`
	WaitingFor []string    `json:"waiting_for"`
	BackupAge  string      `json:"backup_age,omitempty"`
	Cluster    struct {
		Role              string `json:"role"`
		Alarm             string `json:"alarm"`
		CommittedSequence uint64 `json:"committed_sequence,string"`
		PendingRepairs    uint64 `json:"pending_repairs,string"`
	} `json:"cluster"`
	CatchUp struct {
		Active          bool   `json:"active"`
		Source          string `json:"source"`
		RemainingBlocks uint64 `json:"remaining_blocks,string"`
	} `json:"catch_up"`
}

// Export holds the arguments of "lace export": an own Decision, any member's Proposal, or an interval of the own chain.
type Export struct {
	Decision      *spec.ID  `json:"decision,omitempty"`
	Proposal      *Proposal `json:"proposal,omitempty"`
	FirstSequence uint64    `json:"first_sequence,omitempty"`
	LastSequence  uint64    `json:"last_sequence,omitempty"`
	Parts         Parts     `json:"parts"`
}

// Period holds the arguments of "lace export" for a period, which is recorded as ExportPeriod with a list of bundles.
type Period struct {
	From   time.Time `json:"from"`
	Before time.Time `json:"before"`
}
