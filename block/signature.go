package block

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// SignatureRule decides which Ed25519 signatures are valid. The rules agree on
// every honestly made signature and differ on crafted ones, so a network fixes
// one in its genesis file. Both reject keys that fail PublicKey.Validate.
type SignatureRule uint8

// Signature rules.
const (
	// RuleZIP215 is the cofactored equation of ZIP 215, under which batch and
	// single verification always agree.
	RuleZIP215 SignatureRule = iota
	// RuleCofactorless is the rule of crypto/ed25519. It cannot be batched and
	// costs two to four times the CPU, so it is not the default. Choose it when
	// verification must run in Go's FIPS 140-3 module. See journal/signature-rule.md.
	RuleCofactorless
)

var zip215Options = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

func (r SignatureRule) String() string {
	switch r {
	case RuleZIP215:
		return "zip215"
	case RuleCofactorless:
		return "cofactorless"
	}
	return fmt.Sprintf("SignatureRule(%d)", uint8(r))
}

// MarshalText returns "zip215" or "cofactorless".
func (r SignatureRule) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText parses "zip215" or "cofactorless" in any letter case.
func (r *SignatureRule) UnmarshalText(text []byte) error {
	for _, rule := range []SignatureRule{RuleZIP215, RuleCofactorless} {
		if strings.EqualFold(string(text), rule.String()) {
			*r = rule
			return nil
		}
	}
	return fmt.Errorf("signature rule is %.40q, expected %q or %q", text, RuleZIP215, RuleCofactorless)
}

// Verify reports whether signature is valid for message. Use a Verifier for blocks.
func (r SignatureRule) Verify(key PublicKey, message []byte, signature Signature) bool {
	if key.Validate() != nil {
		return false
	}
	if r == RuleCofactorless {
		return ed25519.Verify(key[:], message, signature[:])
	}
	return voi.VerifyWithOptions(key[:], message, signature[:], zip215Options)
}

// Validate checks that k is the canonical encoding of a curve point that is not
// of small order. Anyone can sign for a key of small order.
func (k PublicKey) Validate() error {
	compressed := curve.CompressedEdwardsY(k)
	var point curve.EdwardsPoint
	_, err := point.SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() {
		return fmt.Errorf("%w: public key %s is not a canonical Ed25519 point of large order", ErrMalformed, k)
	}
	return nil
}

// PublicKeyOf returns the public key of an Ed25519 signer.
func PublicKeyOf(signer crypto.Signer) (PublicKey, error) {
	key, ok := signer.Public().(ed25519.PublicKey)
	if !ok || len(key) != len(PublicKey{}) {
		return PublicKey{}, fmt.Errorf("signer has a key of type %T, expected Ed25519", signer.Public())
	}
	return PublicKey(key), nil
}

// SignMessage signs a domain-separated message with an Ed25519 signer.
func SignMessage(signer crypto.Signer, message []byte) (Signature, error) {
	signature, err := signer.Sign(nil, message, crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("sign: %w", err)
	}
	if len(signature) != len(Signature{}) {
		return Signature{}, fmt.Errorf("signer returned %d bytes, expected %d", len(signature), len(Signature{}))
	}
	return Signature(signature), nil
}

// SignBlock signs a block, and with it every earlier block of its chain.
func SignBlock(signer crypto.Signer, networkID Hash, id ID) (Signature, error) {
	return SignMessage(signer, AppendSignedMessage(make([]byte, 0, signedMessageSize), networkID, id))
}

const signedMessageSize = len(signatureDomain) + 32 + 8 + 8 + 32

// AppendSignedMessage appends the message that the signature of block id covers.
func AppendSignedMessage(dst []byte, networkID Hash, id ID) []byte {
	return id.appendFixed(append(append(dst, signatureDomain...), networkID[:]...))
}
