package matching

import (
	"hash/maphash"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/decision"
)

// recentReferences detects a generator that counts from a random UUID, whose references each look random. Two random
// ones share a half with a probability of 2^-60. It is safe for concurrent use, and holds no reference.
type recentReferences struct {
	seed  maphash.Seed
	mutex sync.Mutex
	slots [4096]struct{ halfHash, wholeHash uint64 }
}

// admit fails if the reference shares its first or last half with another of its kind that it has recently admitted.
// A refusal because of another kind would reveal that trade to a token which is limited to kinds.
func (r *recentReferences) admit(label *decision.TradeLabel) error {
	reference, kindHash := label.Reference, maphash.String(r.seed, label.Kind)
	const halfBytes = len(reference) / 2
	wholeHash := maphash.Bytes(r.seed, reference[:])
	halfHashes := []uint64{
		kindHash ^ maphash.Bytes(r.seed, reference[:halfBytes]), kindHash ^ maphash.Bytes(r.seed, reference[halfBytes:]),
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, halfHash := range halfHashes {
		if slot := &r.slots[halfHash%uint64(len(r.slots))]; slot.halfHash == halfHash && slot.wholeHash != wholeHash {
			return connect.Errorf(
				connect.CodeInvalidArgument,
				"trade reference %s shares half of its digits with an earlier one, so it could be guessed; expected a new random UUID",
				reference,
			)
		}
	}
	for _, halfHash := range halfHashes {
		slot := &r.slots[halfHash%uint64(len(r.slots))]
		slot.halfHash, slot.wholeHash = halfHash, wholeHash
	}
	return nil
}
