package decisions

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// The peak load: 300 members that each publish 15 blocks every 100 ms.
const (
	peakMemberCount = 300
	blocksPerRange  = 15
	tickInterval    = 10 * time.Millisecond
	rangesPerTick   = 30
	peakDuration    = 30 * time.Second
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// generatePeak returns the groups that a node stores in peakDuration. It builds them without a
// testnetwork.Chain, whose history the garbage collector would scan during the measurement.
func (w *world) generatePeak(hasTags bool) (groups [][]*block.HashedRange) {
	heads := make([]block.ID, peakMemberCount)
	for index := 0; len(groups) < int(peakDuration/tickInterval) || index%rangesPerTick != 0; index++ {
		member := 1 + index%(peakMemberCount-1)
		var next *block.HashedRange
		if head := heads[member]; head.Sequence == 0 {
			next = w.chains[member].Extend(blocksPerRange)
		} else {
			unsigned := block.Range{
				Creator:      head.Creator,
				First:        head.Sequence + 1,
				Count:        blocksPerRange,
				PreviousHash: head.Hash,
			}
			for range blocksPerRange {
				var header block.Header
				if hasTags {
					header.Tags = drawDecoyTag()
				}
				unsigned.Bodies = header.AppendBody(unsigned.Bodies)
			}
			next = testnetwork.Must(block.HashRange(unsigned))
		}
		if index%rangesPerTick == 0 {
			groups = append(groups, nil)
		}
		heads[member], groups[len(groups)-1] = next.LastID(), append(groups[len(groups)-1], next)
	}
	return groups
}

// BenchmarkPeak stores 45,000 blocks/s in real time, and reports the cores that the store, the index and
// the tracker use together. The differences between its cases are the costs of tags and of matching.
func BenchmarkPeak(b *testing.B) {
	for _, c := range []struct {
		hasTags, isWatched bool
		openCount          int
	}{{false, false, 0}, {true, false, 0}, {true, true, 0}, {true, true, 100_000}} {
		b.Run(fmt.Sprintf("tags=%t/watched=%t/open=%d", c.hasTags, c.isWatched, c.openCount), func(b *testing.B) {
			n := newWorld(b, peakMemberCount).startNode()
			groups := n.generatePeak(c.hasTags)
			for i := range c.openCount {
				n.propose(n.newRule(2, 1+i%149, 150+i%149))
			}
			heapBytes := readHeapBytes()
			n.receive(n.chains[0])
			n.waitForTracker()
			heapBytes = readHeapBytes() - heapBytes
			if c.isWatched {
				defer n.tracker.follow()()
			}
			start, startCPU := time.Now(), readCPUTime()
			for i, group := range groups {
				time.Sleep(time.Until(start.Add(time.Duration(i) * tickInterval)))
				must(b, n.store.Append(group, time.Now()))
				must(b, n.store.Flush())
				must(b, n.store.Sync())
			}
			n.waitForTracker()
			b.ReportMetric(float64(readCPUTime()-startCPU)/float64(time.Since(start)), "cores")
			b.ReportMetric(heapBytes/(1<<20), "tracker-MiB")
			b.ReportMetric(n.measureIndexBytes()/float64(len(groups)*rangesPerTick*blocksPerRange), "index-B/block")
			foreign := block.ID{Creator: n.Members[3].ID}
			b.ReportMetric(n.measureLookup(foreign, n.newRule(2, 1, 2)), "µs/lookup-with-rule")
			b.ReportMetric(n.measureLookup(foreign, nil), "µs/lookup-without")
			n.propose(nil)
			n.receive(n.chains[0])
			n.waitForTracker()
			own := block.ID{Creator: n.self, Sequence: n.chains[0].Head().Sequence + 1}
			b.ReportMetric(n.measureLookup(own, nil), "µs/own-lookup-without")
		})
	}
}

// BenchmarkMatcher reports the cores that extracting and matching the tags of 45,000 blocks/s takes.
func BenchmarkMatcher(b *testing.B) {
	w := newWorld(b, peakMemberCount)
	ranges := slices.Concat(w.generatePeak(true)...)
	for _, openCount := range []int{0, 100_000} {
		b.Run(fmt.Sprint("open=", openCount), func(b *testing.B) {
			const tagsPerDecision = 7 // a proposer and two parties
			matcher := NewMatcher(w.Members[0].ID)
			for range openCount * tagsPerDecision {
				awaited := lookup{keys: []refindex.Key{refindex.GetTagKey(block.MemberID{}, &drawDecoyTag()[0])}}
				matcher.replaceExpected(1, nil, awaited.listTagBits())
			}
			var keys []refindex.BlockKey
			runtime.GC()
			startCPU := readCPUTime()
			for b.Loop() {
				for _, stored := range ranges {
					keys = matcher.AppendKeys(keys[:0], &stored.Range)
				}
			}
			b.ReportMetric(float64(readCPUTime()-startCPU)/float64(b.N)/float64(peakDuration), "cores")
		})
	}
}

func (n *node) measureIndexBytes() (size float64) {
	for _, path := range testnetwork.Must(filepath.Glob(n.directory + "/references/*")) {
		if info, err := os.Stat(path); err == nil { // a merge may have removed it
			size += float64(info.Size())
		}
	}
	return size
}

// measureLookup returns the CPU microseconds of the first evaluation of a proposal at the position of id.
func (n *node) measureLookup(id block.ID, rule *decision.Rule) float64 {
	const lookupCount = 100
	start := readCPUTime()
	for range lookupCount {
		id.Hash = block.Hash(drawDecoyTag()[0])
		testnetwork.Must(n.Evaluate(n.Context(), &decision.Proposal{ID: id, Rule: rule}))
	}
	return float64((readCPUTime() - start).Microseconds()) / lookupCount
}

// BenchmarkErasureCheck reports the CPU time of the search for answers to 4,096 records, beside 299,000 tagged blocks.
func BenchmarkErasureCheck(b *testing.B) {
	n := newWorld(b, peakMemberCount).startNode()
	for _, group := range n.generatePeak(true)[:665] {
		must(b, n.store.Append(group, time.Now()))
		must(b, n.store.Flush())
	}
	must(b, n.store.Sync())
	n.waitForTracker()
	ids, _ := n.appendUntagged(4096)
	start := readCPUTime()
	must(b, n.checkErasable(b.Context(), ids, func() error { return nil }))
	b.ReportMetric((readCPUTime() - start).Seconds(), "cpu-s")
}

// BenchmarkUnavailability reports the CPU time until lists resume, with 10,000 open and 100,000 closed decisions of one
// proposer.
func BenchmarkUnavailability(b *testing.B) {
	n := newWorld(b, 2).startNode()
	for i := range 110_000 {
		proposal := n.proposeAs(1, n.newRule(1, 0))
		n.chain.append(b.Context(), sequencer.AppendRequest{
			Terms: (&decision.Envelope{Subject: &proposal.Block, Verdict: block.VerdictApprove, Copy: proposal}).Encode(),
			Tags:  []block.Tag{block.VerdictTag(proposal.Terms.Salt, proposal.Block, n.self, block.VerdictApprove)},
		})
		if i%11 != 0 {
			answer(n.chains[1], proposal, block.VerdictCommit)
		}
	}
	n.receive(n.chains...)
	n.waitForTracker()
	measure := func(unit string, cause func()) {
		runtime.GC()
		start := readCPUTime()
		pprof.Do(b.Context(), pprof.Labels("cause", unit), func(context.Context) { cause() })
		n.waitForTracker()
		b.ReportMetric((readCPUTime() - start).Seconds(), unit)
	}
	measure("rebuild-s", func() { n.stop(); must(b, os.RemoveAll(n.directory+"/decisions")); n.start() })
	measure("revocation-s", func() { n.stop(); n.revoke(n.chains[1].Head()); n.start() })
	n.roster.Store(n.Network.Roster)
	n.waitForTracker()
	fork := n.chains[1].Fork(1)
	fork.Append()
	measure("conviction-s", func() { n.stop(); n.receive(fork); n.convict(1); n.start() })
}
