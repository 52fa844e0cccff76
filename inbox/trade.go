package inbox

import (
	"crypto/sha256"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// Trade is what both sides hold before either proposes it. A proposal opens only if all of it is equal.
type Trade struct {
	decision.TradeLabel
	Terms []byte
	// Deadline and Notaries are those of the proposal's rule.
	Deadline time.Time
	Notaries []block.MemberID
}

// NewRule returns that of the trade's proposal to party.
func (t *Trade) NewRule(party block.MemberID) *decision.Rule {
	return &decision.Rule{
		Parties:           []block.MemberID{party},
		RequiredApprovals: 1,
		Deadline:          t.Deadline,
		Notaries:          t.Notaries,
	}
}

// EncodeEnvelope returns the content of the terms part of the trade's proposal to party.
func (t *Trade) EncodeEnvelope(party block.MemberID) []byte {
	return (&decision.Envelope{Rule: t.NewRule(party), Trade: &t.TradeLabel, Terms: t.Terms}).Encode()
}

type (
	// KindHash identifies a kind to those who can guess it.
	KindHash [4]byte
	// ReferenceHash identifies a reference to those who hold it.
	ReferenceHash [12]byte
)

// LabelHash is all that an addressee learns of a trade that it does not hold.
type LabelHash struct {
	Kind      KindHash
	Reference ReferenceHash
}

// HashKind returns the hash of a trade's kind.
func HashKind(kind string) KindHash {
	digest := sha256.Sum256([]byte(kindDomain + kind))
	return KindHash(digest[:])
}

// HashReference returns the hash of a trade's reference.
func HashReference(reference decision.TradeReference) ReferenceHash {
	digest := sha256.Sum256(append([]byte(referenceDomain), reference[:]...))
	return ReferenceHash(digest[:])
}

// HashLabel returns the hashes of label.
func HashLabel(label *decision.TradeLabel) LabelHash {
	return LabelHash{HashKind(label.Kind), HashReference(label.Reference)}
}
