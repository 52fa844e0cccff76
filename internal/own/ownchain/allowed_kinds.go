package ownchain

import (
	"slices"

	"github.com/salvora/blocklace/internal/base/kindset"
)

func hasAllowedChecksum(allowed kindset.Set, matches func(kindChecksum uint32) bool) bool {
	return !allowed.IsLimited() ||
		slices.ContainsFunc(allowed, func(kind string) bool { return matches(getKindChecksum(kind)) })
}

func (s *blockSlot) mayHaveKind(allowed kindset.Set) bool {
	return hasAllowedChecksum(allowed, func(kindChecksum uint32) bool { return s.kindChecksum == kindChecksum })
}

// IsHiddenFrom reports whether the record has a kind that allowed excludes. A block that is empty, or whose record a
// restore has lost, has no kind.
func (c *Content) IsHiddenFrom(allowed kindset.Set) bool {
	return len(c.Record.Metadata.Content) > 0 && !allowed.Allows(c.Metadata.Kind)
}

// FindAllowedKey is FindKey for a caller that knows only the records of allowed kinds. While a record of another kind
// has the key, it continues with the alternate one. It returns the key at which it has stopped.
func (c *Chain) FindAllowedKey(digest KeyDigest, allowed kindset.Set) (_ KeyDigest, sequence uint64, _ error) {
	for ; ; digest = getAlternateKey(digest) {
		sequence, err := c.FindKey(digest)
		if sequence == 0 || err != nil || !allowed.IsLimited() {
			return digest, sequence, err
		}
		if slot, err := c.getSlot(sequence); err != nil || slot.mayHaveKind(allowed) {
			return digest, sequence, err
		}
	}
}
