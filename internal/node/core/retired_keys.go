package core

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// RetiredKey is a signing key that the own chain has replaced.
type RetiredKey struct {
	Key block.PublicKey
	// IsRemovable reports that all three nodes and two of another organization store the rotation.
	// Until then, a lost disk can leave blocks that only this key can sign. The node must also have accepted a later root key,
	// unless the key is lost.
	IsRemovable bool
}

// ListRetiredKeys returns the retired keys in the node's keyring. Whoever
// obtains one can still sign a fork of an old block, so the operator should destroy it.
func (c *Core) ListRetiredKeys() (keys []RetiredKey) {
	credentials := c.keyring.Credentials()
	if len(credentials) == 0 {
		return nil
	}
	member := credentials[0].Member
	replaced := c.listReplacedKeys(member, c.Store.Durable().Head(member).Sequence)
	removable := c.listReplacedKeys(member, c.Replica.GetReplicatedOwnSequence())
	accepting := slices.DeleteFunc(c.Replica.Roster().ListAcceptingRootKeys(member, credentials), c.HasLostVotingKey)
	for _, credential := range credentials {
		if slices.Contains(replaced, credential.Key) {
			isRemovable := slices.Contains(removable, credential.Key) && !slices.Contains(accepting, credential.RootKey)
			keys = append(keys, RetiredKey{credential.Key, isRemovable})
		}
	}
	return keys
}

// listReplacedKeys returns nothing while the block at sequence is damaged.
func (c *Core) listReplacedKeys(member block.MemberID, sequence uint64) []block.PublicKey {
	view := c.Store.Durable()
	hash, err := view.HashAt(member, sequence)
	if err != nil {
		return nil
	}
	history, err := view.ReadKeyHistory(block.ID{Creator: member, Sequence: sequence, Hash: hash})
	if err != nil || len(history) == 0 {
		return nil
	}
	return history[:len(history)-1]
}
