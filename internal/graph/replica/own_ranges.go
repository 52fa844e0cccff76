package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// ownRangesPerStep bounds the signatures that one step of AddOwnRanges verifies.
const ownRangesPerStep = 64

// Publish submits a signed range of the organization's own chain. It leaves for the siblings at once, whatever this
// node lacks. Here it is verified and gated like any other and may be dropped, so the caller publishes it again if
// the store's own head does not advance.
func (r *Replica) Publish(signed block.Range) {
	r.post(func() {
		for _, open := range r.links.open {
			if open.neighbor.IsSibling() && !open.IsFull() && !open.isTailing() {
				open.Send(&wire.Range{Range: signed})
			}
		}
		r.quotas.RecordPublication(signed.Last())
		if err := r.ingester.stageRange(nil, &signed, r.options.Loop.Now()); err != nil {
			r.links.reject(nil, err)
		}
		r.ticker.ownRangeTrigger.Fire()
	})
}

// AddOwnRanges stores the consecutive own ranges in encodings, although the organization is barred. It stops at the
// first one that is invalid.
func (r *Replica) AddOwnRanges(encodings []byte) {
	r.post(func() {
		for range ownRangesPerStep {
			if len(encodings) == 0 {
				return
			}
			signed, rest, err := block.DecodeRange(encodings)
			if err == nil {
				err = r.ingester.addOwnRange(signed, r.options.Loop.Now())
			}
			if err != nil {
				r.options.Logger.Error("own blocks of the backup cannot be stored", "error", err)
				return
			}
			encodings = rest
		}
		r.AddOwnRanges(encodings)
	})
}

func (in *ingester) addOwnRange(signed block.Range, now time.Time) error {
	creator, isKnown := in.table.FindCreator(signed.Creator)
	if !isKnown || signed.Creator != in.self.Member {
		return fmt.Errorf("the range is of member %s", signed.Creator)
	}
	hashed, err := block.HashRange(signed)
	if err != nil {
		return err
	}
	relation, _, err := in.gate.Classify(hashed)
	if err != nil || relation == causal.Duplicate {
		return err
	}
	credential, err := in.gate.FindCredential(hashed)
	if err == nil {
		_, err = in.getRoster().VerifyAttestation(&block.Attestation{Range: signed, Credential: credential})
	}
	if err := errors.Join(err, in.gate.CheckKeys(hashed)); err != nil {
		return err
	}
	if relation != causal.Extends || !in.gate.Add(&causal.Entry{Range: hashed, Credential: credential, ArrivedAt: now}) {
		return fmt.Errorf("block %s does not continue the stored chain", hashed.LastID())
	}
	in.drainGate(now)
	in.table.SetProgress(
		creator,
		in.store.Committed().Head(signed.Creator).Sequence,
		in.gate.Tail(signed.Creator).Sequence,
	)
	return nil
}
