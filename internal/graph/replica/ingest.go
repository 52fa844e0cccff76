package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/freelist"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// maxEarlyDrainCount bounds the drains of one step that make room in the gate's quotas.
// Otherwise a neighbor could cause one with each range that it sends.
const maxEarlyDrainCount = 8

// maxEarlyForwardedBytes bounds what a creator can spread over honest links with ranges that never close.
const maxEarlyForwardedBytes = causal.MaxPendingBytesPerCreator / 4

// ingester takes live ranges and packs through verification and the gate into the store.
type ingester struct {
	loop     eventloop.Loop
	yield    func()
	self     network.Peer
	store    *blockstore.Store
	verifier block.Verifier
	registry *membership.Registry
	table    *routing.Table
	quotas   *quota.Ledger
	gate     *causal.Gate
	links    *linkSet
	forks    *forkDetector
	logger   *slog.Logger
	counters *Counters
	space    *diskspace.Budget
	stages   *stagetrace.Recorder
	// onAppend runs after each group that enters the store.
	onAppend    func(group []*block.HashedRange, isLive bool)
	onFailure   func(error)
	isRecovered func() bool
	// isPauseRequested is safe for concurrent use.
	isPauseRequested atomic.Bool

	creators []creatorInflow
	staged   []stagedRange
	// committed has the entries of the running drain, whose objects then go to the free lists.
	committed   []*causal.Entry
	freeRanges  freelist.List[block.HashedRange]
	freeEntries freelist.List[causal.Entry]
	// successorCount is the number of staged ranges that continue another.
	successorCount int
	// checks is the buffer of verifyStaged.
	checks []block.SignatureCheck
	// earlyDrainCount is the number of this step's ranges that exceeded a quota of the gate.
	earlyDrainCount int
	hasActivity     bool   // a range was staged since the last takeActivity
	admittedCount   uint64 // since the last takeAdmittedCount
	// hasUrgentForward means that a range which no sibling has sent was queued for one. The ticker clears it.
	hasUrgentForward bool
	hasFailed        bool
	// refusedBytes is the size of the last group that had no space, or 0.
	refusedBytes int64
	publishedAt  time.Time // of the last range without a sender
}

func (in *ingester) getRoster() *roster.Roster { return in.registry.State().Roster }

func (in *ingester) fail(err error) {
	in.hasFailed = true
	in.onFailure(err)
}

// admitStaged verifies the staged ranges in one batch, moves them into the gate and forwards them.
func (in *ingester) admitStaged(now time.Time) {
	if len(in.staged) == 0 {
		return
	}
	in.mergeStaged()
	in.verifyStaged()
	for index := range in.staged {
		in.yield()
		staged := &in.staged[index]
		if in.admitAndCharge(staged, now); staged.mayBeForwarded && !staged.isAdmitted && !staged.isDuplicate {
			staged.sender.neighbor.Retract(staged.creator)
		}
	}
	in.clearStaged()
	in.earlyDrainCount = 0
}

func (in *ingester) admitAndCharge(staged *stagedRange, now time.Time) {
	member := in.getSource(staged).Member
	if staged.sender != nil && staged.sender.isClosed || in.links.budget.IsOverdrawn(member) {
		return
	}
	staged.startedAt = in.loop.Now()
	// A sibling passes a forgery on before it finds it.
	if err := in.admit(staged, now); err != nil && (staged.sender == nil || !staged.sender.neighbor.TakesUnverified()) {
		in.links.reject(staged.sender, err)
	}
	// The creator's quota bounds the ranges that enter the gate, and an honest neighbor relays those.
	if !staged.isAdmitted {
		in.links.budget.ChargeSince(member, staged.startedAt)
	}
}

// getSource returns the node that has sent or published a range.
func (in *ingester) getSource(staged *stagedRange) network.Peer {
	if staged.sender == nil {
		return in.self
	}
	return staged.sender.link.Peer()
}

// verifyStaged checks each new range under the key that probably signed it.
// That can be wrong only around a key rotation; admit checks such a range again.
func (in *ingester) verifyStaged() {
	in.checks = in.checks[:0]
	for index := range in.staged {
		staged := &in.staged[index]
		if staged.isCopy || staged.hashed.Last() <= in.gate.Tail(staged.hashed.Creator).Sequence {
			continue // a duplicate or a conflict, whose proof is verified separately
		}
		if credential, err := in.gate.FindCredential(staged.hashed); err == nil {
			in.checks, staged.isVerified = append(in.checks, makeCheck(staged.hashed, credential.Key)), true
			staged.key = credential.Key
		}
	}
	results := in.verify(in.checks)
	for index := range in.staged {
		if staged := &in.staged[index]; staged.isVerified {
			staged.isVerified, results = results[0], results[1:]
		}
	}
}

func makeCheck(signed *block.HashedRange, key block.PublicKey) block.SignatureCheck {
	return block.SignatureCheck{Key: key, ID: signed.LastID(), Signature: signed.Signature}
}

func (in *ingester) verify(checks []block.SignatureCheck) []bool {
	in.counters.Signatures += uint64(len(checks))
	return in.verifier.Verify(checks)
}

// admit moves a range into the gate if it extends its chain and its signature
// is valid. An error is the sender's fault. A range that is dropped without one
// is requested again, since its sender stays ahead.
func (in *ingester) admit(staged *stagedRange, now time.Time) error {
	signed := staged.hashed
	relation, sequence, err := in.gate.Classify(signed)
	in.forks.deferRange(err, staged.sender, &signed.Range)
	// An early drain may have exhausted the creator's quota since the range was staged.
	if err != nil || relation == causal.Gap || signed.First > in.table.Limit(staged.creator) {
		return nil //nolint:nilerr // A read error is local, and the store has recorded it as damage.
	}
	if staged.isDuplicate = relation == causal.Duplicate; staged.isDuplicate {
		in.recordDelivery(staged, false, now)
		return nil
	}
	if relation == causal.Conflict {
		in.forks.handleConflictingRange(staged.sender, signed, sequence)
		return nil
	}
	if !in.hasQuota(signed) {
		return nil
	}

	credential, err := in.gate.FindCredential(signed)
	if err != nil {
		return nil //nolint:nilerr // As above.
	}
	if !staged.isVerified || staged.key != credential.Key {
		if !in.verify([]block.SignatureCheck{makeCheck(signed, credential.Key)})[0] {
			return fmt.Errorf("invalid signature on %s", signed.LastID())
		}
	}
	if err := in.getRoster().VerifyCredentials(signed.Credentials); membership.IsUndecidable(err) {
		return nil
	} else if err != nil {
		return err
	}
	if err := in.gate.CheckKeys(signed); errors.Is(err, block.ErrRetiredKey) {
		return err
	} else if err != nil {
		return nil //nolint:nilerr // As above.
	}
	entry := in.freeEntries.Take()
	*entry = causal.Entry{Range: signed, Credential: credential, ArrivedAt: now, Cost: in.quotas.ComputeCost(signed)}
	if !in.gate.Add(entry) {
		// The step's earlier ranges may be what fills the quota.
		in.earlyDrainCount++
		if in.earlyDrainCount > maxEarlyDrainCount {
			return nil
		}
		drainStartedAt := in.loop.Now()
		in.drainGate(now)
		staged.startedAt = staged.startedAt.Add(in.loop.Now().Sub(drainStartedAt))
		if in.hasFailed || signed.First > in.table.Limit(staged.creator) || !in.gate.Add(entry) {
			return nil
		}
	}
	staged.isAdmitted = true
	in.admittedCount++
	in.creators[staged.creator].admittedLast, in.creators[staged.creator].admittedSignature = signed.Last(), signed.Signature
	entry.VerifiedAt = in.stages.Record(stagetrace.Event{
		Stage: stagetrace.Verified, Creator: signed.Creator, First: signed.First, Last: signed.Last(),
		ReadAt: staged.readAt, Sender: in.getSource(staged),
	})
	in.recordEvictions()
	in.recordDelivery(staged, true, now)
	if in.mayForwardEarly(staged) && in.table.Forward(staged.creator, &entry.Range.Range) {
		in.hasUrgentForward = in.hasUrgentForward || staged.sender == nil || !staged.sender.neighbor.IsSibling()
	}
	return nil
}

func (in *ingester) hasQuota(signed *block.HashedRange) bool {
	creator, count := signed.Creator, len(signed.Credentials)
	return in.quotas.MayAdmitLiveAfter(creator, in.gate.GetPendingCost(creator)) &&
		(count == 0 || in.quotas.MayAdmitLiveKeys(creator, count+in.gate.CountPendingCredentials(creator)))
}

// mayForwardEarly reports whether a range leaves before its predecessors have arrived here, so that a block which
// this node lacks delays no other node. Otherwise it is forwarded when it commits.
func (in *ingester) mayForwardEarly(staged *stagedRange) bool {
	return staged.sender == nil ||
		!in.creators[staged.creator].hasExpired && in.gate.CountCreatorBytes(staged.hashed.Creator) <= maxEarlyForwardedBytes
}

func (in *ingester) recordEvictions() {
	for _, id := range in.gate.TakeEvicted() {
		creator, _ := in.table.FindCreator(id)
		in.getInflow(creator).hasExpired = true
		in.table.SetProgress(creator, in.table.Committed(creator), in.table.Committed(creator))
	}
}

// listBlockedCreators returns the creators whose pending ranges wait for a barred or deferred block.
func (in *ingester) listBlockedCreators() (creators []int) {
	for id, missing := range in.gate.Missing() {
		if in.needsSponsor(missing) {
			creator, _ := in.table.FindCreator(id)
			creators = append(creators, creator)
		}
	}
	return creators
}

// needsSponsor reports that no subscription delivers a block, because its creator is barred or has no quota left.
func (in *ingester) needsSponsor(id block.ID) bool {
	creator, isKnown := in.table.FindCreator(id.Creator)
	return isKnown && (id.Sequence > in.table.GetQuotaLimit(creator) || !in.quotas.MayAdmitLive(id.Creator) ||
		in.registry.State().IsBarred(id.Creator))
}

// takeActivity reports whether a range was staged since its last call.
func (in *ingester) takeActivity() bool {
	hasActivity := in.hasActivity
	in.hasActivity = false
	return hasActivity
}

func (in *ingester) takeAdmittedCount() (count uint64) {
	count, in.admittedCount = in.admittedCount, 0
	return count
}

func (in *ingester) recordDelivery(staged *stagedRange, isFresh bool, now time.Time) {
	in.table.RecordDelivery(staged.sender.getNeighbor(), staged.creator, staged.hashed.Last(), isFresh, now)
}

func (in *ingester) drainGate(now time.Time) {
	var ranges []*block.HashedRange
	err := in.gate.Drain(func(group []*causal.Entry) error {
		in.yield()
		ranges = ranges[:0]
		for _, entry := range group {
			ranges = append(ranges, entry.Range)
		}
		if err := in.appendGroup(ranges, true, now); err != nil {
			return err
		}
		for _, entry := range group {
			creator, _ := in.table.FindCreator(entry.Range.Creator)
			in.stages.Record(stagetrace.Event{
				Stage: stagetrace.Committed, Creator: entry.Range.Creator, First: entry.Range.First, Last: entry.Range.Last(),
				VerifiedAt: entry.VerifiedAt,
			})
			in.getInflow(creator).hasExpired = false
			in.table.RecordCommit(creator, entry.Range.Last())
			in.table.Forward(creator, &entry.Range.Range)
			in.committed = append(in.committed, entry)
		}
		return nil
	})
	if err != nil {
		in.fail(err)
	}
	in.recycleCommitted()
}

// recycleCommitted releases the objects of the committed ranges. A staged copy may still point to one, after an early
// drain, but no range is staged before that copy is gone.
func (in *ingester) recycleCommitted() {
	// maxRecycledHashCount bounds the memory of freeRanges.
	const maxRecycledHashCount = 256
	for _, entry := range in.committed {
		if cap(entry.Range.Hashes) <= maxRecycledHashCount {
			in.freeRanges.Release(entry.Range)
		}
		*entry = causal.Entry{}
		in.freeEntries.Release(entry)
	}
	clear(in.committed)
	in.committed = in.committed[:0]
}

// appendGroup is the only way into the store.
func (in *ingester) appendGroup(group []*block.HashedRange, isLive bool, now time.Time) error {
	if err := in.spendSpace(group); err != nil {
		return err
	}
	if err := in.store.Append(group, now); blockstore.IsUnreadable(err) && in.store.Err() == nil {
		// The group points into a damaged segment or index. It waits for the repair, which a restart would interrupt.
		return fmt.Errorf("%w: %w", causal.ErrDeferred, err)
	} else if err != nil {
		return err
	}
	in.onAppend(group, isLive)
	for _, signed := range group {
		in.counters.CommittedBlocks += uint64(signed.Count)
	}
	return nil
}

// reviewPending applies timeouts and the members' standing to the pending set.
func (in *ingester) reviewPending(now time.Time) { in.readmitPending(in.gate.TakeAll(), now) }

// readmitPending puts back the entries that were taken out of the gate, without
// those that have expired, are barred or were overtaken by a pack.
func (in *ingester) readmitPending(entries []*causal.Entry, now time.Time) {
	for _, entry := range entries {
		creator, _ := in.table.FindCreator(entry.Range.Creator)
		if entry.IsBefore(now.Add(-pendingTimeout)) {
			in.getInflow(creator).hasExpired = true
			continue
		}
		if entry.Range.First > in.table.GetQuotaLimit(creator) {
			continue
		}
		switch relation, sequence, err := in.gate.Classify(entry.Range); {
		case err != nil:
		case relation == causal.Extends:
			in.gate.Add(entry)
		case relation == causal.Conflict:
			_ = in.forks.convict(block.Attestation{Range: entry.Range.Range, Credential: entry.Credential}, sequence)
		}
	}
	for creator := range in.table.CreatorCount() {
		id := in.table.CreatorID(creator)
		in.table.SetProgress(creator, in.store.Committed().Head(id).Sequence, in.gate.Tail(id).Sequence)
	}
	in.drainGate(now)
}
