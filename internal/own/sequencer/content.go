package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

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

// needsNoSignature reports whether proposal is the erasure of a barred member, or concerns no block.
func needsNoSignature(proposal *ownchain.Proposal) bool {
	item, err := ownchain.DecodeItem(proposal.Items[0])
	return err == nil &&
		(item.Kind == ownchain.ItemErasure && item.TagSequence == 0 || item.Kind == ownchain.ItemDisclosure ||
			item.Kind == ownchain.ItemArchive)
}
