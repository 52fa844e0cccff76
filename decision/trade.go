package decision

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// tradePrefix starts a TradeLabel. It is no flag of the envelope, so a release without the inbox still reads the rule.
const tradePrefix = "lace/1/trade\x00"

// The indexes of the two hexadecimal digits of a UUID that are not random.
const versionIndex, variantIndex = 12, 16

// maxRegularDigitCount limits the digits of a reference that equal their predecessor or exceed it by one. A random UUID
// has more with a probability below 2^-38.
const maxRegularDigitCount = 19

// TradeReference is the random UUID by which both sides know a trade, such as its UETR. It is the secret that keeps
// the erased terms of the trade from being guessed with the inbox key.
type TradeReference [16]byte

// NewTradeReference returns a random reference.
func NewTradeReference() (reference TradeReference) {
	_, _ = rand.Read(reference[:]) // never fails
	reference[versionIndex/2] = reference[versionIndex/2]&0x0f | 0x40
	reference[variantIndex/2] = reference[variantIndex/2]&0x3f | 0x80
	return reference
}

// ParseTradeReference parses a UUID of version 4, in either letter case and with or without hyphens, spaces, braces or
// "urn:uuid:". It refuses any other reference, and one whose digits are evidently not random.
func ParseTradeReference(text string) (reference TradeReference, _ error) {
	digits := strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.In(r, unicode.Pd, unicode.Cf) || r == '{' || r == '}' {
			return -1
		}
		return unicode.ToLower(r)
	}, text)
	digits = strings.TrimPrefix(digits, "urn:uuid:")
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(reference) || decoded[versionIndex/2]&0xf0 != 0x40 ||
		decoded[variantIndex/2]&0xc0 != 0x80 {
		return reference, fmt.Errorf(
			"trade reference %.64q could be guessed; expected a random UUID of version 4, such as a UETR", text)
	}
	if countRegularDigits(digits) > maxRegularDigitCount {
		return reference, fmt.Errorf(
			"trade reference %.64q could be guessed, because its digits repeat or ascend; expected a random UUID", text)
	}
	return TradeReference(decoded), nil
}

func countRegularDigits(digits string) (count int) {
	const alphabet = "0123456789abcdef"
	random := digits[:versionIndex] + digits[versionIndex+1:variantIndex] + digits[variantIndex+1:]
	for i := 1; i < len(random); i++ {
		if (strings.IndexByte(alphabet, random[i])-strings.IndexByte(alphabet, random[i-1]))&0x0f <= 1 {
			count++
		}
	}
	return count
}

func (r TradeReference) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", r[:4], r[4:6], r[6:8], r[8:10], r[10:])
}

// MarshalText returns the usual form of the UUID.
func (r TradeReference) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is the inverse of MarshalText. It accepts any 16 bytes, as another member's proposal may have.
func (r *TradeReference) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(strings.ReplaceAll(string(text), "-", ""))
	if err != nil || len(decoded) != len(r) {
		return fmt.Errorf("trade reference %.64q is no UUID", text)
	}
	*r = TradeReference(decoded)
	return nil
}

// TradeLabel names a trade between the proposer and the only party of a proposal.
type TradeLabel struct {
	// Kind has 1 to block.MaxKindBytes bytes of UTF-8.
	Kind      string         `json:"kind"`
	Reference TradeReference `json:"reference"`
}

// HasTradeLabel reports whether an application's terms start like a label, and could be mistaken for one.
func HasTradeLabel(terms []byte) bool { return bytes.HasPrefix(terms, []byte(tradePrefix)) }

func (l *TradeLabel) appendEncoding(dst []byte) []byte {
	return binenc.AppendPrefixed(append(append(dst, tradePrefix...), l.Reference[:]...), l.Kind)
}

// cutTradeLabel returns nil and terms unless those start with a well-formed label.
func cutTradeLabel(terms []byte) (_ *TradeLabel, rest []byte) {
	encoding, hasPrefix := bytes.CutPrefix(terms, []byte(tradePrefix))
	if !hasPrefix {
		return nil, terms
	}
	reader, label := binenc.NewReader(encoding), new(TradeLabel)
	reader.ReadInto("reference", label.Reference[:])
	label.Kind = string(reader.ReadPrefixed("kind", block.MaxKindBytes))
	if reader.Err() != nil || label.Kind == "" || !utf8.ValidString(label.Kind) {
		return nil, terms
	}
	return label, reader.Rest()
}
