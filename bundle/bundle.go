// Package bundle builds and verifies proof bundles. A bundle proves one claim
// to someone who has only the genesis file: a decision with its verdicts, an
// interval of one member's chain, or an equivocation.
//
// A bundle holds evidence and no conclusions. Verify derives every verdict and
// every record status from signed blocks. The exceptions are "lost" and
// "erased_unproved", which the exporter may state of a record that would otherwise be withheld.
package bundle

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/roster"
)

type format struct{}

func (format) String() string { return "lace-bundle/1" }

// Bundle is the content of a bundle file. Exactly one of Decision, Interval and
// Equivocation is set.
type Bundle struct {
	Format  jsonfile.Format[format] `json:"format"`
	Network block.Hash              `json:"network"`

	// Decision is the block whose verdicts the bundle shows.
	Decision *block.ID `json:"decision,omitempty"`
	Interval *Interval `json:"interval,omitempty"`
	// Equivocation is the member whom the two attestations convict.
	Equivocation *block.MemberID `json:"equivocation,omitempty"`

	// Amendments are encoded roster amendments, dependencies first.
	Amendments [][]byte `json:"amendments,omitempty"`
	// Attestations are encoded block.Attestation values in any order.
	Attestations [][]byte            `json:"attestations"`
	Disclosures  []*block.Disclosure `json:"disclosures,omitempty"`
	Erasures     []Erasure           `json:"erasures,omitempty"`
	// Lost lists the blocks whose records the exporter has lost in a restore. Nothing can prove that.
	Lost []block.ID `json:"lost,omitempty"`
	// UnprovedErasures lists the blocks whose records the exporter has erased while it could sign no block.
	UnprovedErasures []block.ID `json:"unproved_erasures,omitempty"`

	// firstBySignature holds the lowest first sequence added under each signature.
	firstBySignature map[block.Signature]uint64
}

// Interval names the ancestors of LastBlock in its own chain from FirstSequence on.
type Interval struct {
	FirstSequence uint64   `json:"first_sequence"`
	LastBlock     block.ID `json:"last_block"`
}

// Erasure lets a verifier recognize the tag by which a creator recorded an erasure.
type Erasure struct {
	Block block.ID `json:"block"`
	// Key is block.ErasureKey of the record's metadata salt.
	Key block.Salt `json:"key"`
}

// NewDecision starts a bundle for a decision. Add the attestations of its block
// and of the blocks that answer it. Verdicts are readable only if a disclosure
// opens the decision's terms.
func NewDecision(members *roster.Roster, decision block.ID) *Bundle {
	bundle := newBundle(members)
	bundle.Decision = &decision
	return bundle
}

// NewInterval starts a bundle for an interval. Add attestations that cover it.
// A record without a disclosure or an erasure is reported as withheld.
func NewInterval(members *roster.Roster, firstSequence uint64, lastBlock block.ID) *Bundle {
	bundle := newBundle(members)
	bundle.Interval = &Interval{firstSequence, lastBlock}
	return bundle
}

// NewEquivocation returns the complete bundle for a proof.
func NewEquivocation(members *roster.Roster, proof *block.EquivocationProof) *Bundle {
	bundle := newBundle(members)
	bundle.Equivocation = new(proof.Offender())
	bundle.Attestations = [][]byte{proof.First.AppendEncoding(nil), proof.Second.AppendEncoding(nil)}
	return bundle
}

func newBundle(members *roster.Roster) *Bundle {
	bundle := &Bundle{Network: members.NetworkID(), Attestations: [][]byte{}}
	for _, amendment := range members.Amendments() {
		bundle.Amendments = append(bundle.Amendments, amendment.Encoding)
	}
	return bundle
}

// AddAttestation adds a signed range, unless it is a suffix of one that was added.
func (b *Bundle) AddAttestation(attestation *block.Attestation) {
	if b.firstBySignature == nil {
		b.firstBySignature = map[block.Signature]uint64{}
	}
	signed := &attestation.Range
	if first, ok := b.firstBySignature[signed.Signature]; !ok || signed.First < first {
		b.firstBySignature[signed.Signature] = signed.First
		b.Attestations = append(b.Attestations, attestation.AppendEncoding(nil))
	}
}

// AddDisclosure adds the disclosure of an attested block. A block may have only one.
func (b *Bundle) AddDisclosure(disclosure *block.Disclosure) {
	b.Disclosures = append(b.Disclosures, disclosure)
}

// AddErasure shows that the record of an attested block is erased. It reveals
// neither the salt nor the metadata. The later block that holds the record's
// block.ErasureTag must be attested too.
func (b *Bundle) AddErasure(id block.ID, metadataSalt block.Salt) {
	b.Erasures = append(b.Erasures, Erasure{id, block.ErasureKey(metadataSalt)})
}

// Encode returns the bundle file.
func (b *Bundle) Encode() ([]byte, error) {
	if err := b.Validate(); err != nil {
		return nil, err
	}
	return jsonfile.Encode(b)
}

// Parse parses a bundle file. It verifies nothing.
func Parse(data []byte) (*Bundle, error) {
	var bundle Bundle
	if err := jsonfile.Decode(data, &bundle); err != nil {
		return nil, err
	}
	return &bundle, nil
}

// Validate checks that the bundle makes exactly one well-formed claim.
func (b *Bundle) Validate() error {
	claimCount := 0
	for _, isSet := range []bool{b.Decision != nil, b.Interval != nil, b.Equivocation != nil} {
		if isSet {
			claimCount++
		}
	}
	recordEntryCount := len(b.Disclosures) + len(b.Erasures) + len(b.Lost) + len(b.UnprovedErasures)
	switch {
	case claimCount != 1:
		return fmt.Errorf("bundle has %d of the fields decision, interval and equivocation, expected one", claimCount)
	case b.Interval != nil && (b.Interval.FirstSequence < 1 || b.Interval.FirstSequence > b.Interval.LastBlock.Sequence):
		return fmt.Errorf("first_sequence is %d, expected 1 to %d", b.Interval.FirstSequence, b.Interval.LastBlock.Sequence)
	case b.Equivocation != nil && (len(b.Attestations) != 2 || recordEntryCount > 0):
		return errors.New("an equivocation bundle must hold two attestations and no disclosure, erasure or loss")
	}
	return nil
}
