package verdict

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// nodePercents selects, for each block, the nodes that the tables' columns describe.
var nodePercents = [...]int{50, 90, 99, 100}

const (
	lastColumn = len(nodePercents) - 1
	// slowBlockPercent is the share of the blocks, by their time at the last node, that has a column of its own.
	slowBlockPercent = 5
	lastMachineCount = 4
)

// The parts of a block's path to a node. They add up to partTotal.
const (
	partAcknowledgement = iota
	partPublication
	partLinkDelay
	partRead
	partVerification
	partSend
	partSiblingHops
	partUntraced
	partGate
	partSync
	partExposure
	partTotal
	partCount
)

var partNames = [partCount]string{
	"acknowledgement", "wait for the publication", "link delay", "wait for the next node's read",
	"from read to verified, all hops", "from verified to sent, all hops", "hops between siblings",
	"untraced: simulated members, packs", "causal gate", "fsync, with the wait for it", "second holder and watch", "total",
}

type path [partCount]time.Duration

// Stages says where the time of the traced blocks went.
type Stages struct {
	BlockCount int `json:"block_count"`
	// These are in milliseconds after the scheduled append.
	AcknowledgedMS     histogram.Summary `json:"acknowledged_ms"`
	PublishedMS        histogram.Summary `json:"published_ms"`
	LastOrganizationMS histogram.Summary `json:"last_organization_ms"`
	Phases             []Phase           `json:"phases"`
	Parts              []Part            `json:"parts"`
	// LastNodes are the nodes that were last most often, with their share of the blocks.
	LastNodes []string   `json:"last_nodes"`
	Resources []Resource `json:"resources"`
}

// Phase has the times at which 50, 90, 99 and 100% of the nodes had taken a block through one stage.
type Phase struct {
	Name string                               `json:"name"`
	MS   [len(nodePercents)]histogram.Summary `json:"ms"`
}

// Part has the mean time of one part of the path to those nodes, and then to the last node of the slowest blocks.
type Part struct {
	Name   string                         `json:"name"`
	MeanMS [len(nodePercents) + 1]float64 `json:"mean_ms"`
}

// Resource has one figure of the median node, of the node at its 90th percentile, and of each of Stages.LastNodes.
type Resource struct {
	Name   string    `json:"name"`
	Values []float64 `json:"values"`
}

// visit is a passage on the clock of machine 0.
type visit struct {
	result.Passage
	node     *node
	readable time.Duration
}

var phases = [...]struct {
	name    string
	getTime func(*visit) time.Duration
}{
	{"read from a link", func(v *visit) time.Duration { return v.Read }},
	{"verified", func(v *visit) time.Duration { return v.Verified }},
	{"past the causal gate", func(v *visit) time.Duration { return v.Committed }},
	{"durable", func(v *visit) time.Duration { return v.Durable }},
	{"readable", func(v *visit) time.Duration { return v.readable }},
}

// stageAnalysis accumulates the traced blocks.
type stageAnalysis struct {
	*merger
	passages                                  map[*node]map[result.Position]*result.Passage
	acknowledged, published, lastOrganization histogram.Histogram
	phaseTimes                                [len(phases)][len(nodePercents)]histogram.Histogram
	paths                                     [len(nodePercents)][]path
	lastCounts                                map[*node]int
}

// analyzeStages returns nil if no node has a trace, or no traced block was readable everywhere.
func (m *merger) analyzeStages() *Stages {
	a := &stageAnalysis{merger: m, passages: map[*node]map[result.Position]*result.Passage{}, lastCounts: map[*node]int{}}
	for _, n := range m.nodes {
		if n.Trace == nil {
			continue
		}
		a.passages[n] = map[result.Position]*result.Passage{}
		for index := range n.Trace.Passages {
			a.passages[n][n.Trace.Passages[index].Block] = &n.Trace.Passages[index]
		}
	}
	if len(a.passages) == 0 {
		return nil
	}
	from := result.GetTraceWindow(m.workload).From
	for _, c := range m.clients {
		for _, sample := range c.Samples {
			if sample.Scheduled >= from && m.sampling.IsTraced(c.Organization, sample.Sequence) {
				a.addBlock(c, &sample)
			}
		}
	}
	if len(a.paths[lastColumn]) == 0 {
		return nil
	}
	return a.summarize()
}

// findVisit attributes all of the time of a block that a node has not traced to its reading.
func (a *stageAnalysis) findVisit(n *node, position result.Position) (v *visit, isTraced bool) {
	v = &visit{node: n, readable: a.findExposure(n, int(position[0]), position[1])}
	passage := a.passages[n][position]
	if passage != nil {
		v.Passage = *passage
	}
	for _, at := range [...]*time.Duration{&v.Read, &v.Verified, &v.SentToPeers, &v.Committed, &v.Durable} {
		if *at += n.clockOffset; passage == nil {
			*at = v.readable
		}
	}
	return v, passage != nil
}

func (a *stageAnalysis) addBlock(c *client, sample *result.Sample) {
	position := result.Position{uint64(c.Organization), sample.Sequence}
	scheduled, acknowledged := sample.Scheduled+c.clockOffset, sample.Acknowledged+c.clockOffset
	var visits []*visit
	tracedVisits := map[workload.NodeID]*visit{}
	for _, n := range a.nodes {
		v, isTraced := a.findVisit(n, position)
		if isTraced {
			tracedVisits[n.ID] = v
		}
		// A node that a fault excludes has no time of its own.
		if v.readable != never && a.findVisibility(n, c.Organization, sample.Sequence, scheduled) == v.readable {
			visits = append(visits, v)
		}
	}
	if len(visits) == 0 {
		return
	}
	addTime := func(times *histogram.Histogram, at time.Duration) {
		times.Add(toMilliseconds(getElapsed(scheduled, at)), 1)
	}
	addTime(&a.lastOrganization, a.findLastOrganization(a.nodes, c.Organization, sample.Sequence))
	for id, v := range tracedVisits {
		if v.Sender == id {
			addTime(&a.acknowledged, acknowledged)
			addTime(&a.published, v.Read)
		}
	}
	getVisit := func(column int) *visit { return visits[(len(visits)*nodePercents[column]-1)/100] }
	for index, phase := range phases {
		slices.SortStableFunc(visits, func(x, y *visit) int { return cmp.Compare(phase.getTime(x), phase.getTime(y)) })
		for column := range nodePercents {
			addTime(&a.phaseTimes[index][column], phase.getTime(getVisit(column)))
		}
	}
	for column := range nodePercents {
		a.paths[column] = append(a.paths[column], a.tracePath(getVisit(column), tracedVisits, scheduled, acknowledged))
	}
	a.lastCounts[getVisit(lastColumn).node]++
}

// tracePath follows a block from a node back to its publication.
func (a *stageAnalysis) tracePath(
	v *visit, tracedVisits map[workload.NodeID]*visit, scheduled, acknowledged time.Duration,
) (parts path) {
	parts[partTotal], parts[partAcknowledgement] = v.readable-scheduled, acknowledged-scheduled
	parts[partGate], parts[partSync] = v.Committed-v.Verified, v.Durable-v.Committed
	parts[partExposure] = v.readable - v.Durable
	// Nodes that lost a block and received it again can name each other as senders.
	for hopCount := 0; ; hopCount++ {
		parts[partVerification] += v.Verified - v.Read
		parent := tracedVisits[v.Sender]
		switch {
		case tracedVisits[v.node.ID] == nil || parent == nil || hopCount > len(tracedVisits):
			parts[partUntraced] = v.Read - acknowledged
			return parts
		case parent == v:
			parts[partPublication] = v.Read - acknowledged
			return parts
		case v.Sender.Organization == v.node.ID.Organization:
			parts[partSiblingHops] += v.Read - parent.Verified
		default:
			delay := a.workload.Network.RoundTrip(v.Sender.Organization, v.node.ID.Organization) / 2
			parts[partSend] += parent.SentToPeers - parent.Verified
			parts[partLinkDelay] += delay
			parts[partRead] += v.Read - parent.SentToPeers - delay
		}
		v = parent
	}
}

func (a *stageAnalysis) summarize() *Stages {
	stages := &Stages{
		BlockCount: len(a.paths[lastColumn]), AcknowledgedMS: a.acknowledged.Summarize(),
		PublishedMS: a.published.Summarize(), LastOrganizationMS: a.lastOrganization.Summarize(),
	}
	for index, phase := range phases {
		row := Phase{Name: phase.name}
		for column := range nodePercents {
			row.MS[column] = a.phaseTimes[index][column].Summarize()
		}
		stages.Phases = append(stages.Phases, row)
	}
	slowest := slices.Clone(a.paths[lastColumn])
	slices.SortFunc(slowest, func(x, y path) int { return cmp.Compare(y[partTotal], x[partTotal]) })
	columns := append(a.paths[:], slowest[:max(1, len(slowest)*slowBlockPercent/100)])
	for part, name := range partNames {
		row := Part{Name: name}
		for column, paths := range columns {
			for _, parts := range paths {
				row.MeanMS[column] += float64(toMilliseconds(parts[part])) / float64(len(paths))
			}
		}
		stages.Parts = append(stages.Parts, row)
	}
	lastNodes := slices.SortedFunc(maps.Keys(a.lastCounts), func(x, y *node) int {
		return cmp.Or(a.lastCounts[y]-a.lastCounts[x], cmp.Compare(x.ID.String(), y.ID.String()))
	})
	lastNodes = lastNodes[:min(len(lastNodes), lastMachineCount)]
	for _, n := range lastNodes {
		stages.LastNodes = append(stages.LastNodes, fmt.Sprintf("%v (%d%%)", n.ID, 100*a.lastCounts[n]/stages.BlockCount))
	}
	stages.Resources = a.listResources(lastNodes)
	return stages
}

func (m *merger) listResources(lastNodes []*node) (rows []Resource) {
	getTrace := func(n *node) *result.Trace { return cmp.Or(n.Trace, &result.Trace{}) }
	for _, resource := range []struct {
		name     string
		getValue func(*node) float64
	}{
		{"node: CPU ms", func(n *node) float64 { return 1000 * n.Usage.CPUCores }},
		{"node: ms in an fsync of the graph", func(n *node) float64 { return 1000 * getTrace(n).SyncShare }},
		{"node: fsyncs of the graph", func(n *node) float64 { return getTrace(n).SyncRate }},
		{"node: ticks", func(n *node) float64 { return getTrace(n).TickRate }},
		{"node: ranges", func(n *node) float64 { return getTrace(n).RangeRate }},
		{"machine: CPU ms of lacebench", func(n *node) float64 { return 1000 * n.host.ToolCPUCores }},
		{"machine: CPU ms in all", func(n *node) float64 { return 1000 * (n.host.BusyCores - n.host.StolenCores) }},
		{"machine: ms withheld by the host", func(n *node) float64 { return 1000 * n.host.StolenCores }},
		{"machine: ms idle", func(n *node) float64 { return 1000 * n.host.IdleCores }},
		{"machine: TCP segments sent", func(n *node) float64 { return n.host.SegmentRate }},
	} {
		var values []float64
		for _, n := range m.nodes {
			values = append(values, resource.getValue(n))
		}
		slices.Sort(values)
		row := Resource{Name: resource.name, Values: []float64{values[(len(values)-1)/2], values[(len(values)*90-1)/100]}}
		for _, n := range lastNodes {
			row.Values = append(row.Values, resource.getValue(n))
		}
		rows = append(rows, row)
	}
	return rows
}

func (s *Stages) writeText(table io.Writer) {
	format := func(times histogram.Summary) string { return fmt.Sprintf("%.0f / %.0f", times.P50, times.P99) }
	fmt.Fprintf(table, "%d traced blocks, p50 / p99 in ms: acknowledged %s, published %s, at the last organization %s\n",
		s.BlockCount, format(s.AcknowledgedMS), format(s.PublishedMS), format(s.LastOrganizationMS))
	fmt.Fprint(table, "\np50 / p99 in ms\thalf of the nodes\t90%\t99%\tlast\t")
	for _, phase := range s.Phases {
		fmt.Fprintf(table, "\n%s\t", phase.Name)
		for _, times := range phase.MS {
			fmt.Fprintf(table, "%s\t", format(times))
		}
	}
	writeRow := func(name, valueFormat string, values []float64) {
		fmt.Fprintf(table, "\n%s\t", name)
		for _, value := range values {
			fmt.Fprintf(table, valueFormat+"\t", value)
		}
	}
	fmt.Fprintf(table, "\n\nmean ms on the path to that node\thalf\t90%%\t99%%\tlast\tlast, slowest %d%% of blocks\t",
		slowBlockPercent)
	for _, part := range s.Parts {
		writeRow(part.Name, "%.1f", part.MeanMS[:])
	}
	fmt.Fprint(table, "\n\nper second\tmedian\tp90\t")
	for _, name := range s.LastNodes {
		fmt.Fprintf(table, "last: %s\t", name)
	}
	for _, resource := range s.Resources {
		writeRow(resource.Name, "%.0f", resource.Values)
	}
	fmt.Fprint(table, "\n\n")
}
