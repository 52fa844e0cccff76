package block

import (
	"errors"
	"fmt"
)

// ErrDisclosureMismatch reports a disclosure that does not open a block's commitment.
var ErrDisclosureMismatch = errors.New("disclosure does not match the block")

// Disclosure opens any subset of a record's parts. Applications deliver it by
// their own channels; the mesh never carries one.
type Disclosure struct {
	Block   ID      `json:"block"`
	Digests Digests `json:"digests"`
	// A part that stays hidden is nil.
	Metadata *Opening `json:"metadata,omitempty"`
	Terms    *Opening `json:"terms,omitempty"`
	Payload  *Opening `json:"payload,omitempty"`
}

// Openings returns the parts indexed by Part.
func (d *Disclosure) Openings() [PartCount]*Opening {
	return [PartCount]*Opening{d.Metadata, d.Terms, d.Payload}
}

// Verify checks that d names the block of header and opens its commitment.
func (d *Disclosure) Verify(header *Header) error {
	if id := header.ID(); id != d.Block {
		return fmt.Errorf("%w: it names block %s, expected %s", ErrDisclosureMismatch, d.Block, id)
	}
	if header.Empty || d.Digests.Commitment(header.Creator) != header.Commitment {
		return fmt.Errorf("%w: its digests do not yield the commitment of block %s", ErrDisclosureMismatch, d.Block)
	}
	for part, opening := range d.Openings() {
		if opening != nil && opening.Digest(header.Creator, Part(part)) != d.Digests[part] {
			return fmt.Errorf("%w: %s of block %s does not yield its digest", ErrDisclosureMismatch, Part(part), d.Block)
		}
	}
	return nil
}
