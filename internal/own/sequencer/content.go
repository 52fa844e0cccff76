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

// maxPendingErasures refuses erasures while the disk cannot keep up, which
// bounds the time until an acknowledged one has left it.
const maxPendingErasures = 1 << 14

// ReadContent returns the record of an own block. It reflects every append and
// erasure that was acknowledged before the call.
func (s *Sequencer) ReadContent(id block.ID, done func(Content, error)) {
	postRead(s, done, func(request *operation) {
		if s.mustReadWithoutCommit(id) {
			s.readWithoutCommit(request, id, done)
		} else {
			startRead(s, request, id.Sequence, false, done, func() (Content, error) { return s.readContent(id) })
		}
	})
}

func (s *Sequencer) readContent(id block.ID) (Content, error) {
	if err := s.checkOwnBlock(id); err != nil {
		return Content{}, err
	}
	content, err := s.chain.ReadContent(id.Sequence, true)
	s.setUndisclosed(&content)
	return content, err
}

// ListRecords returns one page of own blocks, with the guarantee of ReadContent.
func (s *Sequencer) ListRecords(filter RecordFilter, done func(RecordPage, error)) {
	lastSequence := filter.LastSequence
	if filter.NeedsDisclosureMarks {
		lastSequence = 0
	}
	read := func() (RecordPage, error) {
		page, err := s.chain.ListRecords(filter)
		for i := range page.Records {
			s.setUndisclosed(&page.Records[i])
		}
		return page, err
	}
	postRead(s, done, func(request *operation) { startRead(s, request, lastSequence, filter.SkipsBarrier, done, read) })
}

// ListLostAround is ownchain.Chain.ListLostAround, with the guarantee of ReadContent.
func (s *Sequencer) ListLostAround(first, last uint64, done func([]block.ID, error)) {
	readLinearizably(s, 0, done, func() ([]block.ID, error) { return s.chain.ListLostAround(first, last) })
}

// ReadHead returns the last own block, with the guarantee of ReadContent. Its sequence is 0 if the chain is empty.
func (s *Sequencer) ReadHead(done func(block.ID, error)) {
	readLinearizably(s, 0, done, func() (block.ID, error) { return s.chain.Head(), nil })
}

// readLinearizably calls read after a barrier, and again after each repair that it needs. lastSequence ends the
// blocks on which the result depends, or is 0.
func readLinearizably[Result any](
	s *Sequencer,
	lastSequence uint64,
	done func(Result, error),
	read func() (Result, error),
) {
	postRead(s, done, func(request *operation) { startRead(s, request, lastSequence, false, done, read) })
}

// postRead admits a read, and calls start on the loop.
func postRead[Result any](s *Sequencer, done func(Result, error), start func(*operation)) {
	var zero Result
	if request := s.operations.admit(0, func(err error) { done(zero, err) }); request != nil {
		s.postOperation(request, func() error { return nil }, func() error {
			start(request)
			return nil
		})
	}
}

// startRead is readLinearizably on the loop.
func startRead[Result any](
	s *Sequencer,
	request *operation,
	lastSequence uint64,
	skipsBarrier bool,
	done func(Result, error),
	read func() (Result, error),
) {
	isCovered := s.erasures.covers(lastSequence)
	check := func() error {
		// The leader checks its own state before it answers an erasureExchange.
		if isCovered && !s.confirmer.IsAlarmRefusingReads() {
			return nil
		}
		return s.checkReadable()
	}
	var attempt func() error
	attempt = func() error {
		if err := check(); err != nil {
			request.fail(err)
			return nil
		}
		result, err := read()
		if err != nil {
			return s.handleReadError(err, request, attempt)
		}
		if request.finish() {
			done(result, nil)
		}
		return nil
	}
	switch err := check(); {
	case err != nil:
		request.fail(err)
	case skipsBarrier:
		s.executor.Post(attempt)
	case isCovered:
		s.erasures.await(request, attempt)
	default:
		s.node.AwaitBarrier(request, attempt)
	}
}

// handleReadError fails the request or retries it after a repair or in the next step. It returns a storage error.
func (s *Sequencer) handleReadError(err error, request *operation, retry func() error) error {
	if errors.Is(err, ErrNotFound) {
		request.fail(err)
		return nil
	}
	if errors.Is(err, ownchain.ErrSearchIncomplete) {
		s.executor.Post(func() error {
			if request.IsFinished() {
				return nil
			}
			return retry()
		})
		return nil
	}
	return s.repairer.retryAfterRepair(err, request, retry)
}

// checkOwnBlock returns ErrNotFound unless the chain holds id, or a storage error.
func (s *Sequencer) checkOwnBlock(id block.ID) error {
	isHeld, err := s.chain.Contains(id)
	if err == nil && !isHeld {
		return fmt.Errorf("%w: %s", ErrNotFound, id)
	}
	return err
}

// awaitOwnBlocks calls run when the chain holds each of ids that exists.
func awaitOwnBlocks(
	node clusterNode,
	chain *ownchain.Chain,
	request *operation,
	ids []block.ID,
	run func() error,
) error {
	if slices.ContainsFunc(ids, func(id block.ID) bool { return id.Sequence > chain.Head().Sequence }) {
		node.AwaitBarrier(request, run)
		return nil
	}
	return run()
}

// EraseRecords destroys the terms, the payloads and their salts of own blocks, and
// records that in empty blocks of the chain, or only in the log if the member is
// barred. Once it succeeds, no read or backup returns them, and each running node
// overwrites them within seconds. An unknown ID fails the whole call; a block
// without available content does not count in erasedCount; see CheckLostErasures.
func (s *Sequencer) EraseRecords(ids []block.ID, done func(erasedCount int, err error)) {
	onError := func(err error) { done(0, err) }
	if len(ids) > MaxBatchRecords {
		onError(fmt.Errorf("%w: %d IDs exceed the limit of %d", ErrInvalid, len(ids), MaxBatchRecords))
		return
	}
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), block.ID.Compare))
	s.startOperation(len(ids)*128, onError, func(request *operation) error {
		if count := s.chain.Log().PendingOverwriteCount(); count > maxPendingErasures {
			request.refuse(fmt.Sprintf("%d erasures are not yet on disk", count))
			return nil
		}
		propose := func() error { return s.proposeErasure(request, ids, nil, done) }
		return awaitOwnBlocks(s.appender.node, s.chain, request, ids, propose)
	})
}

func (s *Sequencer) proposeErasure(
	request *operation,
	ids []block.ID,
	keySecret *block.Salt,
	done func(int, error),
) error {
	items, costBytes, err := s.createErasureItems(ids, keySecret)
	if errors.Is(err, errKeySecretRequired) {
		return s.withKeySecret(request, func(secret *block.Salt) error {
			return s.proposeErasure(request, ids, secret, done)
		})
	}
	if err != nil {
		return s.handleReadError(err, request, func() error { return s.proposeErasure(request, ids, keySecret, done) })
	}
	roomBytes := s.graph.GetQuotaRoom().ErasureBytes
	if costBytes > roomBytes {
		request.fail(fmt.Errorf("%w: the erasure's blocks take %d bytes of it, and one request may now take %d; "+
			"erase fewer records, or wait for its refill", ErrQuotaExhausted, costBytes, roomBytes))
		return nil
	}
	if !s.appender.reservations.reserve(request, costBytes, roomBytes) {
		return nil
	}
	finish := func(outcomes []ownchain.Outcome) error {
		erasedCount := 0
		for _, outcome := range outcomes {
			erasedCount += outcome.ErasedCount
			if outcome.Err != nil {
				request.fail(fmt.Errorf("%w: %w", ErrInvalid, outcome.Err))
			}
		}
		if request.finish() {
			done(erasedCount, nil)
		}
		return nil
	}
	if len(items) == 0 {
		return finish(nil)
	}
	s.proposer.propose(request, ownchain.Proposal{Items: items}, finish)
	return nil
}

func (s *Sequencer) createErasureItems(
	ids []block.ID,
	keySecret *block.Salt,
) (items [][]byte, costBytes int64, _ error) {
	var tags []block.Tag
	var sequences, lostSequences []uint64
	for _, id := range ids {
		if err := s.checkOwnBlock(id); err != nil {
			return nil, 0, err
		}
		item, state, err := s.chain.ReadItem(id.Sequence)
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
		secrets, err := s.listLostErasureSecrets(keySecret)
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
		if !s.confirmer.IsBarred() {
			item.Kind = ownchain.ItemEmpty
			item.Header = block.Header{Empty: true, Tags: tags[start:end]}
			costBytes += quota.EstimateBlockCost(0, end-start)
		}
		items = append(items, item.Encode())
	}
	return items, costBytes, nil
}

// needsNoSignature reports whether proposal is the erasure of a barred member, or concerns no block.
func needsNoSignature(proposal *ownchain.Proposal) bool {
	item, err := ownchain.DecodeItem(proposal.Items[0])
	return err == nil &&
		(item.Kind == ownchain.ItemErasure && item.TagSequence == 0 || item.Kind == ownchain.ItemDisclosure ||
			item.Kind == ownchain.ItemArchive)
}
