package replica

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/membership"
)

// maxEarlyDrainCount bounds the drains of one step that make room in the gate's quotas.
// Otherwise a neighbor could cause one with each range that it sends.
const maxEarlyDrainCount = 8

// stagedRange is a hashed range that waits for the step's signature batch.
type stagedRange struct {
	sender  *connection // nil for a published range
	creator int
	hashed  *block.HashedRange
	// verifiedKey is the key under which the batch accepted the signature, if any.
	verifiedKey *block.PublicKey
}

// stageRange hashes a received range. An error is the sender's fault.
func (r *Replica) stageRange(sender *connection, signed block.Range) error {
	creator, isKnown := r.table.FindCreator(signed.Creator)
	if !isKnown {
		return nil // a missing roster update, not an invalid block
	}
	if sender != nil {
		r.countReceived(creator, signed.Count)
	}
	if signed.First > r.table.Limit(creator) || r.registry.HasProof(signed.Creator) {
		return nil
	}
	if err := r.options.Roster.CheckRange(&signed); err != nil {
		return err
	}
	// A node that has fallen behind gets many ranges after a gap, and must not spend its CPU on them.
	if signed.First-1 > max(r.gate.Tail(signed.Creator).Sequence, r.stagedTails[creator]) {
		if sender != nil {
			sender.neighbor.RecordClaim(creator, signed.Last(), r.options.Loop.Now())
		}
		return nil
	}
	hashed, err := block.HashRange(signed)
	if membership.IsUndecidable(err) {
		return nil
	} else if err != nil {
		return err
	}
	r.staged = append(r.staged, stagedRange{sender: sender, creator: creator, hashed: hashed})
	r.stagedTails[creator] = max(r.stagedTails[creator], signed.Last())
	return nil
}

func (r *Replica) countReceived(creator, blockCount int) {
	r.counters.ReceivedBlocks += uint64(blockCount)
	r.receivedCounts[creator] += uint64(blockCount)
}

// admitStaged verifies the step's ranges in one batch and commits what closes.
func (r *Replica) admitStaged(now time.Time) {
	if len(r.staged) == 0 {
		return
	}
	r.mergeStaged()
	r.verifyStaged()
	for index := range r.staged {
		if staged := &r.staged[index]; staged.sender == nil || !staged.sender.isClosed {
			if err := r.admit(staged, now); err != nil {
				r.reject(staged.sender, err)
			}
		}
	}
	r.drainGate(now)
	for index := range r.staged {
		r.recordImpliedClaims(&r.staged[index], now)
	}
	clear(r.staged)
	clear(r.stagedTails)
	r.staged, r.earlyDrainCount = r.staged[:0], 0
}

// verifyStaged checks each new range under the key that probably signed it.
// That can be wrong only around a key rotation; admit checks such a range again.
func (r *Replica) verifyStaged() {
	checks := make([]block.SignatureCheck, 0, len(r.staged))
	checked := make([]*stagedRange, 0, len(r.staged))
	for index := range r.staged {
		staged := &r.staged[index]
		if staged.hashed.Last() <= r.gate.Tail(staged.hashed.Creator).Sequence {
			continue // a duplicate or a conflict, whose proof is verified separately
		}
		if credential, err := r.gate.FindCredential(staged.hashed); err == nil {
			checks, checked = append(checks, makeCheck(staged.hashed, credential.Key)), append(checked, staged)
		}
	}
	for index, isValid := range r.verify(checks) {
		if isValid {
			checked[index].verifiedKey = &checks[index].Key
		}
	}
}

func makeCheck(signed *block.HashedRange, key block.PublicKey) block.SignatureCheck {
	return block.SignatureCheck{Key: key, ID: signed.LastID(), Signature: signed.Signature}
}

func (r *Replica) verify(checks []block.SignatureCheck) []bool {
	r.counters.Signatures += uint64(len(checks))
	return r.options.Verifier.Verify(checks)
}

// admit moves a range into the gate if it extends its chain and its signature
// is valid. An error is the sender's fault. A range that is dropped without one
// is requested again, since its sender stays ahead.
func (r *Replica) admit(staged *stagedRange, now time.Time) error {
	signed := staged.hashed
	relation, sequence, err := r.gate.Classify(signed)
	if err != nil || relation == causal.Gap {
		return nil //nolint:nilerr // A read error is local, and the store has recorded it as damage.
	}
	if relation == causal.Duplicate {
		r.recordDelivery(staged, false, now)
		return nil
	}
	if relation == causal.Conflict {
		r.handleConflictingRange(staged.sender, signed, sequence)
		return nil
	}

	for index := range signed.Credentials {
		if err := r.Roster().VerifyCredential(&signed.Credentials[index]); membership.IsUndecidable(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	credential, err := r.gate.FindCredential(signed)
	if err != nil {
		return nil //nolint:nilerr // As above.
	}
	if staged.verifiedKey == nil || *staged.verifiedKey != credential.Key {
		if !r.verify([]block.SignatureCheck{makeCheck(signed, credential.Key)})[0] {
			return fmt.Errorf("invalid signature on %s", signed.LastID())
		}
	}
	entry := &causal.Entry{Range: signed, Credential: credential, Source: r.options.Self, ArrivedAt: now}
	if staged.sender != nil {
		entry.Source = staged.sender.link.Peer()
	}
	if !r.gate.Add(entry) {
		// The step's earlier ranges may be what fills the quota.
		if r.earlyDrainCount++; r.earlyDrainCount > maxEarlyDrainCount {
			return nil
		}
		if r.drainGate(now); r.hasFailed || !r.gate.Add(entry) {
			return nil
		}
	}
	r.recordDelivery(staged, true, now)
	return nil
}

func (r *Replica) recordDelivery(staged *stagedRange, isFresh bool, now time.Time) {
	r.table.RecordDelivery(staged.sender.getNeighbor(), staged.creator, staged.hashed.Last(), isFresh, now)
}

// recordImpliedClaims treats a range that did not commit as an advertisement:
// a neighbor sends only what it has committed, so it holds all that the range points to.
func (r *Replica) recordImpliedClaims(staged *stagedRange, now time.Time) {
	if staged.sender == nil || staged.sender.isClosed || staged.hashed.Last() <= r.table.Committed(staged.creator) {
		return
	}
	staged.sender.neighbor.RecordClaim(staged.creator, staged.hashed.Last(), now)
	for _, pointer := range staged.hashed.Pointers() {
		if creator, isKnown := r.table.FindCreator(pointer.ID.Creator); isKnown {
			staged.sender.neighbor.RecordClaim(creator, pointer.ID.Sequence, now)
		}
	}
}

func (r *Replica) drainGate(now time.Time) {
	var ranges []*block.HashedRange
	err := r.gate.Drain(func(group []*causal.Entry) error {
		ranges = ranges[:0]
		for _, entry := range group {
			ranges = append(ranges, entry.Range)
		}
		if err := r.appendGroup(ranges, now); err != nil {
			return err
		}
		for _, entry := range group {
			creator, _ := r.table.FindCreator(entry.Range.Creator)
			r.table.Forward(creator, &entry.Range.Range, entry.Source == r.options.Self)
		}
		return nil
	})
	if err != nil {
		r.fail(err)
	}
}

// appendGroup is the only way into the store.
func (r *Replica) appendGroup(group []*block.HashedRange, now time.Time) error {
	if err := r.options.Store.Append(group, now); err != nil {
		return err
	}
	r.hasUnsyncedBlocks, r.hasChanged = true, true
	r.tips.recordGroup(group)
	r.countForkImports(group)
	for _, signed := range group {
		r.counters.CommittedBlocks += uint64(signed.Count)
		r.barred.recordCommit(signed.Creator)
	}
	return nil
}

// readmitPending puts back the entries that were taken out of the gate, without
// those that have expired, are barred or were overtaken by a pack.
func (r *Replica) readmitPending(entries []*causal.Entry, now time.Time) {
	for _, entry := range entries {
		creator, _ := r.table.FindCreator(entry.Range.Creator)
		if now.Sub(entry.ArrivedAt) > pendingTimeout || entry.Range.First > r.table.Limit(creator) {
			continue
		}
		switch relation, sequence, err := r.gate.Classify(entry.Range); {
		case err != nil:
		case relation == causal.Extends:
			r.gate.Add(entry)
		case relation == causal.Conflict:
			_ = r.convict(block.Attestation{Range: entry.Range.Range, Credential: entry.Credential}, sequence)
		}
	}
	for creator := range r.table.CreatorCount() {
		id := r.table.CreatorID(creator)
		r.table.SetProgress(creator, r.view.Head(id).Sequence, r.gate.Tail(id).Sequence)
	}
	r.drainGate(now)
}
