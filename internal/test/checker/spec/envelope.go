package spec

import (
	"bytes"
	"errors"
)

const (
	flagRule = 1 << iota
	flagSubject
	flagCopy
	flagApprovals
)

// Envelope is the content of a terms part.
type Envelope struct {
	// Parties and RequiredApprovals are the rule, if there is one.
	Parties           []Member
	RequiredApprovals int
	// Approvals are those that a commit names.
	Approvals []ID
	// Copy opens the terms of the proposal that the record answers. It may be nil.
	Copy *Disclosure
	// Terms are the application's bytes.
	Terms []byte
}

// DecodeEnvelope decodes the terms part of a record of creator. Content without the prefix is the application's alone.
func DecodeEnvelope(creator Member, content []byte) (*Envelope, error) {
	fields, hasPrefix := bytes.CutPrefix(content, encodeMessage("envelope"))
	if !hasPrefix {
		return &Envelope{Terms: content}, nil
	}
	input, envelope := decoder{data: fields}, &Envelope{}
	flags := input.readBytes(1)[0]
	if flags&flagRule != 0 {
		envelope.Parties, envelope.RequiredApprovals = input.readRule(creator)
	}
	var subject ID
	if flags&flagSubject != 0 {
		subject = input.readID()
		input.readBytes(1) // the verdict
	}
	if flags&flagCopy != 0 {
		envelope.Copy = input.readCopy(subject)
	}
	if flags&flagApprovals != 0 {
		for count := input.readVarint(); count > 0 && !input.failed; count-- {
			envelope.Approvals = append(envelope.Approvals, input.readID())
		}
	}
	if input.failed || flags >= 2*flagApprovals || flags&flagSubject == 0 && flags > flagRule {
		return nil, errors.New("envelope is malformed")
	}
	envelope.Terms = input.data
	return envelope, nil
}

func (d *decoder) readID() ID {
	return ID{Creator: Member(d.readBytes(8)), Sequence: d.readVarint(), Hash: Hash(d.readBytes(32))}
}

// readRule requires ascending parties other than the proposer, and a number of approvals that they can give.
func (d *decoder) readRule(proposer Member) (parties []Member, requiredApprovals int) {
	partyCount := d.readVarint()
	var previous []byte
	for index := uint64(0); index < partyCount && !d.failed; index++ {
		party := d.readBytes(8)
		d.failed = d.failed || Member(party) == proposer || bytes.Compare(previous, party) >= 0
		previous, parties = party, append(parties, Member(party))
	}
	requiredCount := d.readVarint()
	d.readBytes(8) // the deadline
	d.failed = d.failed || requiredCount < 1 || requiredCount > partyCount
	return parties, int(requiredCount)
}

func (d *decoder) readCopy(subject ID) *Disclosure {
	metadataDigest, payloadDigest := Hash(d.readBytes(32)), Hash(d.readBytes(32))
	terms := &Part{Salt: Hash(d.readBytes(32))}
	terms.Content = d.readBytes(d.readVarint())
	termsDigest := computeHash("part", subject.Creator[:], []byte{1}, terms.Salt[:], terms.Content)
	return &Disclosure{Block: subject, Digests: [3]Hash{metadataDigest, termsDigest, payloadDigest}, Terms: terms}
}
