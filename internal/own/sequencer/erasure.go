package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/recovery"
)

const (
	// maxPendingErasures refuses erasures while the disk cannot keep up, which
	// bounds the time until an acknowledged one has left it.
	maxPendingErasures = 1 << 14
	// maxPreparedErasures is the number of records from which a barrier and a round of their own cost little each.
	maxPreparedErasures = 16
)

// EraseRecords destroys the terms, the payloads and their salts of own blocks, and
// records that in empty blocks of the chain, or only in the log if the member is
// barred. Once it succeeds, no read or backup returns them, and each running node
// overwrites them within seconds. An unknown ID fails the whole call; a block
// without available content does not count in erasedCount; see CheckLostErasures.
func (s *Sequencer) EraseRecords(ids []block.ID, done func(erasedCount int, err error)) {
	(&erasureCall{Sequencer: s, ids: ids, done: done}).start()
}

// PreparedErasure is EraseRecords for given IDs, except that it can fail with ErrLeaderChanged.
type PreparedErasure func(done func(erasedCount int, err error))

// PrepareErasure returns the erasure of a few records that have Content.IsUndisclosed, at the leader, and otherwise nil.
// It needs no barrier: the erasure commits only in this term, which proves that the node has missed no disclosure.
func (s *Sequencer) PrepareErasure(ids []block.ID, done func(PreparedErasure, error)) {
	if len(ids) > maxPreparedErasures {
		done(nil, nil)
		return
	}
	mayBeAnswered := func(id block.ID) bool {
		if s.checkOwnBlock(id) != nil {
			return true
		}
		content, err := s.chain.ReadContent(id.Sequence, false)
		s.setUndisclosed(&content)
		return err != nil || !content.IsUndisclosed // The read after a barrier handles an error.
	}
	postRead(s, done, func(request *operation) {
		var prepared PreparedErasure
		term := s.node.Entries.GetCurrentTerm()
		if term != 0 && s.checkReadable() == nil && !slices.ContainsFunc(ids, mayBeAnswered) {
			prepared = func(done func(int, error)) {
				(&erasureCall{Sequencer: s, ids: ids, onlyTerm: term, done: done}).start()
			}
		}
		if request.finish() {
			done(prepared, nil)
		}
	})
}

// erasureCall is the state of one erasure.
type erasureCall struct {
	*Sequencer
	ids []block.ID
	// onlyTerm is that of PrepareErasure, or 0.
	onlyTerm uint64
	done     func(erasedCount int, err error)
	request  *operation
}

func (e *erasureCall) start() {
	onError := func(err error) { e.done(0, err) }
	if len(e.ids) > MaxBatchRecords {
		onError(fmt.Errorf("%w: %d IDs exceed the limit of %d", ErrInvalid, len(e.ids), MaxBatchRecords))
		return
	}
	e.ids = slices.Compact(slices.SortedFunc(slices.Values(e.ids), block.ID.Compare))
	e.startOperation(len(e.ids)*128, onError, func(request *operation) error {
		if count := e.chain.Log().PendingOverwriteCount(); count > maxPendingErasures {
			request.refuse(fmt.Sprintf("%d erasures are not yet on disk", count))
			return nil
		}
		e.request = request
		return awaitOwnBlocks(e.appender.node, e.chain, request, e.ids, func() error { return e.propose(nil) })
	})
}

func (e *erasureCall) propose(keySecret *block.Salt) error {
	items, costBytes, err := e.createItems(keySecret)
	if errors.Is(err, errKeySecretRequired) {
		return e.withKeySecret(e.request, e.propose)
	}
	if err != nil {
		return e.handleReadError(err, e.request, func() error { return e.propose(keySecret) })
	}
	roomBytes := e.graph.GetQuotaRoom().ErasureBytes
	if costBytes > roomBytes {
		e.request.fail(fmt.Errorf("%w: the erasure's blocks take %d bytes of it, and one request may now take %d; "+
			"erase fewer records, or wait for its refill", ErrQuotaExhausted, costBytes, roomBytes))
		return nil
	}
	if !e.appender.reservations.reserve(e.request, costBytes, roomBytes) {
		return nil
	}
	finish := func(outcomes []ownchain.Outcome) error {
		erasedCount := 0
		for _, outcome := range outcomes {
			erasedCount += outcome.ErasedCount
			if outcome.Err != nil {
				e.request.fail(fmt.Errorf("%w: %w", ErrInvalid, outcome.Err))
			}
		}
		if e.request.finish() {
			e.done(erasedCount, nil)
		}
		return nil
	}
	if len(items) == 0 {
		return finish(nil)
	}
	pending := e.proposer.propose(e.request, ownchain.Proposal{Items: items}, finish)
	pending.onlyTerm, pending.isDeferrable = e.onlyTerm, e.onlyTerm != 0
	return nil
}

func (e *erasureCall) createItems(keySecret *block.Salt) (items [][]byte, costBytes int64, _ error) {
	var tags []block.Tag
	var sequences, lostSequences []uint64
	for _, id := range e.ids {
		if err := e.checkOwnBlock(id); err != nil {
			return nil, 0, err
		}
		item, state, err := e.chain.ReadItem(id.Sequence)
		if err != nil {
			return nil, 0, err
		}
		if state == ContentAvailable {
			tags = append(tags, block.ErasureTag(item.Metadata.Salt, id.Sequence))
			sequences = append(sequences, id.Sequence)
		} else if state == ContentLost {
			lostSequences = append(lostSequences, id.Sequence)
		}
	}
	if len(lostSequences) > 0 {
		secrets, err := e.listLostErasureSecrets(keySecret)
		if err != nil {
			return nil, 0, err
		}
		for _, sequence := range lostSequences {
			for _, secret := range secrets {
				// An erasure's block that names no sequence would look adopted.
				tags, sequences = append(tags, recovery.ComputeLostErasureTag(secret, sequence)), append(sequences, sequence)
			}
		}
	}
	for start := 0; start < len(tags); start += block.MaxTags {
		end := min(start+block.MaxTags, len(tags))
		item := ownchain.Item{Kind: ownchain.ItemErasure, ErasedSequences: slices.Compact(sequences[start:end])}
		if !e.confirmer.IsBarred() {
			item.Kind = ownchain.ItemEmpty
			item.Header = block.Header{Empty: true, Tags: tags[start:end]}
			costBytes += quota.EstimateBlockCost(0, end-start)
		}
		items = append(items, item.Encode())
	}
	return items, costBytes, nil
}
