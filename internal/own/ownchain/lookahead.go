package ownchain

import (
	"errors"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// DeriveNext looks only this far beyond the applied entries. A longer tail is a backlog, for which no request waits.
const (
	maxLookaheadEntries = 64
	maxLookaheadBytes   = 32 << 20
)

var errNotDerivable = errors.New("only applying the item decides its block")

// lookahead is what the entries after the applied ones, up to last, add to the chain if they commit.
type lookahead struct {
	last raftlog.Position
	head block.ID
	// keys has the idempotency keys of those blocks, and digests their order.
	keys    map[KeyDigest]uint64
	digests []KeyDigest
	// underivableIndex is an entry that must be applied before any further one is derived.
	underivableIndex uint64
}

// DeriveNext returns the next entry that is neither applied nor derived, and the head that applying it will give. It
// changes no state of the chain, so the entry need not be committed. It returns the zero position if there is no such
// entry, or if the entry holds a credential, an adopted block or an invalid item.
func (c *Chain) DeriveNext() (raftlog.Position, block.ID, error) {
	ahead, lastIndex := &c.lookahead, c.log.Last().Index
	if ahead.last == c.log.Last() || lastIndex <= c.appliedIndex || c.appliedIndex < ahead.underivableIndex ||
		lastIndex-c.appliedIndex > maxLookaheadEntries || c.log.CountBytes()-c.appliedOffset > maxLookaheadBytes {
		return raftlog.Position{}, block.ID{}, nil
	}
	if err := c.rebaseLookahead(); err != nil {
		return raftlog.Position{}, block.ID{}, err
	}
	entry, _, err := c.log.ReadUnappliedEntry(ahead.last.Index + 1)
	if err != nil {
		return raftlog.Position{}, block.ID{}, err
	}
	command, content, err := raftlog.SplitData(entry.GetData())
	if err == nil {
		err = visitItems(command, content, c.deriveItem)
	}
	if _, isMalformed := errors.AsType[malformedError](err); isMalformed || errors.Is(err, errNotDerivable) {
		*ahead = lookahead{underivableIndex: entry.GetIndex()}
		return raftlog.Position{}, block.ID{}, nil
	}
	ahead.last = raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	return ahead.last, ahead.head, err
}

// rebaseLookahead drops what has been applied, and everything if a leader has replaced the last derived entry.
func (c *Chain) rebaseLookahead() error {
	ahead := &c.lookahead
	isValid := c.appliedIndex < ahead.last.Index && ahead.last.Index <= c.log.Last().Index
	if isValid {
		term, err := c.log.GetTerm(ahead.last.Index)
		if err != nil {
			return err
		}
		isValid = term == ahead.last.Term
	}
	if !isValid {
		ahead.last, ahead.head = raftlog.Position{Index: c.appliedIndex}, c.head
	}
	for len(ahead.digests) > 0 && (!isValid || ahead.keys[ahead.digests[0]] <= c.head.Sequence) {
		delete(ahead.keys, ahead.digests[0])
		ahead.digests = ahead.digests[1:]
	}
	return nil
}

// deriveItem is applyItem for the items whose block depends only on the previous block and on idempotency keys.
func (c *Chain) deriveItem(item *storedItem) error {
	ahead := &c.lookahead
	if item.Kind == ItemDisclosure || item.Kind == ItemArchive || item.Kind == ItemErasure {
		return nil
	}
	if !item.Kind.IsNewBlock() || item.Header.Credential != nil {
		return errNotDerivable
	}
	duplicateOf, err := c.findKeyAfter(item.Key, item.KeyCheckedSequence)
	if err != nil || duplicateOf != 0 || ahead.keys[item.Key] > item.KeyCheckedSequence {
		return err
	}
	if _, err := item.placeAfter(ahead.head); err != nil {
		return errNotDerivable
	}
	ahead.head = item.Header.ID()
	if item.Key != (KeyDigest{}) {
		if ahead.keys == nil {
			ahead.keys = map[KeyDigest]uint64{}
		}
		ahead.keys[item.Key], ahead.digests = ahead.head.Sequence, append(ahead.digests, item.Key)
	}
	return nil
}
