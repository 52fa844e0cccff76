package recovery

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// adoptionStepBlocks bounds the blocks of one proposal or one step of a scan.
const adoptionStepBlocks = 4096

// adopter commits the own blocks that the graph holds and a rolled-back log
// lacks, and repeats the erasures that they record. Only a leader uses it.
type adopter struct {
	*Options
	// onDone follows the commit of a step.
	onDone     func() error
	onConflict func(reason string)

	// cancelProposal is set while adopted blocks or their erasures are being committed.
	cancelProposal func()
	scan           *erasureScan
	// isAwaitingKey is set from the first attempt at a scan until the signing key has worked.
	isAwaitingKey bool
}

func (a *adopter) isProposing() bool { return a.cancelProposal != nil }

// adoptBlocks commits the next own blocks up to lastSequence.
func (a *adopter) adoptBlocks(lastSequence uint64) {
	var items [][]byte
	previous := a.Chain.Head()
	for previous.Sequence < lastSequence && len(items) < adoptionStepBlocks {
		headers, err := a.readStoredHeaders(previous.Sequence + 1)
		if err != nil {
			a.Logger.Warn("an own block cannot be read from the graph yet", "sequence", previous.Sequence+1, "error", err)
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
		a.Logger.Warn("the log adopts own blocks from the graph; their records are lost",
			"first_sequence", a.Chain.Head().Sequence+1, "block_count", len(items))
		a.proposeItems(items, a.onDone)
	}
}

// isRetired reports whether the own chain has replaced key by the stored block last.
func (a *adopter) isRetired(key block.PublicKey, last block.ID) bool {
	history, err := a.Store.Committed().WithArchiveBudget().ReadKeyHistory(last)
	if err == nil {
		_, err = history.Add(key)
	}
	return errors.Is(err, block.ErrRetiredKey)
}

// readStoredHeaders returns the own blocks from sequence to the end of its stored range.
func (a *adopter) readStoredHeaders(sequence uint64) ([]block.Header, error) {
	stored, err := a.Store.Committed().WithArchiveBudget().ReadRangeAt(a.Self.Member, sequence)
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
	onCommitted := func() error {
		a.cancelProposal = nil
		return next()
	}
	a.cancelProposal = a.Host.Propose(items, onCommitted, func() { a.cancelProposal, a.scan = nil, nil })
}

func (a *adopter) abandon() {
	if a.cancelProposal != nil {
		a.cancelProposal()
	}
	a.cancelProposal, a.scan, a.isAwaitingKey = nil, nil, false
}
