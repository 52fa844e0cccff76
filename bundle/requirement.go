package bundle

import (
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
)

var errNoRecords = errors.New("a proof of equivocation has no records, so no part can be required")

// Requirement names what a reader has asked to see. Each record without it gets the note NoteWithheld, which keeps the
// proof from establishing its claim. The zero value requires nothing.
type Requirement struct {
	Parts []block.Part
	// Kind, unless it is empty, exempts the records whose opened metadata has another.
	Kind string
	// Date may be nil.
	Date *DateRequirement
}

// isWithheld counts a loss or an unproved erasure, since those are only the exporter's statements.
func (r *Requirement) isWithheld(entry *Block, header *block.Header) bool {
	if entry.Status == StatusEmpty || r.Kind != "" && entry.Metadata != nil && entry.Metadata.Kind != r.Kind {
		return false
	}
	isErased := entry.Status == StatusErased
	isAccountedFor := [block.PartCount]bool{
		block.PartMetadata: entry.Metadata != nil,
		block.PartTerms:    entry.Terms != nil || isErased,
		block.PartPayload: entry.Payload != nil || isErased ||
			inbox.IsKeyRecord(header.Tags) && entry.Metadata != nil && entry.Metadata.Kind == inbox.KeyKind,
	}
	return slices.ContainsFunc(r.Parts, func(part block.Part) bool { return !isAccountedFor[part] })
}
