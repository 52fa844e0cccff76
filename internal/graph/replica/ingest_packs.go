package replica

import (
	"errors"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// packReceiver implements catchup.Host.
type packReceiver struct {
	ingester  *ingester
	tailer    *tailer
	registry  *membership.Registry
	gate      *causal.Gate
	forks     *forkDetector
	barred    *barredMembers
	server    *catchup.Server
	isStopped func() bool
	onCommit  func()
}

func (h *packReceiver) Roster() *roster.Roster       { return h.registry.State().Roster }
func (h *packReceiver) ListBarred() []block.MemberID { return h.barred.members }
func (h *packReceiver) BarredDigest() block.Hash     { return h.barred.digest }

func (h *packReceiver) IsPublishing() bool {
	return h.ingester.loop.Now().Sub(h.ingester.publishedAt).Abs() < heartbeatInterval
}

func (h *packReceiver) HasFasterSibling() bool { return h.tailer.hasFasterSibling() }

func (h *packReceiver) RecordPack(ranges []*block.HashedRange) { h.ingester.countPack(ranges) }

// DetectForks tries one range per creator that overlaps its chain, since each attempt reads and verifies a range.
func (h *packReceiver) DetectForks(ranges []*block.HashedRange) {
	isTried := map[block.MemberID]bool{}
	for _, signed := range ranges {
		if isTried[signed.Creator] || h.registry.HasProof(signed.Creator) {
			continue
		}
		relation, sequence, err := h.gate.Classify(signed)
		if relation != causal.Gap || err != nil {
			isTried[signed.Creator] = true
		}
		if relation == causal.Conflict {
			h.forks.handleConflictingRange(nil, signed, sequence)
		}
	}
}

// CommitPack appends a closed group, which bypasses the gate.
func (h *packReceiver) CommitPack(source network.Peer, group []*block.HashedRange, relayable []byte) error {
	if h.isStopped() {
		return ErrStopped
	}
	in := h.ingester
	branchCount := in.countOffMainRanges(group)
	now := in.loop.Now()
	pending := in.gate.TakeAll()
	if relayable != nil {
		// A server job may reach the group as soon as it is appended.
		h.server.RetainPack(in.store.GetNextGroupPosition(), len(group), relayable)
	}
	if err := in.appendGroup(group, false, now); errors.Is(err, causal.ErrDeferred) {
		h.server.DiscardPacks() // Another group takes the position.
		in.readmitPending(pending, now)
		return err
	} else if err != nil {
		in.fail(err)
		return err
	}
	if branchCount > 0 {
		in.counters.ImportedForkRanges += uint64(branchCount)
		in.logger.Info("stored fork branches", "relay", source, "range_count", branchCount)
		in.forks.areStoredForksProved = false
		in.forks.convictStoredForks()
	}
	in.readmitPending(pending, now)
	in.table.MarkLagging()
	h.onCommit()
	return nil
}

func (in *ingester) countPack(ranges []*block.HashedRange) {
	in.counters.Signatures += uint64(len(ranges))
	for _, signed := range ranges {
		if creator, isKnown := in.table.FindCreator(signed.Creator); isKnown {
			in.countReceived(in.getInflow(creator), signed.Count)
		}
	}
}

// countOffMainRanges counts the ranges of a closed group that do not extend their creator's main branch.
func (in *ingester) countOffMainRanges(group []*block.HashedRange) (count int) {
	heads := map[block.MemberID]block.ID{}
	for _, signed := range group {
		head, isKnown := heads[signed.Creator]
		if !isKnown {
			head = in.store.Committed().Head(signed.Creator)
		}
		if signed.First-1 == head.Sequence && signed.PreviousHash == head.Hash {
			heads[signed.Creator] = signed.LastID()
			continue
		}
		count++
	}
	return count
}
