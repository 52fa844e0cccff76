package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// maxPendingErasures refuses erasures while the disk cannot keep up, which
// bounds the time until an acknowledged one has left it.
const maxPendingErasures = 1 << 14

// ReadContent returns the record of an own block. It reflects every append and
// erasure that was acknowledged before the call.
func (s *Sequencer) ReadContent(id block.ID, done func(Content, error)) {
	readLinearizably(s, done, func() (Content, error) {
		if !must(s.chain.Contains(id)) {
			return Content{}, fmt.Errorf("%w: %s", ErrNotFound, id)
		}
		return s.chain.ReadContent(id.Sequence, true)
	})
}

// ListRecords returns one page of own blocks, with the guarantee of ReadContent.
func (s *Sequencer) ListRecords(filter RecordFilter, done func(RecordPage, error)) {
	readLinearizably(s, done, func() (RecordPage, error) { return s.chain.ListRecords(filter) })
}

// readLinearizably calls read after a barrier, and again after each repair that it needs.
func readLinearizably[Result any](s *Sequencer, done func(Result, error), read func() (Result, error)) {
	var zero Result
	s.startOperation(0, func(err error) { done(zero, err) }, func(request *operation) {
		var attempt func()
		attempt = func() {
			if err := s.checkReady(); err != nil {
				request.fail(err)
			} else if result, err := read(); errors.Is(err, ErrNotFound) {
				request.fail(err)
			} else if !s.isDamaged(err, &repairWaiter{request, attempt}) && request.finish() {
				done(result, nil)
			}
		}
		s.awaitBarrier(request, attempt)
	})
}

// awaitOwnBlocks calls run when the chain holds each of ids that exists.
func (s *Sequencer) awaitOwnBlocks(request *operation, ids []block.ID, run func()) {
	if slices.ContainsFunc(ids, func(id block.ID) bool { return id.Sequence > s.chain.Head().Sequence }) {
		s.awaitBarrier(request, run)
	} else {
		run()
	}
}

// Erase destroys the terms, the payloads and their salts of own blocks, and
// records that in empty blocks of the chain. Once it succeeds, no read returns
// them, and each running node overwrites them within seconds. An unknown ID
// fails the whole call; a block without available content is skipped.
func (s *Sequencer) Erase(ids []block.ID, done func(error)) {
	if len(ids) > MaxBatchRecords {
		done(fmt.Errorf("%w: %d IDs exceed the limit of %d", ErrInvalid, len(ids), MaxBatchRecords))
		return
	}
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), block.ID.Compare))
	s.startOperation(len(ids)*128, done, func(request *operation) {
		if count := s.log.PendingOverwriteCount(); count > maxPendingErasures {
			s.refuseOperation(request, fmt.Sprintf("%d erasures are not yet on disk", count))
			return
		}
		s.awaitOwnBlocks(request, ids, func() { s.proposeErasure(request, ids, done) })
	})
}

func (s *Sequencer) proposeErasure(request *operation, ids []block.ID, done func(error)) {
	var tags []block.Tag
	var sequences []uint64
	for _, id := range ids {
		if !must(s.chain.Contains(id)) {
			request.fail(fmt.Errorf("%w: %s", ErrNotFound, id))
			return
		}
		item, state, err := s.chain.ReadItem(id.Sequence)
		if s.isDamaged(err, &repairWaiter{request, func() { s.proposeErasure(request, ids, done) }}) {
			return
		}
		if state == ContentAvailable {
			tags, sequences = append(tags, block.ErasureTag(item.Metadata.Salt, id.Sequence)), append(sequences, id.Sequence)
		}
	}
	var items [][]byte
	for start := 0; start < len(tags); start += block.MaxTags {
		end := min(start+block.MaxTags, len(tags))
		item := ownchain.Item{
			Kind:            ownchain.ItemEmpty,
			Header:          block.Header{Empty: true, Tags: tags[start:end]},
			ErasedSequences: sequences[start:end],
		}
		items = append(items, item.Encode())
	}
	s.proposeItems(request, items, done)
}

// proposeItems commits items without content and completes the operation.
func (s *Sequencer) proposeItems(request *operation, items [][]byte, done func(error)) {
	if len(items) == 0 {
		request.succeed(done)
		return
	}
	s.propose(request, ownchain.Proposal{Items: items}, func(outcomes []ownchain.Outcome) {
		for _, outcome := range outcomes {
			if outcome.Err != nil {
				request.fail(fmt.Errorf("%w: %w", ErrInvalid, outcome.Err))
			}
		}
		request.succeed(done)
	})
}
