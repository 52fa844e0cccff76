package bundle

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/roster"
)

// evidence is the verified content of a decision or interval bundle.
type evidence struct {
	members *roster.Roster
	blocks  map[block.ID]*attestedBlock
	// hashes holds every attested hash, to detect forks within the bundle.
	hashes map[position]block.Hash
	// tagSequences holds the highest sequence at which a creator used a tag.
	tagSequences map[creatorTag]uint64
	isErasureTag map[block.Tag]bool
}

type attestedBlock struct {
	id         block.ID
	header     *block.Header
	disclosure *block.Disclosure
	metadata   *Metadata
	// envelope is set if disclosure opens the terms.
	envelope *decision.Envelope
	// proposal is set if disclosure, or the copy in another block's envelope, opens the terms.
	proposal                            *decision.Proposal
	isErased, isLost, isErasureUnproved bool
	// minute is set with isStamp.
	minute  block.Minute
	isStamp bool
}

type position struct {
	creator  block.MemberID
	sequence uint64
}

type creatorTag struct {
	creator block.MemberID
	tag     block.Tag
}

func (b *Bundle) verifyEvidence(members *roster.Roster, attestations []block.Attestation) (*evidence, error) {
	e := &evidence{
		members: members, blocks: map[block.ID]*attestedBlock{}, hashes: map[position]block.Hash{},
		tagSequences: map[creatorTag]uint64{}, isErasureTag: map[block.Tag]bool{},
	}
	for i := range attestations {
		if err := e.addAttestation(&attestations[i]); err != nil {
			return nil, fmt.Errorf("attestations[%d]: %w", i, err)
		}
	}
	if err := e.checkKeys(attestations); err != nil {
		return nil, err
	}
	for i, disclosure := range b.Disclosures {
		if err := e.addDisclosure(disclosure); err != nil {
			return nil, fmt.Errorf("disclosures[%d]: %w", i, err)
		}
	}
	for i, erasure := range b.Erasures {
		if err := e.addErasure(erasure); err != nil {
			return nil, fmt.Errorf("erasures[%d]: %w", i, err)
		}
	}
	for i, id := range b.Lost {
		if err := e.addLoss(id); err != nil {
			return nil, fmt.Errorf("lost[%d]: %w", i, err)
		}
	}
	for i, id := range b.UnprovedErasures {
		if err := e.addUnprovedErasure(id); err != nil {
			return nil, fmt.Errorf("unproved_erasures[%d]: %w", i, err)
		}
	}
	return e, nil
}

func (e *evidence) findBlock(id block.ID) (*attestedBlock, error) {
	attested, ok := e.blocks[id]
	if !ok {
		return nil, fmt.Errorf("no attestation holds block %s", id)
	}
	return attested, nil
}

func (e *evidence) addAttestation(attestation *block.Attestation) error {
	hashed, err := e.members.VerifyAttestation(attestation)
	if err != nil {
		return err
	}
	for sequence := hashed.First - 1; sequence <= hashed.Last(); sequence++ {
		hash, _ := hashed.HashAt(sequence)
		if known, ok := e.hashes[position{hashed.Creator, sequence}]; ok && known != hash {
			return fmt.Errorf("member %s signed two blocks at sequence %d", hashed.Creator, sequence)
		}
		e.hashes[position{hashed.Creator, sequence}] = hash
	}
	headers := hashed.ParseHeaders()
	for i := range headers {
		header := &headers[i]
		id := block.ID{Creator: header.Creator, Sequence: header.Sequence, Hash: hashed.Hashes[i]}
		minute, isStamp := block.ParseStamp(header.Tags)
		e.blocks[id] = &attestedBlock{id: id, header: header, minute: minute, isStamp: isStamp}
		for _, tag := range header.Tags {
			key := creatorTag{id.Creator, tag}
			e.tagSequences[key] = max(e.tagSequences[key], id.Sequence)
		}
	}
	return nil
}

func (e *evidence) addDisclosure(disclosure *block.Disclosure) error {
	attested, err := e.findBlock(disclosure.Block)
	if err != nil {
		return err
	}
	if attested.disclosure != nil {
		return fmt.Errorf("block %s has an earlier disclosure", attested.id)
	}
	if err := disclosure.Verify(attested.header); err != nil {
		return err
	}
	attested.disclosure = disclosure
	if disclosure.Metadata != nil {
		metadata, err := block.DecodeMetadata(disclosure.Metadata.Content)
		if err != nil {
			return err
		}
		attested.metadata = new(Metadata(metadata))
	}
	if disclosure.Terms == nil {
		return nil
	}
	return e.openTerms(attested)
}

func (e *evidence) openTerms(attested *attestedBlock) (err error) {
	attested.envelope, err = decision.DecodeEnvelope(attested.id.Creator, attested.disclosure.Terms.Content)
	if err != nil {
		return err
	}
	attested.proposal, err = decision.OpenProposal(attested.disclosure)
	if err == nil && attested.envelope.Copy != nil {
		e.openCopy(attested.envelope.Copy)
	}
	return err
}

// openCopy ignores a copy that is false. The block's creator wrote it, not the bundle's author, and no
// node checks it: a proposer could otherwise make every proof of its own decision invalid.
func (e *evidence) openCopy(kept *block.Disclosure) {
	subject := e.blocks[kept.Block]
	if subject == nil || kept.Verify(subject.header) != nil {
		return
	}
	if proposal, err := decision.OpenProposal(kept); err == nil {
		subject.proposal = proposal
	}
}

func (e *evidence) addLoss(id block.ID) error {
	attested, err := e.findBlock(id)
	if err != nil {
		return err
	}
	if attested.header.Empty || attested.disclosure != nil {
		return fmt.Errorf("block %s has no record, or has a disclosure", id)
	}
	attested.isLost = true
	return nil
}

func (e *evidence) addUnprovedErasure(id block.ID) error {
	attested, err := e.findBlock(id)
	if err != nil {
		return err
	}
	opened := attested.disclosure
	if attested.header.Empty || attested.isLost || opened != nil && (opened.Terms != nil || opened.Payload != nil) {
		return fmt.Errorf("block %s has no record, is lost, or has opened terms or an opened payload", id)
	}
	attested.isErasureUnproved = true
	return nil
}

func (e *evidence) addErasure(erasure Erasure) error {
	attested, err := e.findBlock(erasure.Block)
	if err != nil {
		return err
	}
	id := attested.id
	tag := block.ErasureTagFromKey(erasure.Key, id.Sequence)
	switch {
	case attested.header.Empty:
		return fmt.Errorf("block %s has no record to erase", id)
	case e.tagSequences[creatorTag{id.Creator, tag}] <= id.Sequence:
		return fmt.Errorf("no later block of its creator holds the erasure tag of block %s", id)
	case attested.metadata != nil && block.ErasureKey(attested.disclosure.Metadata.Salt) != erasure.Key:
		return errors.New("key does not derive from the disclosed metadata salt")
	}
	attested.isErased, e.isErasureTag[tag] = true, true
	return nil
}
