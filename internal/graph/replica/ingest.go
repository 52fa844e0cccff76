package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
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

// stagedRange is a hashed range that waits for the step's signature batch.
type stagedRange struct {
	sender  *connection // nil for a published range
	creator int
	hashed  *block.HashedRange
	readAt  time.Time
	// verifiedKey is the key under which the batch accepted the signature, if any.
	verifiedKey *block.PublicKey
	// The sender pays for the time since startedAt unless the range isAdmitted to the gate.
	startedAt  time.Time
	isAdmitted bool
}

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
	onAppend  func(group []*block.HashedRange, isLive bool)
	onFailure func(error)

	staged      []stagedRange
	stagedTails map[int]uint64 // the last staged sequence, by creator
	// earlyDrainCount is the number of this step's ranges that exceeded a quota of the gate.
	earlyDrainCount int
	// receivedCounts has the blocks received of each creator, with repeats.
	receivedCounts []uint64
	// hasExpired has the creators whose last pending ranges did not close in time.
	hasExpired    map[int]bool
	hasActivity   bool   // a range was staged since the last takeActivity
	admittedCount uint64 // since the last takeAdmittedCount
	hasFailed     bool
	// refusedBytes is the size of the last group that had no space, or 0.
	refusedBytes int64
	publishedAt  time.Time // of the last range without a sender
}

func (in *ingester) getRoster() *roster.Roster { return in.registry.State().Roster }

func (in *ingester) fail(err error) {
	in.hasFailed = true
	in.onFailure(err)
}

// stageRange hashes a received range. An error is the sender's fault.
func (in *ingester) stageRange(sender *connection, signed block.Range, now time.Time) error {
	creator, isKnown := in.table.FindCreator(signed.Creator)
	if !isKnown {
		return nil // a missing roster update, not an invalid block
	}
	if sender != nil {
		in.countReceived(creator, signed.Count)
	} else {
		in.publishedAt = now
	}
	if signed.First > in.table.Limit(creator) || in.registry.HasProof(signed.Creator) {
		return nil
	}
	if err := in.getRoster().CheckRange(&signed); err != nil {
		return err
	}
	if sender != nil && signed.Creator == sender.link.Peer().Member {
		sender.neighbor.RecordOwnRange(creator, signed.Last(), now)
	}
	// A node that has fallen behind gets many ranges after a gap, and must not spend its CPU on them.
	if signed.First-1 > max(in.gate.Tail(signed.Creator).Sequence, in.stagedTails[creator]) {
		return nil
	}
	hashed, err := block.HashRange(signed)
	if membership.IsUndecidable(err) {
		in.registry.RecordUnreadable(err)
		return nil
	} else if err != nil {
		return err
	}
	in.hasActivity = true
	in.staged = append(in.staged, stagedRange{sender: sender, creator: creator, hashed: hashed, readAt: now})
	in.stagedTails[creator] = max(in.stagedTails[creator], signed.Last())
	return nil
}

func (in *ingester) countReceived(creator, blockCount int) {
	in.counters.ReceivedBlocks += uint64(blockCount)
	for len(in.receivedCounts) <= creator {
		in.receivedCounts = append(in.receivedCounts, 0)
	}
	in.receivedCounts[creator] += uint64(blockCount)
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
		member := in.getSource(staged).Member
		if staged.sender != nil && staged.sender.isClosed || in.links.budget.IsOverdrawn(member) {
			continue
		}
		staged.startedAt = in.loop.Now()
		if err := in.admit(staged, now); err != nil {
			in.links.reject(staged.sender, err)
		}
		// The creator's quota bounds the ranges that enter the gate, and an honest neighbor relays those.
		if !staged.isAdmitted {
			in.links.budget.ChargeSince(member, staged.startedAt)
		}
	}
	clear(in.staged)
	clear(in.stagedTails)
	in.staged, in.earlyDrainCount = in.staged[:0], 0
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
	checks := make([]block.SignatureCheck, 0, len(in.staged))
	checked := make([]*stagedRange, 0, len(in.staged))
	for index := range in.staged {
		staged := &in.staged[index]
		if staged.hashed.Last() <= in.gate.Tail(staged.hashed.Creator).Sequence {
			continue // a duplicate or a conflict, whose proof is verified separately
		}
		if credential, err := in.gate.FindCredential(staged.hashed); err == nil {
			checks, checked = append(checks, makeCheck(staged.hashed, credential.Key)), append(checked, staged)
		}
	}
	for index, isValid := range in.verify(checks) {
		if isValid {
			checked[index].verifiedKey = &checks[index].Key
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
	in.forks.deferRange(err, staged.sender, signed.Range)
	// An early drain may have exhausted the creator's quota since the range was staged.
	if err != nil || relation == causal.Gap || signed.First > in.table.Limit(staged.creator) {
		return nil //nolint:nilerr // A read error is local, and the store has recorded it as damage.
	}
	if relation == causal.Duplicate {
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
	if staged.verifiedKey == nil || *staged.verifiedKey != credential.Key {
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
	entry := &causal.Entry{Range: signed, Credential: credential, ArrivedAt: now, Cost: in.quotas.ComputeCost(signed)}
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
	entry.VerifiedAt = in.stages.Record(stagetrace.Event{
		Stage: stagetrace.Verified, Creator: signed.Creator, First: signed.First, Last: signed.Last(),
		ReadAt: staged.readAt, Sender: in.getSource(staged),
	})
	in.recordEvictions()
	in.recordDelivery(staged, true, now)
	if in.mayForwardEarly(staged) {
		in.table.Forward(staged.creator, &entry.Range.Range)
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
		!in.hasExpired[staged.creator] && in.gate.CountCreatorBytes(staged.hashed.Creator) <= maxEarlyForwardedBytes
}

func (in *ingester) recordEvictions() {
	for _, id := range in.gate.TakeEvicted() {
		creator, _ := in.table.FindCreator(id)
		in.hasExpired[creator] = true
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
	return isKnown && (id.Sequence > in.table.Limit(creator) || !in.quotas.MayAdmitLive(id.Creator) ||
		in.registry.State().IsBarred(id.Creator))
}

func (in *ingester) hasStagedOwnRange() bool {
	self, isMember := in.table.FindCreator(in.self.Member)
	return isMember && in.stagedTails[self] > 0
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
			delete(in.hasExpired, creator)
			in.table.RecordCommit(creator, entry.Range.Last())
			in.table.Forward(creator, &entry.Range.Range)
		}
		return nil
	})
	if err != nil {
		in.fail(err)
	}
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
		if now.Sub(entry.ArrivedAt) > pendingTimeout {
			in.hasExpired[creator] = true
			continue
		}
		if entry.Range.First > in.table.Limit(creator) {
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
