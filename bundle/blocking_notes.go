package bundle

import (
	"slices"
	"time"
)

// maxIdleTime is the longest gap between a period and an adjacent record that an idle member explains, as on a weekend.
const maxIdleTime = 3 * 24 * time.Hour

// ListBlockingNotes returns the codes of the notes because of which the valid bundle does not establish its claim.
func (r *Report) ListBlockingNotes() []NoteCode {
	if r.Decision == nil || r.Decision.Commit == nil {
		return selectCodes(r.Notes, map[NoteCode]bool{NoteCreatorRevoked: true, NoteOutcomeUnproved: true})
	}
	return selectCodes(r.Notes, map[NoteCode]bool{
		NoteVotesMissing:    true,
		NoteOutcomeUnproved: true,
		NoteCommitUnproved:  r.Decision.Commit.MeetsRule != nil,
		NoteCreatorRevoked:  r.Decision.HasRevokedCommitSigner(),
	})
}

// ListBlockingNotes returns the codes of the notes because of which the valid directory does not establish its claim.
func (r *AuditReport) ListBlockingNotes() []NoteCode {
	limit := max(maxIdleTime, r.Before.Sub(r.From))
	isDistant := r.FollowingRecord.Metadata.RecordedAt.Sub(r.Before) > limit ||
		r.PrecedingRecord != nil && r.From.Sub(r.PrecedingRecord.Metadata.RecordedAt) > limit
	return selectCodes(r.Notes, map[NoteCode]bool{NoteCreatorRevoked: true, NoteDistantBoundary: isDistant})
}

// HasRevokedCommitSigner reports whether a revoked member's key has signed the commit or an approval that it names.
func (r *DecisionReport) HasRevokedCommitSigner() bool {
	return r.Commit != nil && slices.ContainsFunc(r.Answers, func(answer Answer) bool {
		return answer.IsCreatorRevoked && (answer.ID == r.Commit.ID || slices.Contains(r.Commit.Approvals, answer.ID))
	})
}

// selectCodes always selects the notes of a Requirement.
func selectCodes(notes []Note, isSelected map[NoteCode]bool) (codes []NoteCode) {
	for _, note := range notes {
		if isSelected[note.Code] || note.Code == NoteWithheld || note.Code == NoteUndated {
			codes = append(codes, note.Code)
		}
	}
	return codes
}
