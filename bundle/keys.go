package bundle

import (
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// checkKeys requires that the signing keys in the bundle fit one chain per creator, as far as the bundle
// shows the chain. A retired key's attestation is valid by itself, so only its neighbors can expose it.
func (e *evidence) checkKeys(attestations []block.Attestation) error {
	signingKeys := map[position][]block.PublicKey{}
	for _, attestation := range attestations {
		last := position{attestation.Range.Creator, attestation.Range.Last()}
		signingKeys[last] = append(signingKeys[last], attestation.Credential.Key)
	}
	var previous block.ID
	var history block.KeyHistory
	// isCertain means that no block lies between the last key of history and the current block.
	isCertain := false
	for _, id := range slices.SortedFunc(maps.Keys(e.blocks), block.ID.Compare) {
		if id.Creator != previous.Creator {
			history = nil
		}
		isCertain = isCertain && id.Creator == previous.Creator && id.Sequence == previous.Sequence+1
		previous = id
		keys := signingKeys[position{id.Creator, id.Sequence}]
		if credential := e.blocks[id].header.Credential; credential != nil {
			keys, isCertain = append(keys, credential.Key), false
		}
		for _, key := range keys {
			if isCertain && key != history[len(history)-1] {
				return fmt.Errorf("block %s is signed by key %s, which is not in effect there", id, key)
			}
			var err error
			if history, err = history.Add(key); err != nil {
				return fmt.Errorf("block %s: %w", id, err)
			}
			isCertain = true
		}
	}
	return nil
}
