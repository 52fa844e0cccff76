package replica

import (
	"bytes"
	"log/slog"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/equivocation"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// forkDetector turns conflicting ranges into proofs.
type forkDetector struct {
	view     blockstore.View // committed
	gate     *causal.Gate
	registry *membership.Registry
	logger   *slog.Logger

	deferred []*deferredComparison
	// areStoredForksProved means that every creator with a stored fork branch is convicted.
	areStoredForksProved bool
}

// compareHeads answers each head that differs from the local block at its sequence.
func (d *forkDetector) compareHeads(sender *connection, heads []block.ID) {
	for _, head := range heads {
		compare := func() error {
			if d.registry.HasProof(head.Creator) || sender.IsFull() {
				return nil
			}
			conflict, err := equivocation.FindConflict(d.view, head)
			if conflict != nil {
				sender.Send(&wire.Conflict{Attestation: *conflict})
			}
			return err
		}
		d.deferIfArchived(compare(), sender, func() func() error { return compare })
	}
}

// handleConflict convicts the attestation's creator if it contradicts the local chain. An error is the sender's fault.
func (d *forkDetector) handleConflict(sender *connection, attestation block.Attestation) error {
	readErr, err := d.compareAttestation(&attestation)
	d.deferIfArchived(readErr, sender, func() func() error {
		attestation.Range.Bodies = bytes.Clone(attestation.Range.Bodies) // They alias a frame.
		return func() error {
			readErr, _ := d.compareAttestation(&attestation)
			return readErr
		}
	})
	if membership.IsUndecidable(err) {
		return nil
	}
	return err
}

// compareAttestation returns why the local chain cannot be read, and why the attestation is invalid.
func (d *forkDetector) compareAttestation(attestation *block.Attestation) (readErr, _ error) {
	if d.registry.HasProof(attestation.Range.Creator) {
		return nil, nil
	}
	hashed, err := attestation.HashRange()
	if err != nil {
		return nil, err
	}
	// Without a conflict the signatures are of no use, and the range can have hundreds.
	relation, sequence, readErr := d.gate.Classify(hashed)
	if relation != causal.Conflict {
		return readErr, nil
	}
	if _, err := d.registry.State().Roster.VerifyAttestation(attestation); err != nil {
		return nil, err
	}
	return d.convict(*attestation, sequence), nil
}

// handleConflictingRange convicts the creator of a live range that contradicts
// the local chain at sequence. The range's signature is not yet verified.
func (d *forkDetector) handleConflictingRange(sender *connection, signed *block.HashedRange, sequence uint64) {
	d.deferRange(d.convictOfRange(sender, signed, sequence), sender, &signed.Range)
}

func (d *forkDetector) convictOfRange(sender *connection, signed *block.HashedRange, sequence uint64) error {
	credential, err := d.gate.FindCredential(signed)
	attestation := block.Attestation{Range: signed.Range, Credential: credential}
	// A forged range must not cost a read and a verification of the local one.
	if err == nil {
		_, err = d.registry.State().Roster.VerifyAttestation(&attestation)
	}
	if err == nil {
		err = d.convict(attestation, sequence)
	}
	// The other branch may have a key of its own, so a failure is not the
	// sender's fault. Shown the local block, it answers with a full attestation.
	if head := d.view.Head(signed.Creator); err != nil && sender != nil && !sender.IsFull() && head.Sequence > 0 {
		sequence = min(sequence, head.Sequence)
		if hash, err := d.view.HashAt(signed.Creator, sequence); err == nil {
			sender.Send(&wire.Heads{IDs: []block.ID{{Creator: signed.Creator, Sequence: sequence, Hash: hash}}})
		}
	}
	return err
}

// convict pairs other with the local range at sequence and records the proof, if it verifies.
func (d *forkDetector) convict(other block.Attestation, sequence uint64) (err error) {
	creator := other.Range.Creator
	if d.registry.HasProof(creator) {
		return nil
	}
	proof := &block.EquivocationProof{Second: other}
	if entry := d.gate.FindPending(creator, sequence); entry != nil {
		proof.First = block.Attestation{Range: entry.Range.Range, Credential: entry.Credential}
	} else if proof.First, err = equivocation.AttestMainBranch(d.view, creator, sequence); err != nil {
		return err
	}
	return d.addProof(proof)
}

func (d *forkDetector) addProof(proof *block.EquivocationProof) error {
	if err := d.registry.AddProof(proof); err != nil {
		return err
	}
	d.logger.Warn("found an equivocation", "offender", proof.Offender())
	return nil
}

// convictStoredForks makes a proof for each creator with a stored fork branch.
// It covers branches that a pack brought, and a crash before a proof was saved.
func (d *forkDetector) convictStoredForks() {
	if d.areStoredForksProved {
		return
	}
	d.areStoredForksProved = true
	for _, head := range d.view.ListFirstForkHeads() {
		if d.registry.HasProof(head.Creator) {
			continue
		}
		proof, err := equivocation.ProveBranch(d.view, head)
		if err == nil {
			err = d.addProof(proof)
		}
		if err != nil {
			d.logger.Error("cannot prove a stored fork yet", "head", head, "error", err)
			d.areStoredForksProved = false
		}
	}
}
