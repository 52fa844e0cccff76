package sequencer

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// adoptionStepBlocks bounds the blocks of one proposal or one step of a scan.
const adoptionStepBlocks = 4096

// adopter commits the own blocks that the graph holds and a rolled-back log
// lacks, and repeats the erasures that they record. Only a leader uses it.
type adopter struct {
	member     block.MemberID
	executor   *cluster.Executor
	chain      *ownchain.Chain
	store      *blockstore.Store
	keyring    Keyring
	operations *operationTable
	logger     *slog.Logger
	proposer   *proposer
	repairer   *repairer
	// onDone follows the commit of a step.
	onDone     func() error
	onConflict func(reason string)

	// proposal is set while adopted blocks or their erasures are being committed.
	proposal *operation
	scan     *erasureScan
	// isAwaitingKey is set from the first attempt at a scan until the signing key has worked.
	isAwaitingKey bool
}

func (a *adopter) isProposing() bool { return a.proposal != nil }

// adoptBlocks commits the next own blocks up to lastSequence.
func (a *adopter) adoptBlocks(lastSequence uint64) {
	var items [][]byte
	previous := a.chain.Head()
	for previous.Sequence < lastSequence && len(items) < adoptionStepBlocks {
		headers, err := a.readStoredHeaders(previous.Sequence + 1)
		if err != nil {
			a.logger.Warn("an own block cannot be read from the graph yet", "sequence", previous.Sequence+1, "error", err)
			break
		}
		for _, header := range headers {
			if header.PreviousHash != previous.Hash {
				const format = "own block %d in the graph does not follow the committed block %s"
				a.onConflict(fmt.Sprintf(format, header.Sequence, previous))
				return
			}
			// An earlier release stored such a block, and adopting it would put the key back into use.
			if header.Credential != nil && a.isRetired(header.Credential.Key, previous) {
				const format = "own block %d in the graph is signed by the retired key %s"
				a.onConflict(fmt.Sprintf(format, header.Sequence, header.Credential.Key))
				return
			}
			items = append(items, (&ownchain.Item{Kind: ownchain.ItemAdopted, Header: header}).Encode())
			previous = header.ID()
		}
	}
	if len(items) > 0 {
		a.logger.Warn("the log adopts own blocks from the graph; their records are lost",
			"first_sequence", a.chain.Head().Sequence+1, "block_count", len(items))
		a.proposeItems(items, a.onDone)
	}
}

// isRetired reports whether the own chain has replaced key by the stored block last.
func (a *adopter) isRetired(key block.PublicKey, last block.ID) bool {
	history, err := a.store.Committed().WithArchiveBudget().ReadKeyHistory(last)
	if err == nil {
		_, err = history.Add(key)
	}
	return errors.Is(err, block.ErrRetiredKey)
}

// readStoredHeaders returns the own blocks from sequence to the end of its stored range.
func (a *adopter) readStoredHeaders(sequence uint64) ([]block.Header, error) {
	stored, err := a.store.Committed().WithArchiveBudget().ReadRangeAt(a.member, sequence)
	if err != nil {
		return nil, err
	}
	headers, err := stored.Headers()
	if err != nil {
		return nil, err
	}
	return headers[sequence-stored.First:], nil
}

// proposeItems commits items although the chain is unconfirmed, and then calls next.
func (a *adopter) proposeItems(items [][]byte, next func() error) {
	internal := a.operations.add(0, func(error) { a.proposal, a.scan = nil, nil })
	a.proposal = internal
	pending := a.proposer.propose(internal, ownchain.Proposal{Items: items}, func([]ownchain.Outcome) error {
		if !internal.finish() {
			return nil
		}
		a.proposal = nil
		return next()
	})
	pending.isAdoption = true
}

// abandon leaves the rest of an adoption to the next leader, which starts from what is committed.
func (a *adopter) abandon() {
	if a.proposal != nil {
		a.proposal.finish()
	}
	a.proposal, a.scan, a.isAwaitingKey = nil, nil, false
}

// erasureScan finds the records that adopted blocks have erased. A tag can only
// be recognized from the record's metadata salt, so every record is tried.
type erasureScan struct {
	// tagSequences has the block of each tag that is not yet matched.
	tagSequences map[block.Tag]uint64
	// The scan first collects tags from tagCursor and then tries records from recordCursor.
	tagCursor, recordCursor, lastSequence uint64
	// secrets are those of the erasures of lost records. They include that of findFirstSalt once hasFirstSalt is set.
	secrets      []*block.Salt
	hasFirstSalt bool
}

// takeErasure returns the item that repeats the erasure of an available record, or nil if no tag names it.
func (s *erasureScan) takeErasure(record *ownchain.Item, sequence uint64) *ownchain.Item {
	erasure := &ownchain.Item{Kind: ownchain.ItemErasure, ErasedSequences: []uint64{sequence}}
	tag, unmatchedCount := block.ErasureTag(record.Metadata.Salt, sequence), len(s.tagSequences)
	erasure.TagSequence = s.tagSequences[tag]
	delete(s.tagSequences, tag)
	// The other tags prove nothing to a verifier, so they leave TagSequence 0.
	for _, secret := range s.secrets {
		delete(s.tagSequences, computeLostErasureTag(secret, sequence))
	}
	if len(s.tagSequences) == unmatchedCount {
		return nil
	}
	return erasure
}

func (s *erasureScan) isComplete() bool {
	return s.tagCursor > s.lastSequence && (s.recordCursor > s.lastSequence || len(s.tagSequences) == 0)
}

// startErasureScan waits for the current signing key unless isBarred: a barred member may have disabled that for good.
func (a *adopter) startErasureScan(isBarred bool) {
	if a.scan != nil {
		return
	}
	scan := &erasureScan{
		tagSequences: map[block.Tag]uint64{},
		tagCursor:    a.chain.UnresolvedSequence(),
		recordCursor: 1,
		lastSequence: a.chain.Head().Sequence,
	}
	a.scan, a.isAwaitingKey = scan, true
	a.deriveKeySecrets(func(secrets []*block.Salt, err error) error {
		if err != nil && !isBarred && a.scan == scan {
			a.logger.Warn("the erasures of adopted blocks cannot be repeated yet", "error", err)
			a.scan = nil
		} else if a.scan == scan {
			a.isAwaitingKey = false
		}
		scan.secrets = secrets
		return a.continueErasureScan(scan)
	})
}

func (a *adopter) continueErasureScan(scan *erasureScan) error {
	if a.scan != scan {
		return nil
	}
	if scan.lastSequence != a.chain.Head().Sequence {
		a.scan = nil
		return nil
	}
	next := func() error { return a.continueErasureScan(scan) }
	var delay time.Duration
	items, err := a.stepErasureScan(scan)
	if err != nil {
		if err := a.repairer.repairDamage(err); err != nil {
			return err
		}
		delay = cluster.TickInterval
	} else if scan.isComplete() {
		items = append(items, (&ownchain.Item{Kind: ownchain.ItemLastErasure}).Encode())
		a.scan = nil
		next = a.onDone
	}
	if len(items) > 0 {
		a.proposeItems(items, next)
	} else {
		a.executor.Schedule(delay, next)
	}
	return nil
}

func (a *adopter) stepErasureScan(scan *erasureScan) (items [][]byte, err error) {
	if !scan.hasFirstSalt {
		switch firstSalt, err := findFirstSalt(a.chain); {
		case errors.Is(err, ownchain.ErrSearchIncomplete):
			return nil, nil
		case err != nil:
			return nil, err
		case firstSalt != nil:
			scan.secrets = append(scan.secrets, firstSalt)
		}
		scan.hasFirstSalt = true
	}
	for range adoptionStepBlocks {
		cursor := &scan.tagCursor
		if scan.tagCursor > scan.lastSequence {
			cursor = &scan.recordCursor
		}
		if *cursor > scan.lastSequence {
			break
		}
		item, state, err := a.chain.ReadItem(*cursor)
		if err != nil {
			return items, err
		}
		if cursor == &scan.tagCursor && item.Kind == ownchain.ItemAdopted && state == ContentEmpty {
			for _, tag := range item.Header.Tags {
				scan.tagSequences[tag] = *cursor
			}
		} else if cursor == &scan.recordCursor && state == ContentAvailable {
			if erasure := scan.takeErasure(&item, *cursor); erasure != nil {
				items = append(items, erasure.Encode())
			}
		}
		*cursor++
	}
	return items, nil
}
