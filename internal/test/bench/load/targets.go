package load

import (
	"math/rand/v2"
	"sort"
	"strconv"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// maxTargetProbes bounds the search for a candidate that is not yet erased.
const maxTargetProbes = 4096

// target is a block that an operation is about. The zero value is no block, and
// a zero Hash means that only the position is known.
type target block.ID

func (t target) hasHash() bool { return t.Hash != block.Hash{} }

// String returns the block's ID, or its position in the form that GetBlock accepts.
func (t target) String() string {
	if t.hasHash() {
		return block.ID(t).String()
	}
	return t.Creator.String() + ":" + strconv.FormatUint(t.Sequence, 10)
}

// targetLog holds the heads that local nodes exposed during the run. The frontier
// stream names no other blocks, so a head stands for the blocks that came with it.
type targetLog struct {
	isEligible []bool
	maxAge     time.Duration
	entries    []targetEntry
	blockCount uint64
}

type targetEntry struct {
	head      block.ID
	exposedAt time.Duration
	// firstIndex is the number of blocks that earlier entries stand for.
	firstIndex uint64
}

func newTargetLog(w *workload.Workload, stream *workload.Stream, organization int) *targetLog {
	needsLog := stream.Operation == workload.ReadBlock || stream.Operation == workload.Scan || stream.ReferenceFraction > 0
	if !needsLog || !stream.Organizations.Contains(organization) {
		return nil
	}
	log := &targetLog{isEligible: make([]bool, w.OrganizationCount), maxAge: stream.TargetAge.Max.Duration()}
	for _, creator := range stream.TargetCreators {
		log.isEligible[creator] = creator != organization || stream.Operation != workload.Append
	}
	return log
}

// HandleHead makes a head that a local node exposed, and its ancestors, available as targets.
func (g *Generator) HandleHead(creator int, head block.ID, at time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := max(g.exposedHeads[creator], g.trial.Sampling.GetHistoryHead(creator))
	g.exposedHeads[creator] = max(g.exposedHeads[creator], head.Sequence)
	g.recordExposure(creator, head.Sequence, at)
	for _, log := range g.targetLogs {
		if log == nil || !log.isEligible[creator] || head.Sequence <= previous {
			continue
		}
		for len(log.entries) > 0 && at-log.entries[0].exposedAt > log.maxAge {
			log.entries = log.entries[1:]
		}
		log.entries = append(log.entries, targetEntry{head, at, log.blockCount})
		log.blockCount += head.Sequence - previous
	}
}

// candidates is a list of blocks that is never materialized.
type candidates struct {
	count uint64
	get   func(index uint64) target
}

func (c candidates) concat(other candidates) candidates {
	return candidates{c.count + other.count, func(index uint64) target {
		if index < c.count {
			return c.get(index)
		}
		return other.get(index - c.count)
	}}
}

// selectTarget draws the operation's target. For an erase, it reserves the target.
func (g *Generator) selectTarget(streamIndex int, request workload.Request) (target, bool) {
	stream := &g.trial.Workload.Streams[streamIndex]
	if stream.Operation == workload.Append && !request.HasReference {
		return target{}, false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.trial.Clock.Now()
	oldest, newest := now-stream.TargetAge.Max.Duration(), now-stream.TargetAge.Min.Duration()
	var all candidates
	log := g.targetLogs[streamIndex]
	if log != nil {
		history := g.listHistory(func(creator int) bool { return log.isEligible[creator] }, oldest, newest)
		all = log.listBlocks(oldest, newest).concat(history)
	} else if stream.TargetCreators.Contains(g.options.Organization) {
		history := g.listHistory(func(creator int) bool { return creator == g.options.Organization }, oldest, newest)
		all = g.listReceipts(oldest, newest).concat(history)
	}
	random := rand.New(rand.NewPCG(request.TargetSeed, 0))
	for range min(4*all.count, maxTargetProbes) {
		candidate := all.get(random.Uint64N(all.count))
		if log != nil || g.acceptOwnTarget(candidate, stream.Operation) {
			return candidate, true
		}
	}
	if stream.Operation == workload.Append {
		g.record.Counts.DroppedReferences++
	} else {
		g.record.Counts.SkippedOperations++
	}
	return target{}, false
}

// acceptOwnTarget accepts only blocks of this machine's share, because it alone
// knows their payloads and whether they are erased.
func (g *Generator) acceptOwnTarget(candidate target, operation workload.Operation) bool {
	if candidate.Sequence > g.exposedHeads[g.options.Organization] ||
		!candidate.hasHash() && !g.isInShare(candidate.Sequence) {
		return false
	}
	if operation != workload.Erase {
		return true
	}
	r := g.receiptsBySequence[candidate.Sequence]
	if g.erasures[candidate.Sequence] != nil || r != nil && (r.isOpen || g.isCommitAwaited(r)) {
		return false
	}
	g.erasures[candidate.Sequence] = &erasure{}
	return true
}

func (l *targetLog) listBlocks(oldest, newest time.Duration) candidates {
	countBlocksBefore := func(at time.Duration) uint64 {
		if i := sort.Search(len(l.entries), func(i int) bool { return l.entries[i].exposedAt >= at }); i < len(l.entries) {
			return l.entries[i].firstIndex
		}
		return l.blockCount
	}
	first := countBlocksBefore(oldest)
	return candidates{countBlocksBefore(newest+1) - first, func(index uint64) target {
		next := sort.Search(len(l.entries), func(i int) bool { return l.entries[i].firstIndex > first+index })
		return target(l.entries[next-1].head)
	}}
}

func (g *Generator) listReceipts(oldest, newest time.Duration) candidates {
	first := sort.Search(len(g.receipts), func(i int) bool { return g.receipts[i].acknowledged >= oldest })
	end := sort.Search(len(g.receipts), func(i int) bool { return g.receipts[i].acknowledged > newest })
	return candidates{uint64(end - first), func(index uint64) target { return target(g.receipts[first+int(index)].id) }}
}

// listHistory returns the exposed history blocks created from oldest to newest,
// taking each creator's blocks as evenly spaced within a segment.
func (g *Generator) listHistory(isEligible func(creator int) bool, oldest, newest time.Duration) candidates {
	type run struct {
		creator       int
		first, ending uint64 // the first sequence, and the candidate count up to the run's end
	}
	var runs []run
	var total uint64
	end := time.Duration(0)
	for segment := len(g.trial.SegmentHeads) - 1; segment >= 0 && oldest < end; segment-- {
		span := g.trial.Workload.History[segment].Span.Duration()
		end -= span
		for creator, head := range g.trial.SegmentHeads[segment] {
			base := uint64(0)
			if segment > 0 {
				base = g.trial.SegmentHeads[segment-1][creator]
			}
			findSequence := func(at time.Duration) uint64 {
				return min(g.exposedHeads[creator], base+uint64(float64(head-base)*min(1, max(0, float64(at-end)/float64(span)))))
			}
			if before, last := findSequence(oldest), findSequence(newest); isEligible(creator) && last > before {
				total += last - before
				runs = append(runs, run{creator, before + 1, total})
			}
		}
	}
	return candidates{total, func(index uint64) target {
		i := sort.Search(len(runs), func(i int) bool { return runs[i].ending > index })
		if i > 0 {
			index -= runs[i-1].ending
		}
		return target{Creator: g.trial.MemberIDs[runs[i].creator], Sequence: runs[i].first + index}
	}}
}
