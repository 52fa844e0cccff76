package bundle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

// Verify checks everything in the bundle, whether or not its claim needs it,
// and returns what it proves. trusted is the genesis roster, with any
// amendments that the caller knows.
func (b *Bundle) Verify(trusted *roster.Roster) (*Report, error) {
	return b.VerifyRequired(trusted, Requirement{})
}

// VerifyRequired is Verify that also notes each record which lacks a required part or date.
func (b *Bundle) VerifyRequired(trusted *roster.Roster, required Requirement) (*Report, error) {
	if b.Equivocation != nil && len(required.Parts) > 0 {
		return nil, errNoRecords
	}
	if b.Equivocation != nil && required.Date != nil {
		return nil, errNoDate
	}
	report, verified, err := b.verifyClaim(trusted)
	if err != nil {
		return nil, err
	}
	if b.Equivocation != nil {
		return report, nil
	}
	if decided := report.Decision; decided != nil &&
		required.isWithheld(&decided.Block, verified.blocks[decided.ID].header) {
		report.Notes = append(report.Notes, Note{Code: NoteWithheld, Count: 1, Blocks: []block.ID{decided.ID}})
	}
	if report.Interval != nil {
		notes := newChainNotes(required)
		for i := range report.Interval.Blocks {
			notes.checkBlock(verified, &report.Interval.Blocks[i])
		}
		report.Notes = notes.listByCode()
	}
	target := b.Decision
	if target == nil {
		target = &b.Interval.LastBlock
	}
	if report.Stamps = verified.reportStamps(*target); required.Date != nil {
		if isDated, err := verified.isDated(report.Stamps, required.Date); err != nil {
			return nil, err
		} else if !isDated {
			report.Notes = append(report.Notes, Note{Code: NoteUndated, Count: 1, Blocks: []block.ID{*target}})
		}
	}
	slices.SortFunc(report.Notes, func(a, b Note) int { return cmp.Compare(a.Code, b.Code) })
	return report, nil
}

// verifyClaim leaves the notes of an interval to its caller, because an audit covers only some of the blocks.
func (b *Bundle) verifyClaim(trusted *roster.Roster) (*Report, *evidence, error) {
	if err := b.Validate(); err != nil {
		return nil, nil, err
	}
	if b.Network != trusted.NetworkID() {
		return nil, nil, fmt.Errorf("bundle is for network %s, the genesis is of network %s", b.Network, trusted.NetworkID())
	}
	members, err := applyAmendments(trusted, b.Amendments)
	if err != nil {
		return nil, nil, err
	}
	attestations, err := decodeAttestations(b.Attestations)
	if err != nil {
		return nil, nil, err
	}
	report := &Report{Network: b.Network}
	if b.Equivocation != nil {
		report.Equivocation, err = verifyEquivocation(members, *b.Equivocation, attestations)
		return report, nil, err
	}
	verified, err := b.verifyEvidence(members, attestations)
	switch {
	case err != nil:
	case b.Decision != nil:
		notes := noteSet{}
		report.Decision, err = verified.reportDecision(*b.Decision, notes)
		report.Notes = notes.listByCode()
	default:
		report.Interval, err = verified.reportInterval(*b.Interval)
	}
	return report, verified, err
}

// applyAmendments refuses what Roster.Apply would skip without verifying it:
// repeated amendments and endpoint updates.
func applyAmendments(members *roster.Roster, amendments [][]byte) (*roster.Roster, error) {
	isApplied := map[block.Hash]bool{}
	for i, encoding := range amendments {
		amendment, err := roster.DecodeUpdate(encoding)
		if err != nil {
			return nil, fmt.Errorf("amendments[%d]: %w", i, err)
		}
		if !amendment.IsAmendment() || isApplied[amendment.Hash()] {
			return nil, fmt.Errorf("amendments[%d] is no amendment, or a duplicate", i)
		}
		isApplied[amendment.Hash()] = true
	}
	extended, err := members.Apply(omitVoidGrants(members, amendments)...)
	if err != nil && len(members.Amendments()) > 0 {
		return nil, fmt.Errorf("amendments: if the supplied amendments are outdated, export them again: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("amendments: %w", err)
	}
	return extended, nil
}

// omitVoidGrants omits the amendments that have no effect after the supplied ones, unless they revoke a member or change
// the governors. Without such an amendment, a block can only fail to verify. It leaves every error to Roster.Apply.
func omitVoidGrants(supplied *roster.Roster, amendments [][]byte) [][]byte {
	if len(supplied.Amendments()) == 0 {
		return amendments
	}
	merged, isVoid := supplied, map[block.Hash]bool{}
	for _, encoding := range amendments {
		switch next, err := merged.Pin().Merge(encoding); {
		case err == nil:
			merged = next
		case errors.Is(err, roster.ErrRetiredGovernors): // It is verified and void, and the roster keeps no more of those.
			amendment, _ := roster.DecodeUpdate(encoding)
			isVoid[amendment.Hash()] = true
		default:
			return amendments
		}
	}
	for _, update := range merged.ListVoidAmendments() {
		isVoid[update.Hash] = true
	}
	return slices.DeleteFunc(slices.Clone(amendments), func(encoding []byte) bool {
		amendment, err := roster.DecodeUpdate(encoding)
		return err == nil && isVoid[amendment.Hash()] && amendment.Revoke == nil && amendment.ChangeGovernors == nil
	})
}

func decodeAttestations(encodings [][]byte) ([]block.Attestation, error) {
	attestations := make([]block.Attestation, len(encodings))
	for i, encoding := range encodings {
		attestation, rest, err := block.DecodeAttestation(encoding)
		if err != nil {
			return nil, fmt.Errorf("attestations[%d]: %w", i, err)
		}
		if len(rest) > 0 {
			return nil, fmt.Errorf("attestations[%d]: %w: %d trailing bytes", i, block.ErrMalformed, len(rest))
		}
		attestations[i] = attestation
	}
	return attestations, nil
}

func verifyEquivocation(
	members *roster.Roster,
	accused block.MemberID,
	attestations []block.Attestation,
) (*EquivocationReport, error) {
	proof := &block.EquivocationProof{First: attestations[0], Second: attestations[1]}
	if proof.Offender() != accused {
		return nil, fmt.Errorf("bundle accuses member %s, but its blocks are of member %s", accused, proof.Offender())
	}
	conflict, err := members.FindEquivocation(proof)
	if err != nil {
		return nil, err
	}
	offender, _ := members.Member(accused)
	return &EquivocationReport{accused, offender.Name, conflict}, nil
}

func (e *evidence) reportBlock(attested *attestedBlock) Block {
	creator, _ := e.members.Member(attested.id.Creator)
	entry := Block{ID: attested.id, CreatorName: creator.Name, Status: StatusWithheld, Metadata: attested.metadata}
	entry.IsCreatorRevoked, entry.IsRevoked = creator.Revocation != nil, e.members.IsRevoked(attested.id)
	if attested.envelope != nil {
		entry.Terms = copyOpened(attested.envelope.Terms)
	}
	if attested.disclosure != nil && attested.disclosure.Payload != nil {
		entry.Payload = copyOpened(attested.disclosure.Payload.Content)
	}
	switch {
	case attested.header.Empty:
		entry.Status = StatusEmpty
	case attested.isErased:
		entry.Status = StatusErased
	case attested.isErasureUnproved:
		entry.Status = StatusErasedUnproved
	case entry.Metadata != nil || entry.Terms != nil || entry.Payload != nil:
		entry.Status = StatusDisclosed
	case attested.isLost:
		entry.Status = StatusLost
	}
	return entry
}

// copyOpened never returns nil, which stands for a part that is not opened.
func copyOpened(content []byte) []byte { return append([]byte{}, content...) }
