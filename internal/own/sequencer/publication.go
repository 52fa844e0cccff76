package sequencer

import (
	"cmp"
	"crypto"
	"log/slog"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	// One signing job covers at most this many blocks, bytes and ranges.
	maxJobBlocks = 4096
	maxJobBytes  = 512 << 10
	maxJobRanges = 1024
	// maxUngatedBlocks bounds what is published beyond the store's own head.
	maxUngatedBlocks = 4 * maxJobBlocks
	// After republishTicks without progress of the store's own head, the leader
	// publishes again, fetches the blocks' targets by hash and adds no tips. After transferTicks it
	// yields, unless it is catching up.
	republishTicks = 7
	transferTicks  = 4 * republishTicks
)

// signingGuard decides whether committed blocks may be signed.
type signingGuard interface {
	MaySign() bool
	// CheckOwnBlocks compares the block store with the chain, and returns the store's own head.
	CheckOwnBlocks() (block.ID, error)
}

// publisher hands the leader's committed blocks to the graph as signed ranges.
type publisher struct {
	networkID       block.Hash
	publishInterval time.Duration
	executor        *cluster.Executor
	node            clusterNode
	chain           *ownchain.Chain
	graph           Graph
	keys            *keySelector
	counters        *Counters
	logger          *slog.Logger
	getStoreHead    func() block.ID
	guard           signingGuard
	repairer        *repairer
	stages          *stagetrace.Recorder
	onPublished     func()

	trigger   *eventloop.Trigger
	phase     publicationPhase
	isSigning bool
	// hasWaitingBlocks means that a block was proposed or agreed since the last publication.
	hasWaitingBlocks bool
	// agreedSequence is the last block that may be signed.
	agreedSequence uint64
	// publishedSequence is the last block that this leader has handed over.
	publishedSequence uint64
	// storeSequence is the store's own head at the last tick. It has been behind
	// the chain without moving for stalledTicks.
	storeSequence uint64
	stalledTicks  int
}

type unsignedRange struct {
	block.Range
	lastID block.ID
	signer crypto.Signer
}

func (p *publisher) handleAgreement(sequence uint64) {
	p.agreedSequence = sequence
	p.schedule()
}

func (p *publisher) mayPublish() bool { return p.node.IsLeader() && p.guard.MaySign() }

// isProgressing reports whether this node publishes, and its blocks pass its own gate.
func (p *publisher) isProgressing() bool { return p.mayPublish() && p.stalledTicks < republishTicks }

func (p *publisher) reset() {
	p.publishedSequence = 0
	p.stalledTicks = 0
}

// planPublication returns when a block that is proposed or agreed now can be published.
func (p *publisher) planPublication() time.Time {
	if hold := p.graph.GetPublishHold(); !p.hasWaitingBlocks && hold > 0 && p.publishInterval == 0 {
		p.trigger.Postpone(p.executor.Now().Add(hold))
	}
	p.hasWaitingBlocks = true
	return p.trigger.GetEarliestRun()
}

func (p *publisher) schedule() {
	if p.mayPublish() && p.agreedSequence > max(p.publishedSequence, p.storeSequence) {
		p.trigger.SetInterval(cmp.Or(p.publishInterval, p.phase.getSpacing(p.graph.GetPublishInterval())))
		p.planPublication()
		p.stages.Begin(stagetrace.AppendPublication)
		p.trigger.Fire()
	} else if !p.isSigning {
		p.stages.Cancel(stagetrace.AppendPublication)
	}
}

func (p *publisher) publishBlocks() error {
	if p.isSigning || !p.mayPublish() {
		return nil
	}
	storeHead, err := p.guard.CheckOwnBlocks()
	if err != nil {
		return err
	}
	published := max(p.publishedSequence, storeHead.Sequence)
	last := min(p.agreedSequence, published+maxJobBlocks, storeHead.Sequence+maxUngatedBlocks)
	ranges, err := p.collectRanges(published+1, last)
	if err != nil || len(ranges) == 0 || !p.mayPublish() {
		return err
	}
	p.isSigning, p.hasWaitingBlocks = true, false
	p.phase.recordPublication(p.graph.GetPublishInterval(), p.executor.Now())
	p.publishedSequence = ranges[len(ranges)-1].Last()
	isBacklogged := p.publishedSequence < p.agreedSequence
	isStuck := published == storeHead.Sequence && p.stalledTicks >= republishTicks
	p.executor.Offload(func() error {
		if signed := p.signRanges(ranges); isStuck {
			p.graph.FetchTargets(signed)
		}
		return nil
	}, func() error {
		p.isSigning = false
		p.stages.End(stagetrace.AppendPublication)
		p.counters.PublishedRanges += uint64(len(ranges))
		p.onPublished()
		if isBacklogged {
			if err := p.publishBlocks(); err != nil {
				return err
			}
		}
		p.schedule()
		return nil
	})
	return nil
}

// signRanges runs off the loop. After a failure, tick publishes the rest again.
func (p *publisher) signRanges(ranges []unsignedRange) (signed []block.Range) {
	for _, unsigned := range ranges {
		signature, err := block.SignBlock(unsigned.signer, p.networkID, unsigned.lastID)
		if err != nil {
			p.logger.Error("a range cannot be signed", "last_sequence", unsigned.Last(), "error", err)
			break
		}
		unsigned.Signature = signature
		p.graph.Publish(unsigned.Range)
		signed = append(signed, unsigned.Range)
	}
	return signed
}

// collectRanges returns the committed blocks from first to last, or as many as one job can sign.
func (p *publisher) collectRanges(first, last uint64) ([]unsignedRange, error) {
	ranges, err := p.readRanges(first, last)
	if err != nil {
		return nil, err
	}
	for i := range ranges {
		unsigned := &ranges[i]
		unsigned.lastID, err = p.chain.GetID(unsigned.Last())
		if err != nil {
			return nil, err
		}
		unsigned.signer, err = p.keys.getSigner(unsigned.Last())
		if err != nil {
			p.logger.Error("a range cannot be signed", "last_sequence", unsigned.Last(), "error", err)
			return ranges[:i], nil
		}
	}
	return ranges, nil
}

func (p *publisher) readRanges(first, last uint64) (ranges []unsignedRange, err error) {
	maxBlocks := p.graph.Roster().Settings().MaxBlocksPerSignature
	var current *unsignedRange
	var body []byte
	byteCount := 0
	for sequence := first; sequence <= last && byteCount < maxJobBytes && len(ranges) < maxJobRanges; sequence++ {
		body, err = p.chain.AppendBody(body[:0], sequence)
		if err != nil {
			return ranges, p.repairer.repairDamage(err)
		}
		byteCount += len(body)
		// Only a later rotation in the same range can sign a rotation to a destroyed key.
		if current == nil || current.Count == maxBlocks || len(current.Bodies)+len(body) > block.MaxRangeBytes ||
			p.keys.isRotationToMissingKey(sequence) {
			previous, err := p.chain.GetID(sequence - 1)
			if err != nil {
				return nil, err
			}
			empty := block.Range{Creator: previous.Creator, First: sequence, PreviousHash: previous.Hash}
			ranges = append(ranges, unsignedRange{Range: empty})
			current = &ranges[len(ranges)-1]
		}
		current.Count++
		current.Bodies = append(current.Bodies, body...)
	}
	return ranges, nil
}

// isPublishingDuringCatchUp reports that the targets of the own blocks are on their way to this node, and that it can
// hand every new block to the nodes that have them meanwhile.
func (p *publisher) isPublishingDuringCatchUp() bool {
	return p.graph.IsCatchingUp() && p.chain.Head().Sequence <= p.storeSequence+maxUngatedBlocks &&
		!p.isRotationUnpublished()
}

func (p *publisher) tick() {
	storeSequence := p.getStoreHead().Sequence
	isStalled := storeSequence == p.storeSequence && storeSequence < p.agreedSequence && p.mayPublish()
	p.storeSequence = storeSequence
	p.stalledTicks++
	switch {
	case !isStalled:
		p.stalledTicks = 0
	case p.stalledTicks%transferTicks == 0 && !p.isPublishingDuringCatchUp():
		p.node.YieldLeadership("its own blocks do not pass its gate")
	case p.stalledTicks%republishTicks == 0:
		p.publishedSequence = 0
	}
	p.schedule()
}
