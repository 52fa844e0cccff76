package matching

import (
	"context"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/base/kindset"
)

// Open returns the disclosure of a proposal of trade between this member and counterparty, whichever has made it.
// One of a kind that is not allowed is refused like any other block.
func (s *Service) Open(
	ctx context.Context,
	header *block.Header,
	counterparty block.MemberID,
	trade *inbox.Trade,
	allowed kindset.Set,
) (*block.Disclosure, error) {
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	entry := &Entry{ID: header.ID(), commitment: header.Commitment}
	var key *pair
	if len(header.Tags) == len(entry.tags) {
		if entry.tags = inbox.Tags(header.Tags); header.Creator == counterparty {
			key = s.findPair(entry)
		} else if header.Creator == s.options.Self {
			key = selectAddressed(s.listOutgoing(counterparty, maxPublishedKeys), new(inbox.Probe).Load(&entry.tags))
		}
	}
	if key != nil {
		// No read that starts after an erasure may use the key.
		if isLive, err := s.keyring.isLive(ctx, key.keySequence, false); err != nil {
			return nil, err
		} else if !isLive {
			key = nil
		}
	}
	if key == nil || !newKindNames(allowed).allows(key.ReadLabel(&entry.tags).Kind) {
		return nil, connect.Errorf(connect.CodeFailedPrecondition,
			"block %s is no proposal between this member and %s, or its inbox key is erased", entry.ID, counterparty)
	}
	if disclosure := key.Open(entry.ID, entry.commitment, &entry.tags, trade); disclosure != nil {
		return disclosure, nil
	}
	difference := "other terms, deadline or notaries"
	if label := key.ReadLabel(&entry.tags); label.Reference != inbox.HashReference(trade.Reference) {
		difference = "another reference"
	} else if label.Kind != inbox.HashKind(trade.Kind) {
		difference = "another kind"
	}
	return nil, connect.Errorf(connect.CodeFailedPrecondition, "proposal %s has %s", entry.ID, difference)
}
