package sequencer

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// adoptionStepBlocks bounds the blocks of one proposal or one step of a scan.
const adoptionStepBlocks = 4096

// adoptBlocks commits the next own blocks that the graph holds and the log lacks.
func (s *Sequencer) adoptBlocks(lastSequence uint64) {
	var items [][]byte
	for previous := s.chain.Head(); previous.Sequence < lastSequence && len(items) < adoptionStepBlocks; {
		stored, err := s.options.Store.Committed().ReadRangeAt(previous.Creator, previous.Sequence+1)
		var headers []block.Header
		if err == nil {
			headers, err = stored.Headers()
		}
		if err != nil {
			s.logger.Warn("an own block cannot be read from the graph yet", "sequence", previous.Sequence+1, "error", err)
			break
		}
		for _, header := range headers[previous.Sequence+1-stored.First:] {
			if header.PreviousHash != previous.Hash {
				s.raiseAlarm(
					fmt.Sprintf("own block %d in the graph does not follow the committed block %s", header.Sequence, previous),
				)
				return
			}
			items = append(items, (&ownchain.Item{Kind: ownchain.ItemAdopted, Header: header}).Encode())
			previous = header.ID()
		}
	}
	if len(items) > 0 {
		s.logger.Warn(
			"the log adopts own blocks from the graph; their records are lost",
			"first_sequence",
			s.chain.Head().Sequence+1,
			"block_count",
			len(items),
		)
		s.proposeRecovery(items, s.confirmChain)
	}
}

// proposeRecovery commits items although the chain is unconfirmed, and then calls next.
func (s *Sequencer) proposeRecovery(items [][]byte, next func()) {
	state := &s.confirmation
	internal := s.newInternalOperation(func(error) { state.adoption, state.scan = nil, nil })
	state.adoption = internal
	pending := s.propose(internal, ownchain.Proposal{Items: items}, func([]ownchain.Outcome) {
		if internal.finish() {
			state.adoption = nil
			next()
		}
	})
	pending.isRecovery = true
}

// abandonAdoption leaves the rest of an adoption to the next leader, which starts from what is committed.
func (s *Sequencer) abandonAdoption() {
	if s.confirmation.adoption != nil {
		s.confirmation.adoption.finish()
	}
	s.confirmation.adoption, s.confirmation.scan = nil, nil
}

// erasureScan finds the records that adopted blocks have erased. A tag can only
// be recognized from the record's metadata salt, so every record is tried.
type erasureScan struct {
	// tagSequences has the block of each tag that is not yet matched.
	tagSequences map[block.Tag]uint64
	// The scan first collects tags from tagCursor and then tries records from recordCursor.
	tagCursor, recordCursor, lastSequence uint64
}

func (s *Sequencer) startErasureScan() {
	if s.confirmation.scan == nil {
		s.confirmation.scan = &erasureScan{
			tagSequences: map[block.Tag]uint64{},
			tagCursor:    s.chain.UnresolvedSequence(),
			recordCursor: 1,
			lastSequence: s.chain.Head().Sequence,
		}
		s.continueErasureScan(s.confirmation.scan)
	}
}

func (s *Sequencer) continueErasureScan(scan *erasureScan) {
	if s.confirmation.scan != scan {
		return
	}
	if scan.lastSequence != s.chain.Head().Sequence {
		s.confirmation.scan = nil
		return
	}
	next := func() { s.continueErasureScan(scan) }
	items, err := s.stepErasureScan(scan)
	var delay time.Duration
	if s.isDamaged(err, nil) {
		delay = tickInterval
	} else if scan.tagCursor > scan.lastSequence && (scan.recordCursor > scan.lastSequence || len(scan.tagSequences) == 0) {
		items, s.confirmation.scan = append(items, (&ownchain.Item{Kind: ownchain.ItemLastErasure}).Encode()), nil
		next = s.confirmChain
	}
	if len(items) > 0 {
		s.proposeRecovery(items, next)
	} else {
		s.options.Loop.PostAfter(delay, s.bind(next))
	}
}

func (s *Sequencer) stepErasureScan(scan *erasureScan) (items [][]byte, _ error) {
	for range adoptionStepBlocks {
		cursor := &scan.tagCursor
		if scan.tagCursor > scan.lastSequence {
			cursor = &scan.recordCursor
		}
		if *cursor > scan.lastSequence {
			break
		}
		item, state, err := s.chain.ReadItem(*cursor)
		if err != nil {
			return items, err
		}
		if cursor == &scan.tagCursor && item.Kind == ownchain.ItemAdopted && state == ContentEmpty {
			for _, tag := range item.Header.Tags {
				scan.tagSequences[tag] = *cursor
			}
		} else if cursor == &scan.recordCursor && state == ContentAvailable {
			tag := block.ErasureTag(item.Metadata.Salt, *cursor)
			if tagSequence, isErased := scan.tagSequences[tag]; isErased {
				delete(scan.tagSequences, tag)
				items = append(
					items,
					(&ownchain.Item{Kind: ownchain.ItemErasure, ErasedSequences: []uint64{*cursor}, TagSequence: tagSequence}).Encode(),
				)
			}
		}
		*cursor++
	}
	return items, nil
}
