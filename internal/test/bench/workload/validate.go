package workload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// validator collects every problem of a workload, each with the path of its field.
type validator struct {
	workload *Workload
	path     string
	problems []error
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, errors.New(v.path+fmt.Sprintf(format, arguments...)))
	}
}

func (v *validator) requireDefined(field string, selectors ...Selector) {
	for _, selector := range selectors {
		if len(selector) > 0 {
			v.require(slices.Max(selector) < v.workload.OrganizationCount,
				"%s lists organization %d, but organization_count is %d", field, slices.Max(selector), v.workload.OrganizationCount)
		}
	}
}

func (v *validator) requireRunning(selector Selector) {
	if i := slices.IndexFunc(selector, func(index int) bool { return !v.workload.Running.Contains(index) }); i >= 0 {
		v.require(false, "organizations lists %d, which is not running", selector[i])
	}
}

func (v *validator) requireFraction(field string, value float64) {
	v.require(value >= 0 && value <= 1, "%s is %v, expected 0 to 1", field, value)
}

func (w *Workload) validate() error {
	v := &validator{workload: w}
	v.require(w.Duration > 0, "duration_s is %v, expected a positive number", w.Duration)
	v.requireDefined("running", w.Running)
	if resources := w.NodeResources; resources != nil {
		v.require(
			resources.Cores > 0 && resources.MemoryGiB > 0,
			"node_resources is %+v, expected positive numbers",
			*resources,
		)
	}
	if quota := w.Quota; quota != nil {
		v.require(quota.BaseMiB > 0 && quota.KiBPerSecond > 0, "quota is %+v, expected positive numbers", *quota)
	}
	v.require(w.SyntheticTagCount == 0 || len(w.History) > 0, "synthetic_tag_count needs a history")
	v.path = "network."
	v.checkNetwork(&w.Network)
	for i := range w.History {
		v.path = fmt.Sprintf("history[%d].", i)
		v.checkSegment(&w.History[i])
	}
	for i := range w.Streams {
		v.path = fmt.Sprintf("streams[%d].", i)
		v.checkStream(&w.Streams[i])
	}
	for i, watchers := range w.Watchers {
		v.path = fmt.Sprintf("watchers[%d].", i)
		v.requireRunning(watchers.Organizations)
		v.require(watchers.Count > 0, "count is %d, expected at least 1", watchers.Count)
		v.require(
			len(watchers.Nodes) > 0 && slices.Min(watchers.Nodes) >= 0 && slices.Max(watchers.Nodes) < network.NodeCount,
			"nodes is %v, expected some of 0, 1 and 2",
			watchers.Nodes,
		)
	}
	for i := range w.Faults {
		v.path = fmt.Sprintf("faults[%d].", i)
		v.checkFault(&w.Faults[i])
	}
	for i := range w.Limits {
		v.path = fmt.Sprintf("limits[%d].", i)
		v.checkLimit(&w.Limits[i])
	}
	return errors.Join(v.problems...)
}

func (v *validator) checkNetwork(n *Network) {
	linked := v.workload.ListLinked()
	v.require(n.Degree >= 0, "degree is %d, expected at least 0", n.Degree)
	switch n.Topology {
	case TopologyRandom:
		v.require(n.Degree < len(linked) && n.Degree*len(linked)%2 == 0,
			"degree is %d, but no such regular graph of %d organizations exists", n.Degree, len(linked))
	case TopologyRing:
		v.require(n.Degree < len(linked) && n.Degree%2 == 0,
			"degree is %d, expected an even number below the %d linked organizations", n.Degree, len(linked))
	case TopologyProduct, TopologyRegional:
	default:
		v.require(false, "topology is %q, expected random, ring, regional or product", n.Topology)
	}
	v.requireDefined("sites", n.Sites...)
	siteCounts := map[int]int{}
	for _, organization := range slices.Concat(n.Sites...) {
		siteCounts[organization]++
	}
	if i := slices.IndexFunc(linked, func(index int) bool { return siteCounts[index] != 1 }); i >= 0 {
		organization := linked[i]
		v.require(false, "sites lists organization %d %d times, expected once", organization, siteCounts[organization])
	}
	isInvalidRow := func(row []float64) bool { return len(row) != len(n.Sites) || slices.Min(row) < 0 }
	v.require(len(n.RoundTripMS) == len(n.Sites) && !slices.ContainsFunc(n.RoundTripMS, isInvalidRow),
		"rtt_ms is %v, expected %d rows of as many non-negative numbers", n.RoundTripMS, len(n.Sites))
	v.require(
		slices.Min(n.InternalRoundTripMS[:]) >= 0,
		"internal_rtt_ms is %v, expected at least 0",
		n.InternalRoundTripMS,
	)
	needsPaths := slices.ContainsFunc(v.workload.Limits, func(limit Limit) bool { return limit.IsBeyondBestPath })
	v.require(n.Topology != TopologyProduct || !needsPaths,
		"topology is %q, but a limit with beyond_best_path needs random, ring or regional", n.Topology)
}

func (v *validator) checkSegment(s *Segment) {
	v.requireDefined("creators", s.Creators)
	v.requireDefined("missing_at", s.MissingAt)
	v.require(
		s.BlockCount > 0 && s.Span > 0,
		"block_count is %d and span_s is %v, expected positive numbers",
		s.BlockCount,
		s.Span,
	)
	v.require(s.PayloadBytes.sumWeights() > 0, "payload_bytes has no row with a positive weight")
	v.requireFraction("erased_fraction", s.ErasedFraction)
	v.requireTagCount(s.TagCount)
}

func (v *validator) requireTagCount(count int) {
	v.require(count >= 0 && count <= block.MaxTags, "tag_count is %d, expected 0 to %d", count, block.MaxTags)
}

func (v *validator) checkStream(s *Stream) {
	if v.workload.HasSimulatedMembers() {
		v.requireDefined("organizations", s.Organizations)
	} else {
		v.requireRunning(s.Organizations)
	}
	v.requireDefined("target_creators", s.TargetCreators)
	isSorted := slices.IsSortedFunc(s.Rate, func(a, b RatePoint) int { return int(a.Time.Duration() - b.Time.Duration()) })
	v.require(len(s.Rate) >= 2 && isSorted, "rate is %v, expected at least two points in time order", s.Rate)
	v.require(
		s.Arrival == ArrivalPoisson || s.Arrival == ArrivalUniform,
		"arrival is %q, expected poisson or uniform",
		s.Arrival,
	)
	v.require(s.BatchSize > 0, "batch_size is %d, expected at least 1", s.BatchSize)
	v.require(
		s.TargetAge.Min >= 0 && s.TargetAge.Min <= s.TargetAge.Max,
		"target_age_s is %v, expected 0 <= min <= max",
		s.TargetAge,
	)
	v.require(s.Operation != Append && s.Operation != Decide || s.PayloadBytes.sumWeights() > 0,
		"payload_bytes has no row with a positive weight")
	v.requireTagCount(s.TagCount)
	lacksParty := func(proposer int) bool { return len(v.workload.ListParties(s, proposer)) == 0 }
	v.require(s.Operation != Decide || !slices.ContainsFunc(s.Organizations, lacksParty),
		"target_creators must have another organization for each proposer, and a running one for a simulated proposer")
	v.require(s.PayloadPool >= 0, "payload_pool is %d, expected at least 0", s.PayloadPool)
	v.requireFraction("reference_fraction", s.ReferenceFraction)
	v.require(s.Operation != Scan || s.ScanLength > 0, "scan_length is %d, expected at least 1", s.ScanLength)
}

func (v *validator) checkFault(f *Fault) {
	v.requireRunning(f.Organizations)
	v.requireDefined("others", f.Others)
	v.requireDefined("recipients", f.Recipients...)
	v.require(
		f.At >= 0 && f.At < v.workload.Duration,
		"at_s is %v, expected a time within duration_s %v",
		f.At,
		v.workload.Duration,
	)
	v.require(f.Duration >= 0, "duration_s is %v, expected at least 0", f.Duration)
	v.require(f.Age >= 0, "age_s is %v, expected at least 0", f.Age)
	needsCount := f.Action == Corrupt || f.Action == Equivocate || f.Action == Forge || f.Action == ImportForks
	v.require(!needsCount || f.Count > 0, "count is %d, expected at least 1", f.Count)
	if f.Action == Throttle {
		v.require(f.Share > 0 && f.Share <= 1, "share is %v, expected more than 0 and at most 1", f.Share)
		v.require(f.GapMS[0] > 0 && f.GapMS[0] <= f.GapMS[1], "gap_ms is %v, expected [min, max] above 0", f.GapMS)
	}
	if f.Action == ImportForks {
		v.require(len(f.Offender) == 1 && v.workload.FindFault(Equivocate, f.Offender[0]) != nil,
			"offender is %v, expected one organization that equivocates", f.Offender)
	}
	v.require(f.Depth > 0, "depth is %d, expected at least 1", f.Depth)
	v.require(
		f.DelayMS >= 0 && f.MbitPerSecond >= 0,
		"delay_ms is %v and mbit_s is %v, expected at least 0",
		f.DelayMS,
		f.MbitPerSecond,
	)
}

func (v *validator) checkLimit(l *Limit) {
	v.requireDefined("organizations", l.Organizations)
	v.requireDefined("observers", l.Observers)
	v.require(l.Percentile() > 0, "statistic is %q, expected p50, p99 or max", l.Statistic)
	v.require(l.Scope == LastNode || l.Scope == LastOrganization || l.Scope == MedianNode,
		"scope is %q, expected last_node, last_organization or median_node", l.Scope)
	v.require(l.From >= 0 && l.From <= l.To && l.To <= v.workload.Duration,
		"from_s is %v and to_s is %v, expected a window within duration_s %v", l.From, l.To, v.workload.Duration)
}
