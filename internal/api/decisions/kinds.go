package decisions

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// A decision has the kind of the own record that keeps it. Rows and their listing entries hold that kind where the
// previous release ignores it, so neither an upgrade nor a rollback rebuilds the file. The kinds that its rows lack are read
// from the own chain. See journal/access-control.md.

// FindKind returns the kind of the decision, or the record, that a verified disclosure opens. Until the member keeps
// it, that is the kind which the disclosure proves its creator to have stated, or else DefaultKind.
func (s *Service) FindKind(ctx context.Context, disclosure *block.Disclosure) (_ string, err error) {
	var kept KeptRecord
	proposal, _ := decision.OpenProposal(disclosure) // nil without the terms
	if proposal != nil {
		kept, err = s.FindRecord(ctx, proposal)
	} else {
		kept, err = s.FindOwnRecord(ctx, disclosure.Block)
	}
	switch {
	case kept.Kind != nil:
		return *kept.Kind, err
	case proposal != nil && proposal.Trade != nil:
		return proposal.Trade.Kind, err
	case disclosure.Metadata != nil:
		metadata, _ := block.DecodeMetadata(disclosure.Metadata.Content) // A malformed one states no kind.
		return cmp.Or(metadata.Kind, DefaultKind), err
	}
	return DefaultKind, err
}

// FindHidden returns the first of ids, which are own blocks, that is neither empty nor a record of an allowed kind, or
// a zero ID. A lost record can have had any kind.
func (s *Service) FindHidden(ctx context.Context, ids []block.ID, allowed kindset.Set) (block.ID, error) {
	isAllowed := map[block.ID]bool{}
	err := s.chain.visitListed(ctx, ids, false, func(listed *record) {
		isAllowed[listed.ID] = listed.State == sequencer.ContentEmpty ||
			listed.State.HasMetadata() && allowed.Allows(listed.Metadata.Kind)
	})
	if index := slices.IndexFunc(ids, func(id block.ID) bool { return !isAllowed[id] }); index >= 0 && err == nil {
		return ids[index], nil
	}
	return block.ID{}, err
}

// encodeKind returns the terms of a row's envelope. Its first byte tells the empty kind from none.
func encodeKind(kind *string) []byte {
	if kind == nil {
		return nil
	}
	return append([]byte{0}, *kind...)
}

func decodeKind(encoding []byte) *string {
	if len(encoding) == 0 {
		return nil
	}
	return new(string(encoding[1:]))
}

func appendKindChecksum(dst []byte, kind *string) []byte {
	if kind == nil {
		return dst
	}
	return binary.BigEndian.AppendUint32(dst, crc32.ChecksumIEEE([]byte(*kind)))
}

// newKindMatcher returns a function that reports whether a result of appendKindChecksum can be that of an allowed kind.
func newKindMatcher(allowed kindset.Set) func(checksum []byte) bool {
	var checksums []string
	for i := range allowed {
		checksums = append(checksums, string(appendKindChecksum(nil, &allowed[i])))
	}
	return func(checksum []byte) bool {
		return !allowed.IsLimited() || len(checksum) == 0 ||
			slices.ContainsFunc(checksums, func(candidate string) bool { return candidate == string(checksum) })
	}
}

// selectAllowedRows completes the kinds of rows, and removes the decisions of other kinds.
func (s *Service) selectAllowedRows(ctx context.Context, rows []*row, allowed kindset.Set) ([]*row, error) {
	var ids []block.ID
	incomplete := map[block.ID]*row{}
	for _, stored := range rows {
		if stored.proposal != nil && stored.kind == nil {
			ids, incomplete[stored.record] = append(ids, stored.record), stored
		}
	}
	err := s.chain.visitListed(ctx, ids, false, func(kept *record) { incomplete[kept.ID].kind = new(kept.Metadata.Kind) })
	return slices.DeleteFunc(rows, func(stored *row) bool {
		return stored.proposal != nil && allowed.IsLimited() && (stored.kind == nil || !allowed.Allows(*stored.kind))
	}), err
}

// collectAllowedRows returns the first count rows of request.Kinds. read returns the first candidates of a request.
func (s *Service) collectAllowedRows(
	ctx context.Context,
	request ListRequest,
	count int,
	read func(request *ListRequest, count int) ([]*row, error),
) (collected []*row, _ error) {
	for readCount := count; len(collected) < count; readCount = MaxReadRecords {
		rows, err := read(&request, readCount)
		if err != nil || len(rows) == 0 {
			return collected, err
		}
		isLast := len(rows) < readCount
		request.StartSequence = request.getSequenceAfter(rows[len(rows)-1])
		if rows, err = s.selectAllowedRows(ctx, rows, request.Kinds); err != nil {
			return nil, err
		}
		if collected = append(collected, rows...); isLast {
			break
		}
	}
	return collected[:min(count, len(collected))], nil
}
