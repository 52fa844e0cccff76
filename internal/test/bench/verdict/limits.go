package verdict

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// LimitOutcome is a limit with its measured value.
type LimitOutcome struct {
	Metric    workload.Metric `json:"metric"`
	Statistic string          `json:"statistic"`
	// Scope is set for visibility_ms.
	Scope  workload.Scope   `json:"scope,omitempty"`
	From   workload.Seconds `json:"from_s"`
	To     workload.Seconds `json:"to_s"`
	AtMost float64          `json:"at_most"`
	// Measured is nil if the limit has no samples, which fails it.
	Measured *histogram.Value  `json:"measured"`
	Holds    bool              `json:"holds"`
	Samples  histogram.Summary `json:"samples"`
	Remark   string            `json:"remark,omitempty"`
}

func (m *merger) evaluateLimit(index int) LimitOutcome {
	limit := &m.workload.Limits[index]
	outcome := LimitOutcome{
		Metric:    limit.Metric,
		Statistic: limit.Statistic,
		From:      limit.From,
		To:        limit.To,
		AtMost:    limit.AtMost,
	}
	samples := &histogram.Histogram{}
	switch limit.Metric {
	case workload.VisibilityMS:
		outcome.Scope = limit.Scope
		samples = m.measureVisibility(index)
		if limit.IsBeyondBestPath {
			outcome.Remark = "beyond the best path"
		}
	case workload.AckMS, workload.ReadMS, workload.ScanMS, workload.EraseMS, workload.DecisionMS, workload.WatchMS:
		for _, c := range m.clients {
			samples.Merge(&c.Limits[index].Latency)
		}
	case workload.DuplicateCount:
		samples = m.measureDuplicates(index)
	case workload.SyncBytesPerBlock:
		samples = m.measureSyncBytes(index)
	default:
		samples, outcome.Remark = m.measureNodes(index)
	}
	outcome.Samples = samples.Summarize()
	if samples.Count == 0 {
		return outcome
	}
	measured := samples.Percentile(limit.Percentile())
	if limit.Metric == workload.VisibilityMS && limit.Percentile() == 100 && m.sampling.Interval > 1 {
		outcome.Remark = fmt.Sprintf(
			"upper bound from frontiers every %v; the slowest sample took %v",
			m.sampling.SnapshotPeriod,
			measured,
		)
		measured = max(measured, toMilliseconds(m.boundVisibility(limit)))
	}
	outcome.Measured, outcome.Holds = &measured, float64(measured) <= limit.AtMost
	return outcome
}

// countExtraRecords returns, by organization, the records in its chain that no
// append explains. The count is negative if acknowledged records are missing.
func (m *merger) countExtraRecords() map[int]int {
	chainCounts, appendCounts := map[int]int{}, map[int]int{}
	for _, c := range m.clients {
		chainCounts[c.Organization] = max(chainCounts[c.Organization], c.ChainRecordCount)
		appendCounts[c.Organization] += c.Counts.Acknowledged + c.Counts.Unacknowledged
	}
	for organization, appendCount := range appendCounts {
		chainCounts[organization] -= appendCount
	}
	return chainCounts
}

// measureDuplicates charges all of an organization's extra records to one of its
// appends. That is exact for a bound of 0 on the whole run, and otherwise too high.
func (m *merger) measureDuplicates(limitIndex int) *histogram.Histogram {
	samples := &histogram.Histogram{}
	extraCounts := m.countExtraRecords()
	for _, c := range m.clients {
		share := c.Limits[limitIndex]
		samples.Add(histogram.Infinite, share.Unacknowledged)
		if c.ChainRecordCount < 0 {
			samples.Add(histogram.Infinite, share.Acknowledged)
		} else if share.Acknowledged > 0 {
			samples.Add(histogram.Value(max(0, extraCounts[c.Organization])), 1)
			samples.Add(0, share.Acknowledged-1)
			delete(extraCounts, c.Organization)
		}
	}
	return samples
}

func (m *merger) measureSyncBytes(limitIndex int) *histogram.Histogram {
	limit := &m.workload.Limits[limitIndex]
	byteCounts, blockCounts := map[int]histogram.Value{}, map[int]float64{}
	for _, n := range m.selectObservers(limit) {
		if organization := n.ID.Organization; limit.Organizations.Contains(organization) {
			byteCounts[organization] += n.LimitValues[limitIndex]
			blockCounts[organization] += float64(n.ForeignBlockCounts[limitIndex]) / network.NodeCount
		}
	}
	samples := &histogram.Histogram{}
	for organization, blockCount := range blockCounts {
		if blockCount == 0 {
			samples.Add(histogram.Infinite, 1)
		} else {
			samples.Add(byteCounts[organization]/histogram.Value(blockCount), 1)
		}
	}
	return samples
}

// measureNodes evaluates a metric with one sample per node, and names the worst node.
func (m *merger) measureNodes(limitIndex int) (samples *histogram.Histogram, remark string) {
	limit := &m.workload.Limits[limitIndex]
	samples = &histogram.Histogram{}
	for _, n := range m.selectObservers(limit) {
		value, isMeasured := n.LimitValues[limitIndex]
		switch {
		case limit.Metric == workload.CatchUpSeconds:
			value = toSeconds(getElapsed(limit.From.Duration(), m.findCatchUpTime(n, limitIndex)))
		case limit.Metric == workload.ProofSeconds:
			provedAt, hasOffender := m.findProofTime(n, limit)
			if !hasOffender {
				continue
			}
			value = toSeconds(getElapsed(limit.From.Duration(), provedAt))
		case !isMeasured:
			m.findings.AddInvalid("node %v has no measurement of %s", n.ID, limit.Metric)
			continue
		}
		if value > samples.Max {
			remark = "highest at node " + n.ID.String()
		}
		samples.Add(value, 1)
	}
	return samples, remark
}

// findCatchUpTime returns the first time in or after the limit's window at which
// the node served the history and the blocks acknowledged before the window.
func (m *merger) findCatchUpTime(n *node, limitIndex int) time.Duration {
	limit := &m.workload.Limits[limitIndex]
	earliest := limit.From.Duration()
	for _, c := range m.clients {
		if sequence := c.Limits[limitIndex].HighestSequence; sequence > 0 && limit.Organizations.Contains(c.Organization) {
			earliest = max(earliest, m.findExposure(n, c.Organization, sequence))
		}
	}
	for _, interval := range n.CompleteIntervals {
		if interval.To+n.clockOffset >= earliest {
			return max(earliest, interval.From+n.clockOffset)
		}
	}
	return never
}

// findProofTime returns when the node served proofs against all organizations
// that equivocated before the end of the limit's window.
func (m *merger) findProofTime(n *node, limit *workload.Limit) (provedAt time.Duration, hasOffender bool) {
	for _, fault := range m.workload.Faults {
		if fault.Action != workload.Equivocate || fault.At >= limit.To {
			continue
		}
		for _, offender := range fault.Organizations {
			at, isProved := n.ProofTimes[offender]
			if !isProved {
				return never, true
			}
			provedAt, hasOffender = max(provedAt, at+n.clockOffset), true
		}
	}
	return provedAt, hasOffender
}
