// Package spec implements docs/format.md for the independent check. It shares no code with the product.
package spec

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// Hash is a SHA-256 digest or a tag.
type Hash [32]byte

// MarshalText returns the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText parses 64 hexadecimal digits. Empty text is the zero hash.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*h = Hash{}
		return nil
	}
	return decodeHex(h[:], string(text))
}

// Member is a member ID.
type Member [8]byte

// String returns the member ID in hexadecimal.
func (m Member) String() string { return hex.EncodeToString(m[:]) }

// MarshalText returns the member ID in hexadecimal.
func (m Member) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText parses 16 hexadecimal digits.
func (m *Member) UnmarshalText(text []byte) error { return decodeHex(m[:], string(text)) }

// ID is a block ID.
type ID struct {
	Creator  Member
	Sequence uint64
	Hash     Hash
}

// String returns "creator:sequence:hash".
func (id ID) String() string { return fmt.Sprintf("%s:%d:%x", id.Creator, id.Sequence, id.Hash[:]) }

// MarshalText returns "creator:sequence:hash".
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses "creator:sequence:hash". Empty text is the zero ID.
func (id *ID) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*id = ID{}
		return nil
	}
	fields := strings.Split(string(text), ":")
	if len(fields) != 3 {
		return fmt.Errorf("block ID %q has %d fields, expected 3", text, len(fields))
	}
	if id.Sequence, err = strconv.ParseUint(fields[1], 10, 62); err != nil {
		return fmt.Errorf("block ID %q: %w", text, err)
	}
	if err := decodeHex(id.Creator[:], fields[0]); err != nil {
		return err
	}
	return decodeHex(id.Hash[:], fields[2])
}

func (id ID) encodeFixed() []byte {
	return append(binary.BigEndian.AppendUint64(id.Creator[:], id.Sequence), id.Hash[:]...)
}

// The JSON names of the pointer kinds.
const (
	PointerTip       = "POINTER_KIND_TIP"
	PointerReference = "POINTER_KIND_REFERENCE"
)

// Pointer is an edge to another block.
type Pointer struct {
	ID   ID     `json:"id"`
	Kind string `json:"kind"`
}

// Header is a block header as the API returns it.
type Header struct {
	Creator      Member    `json:"creator"`
	Sequence     uint64    `json:"sequence,string"`
	PreviousHash Hash      `json:"previous_hash"`
	Commitment   Hash      `json:"commitment"`
	Pointers     []Pointer `json:"pointers"`
	Tags         []Hash    `json:"tags"`
	Credential   []byte    `json:"credential"`
	Empty        bool      `json:"empty"`
}

const (
	flagEmpty = 1 << iota
	flagPointers
	flagTags
	flagCredential
	flagsVersion1 = 0x20
)

// EncodeBody returns the fields that follow previous_hash.
func (h *Header) EncodeBody() []byte {
	body := []byte{flagsVersion1}
	if h.Empty {
		body[0] |= flagEmpty
	} else {
		body = append(body, h.Commitment[:]...)
	}
	if len(h.Pointers) > 0 {
		body[0] |= flagPointers
		body = append(body, byte(len(h.Pointers)))
	}
	for _, pointer := range h.Pointers {
		position := 2 * pointer.ID.Sequence
		if pointer.Kind == PointerReference {
			position++
		}
		body = binary.AppendUvarint(append(body, pointer.ID.Creator[:]...), position)
		body = append(body, pointer.ID.Hash[:]...)
	}
	if len(h.Tags) > 0 {
		body[0] |= flagTags
		body = append(body, byte(len(h.Tags)))
	}
	for _, tag := range h.Tags {
		body = append(body, tag[:]...)
	}
	if len(h.Credential) > 0 {
		body[0] |= flagCredential
		body = append(body, h.Credential...)
	}
	return body
}

// ComputeID encodes and hashes the header.
func (h *Header) ComputeID() ID {
	hash := computeHash("header", h.Creator[:], encodeUint64(h.Sequence), h.PreviousHash[:], h.EncodeBody())
	return ID{h.Creator, h.Sequence, hash}
}

// GetReferences returns the targets of the pointers of kind reference.
func (h *Header) GetReferences() []ID {
	var references []ID
	for _, pointer := range h.Pointers {
		if pointer.Kind == PointerReference {
			references = append(references, pointer.ID)
		}
	}
	return references
}

// IsInboxKey reports whether the block publishes an inbox key.
func (h *Header) IsInboxKey() bool { return len(h.Tags) == 2 && h.Tags[0] == computeHash("inbox-key") }

func decodeHex(destination []byte, text string) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%q has %d digits, expected %d", text, len(text), 2*len(destination))
	}
	_, err := hex.Decode(destination, []byte(text))
	return err
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// encodeMessage returns D(domain) followed by fields.
func encodeMessage(domain string, fields ...[]byte) []byte {
	message := []byte("lace/1/" + domain + "\x00")
	for _, field := range fields {
		message = append(message, field...)
	}
	return message
}

func computeHash(domain string, fields ...[]byte) Hash {
	return sha256.Sum256(encodeMessage(domain, fields...))
}

func computeHMAC(key Hash, domain string, fields ...[]byte) Hash {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(encodeMessage(domain, fields...))
	return Hash(mac.Sum(nil))
}
