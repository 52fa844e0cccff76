package block

import (
	"errors"
	"fmt"
	"math"

	"github.com/salvora/blocklace/internal/binenc"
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

// AppendEncoding appends the binary form of the disclosure.
func (d *Disclosure) AppendEncoding(dst []byte) []byte {
	dst = d.Block.AppendEncoding(append(dst, FormatVersion))
	for part, opening := range d.Openings() {
		dst = append(dst, d.Digests[part][:]...)
		if opening == nil {
			dst = append(dst, 0)
		} else {
			dst = binenc.AppendPrefixed(append(append(dst, 1), opening.Salt[:]...), opening.Content)
		}
	}
	return dst
}

// DecodeDisclosure decodes a disclosure that fills data.
func DecodeDisclosure(data []byte) (*Disclosure, error) {
	reader := binenc.NewReader(data)
	if version := reader.ReadUint8("version"); version != FormatVersion && reader.Err() == nil {
		return nil, fmt.Errorf("decode disclosure: %w %d", ErrUnsupportedVersion, version)
	}
	disclosure := &Disclosure{Block: readID(&reader)}
	for part, field := range []**Opening{&disclosure.Metadata, &disclosure.Terms, &disclosure.Payload} {
		reader.ReadInto("digest", disclosure.Digests[part][:])
		if reader.ReadUvarint("opened flag", 0, 1) == 1 {
			opening := &Opening{}
			reader.ReadInto("salt", opening.Salt[:])
			opening.Content = reader.ReadPrefixed("content", math.MaxInt32)
			*field = opening
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode disclosure: %w", err)
	}
	return disclosure, nil
}
