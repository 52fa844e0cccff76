package block

import (
	"encoding/hex"
	"fmt"
)

// decodeHex fills dst from hexadecimal text of either letter case.
func decodeHex(typeName string, dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf(
			"%w: %s has %d characters, expected %d hexadecimal digits",
			ErrMalformed,
			typeName,
			len(text),
			2*len(dst),
		)
	}
	if _, err := hex.Decode(dst, text); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrMalformed, typeName, err)
	}
	return nil
}

// Hash is a SHA-256 digest.
type Hash [32]byte

// ParseHash parses the hexadecimal form of a hash.
func ParseHash(text string) (Hash, error) {
	var value Hash
	err := value.UnmarshalText([]byte(text))
	return value, err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText returns lowercase hexadecimal text.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText parses hexadecimal text.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

// MemberID identifies an organization. See DeriveMemberID.
type MemberID [8]byte

// ParseMemberID parses the hexadecimal form of a member ID.
func ParseMemberID(text string) (MemberID, error) {
	var value MemberID
	err := value.UnmarshalText([]byte(text))
	return value, err
}

func (m MemberID) String() string { return hex.EncodeToString(m[:]) }

// MarshalText returns lowercase hexadecimal text.
func (m MemberID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, m[:]), nil }

// UnmarshalText parses hexadecimal text.
func (m *MemberID) UnmarshalText(text []byte) error { return decodeHex("member ID", m[:], text) }

// Signature is an Ed25519 signature.
type Signature [64]byte

func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText returns lowercase hexadecimal text.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText parses hexadecimal text.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }

// PublicKey is an Ed25519 public key.
type PublicKey [32]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns lowercase hexadecimal text.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText parses hexadecimal text.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// Tag is an HMAC-SHA-256 value in a header. See VerdictTag and ErasureTag.
type Tag [32]byte

// ParseTag parses the hexadecimal form of a tag.
func ParseTag(text string) (Tag, error) {
	var value Tag
	err := value.UnmarshalText([]byte(text))
	return value, err
}

func (t Tag) String() string { return hex.EncodeToString(t[:]) }

// MarshalText returns lowercase hexadecimal text.
func (t Tag) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, t[:]), nil }

// UnmarshalText parses hexadecimal text.
func (t *Tag) UnmarshalText(text []byte) error { return decodeHex("tag", t[:], text) }

// Salt is the random secret that hides one part of a record.
type Salt [32]byte

func (s Salt) String() string { return hex.EncodeToString(s[:]) }

// MarshalText returns lowercase hexadecimal text.
func (s Salt) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText parses hexadecimal text.
func (s *Salt) UnmarshalText(text []byte) error { return decodeHex("salt", s[:], text) }
