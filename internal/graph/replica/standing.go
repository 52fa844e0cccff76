package replica

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/equivocation"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// barredMembers tracks convicted and revoked members. Their blocks arrive only
// in packs, so siblings compare a digest of their heads to notice a difference.
type barredMembers struct {
	members         []block.MemberID
	digest          block.Hash
	isDigestCurrent bool
	// isCheckedForForks means that every creator with a stored fork branch is convicted.
	isCheckedForForks bool
}

func (b *barredMembers) recordCommit(creator block.MemberID) {
	b.isDigestCurrent = b.isDigestCurrent && !slices.Contains(b.members, creator)
}

func (r *Replica) updateBarredDigest() {
	if r.barred.isDigestCurrent {
		return
	}
	heads := slices.DeleteFunc(
		r.view.Frontier(),
		func(id block.ID) bool { return !slices.Contains(r.barred.members, id.Creator) },
	)
	r.barred.digest, r.barred.isDigestCurrent = block.Hash{}, true
	if len(heads) > 0 {
		r.barred.digest = sha256.Sum256(heads.AppendEncoding(nil))
	}
}

func (r *Replica) handleMembershipChange() {
	if r.hasFailed {
		return
	}
	r.applyMembership()
	r.hasChanged = true
	r.trigger.Fire()
	if r.options.OnMembershipChange != nil {
		r.options.OnMembershipChange()
	}
}

// applyMembership brings routing, tips, links and the pending set in line with the registry.
func (r *Replica) applyMembership() {
	state := r.registry.State()
	members := state.Roster.Members()
	ids := make([]block.MemberID, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	r.table.AddCreators(ids)
	r.receivedCounts = append(r.receivedCounts, make([]uint64, r.table.CreatorCount()-len(r.receivedCounts))...)

	r.barred.members, r.barred.isDigestCurrent = nil, false
	var eligible []block.MemberID
	for _, member := range members {
		creator, _ := r.table.FindCreator(member.ID)
		switch {
		case state.IsConvicted(member.ID):
			r.table.SetLimit(creator, 0)
		case member.Revocation != nil:
			r.table.SetLimit(creator, member.Revocation.Sequence)
		default:
			if member.ID != r.options.Self.Member {
				eligible = append(eligible, member.ID)
			}
			continue
		}
		r.barred.members = append(r.barred.members, member.ID)
	}
	r.tips.setCreators(eligible, r.options.Store.Durable())
	for _, open := range r.connections {
		r.closeIfBarred(open)
	}
	r.readmitPending(r.gate.TakeAll(), r.options.Loop.Now())
}

func (r *Replica) closeIfBarred(open *connection) {
	if !open.neighbor.IsSibling() && r.IsBarred(open.link.Peer().Member) {
		open.close(errors.New("the peer is convicted or revoked"))
	}
}

// compareHeads answers each head that differs from the local block at its sequence.
func (r *Replica) compareHeads(sender *connection, heads []block.ID) {
	for _, head := range heads {
		if r.registry.HasProof(head.Creator) || sender.IsFull() {
			continue
		}
		if conflict, err := equivocation.FindConflict(r.view, head); err == nil && conflict != nil {
			sender.Send(&wire.Conflict{Attestation: *conflict})
		}
	}
}

// handleConflict convicts the attestation's creator if it contradicts the local chain.
func (r *Replica) handleConflict(attestation *block.Attestation) error {
	if r.registry.HasProof(attestation.Range.Creator) {
		return nil
	}
	hashed, err := r.Roster().VerifyAttestation(attestation)
	if membership.IsUndecidable(err) {
		return nil
	} else if err != nil {
		return err
	}
	if relation, sequence, _ := r.gate.Classify(hashed); relation == causal.Conflict {
		_ = r.convict(*attestation, sequence) // It fails only if the local range cannot be read.
	}
	return nil
}

// handleConflictingRange convicts the creator of a live range that contradicts
// the local chain at sequence. The range's signature is not yet verified.
func (r *Replica) handleConflictingRange(sender *connection, signed *block.HashedRange, sequence uint64) {
	credential, err := r.gate.FindCredential(signed)
	if err == nil {
		err = r.convict(block.Attestation{Range: signed.Range, Credential: credential}, sequence)
	}
	// The other branch may have a key of its own, so a failure is not the
	// sender's fault. Shown the local block, it answers with a full attestation.
	if head := r.view.Head(signed.Creator); err != nil && sender != nil && head.Sequence > 0 {
		sequence = min(sequence, head.Sequence)
		if hash, err := r.view.HashAt(signed.Creator, sequence); err == nil {
			sender.Send(&wire.Heads{IDs: []block.ID{{Creator: signed.Creator, Sequence: sequence, Hash: hash}}})
		}
	}
}

// convict pairs other with the local range at sequence and records the proof, if it verifies.
func (r *Replica) convict(other block.Attestation, sequence uint64) (err error) {
	creator := other.Range.Creator
	if r.registry.HasProof(creator) {
		return nil
	}
	proof := &block.EquivocationProof{Second: other}
	if entry := r.gate.FindPending(creator, sequence); entry != nil {
		proof.First = block.Attestation{Range: entry.Range.Range, Credential: entry.Credential}
	} else if proof.First, err = equivocation.AttestMainBranch(r.view, creator, sequence); err != nil {
		return err
	}
	return r.addProof(proof)
}

func (r *Replica) addProof(proof *block.EquivocationProof) error {
	if err := r.registry.AddProof(proof); err != nil {
		return err
	}
	r.options.Logger.Warn("found an equivocation", "offender", proof.Offender())
	return nil
}

// minLoggedConflictCount exceeds what an honest member reaches when its three nodes briefly hold different branches.
const minLoggedConflictCount = 16

// countForkImports attributes a stored group's pointers to conflicting blocks, and logs each doubling of a count.
func (r *Replica) countForkImports(group []*block.HashedRange) {
	for _, member := range r.imports.FindImporters(r.view, group) {
		r.conflictingPointers[member]++
		if count := r.conflictingPointers[member]; count >= minLoggedConflictCount && count&(count-1) == 0 {
			r.options.Logger.Warn("a member imports forks", "importer", member, "conflicting_pointers", count)
		}
	}
}

// convictStoredForks makes a proof for each creator with a stored fork branch.
// It covers branches that a pack brought, and a crash before a proof was saved.
func (r *Replica) convictStoredForks() {
	if r.barred.isCheckedForForks {
		return
	}
	r.barred.isCheckedForForks = true
	for _, head := range r.view.Frontier() {
		if r.registry.HasProof(head.Creator) || head == r.view.Head(head.Creator) {
			continue
		}
		proof, err := equivocation.ProveBranch(r.view, head)
		if err == nil {
			err = r.addProof(proof)
		}
		if err != nil {
			r.options.Logger.Error("cannot prove a stored fork yet", "head", head, "error", err)
			r.barred.isCheckedForForks = false
		}
	}
}
