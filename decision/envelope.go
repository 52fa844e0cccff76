package decision

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// envelopePrefix starts the terms part of a record that has an envelope.
const envelopePrefix = "lace/1/envelope\x00"

const (
	flagRule = 1 << iota
	flagSubject
	flagCopy
	flagApprovals
	flagNotaries

	allFlags = flagRule | flagSubject | flagCopy | flagApprovals | flagNotaries
)

// Envelope is the content of a record's terms part: what the node adds for a decision, and then the
// application's terms. The commitment covers it, so every holder of a disclosure reads the same.
type Envelope struct {
	// Rule is set in a proposal that names its parties.
	Rule *Rule
	// Subject is the proposal that the record answers, closes or imports.
	Subject *block.ID
	// Verdict is the creator's note of its verdict on Subject, or 0 in an import. Other members rely
	// on the block's tag alone.
	Verdict block.Verdict
	// Copy opens the terms of Subject. It is set in the record that keeps another member's proposal.
	Copy *block.Disclosure
	// Approvals are the blocks on which a commit rests. In a cancellation they are padding, and name no blocks.
	Approvals []block.ID
	// Trade is set in the proposal of a trade, which has a Rule with one party and no Subject.
	Trade *TradeLabel
	// Terms are the application's bytes.
	Terms []byte
}

// HasEnvelope reports whether the content of a terms part starts with an envelope.
func HasEnvelope(content []byte) bool { return bytes.HasPrefix(content, []byte(envelopePrefix)) }

// Encode returns the content of the terms part.
func (e *Envelope) Encode() []byte {
	content := append([]byte(envelopePrefix), 0)
	const flagsIndex = len(envelopePrefix)
	if rule := e.Rule; rule != nil {
		content[flagsIndex] |= flagRule
		content = binary.AppendUvarint(appendMembers(content, rule.Parties), uint64(rule.RequiredApprovals))
		content = binary.BigEndian.AppendUint64(content, uint64(rule.Deadline.UnixMicro()))
		if len(rule.Notaries) > 0 {
			content[flagsIndex] |= flagNotaries
			content = appendMembers(content, rule.Notaries)
		}
	}
	if e.Subject != nil {
		content[flagsIndex] |= flagSubject
		content = append(e.Subject.AppendEncoding(content), byte(e.Verdict))
	}
	if e.Copy != nil {
		content[flagsIndex] |= flagCopy
		content = append(content, e.Copy.Digests[block.PartMetadata][:]...)
		content = append(content, e.Copy.Digests[block.PartPayload][:]...)
		content = append(content, e.Copy.Terms.Salt[:]...)
		content = binenc.AppendPrefixed(content, e.Copy.Terms.Content)
	}
	if len(e.Approvals) > 0 {
		content[flagsIndex] |= flagApprovals
		content = binary.AppendUvarint(content, uint64(len(e.Approvals)))
		for _, approval := range e.Approvals {
			content = approval.AppendEncoding(content)
		}
	}
	if e.Trade != nil {
		content = e.Trade.appendEncoding(content)
	}
	return append(content, e.Terms...)
}

// DecodeEnvelope decodes the terms part of a record of creator. Content without an envelope is the
// application's terms alone. The result aliases content.
func DecodeEnvelope(creator block.MemberID, content []byte) (*Envelope, error) {
	encoding, hasEnvelope := bytes.CutPrefix(content, []byte(envelopePrefix))
	if !hasEnvelope {
		return &Envelope{Terms: content}, nil
	}
	reader := binenc.NewReader(encoding)
	flags := reader.ReadUint8("flags")
	if flags&^allFlags != 0 || flags&flagSubject == 0 && flags&(flagCopy|flagApprovals) != 0 ||
		flags&(flagRule|flagNotaries) == flagNotaries {
		reader.Failf("flags %#x set a reserved bit, or a field that needs a subject or a rule", flags)
		flags = 0
	}
	envelope := new(Envelope)
	if flags&flagRule != 0 {
		envelope.Rule = readRule(&reader, creator, flags&flagNotaries != 0)
	}
	if flags&flagSubject != 0 {
		envelope.Subject = new(readID(&reader))
		envelope.Verdict = block.Verdict(reader.ReadUvarint("verdict", 0, uint64(block.VerdictSupersede)))
	}
	if flags&flagCopy != 0 {
		envelope.Copy = readCopy(&reader, *envelope.Subject)
	}
	if flags&flagApprovals != 0 {
		for range reader.ReadUvarint("approval count", 1, MaxParties) {
			envelope.Approvals = append(envelope.Approvals, readID(&reader))
		}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode envelope: %w", err)
	}
	if envelope.Terms = reader.Rest(); flags&^flagNotaries == flagRule && len(envelope.Rule.Parties) == 1 {
		envelope.Trade, envelope.Terms = cutTradeLabel(envelope.Terms)
	}
	return envelope, nil
}

func appendMembers(dst []byte, members []block.MemberID) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(members)))
	for _, member := range members {
		dst = append(dst, member[:]...)
	}
	return dst
}

func readMembers(reader *binenc.Reader, countName string, maxCount uint64) []block.MemberID {
	members := make([]block.MemberID, reader.ReadUvarint(countName, 1, maxCount))
	for i := range members {
		reader.ReadInto("member", members[i][:])
	}
	return members
}

func readRule(reader *binenc.Reader, proposer block.MemberID, hasNotaries bool) *Rule {
	rule := &Rule{Parties: readMembers(reader, "party count", MaxParties)}
	rule.RequiredApprovals = int(reader.ReadUvarint("required approvals", 1, MaxParties))
	rule.Deadline = time.UnixMicro(int64(reader.ReadUint64("deadline"))).UTC()
	if hasNotaries {
		rule.Notaries = readMembers(reader, "notary count", MaxNotaries)
	}
	if err := rule.Validate(proposer); err != nil {
		reader.Failf("%v", err)
	}
	return rule
}

func readID(reader *binenc.Reader) (id block.ID) {
	reader.ReadInto("creator", id.Creator[:])
	id.Sequence = reader.ReadUvarint("sequence", 1, block.MaxSequence)
	reader.ReadInto("hash", id.Hash[:])
	return id
}

func readCopy(reader *binenc.Reader, subject block.ID) *block.Disclosure {
	disclosure := &block.Disclosure{Block: subject, Terms: new(block.Opening)}
	reader.ReadInto("metadata digest", disclosure.Digests[block.PartMetadata][:])
	reader.ReadInto("payload digest", disclosure.Digests[block.PartPayload][:])
	reader.ReadInto("terms salt", disclosure.Terms.Salt[:])
	disclosure.Terms.Content = reader.ReadPrefixed("terms", math.MaxInt32)
	disclosure.Digests[block.PartTerms] = disclosure.Terms.Digest(subject.Creator, block.PartTerms)
	return disclosure
}
