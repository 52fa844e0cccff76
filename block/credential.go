package block

import (
	"crypto"
	"encoding/binary"
	"fmt"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// CredentialSize is the size of an encoded Credential.
const CredentialSize = 8 + 32 + 8 + 32 + 64

// Credential certifies a member's signing key with one of its root keys. It
// takes effect in the block that carries it.
type Credential struct {
	Member MemberID  `json:"member"`
	Key    PublicKey `json:"key"`
	// FirstSequence is the lowest sequence of a block that may carry the
	// credential. It is a lower bound because the root key is offline and its
	// operator cannot know how far the chain will be when the key is installed.
	FirstSequence uint64    `json:"first_sequence"`
	RootKey       PublicKey `json:"root_key"`
	Signature     Signature `json:"signature"`
}

// SignCredential certifies key with the member's root key.
func SignCredential(
	root crypto.Signer,
	networkID Hash,
	member MemberID,
	key PublicKey,
	firstSequence uint64,
) (Credential, error) {
	if firstSequence < 1 || firstSequence > MaxSequence {
		return Credential{}, fmt.Errorf(
			"%w: first sequence is %d, expected 1 to %d",
			ErrMalformed,
			firstSequence,
			uint64(MaxSequence),
		)
	}
	if err := key.Validate(); err != nil {
		return Credential{}, err
	}
	rootKey, err := PublicKeyOf(root)
	if err != nil {
		return Credential{}, err
	}
	credential := Credential{Member: member, Key: key, FirstSequence: firstSequence, RootKey: rootKey}
	credential.Signature, err = SignMessage(root, credential.signedMessage(networkID))
	return credential, err
}

// Verify checks that c.RootKey signed the credential. Whether that key belongs
// to the member is the roster's concern.
func (c *Credential) Verify(networkID Hash, rule SignatureRule) error {
	if !rule.Verify(c.RootKey, c.signedMessage(networkID), c.Signature) {
		return fmt.Errorf("credential of member %s for key %s: %w", c.Member, c.Key, ErrInvalidSignature)
	}
	return nil
}

func (c *Credential) signedMessage(networkID Hash) []byte {
	return c.appendSignedFields(append([]byte(credentialDomain), networkID[:]...))
}

func (c *Credential) appendSignedFields(dst []byte) []byte {
	dst = append(append(dst, c.Member[:]...), c.Key[:]...)
	return append(binary.BigEndian.AppendUint64(dst, c.FirstSequence), c.RootKey[:]...)
}

// AppendEncoding appends CredentialSize bytes.
func (c *Credential) AppendEncoding(dst []byte) []byte {
	return append(c.appendSignedFields(dst), c.Signature[:]...)
}

// DecodeCredential decodes the credential at the start of data.
func DecodeCredential(data []byte) (c Credential, rest []byte, err error) {
	reader := binenc.NewReader(data)
	c = readCredential(&reader)
	return c, reader.Rest(), reader.Err()
}

func readCredential(reader *binenc.Reader) (c Credential) {
	reader.ReadInto("credential member", c.Member[:])
	reader.ReadInto("credential key", c.Key[:])
	c.FirstSequence = reader.ReadUint64("credential first sequence")
	reader.ReadInto("credential root key", c.RootKey[:])
	reader.ReadInto("credential signature", c.Signature[:])
	if c.FirstSequence < 1 || c.FirstSequence > MaxSequence {
		reader.Failf("credential first sequence is %d, expected 1 to 2^62-1", c.FirstSequence)
	}
	return c
}

// checkApplies reports an error unless the credential may cover the given block.
func (c *Credential) checkApplies(creator MemberID, sequence uint64) error {
	if c.Member != creator || c.FirstSequence > sequence {
		return fmt.Errorf("%w: credential of member %s from sequence %d does not apply to block %s:%d",
			ErrMalformed, c.Member, c.FirstSequence, creator, sequence)
	}
	return nil
}
