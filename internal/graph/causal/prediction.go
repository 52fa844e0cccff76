package causal

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// These limits keep the work of a prediction proportional to the ranges that arrive.
const (
	maxPredictionRounds  = 16
	maxPendingPerArrival = 4
)

// PredictHeads returns, for the creators of arriving, the sequence up to which Drain would commit
// if those ranges were added in order. It compares sequences only and verifies nothing. It returns nil
// if the ranges could form a group over the size limit, or if the prediction takes too long.
func (g *Gate) PredictHeads(arriving []*block.HashedRange) map[block.MemberID]uint64 {
	var ranges []*block.HashedRange
	for _, pending := range g.order {
		if len(ranges)+len(pending.entries) > maxPendingPerArrival*len(arriving) {
			return nil
		}
		for _, entry := range pending.entries {
			ranges = append(ranges, entry.Range)
		}
	}
	heads := map[block.MemberID]uint64{}
	getHead := func(creator block.MemberID) uint64 {
		head, isKnown := heads[creator]
		if !isKnown {
			head = g.view.Head(creator).Sequence
			heads[creator] = head
		}
		return head
	}
	// Each range is assumed to commit, and then the assumption is withdrawn until it is consistent.
	type extension struct {
		*block.HashedRange
		previousHead uint64
	}
	var extensions []extension
	byteCount := 0
	for _, signed := range slices.Concat(ranges, arriving) {
		if head := getHead(signed.Creator); signed.First-1 <= head && signed.Last() > head {
			extensions, heads[signed.Creator] = append(extensions, extension{signed, head}), signed.Last()
			byteCount += signed.EncodedSize()
		}
	}
	for round := 0; round < maxPredictionRounds && byteCount <= g.maxGroupBytes; round++ {
		isConsistent := true
		for _, assumed := range extensions {
			if assumed.Last() > heads[assumed.Creator] {
				continue
			}
			for _, pointer := range assumed.Pointers() {
				if pointer.ID.Sequence > getHead(pointer.ID.Creator) {
					heads[assumed.Creator], isConsistent = assumed.previousHead, false
					break
				}
			}
		}
		if isConsistent {
			return heads
		}
	}
	return nil
}
