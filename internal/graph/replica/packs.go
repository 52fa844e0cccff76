package replica

import (
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// fetchHost is the replica as a catchup.Host.
type fetchHost Replica

func (h *fetchHost) Roster() *roster.Roster       { return h.registry.State().Roster }
func (h *fetchHost) ListBarred() []block.MemberID { return h.barred.members }
func (h *fetchHost) BarredDigest() block.Hash     { return h.barred.digest }

func (h *fetchHost) RecordPack(ranges []*block.HashedRange) {
	r := (*Replica)(h)
	r.counters.Signatures += uint64(len(ranges))
	for _, signed := range ranges {
		if creator, isKnown := r.table.FindCreator(signed.Creator); isKnown {
			r.countReceived(creator, signed.Count)
		}
	}
}

func (h *fetchHost) CommitPack(source network.Peer, group []*block.HashedRange, relayable []byte) error {
	r := (*Replica)(h)
	if r.hasFailed {
		return ErrStopped
	}
	branchCount, sourceBranchCount := r.countOffMainRanges(group, source.Member)
	// One fork of its own convicts the source. More would only be flooding.
	if sourceBranchCount > 1 && source.Member != r.options.Self.Member {
		return fmt.Errorf("pack holds %d ranges that fork its sender's own chain", sourceBranchCount)
	}
	now := r.options.Loop.Now()
	pending := r.gate.TakeAll()
	// A server job may reach the group as soon as it is appended. A failed append
	// stops the replica, so no other group takes the position.
	if relayable != nil {
		r.server.RetainPack(r.options.Store.GetNextGroupPosition(), len(group), relayable)
	}
	if err := r.appendGroup(group, now); err != nil {
		r.fail(err)
		return err
	}
	if branchCount > 0 {
		r.counters.ImportedForkRanges += uint64(branchCount)
		r.options.Logger.Warn("a pack brought fork branches", "peer", source, "range_count", branchCount)
		r.barred.isCheckedForForks = false
		r.convictStoredForks()
	}
	r.readmitPending(pending, now)
	r.table.MarkLagging()
	r.startSync()
	r.trigger.Fire()
	return nil
}

// countOffMainRanges counts the ranges of a closed group that do not extend
// their creator's main branch, in all and of one member.
func (r *Replica) countOffMainRanges(group []*block.HashedRange, member block.MemberID) (count, memberCount int) {
	heads := map[block.MemberID]block.ID{}
	for _, signed := range group {
		head, isKnown := heads[signed.Creator]
		if !isKnown {
			head = r.view.Head(signed.Creator)
		}
		if signed.First-1 == head.Sequence && signed.PreviousHash == head.Hash {
			heads[signed.Creator] = signed.LastID()
			continue
		}
		if count++; signed.Creator == member {
			memberCount++
		}
	}
	return count, memberCount
}
