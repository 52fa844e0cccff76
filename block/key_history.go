package block

import (
	"errors"
	"fmt"
	"slices"
)

// ErrRetiredKey reports a credential whose key its own chain has used and replaced.
var ErrRetiredKey = errors.New("signing key is retired")

// KeyHistory lists the signing keys that one chain has used, in order. The last is in effect.
type KeyHistory []PublicKey

// Add returns the history after a block that carries a credential for key, like append. Credentials are
// public, so the holder of a replaced key could otherwise repeat its credential and sign the next block.
func (h KeyHistory) Add(key PublicKey) (KeyHistory, error) {
	switch index := slices.Index(h, key); {
	case index < 0:
		return append(h, key), nil
	case index == len(h)-1:
		return h, nil
	}
	return h, fmt.Errorf("%w: %s", ErrRetiredKey, key)
}

// AddRange adds the credentials of a range's blocks from sequence first to last.
func (h KeyHistory) AddRange(signed *HashedRange, first, last uint64) (KeyHistory, error) {
	for index, sequence := range signed.CredentialSequences {
		if sequence < first || sequence > last {
			continue
		}
		var err error
		if h, err = h.Add(signed.Credentials[index].Key); err != nil {
			return h, fmt.Errorf("block %s:%d: %w", signed.Creator, sequence, err)
		}
	}
	return h, nil
}
