package sequencer

import (
	"crypto"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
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
	// publishes again and adds no tips. After transferTicks it yields.
	republishTicks = 7
	transferTicks  = 4 * republishTicks

	tipsPerPublication = 2
	// tipQueryDelay lets the siblings receive and sync a tip, so that one question confirms it.
	tipQueryDelay = 40 * time.Millisecond
)

// publication hands the leader's committed blocks to the graph as signed ranges.
type publication struct {
	trigger   *eventloop.Trigger
	isSigning bool
	// publishedSequence is the last block that this leader has handed over.
	publishedSequence uint64
	// storeSequence is the store's own head at the last tick. It has been behind
	// the chain without moving for stalledTicks.
	storeSequence uint64
	stalledTicks  int

	// tips are durable on two nodes. They go into the first block after a publication.
	tips            []block.ID
	areTipsDue      bool
	isSelectingTips bool
	// lastActivity is the time of the last block with a record or the last attempt to witness.
	lastActivity time.Time
}

type unsignedRange struct {
	block.Range
	lastID block.ID
	signer crypto.Signer
}

func (s *Sequencer) getStoreSequence() uint64 {
	return s.options.Store.Committed().Head(s.options.Self.Member).Sequence
}

func (s *Sequencer) mayPublish() bool { return s.isLeader() && s.maySign() }

func (s *Sequencer) resetPublication() {
	state := &s.publication
	state.publishedSequence, state.stalledTicks, state.tips, state.areTipsDue = 0, 0, nil, true
}

func (s *Sequencer) schedulePublication() {
	if s.mayPublish() && s.chain.Head().Sequence > max(s.publication.publishedSequence, s.publication.storeSequence) {
		s.publication.trigger.Fire()
	}
}

func (s *Sequencer) publishBlocks() {
	state := &s.publication
	if state.isSigning || !s.mayPublish() {
		return
	}
	storeSequence := s.checkOwnBlocks().Sequence
	published := max(state.publishedSequence, storeSequence)
	last := min(s.chain.Head().Sequence, published+maxJobBlocks, storeSequence+maxUngatedBlocks)
	ranges := s.collectRanges(published+1, last)
	if len(ranges) == 0 || !s.mayPublish() {
		return
	}
	state.isSigning, state.publishedSequence = true, ranges[len(ranges)-1].Last()
	isBacklogged := state.publishedSequence < s.chain.Head().Sequence
	s.offload(func() error {
		for i := range ranges {
			var err error
			if ranges[i].Signature, err = block.SignBlock(ranges[i].signer, s.options.NetworkID, ranges[i].lastID); err != nil {
				s.logger.Error("a range cannot be signed", "last_sequence", ranges[i].Last(), "error", err)
				break
			}
			s.options.Graph.Publish(ranges[i].Range)
		}
		return nil
	}, func() {
		state.isSigning, state.areTipsDue = false, true
		if s.counters.PublishedRanges += uint64(len(ranges)); isBacklogged {
			s.publishBlocks()
		}
		s.schedulePublication()
	})
}

// collectRanges reads the committed blocks from first to last, or as many as fit one job.
func (s *Sequencer) collectRanges(first, last uint64) (ranges []unsignedRange) {
	maxBlocks := s.options.Graph.Roster().Settings().MaxBlocksPerSignature
	var body []byte
	for sequence, byteCount := first, 0; sequence <= last && byteCount < maxJobBytes && len(ranges) < maxJobRanges; sequence++ {
		var err error
		if body, err = s.chain.AppendBody(body[:0], sequence); s.isDamaged(err, nil) {
			break
		}
		byteCount += len(body)
		if count := len(
			ranges,
		); count == 0 || ranges[count-1].Count == maxBlocks ||
			len(ranges[count-1].Bodies)+len(body) > block.MaxRangeBytes {
			previous := must(s.chain.GetID(sequence - 1))
			ranges = append(
				ranges,
				unsignedRange{Range: block.Range{Creator: previous.Creator, First: sequence, PreviousHash: previous.Hash}},
			)
		}
		current := &ranges[len(ranges)-1]
		current.Count, current.Bodies = current.Count+1, append(current.Bodies, body...)
	}
	for i := range ranges {
		var err error
		if ranges[i].signer, err = s.getSigner(ranges[i].Last()); err != nil {
			s.logger.Error("a range cannot be signed", "last_sequence", ranges[i].Last(), "error", err)
			return ranges[:i]
		}
		ranges[i].lastID = must(s.chain.GetID(ranges[i].Last()))
	}
	return ranges
}

func (s *Sequencer) tickPublication() {
	state, storeSequence := &s.publication, s.getStoreSequence()
	if storeSequence != state.storeSequence || storeSequence >= s.chain.Head().Sequence || !s.mayPublish() {
		state.storeSequence, state.stalledTicks = storeSequence, 0
	} else if state.stalledTicks++; state.stalledTicks%transferTicks == 0 {
		s.transferLeadership(s.consensus.commit, "its own blocks do not pass its gate")
	} else if state.stalledTicks%republishTicks == 0 {
		state.publishedSequence = 0
	}
	s.schedulePublication()
	s.witnessRecords()
}

func (s *Sequencer) mayAddTips() bool {
	return s.mayPublish() && s.publication.stalledTicks < republishTicks
}

// takeTips removes the held tips and returns pointers to at most limit of them.
func (s *Sequencer) takeTips(limit int) (pointers []block.Pointer) {
	for _, id := range s.publication.tips {
		if len(pointers) < limit && !s.options.Graph.IsBarred(id.Creator) {
			pointers = append(pointers, block.Pointer{ID: id, Kind: block.PointerTip})
		}
	}
	s.publication.tips = nil
	return pointers
}

// addTips moves the confirmed tips into header and confirms the next ones, so that no append waits for them.
func (s *Sequencer) addTips(header *block.Header) {
	state := &s.publication
	if !state.areTipsDue || !s.mayAddTips() {
		return
	}
	header.Pointers = append(header.Pointers, s.takeTips(block.MaxPointers-len(header.Pointers))...)
	state.areTipsDue, state.lastActivity = false, s.options.Loop.Now()
	s.selectTips(tipsPerPublication, false, func() {})
}

// selectTips adds to the held tips those that prove durable on two nodes, and then calls done.
func (s *Sequencer) selectTips(limit int, recordsOnly bool, done func()) {
	state := &s.publication
	if state.isSelectingTips {
		return
	}
	candidates := s.options.Graph.SelectTips(limit, recordsOnly)
	if len(candidates) == 0 {
		done()
		return
	}
	state.isSelectingTips = true
	s.options.Loop.PostAfter(tipQueryDelay, s.bind(func() {
		s.confirmPointers(messageTipQuery, candidates, func(errs []error) {
			for i, id := range candidates {
				if errs[i] == nil {
					state.tips = append(
						slices.DeleteFunc(state.tips, func(held block.ID) bool { return held.Creator == id.Creator }),
						id,
					)
				}
			}
			state.isSelectingTips = false
			done()
		})
	}))
}

// witnessRecords appends an empty block if an idle chain has not yet pointed to
// other members' records. Empty blocks are not witnessed, so a quiet network stays quiet.
func (s *Sequencer) witnessRecords() {
	state, now := &s.publication, s.options.Loop.Now()
	if s.options.WitnessInterval < 0 || now.Sub(state.lastActivity) < s.options.WitnessInterval || !s.mayAddTips() {
		return
	}
	state.lastActivity = now
	s.selectTips(block.MaxPointers-len(state.tips), true, func() {
		if pointers := s.takeTips(block.MaxPointers); len(pointers) > 0 && s.mayAddTips() {
			item := ownchain.Item{Kind: ownchain.ItemEmpty, Header: block.Header{Empty: true, Pointers: pointers}}
			ignoreResult := func(error) {}
			s.proposeItems(s.newInternalOperation(ignoreResult), [][]byte{item.Encode()}, ignoreResult)
		}
	})
}
