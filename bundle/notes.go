package bundle

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// MaxNoteBlocks limits the blocks that one note names.
const MaxNoteBlocks = 1000

// Note names the blocks for which a proof cannot vouch, for one reason.
type Note struct {
	Code  NoteCode `json:"code"`
	Count int      `json:"count"`
	// Blocks are the first MaxNoteBlocks of the Count blocks.
	Blocks []block.ID `json:"blocks"`
}

// NoteCode is the reason for a Note. docs/format.md has the condition of each.
type NoteCode string

// Note codes.
const (
	NoteAmbiguousVerdict NoteCode = "ambiguous_verdict"
	NoteBackdated        NoteCode = "backdated"
	NoteChainGap         NoteCode = "chain_gap"
	NoteCommitUnproved   NoteCode = "commit_unproved"
	NoteCreatorRevoked   NoteCode = "creator_revoked"
	NoteDistantBoundary  NoteCode = "distant_boundary"
	NoteErased           NoteCode = "erased"
	NoteErasedUnproved   NoteCode = "erased_unproved"
	NoteLate             NoteCode = "late"
	NoteLost             NoteCode = "lost"
	NoteLostOutside      NoteCode = "lost_outside"
	NoteMetadataUnopened NoteCode = "metadata_unopened"
	NoteMissingVerdict   NoteCode = "missing_verdict"
	NoteNoClosing        NoteCode = "no_closing"
	NoteNoRule           NoteCode = "no_rule"
	NoteOutcomeUnproved  NoteCode = "outcome_unproved"
	NoteOutsidePeriod    NoteCode = "outside_period"
	NotePayloadUnopened  NoteCode = "payload_unopened"
	NoteRepeatedVerdict  NoteCode = "repeated_verdict"
	NoteTermsUnopened    NoteCode = "terms_unopened"
	NoteUndated          NoteCode = "undated"
	NoteUnreadableTag    NoteCode = "unreadable_tag"
	NoteVotesMissing     NoteCode = "votes_missing"
	NoteWithheld         NoteCode = "withheld"
)

var noteDescriptions = map[NoteCode]string{
	NoteAmbiguousVerdict: "ambiguous verdict: it lacks the reference to the proposal that the first release required",
	NoteBackdated:        "verdict with a time before that of its proposal",
	NoteChainGap:         "earlier blocks of the member are left out, and one could hold another verdict",
	NoteCommitUnproved:   "the commit is not shown to follow enough approvals",
	NoteCreatorRevoked:   "signed by a revoked member, whose key may have leaked",
	NoteDistantBoundary:  "adjacent record far from the period: if its time is wrong, records may be missing",
	NoteErased:           "erased by its creator",
	NoteErasedUnproved:   "that a record is erased is the exporter's statement",
	NoteLate:             "LATE: recorded after the deadline",
	NoteLost:             "that a record is lost is the exporter's statement",
	NoteLostOutside:      "lost records beyond an adjacent record: with a wrong clock, some may be of the period",
	NoteMetadataUnopened: "metadata not opened, so the time is unchecked",
	NoteMissingVerdict:   "a party's verdict is missing: none was given, or it was left out",
	NoteNoClosing:        "no commit, cancellation or supersession: none was signed, or it was left out",
	NoteNoRule:           "the proposal names no parties, so any member's verdict may have been left out",
	NoteOutcomeUnproved:  "OUTCOME NOT PROVED: a notary's vote or a block of the proposer is left out, and could change it",
	NoteOutsidePeriod:    "out of order and not counted: the time is outside the period",
	NotePayloadUnopened:  "payload not opened",
	NoteRepeatedVerdict:  "a further verdict of one member on one proposal",
	NoteTermsUnopened:    "terms not opened, so the verdicts are unreadable",
	NoteUndated:          "UNDATED: too few of the trusted notaries have stamped it before the time",
	NoteUnreadableTag:    "unreadable tag, which may be a verdict or an erasure",
	NoteVotesMissing:     "NOT CLOSED: too few notaries are shown to have voted in time; it may be open or expired",
	NoteWithheld:         "WITHHELD: a required part is neither opened nor proved to be erased or of another kind",
}

// Describe returns the meaning of the code in English.
func (c NoteCode) Describe() string { return noteDescriptions[c] }

type noteSet map[NoteCode]Note

func (s noteSet) addIf(applies bool, code NoteCode, id block.ID) {
	if !applies {
		return
	}
	note := s[code]
	note.Code = code
	if note.Count++; note.Count <= MaxNoteBlocks {
		note.Blocks = append(note.Blocks, id)
	}
	s[code] = note
}

func (s noteSet) listByCode() (notes []Note) {
	for _, code := range slices.Sorted(maps.Keys(s)) {
		notes = append(notes, s[code])
	}
	return notes
}

// checkRecord notes what entry does not show of its record.
func (s noteSet) checkRecord(entry *Block) {
	hasContent := entry.Status == StatusDisclosed || entry.Status == StatusWithheld
	isErased := entry.Status == StatusErased || entry.Status == StatusErasedUnproved
	s.addIf(entry.IsCreatorRevoked, NoteCreatorRevoked, entry.ID)
	s.addIf(entry.Status == StatusErased, NoteErased, entry.ID)
	s.addIf(entry.Status == StatusErasedUnproved, NoteErasedUnproved, entry.ID)
	s.addIf(entry.Status == StatusLost, NoteLost, entry.ID)
	s.addIf((hasContent || isErased) && entry.Metadata == nil, NoteMetadataUnopened, entry.ID)
	s.addIf(hasContent && entry.Terms == nil, NoteTermsUnopened, entry.ID)
	s.addIf(hasContent && entry.Payload == nil, NotePayloadUnopened, entry.ID)
}

// checkVerdictTime compares the opened times of a verdict and its subject with each other and with the deadline.
// A verdict is younger than its subject, so the time of either can prove it late.
func (s noteSet) checkVerdictTime(answer, subject *attestedBlock, verdict block.Verdict) {
	if answer.metadata != nil && subject.metadata != nil {
		s.addIf(answer.metadata.RecordedAt.Before(subject.metadata.RecordedAt), NoteBackdated, answer.id)
	}
	if rule := subject.proposal.Rule; hasDeadline(rule, verdict) {
		isLate := func(m *Metadata) bool { return m != nil && m.RecordedAt.After(rule.Deadline) }
		s.addIf(isLate(answer.metadata) || isLate(subject.metadata), NoteLate, answer.id)
	}
}

// hasDeadline is false for the verdicts that end a proposal without effect, which are in order at any time.
func hasDeadline(rule *decision.Rule, verdict block.Verdict) bool {
	return rule != nil && !rule.Deadline.IsZero() && (verdict == block.VerdictApprove || verdict == block.VerdictCommit)
}
