package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	windowDuration = 5 * time.Second
	listLength     = 10
)

// Diagnosis says when and where a run was slow. Its visibility figures cover
// the sampled appends and all honest nodes, whatever the limits select.
type Diagnosis struct {
	// FirstNodeMS, MedianNodeMS, MostNodesMS and LastNodeMS are the times until the
	// first node, half of the nodes, 99% of them and all exposed a block.
	FirstNodeMS  histogram.Summary `json:"first_node_ms"`
	MedianNodeMS histogram.Summary `json:"median_node_ms"`
	MostNodesMS  histogram.Summary `json:"most_nodes_ms"`
	LastNodeMS   histogram.Summary `json:"last_node_ms"`
	// LastOrganizationMS is the time until each organization had a node that exposed it.
	LastOrganizationMS histogram.Summary `json:"last_organization_ms"`
	Windows            []Window          `json:"windows"`
	// LastNodes are the nodes that were last most often for the slowest 2% of the blocks.
	LastNodes []Tally `json:"last_nodes"`
	// SlowCreators are the organizations that created most of those blocks.
	SlowCreators []Tally `json:"slow_creators"`
	// SlowBlocks holds the slowest block of each of the worst seconds.
	SlowBlocks     []Event `json:"slow_blocks"`
	SlowOperations []Event `json:"slow_operations"`
	HostStalls     []Event `json:"host_stalls"`
}

// Window covers the sampled appends scheduled in five seconds.
type Window struct {
	From               workload.Seconds  `json:"from_s"`
	VisibilityMS       histogram.Summary `json:"visibility_ms"`
	MedianNodeMS       histogram.Summary `json:"median_node_ms"`
	LastOrganizationMS histogram.Summary `json:"last_organization_ms"`
	AckMS              histogram.Summary `json:"ack_ms"`
}

// Tally counts a node's or an organization's slow blocks, and all its blocks.
type Tally struct {
	Name      string `json:"name"`
	SlowCount int    `json:"slow_count"`
	Count     int    `json:"count"`
}

// Event is something that took long.
type Event struct {
	At          histogram.Value `json:"at_s"`
	DurationMS  histogram.Value `json:"duration_ms"`
	Description string          `json:"description"`
}

// timedSample is a sample with the times that the nodes took to expose it.
type timedSample struct {
	*result.Sample
	creator                   int
	first, median, most, last time.Duration
	lastOrganization          time.Duration
	lastNode                  *node
}

func (m *merger) timeSamples(c *client) []timedSample {
	timed := make([]timedSample, len(c.Samples))
	exposures, visibilities := make([]time.Duration, len(m.nodes)), make([]time.Duration, len(m.nodes))
	for i := range c.Samples {
		sample := &c.Samples[i]
		scheduled := sample.Scheduled + c.clockOffset
		for j, n := range m.nodes {
			exposures[j] = m.findExposure(n, c.Organization, sample.Sequence)
			visibilities[j] = m.findVisibility(n, c.Organization, sample.Sequence, scheduled)
		}
		slices.Sort(exposures)
		slices.Sort(visibilities)
		lastNode, last := m.findLastNode(m.nodes, c.Organization, sample.Sequence, scheduled)
		timed[i] = timedSample{
			Sample: sample, creator: c.Organization, lastNode: lastNode, last: getElapsed(scheduled, last),
			first: getElapsed(scheduled, exposures[0]), median: getElapsed(scheduled, visibilities[(len(visibilities)-1)/2]),
			lastOrganization: getElapsed(scheduled, m.findLastOrganization(m.nodes, c.Organization, sample.Sequence)),
			most:             getElapsed(scheduled, visibilities[(len(visibilities)*99-1)/100]),
		}
	}
	return timed
}

func (m *merger) diagnose() Diagnosis {
	var diagnosis Diagnosis
	if len(m.nodes) == 0 {
		return diagnosis
	}
	samples := slices.Concat(mapClients(m.clients, m.timeSamples)...)
	var first, median, most, last, lastOrganization histogram.Histogram
	type windowSamples struct{ visibility, median, lastOrganization, ack histogram.Histogram }
	windows := make([]windowSamples, (m.workload.Duration.Duration()-1)/windowDuration+1)
	for _, sample := range samples {
		first.Add(toMilliseconds(sample.first), 1)
		median.Add(toMilliseconds(sample.median), 1)
		most.Add(toMilliseconds(sample.most), 1)
		last.Add(toMilliseconds(sample.last), 1)
		lastOrganization.Add(toMilliseconds(sample.lastOrganization), 1)
		window := &windows[min(int(sample.Scheduled/windowDuration), len(windows)-1)] // A verdict can follow the end.
		window.visibility.Add(toMilliseconds(sample.last), 1)
		window.median.Add(toMilliseconds(sample.median), 1)
		window.lastOrganization.Add(toMilliseconds(sample.lastOrganization), 1)
		if m.workload.Running.Contains(sample.creator) {
			window.ack.Add(toMilliseconds(sample.Acknowledged-sample.Scheduled), 1)
		}
	}
	diagnosis.FirstNodeMS = first.Summarize()
	diagnosis.MedianNodeMS = median.Summarize()
	diagnosis.LastNodeMS = last.Summarize()
	diagnosis.LastOrganizationMS = lastOrganization.Summarize()
	diagnosis.MostNodesMS = most.Summarize()
	for i, window := range windows {
		from := workload.Seconds(float64(i) * windowDuration.Seconds())
		diagnosis.Windows = append(diagnosis.Windows, Window{
			From: from, VisibilityMS: window.visibility.Summarize(), MedianNodeMS: window.median.Summarize(),
			LastOrganizationMS: window.lastOrganization.Summarize(), AckMS: window.ack.Summarize(),
		})
	}

	slices.SortFunc(samples, func(a, b timedSample) int {
		return cmp.Or(cmp.Compare(b.last, a.last), cmp.Compare(a.Scheduled, b.Scheduled))
	})
	diagnosis.LastNodes = tallySamples(samples, func(sample timedSample) string { return sample.lastNode.ID.String() })
	diagnosis.SlowCreators = tallySamples(samples, func(sample timedSample) string { return fmt.Sprint(sample.creator) })
	diagnosis.SlowBlocks = listSlowBlocks(samples)
	diagnosis.SlowOperations, diagnosis.HostStalls = m.listStalls()
	return diagnosis
}

// tallySamples groups samples, which are sorted slowest first, by name.
func tallySamples(samples []timedSample, getName func(timedSample) string) []Tally {
	byName := map[string]Tally{}
	for i, sample := range samples {
		name := getName(sample)
		tally := byName[name]
		tally.Name = name
		tally.Count++
		if i*50 < len(samples) {
			tally.SlowCount++
		}
		byName[name] = tally
	}
	tallies := slices.SortedFunc(maps.Values(byName), func(a, b Tally) int {
		return cmp.Or(b.SlowCount-a.SlowCount, b.Count-a.Count, cmp.Compare(a.Name, b.Name))
	})
	return tallies[:min(len(tallies), listLength)]
}

func listSlowBlocks(samples []timedSample) []Event {
	var events []Event
	isListed := map[time.Duration]bool{}
	for _, sample := range samples {
		if second := sample.Scheduled.Truncate(time.Second); len(events) < listLength && !isListed[second] {
			isListed[second] = true
			events = append(events, Event{toSeconds(sample.Scheduled), toMilliseconds(sample.last), fmt.Sprintf(
				"block %d of organization %d: acknowledged after %.0f ms, first node %.0f, median node %.0f, last node %v",
				sample.Sequence, sample.creator, toMilliseconds(sample.Acknowledged-sample.Scheduled),
				toMilliseconds(sample.first), toMilliseconds(sample.median), sample.lastNode.ID)})
		}
	}
	return events
}

func (m *merger) listStalls() (operations, hosts []Event) {
	var operationStalls, hostStalls []result.Stall
	for _, c := range m.clients {
		for _, stall := range c.Slowest {
			stall.Kind += fmt.Sprintf(" at organization %d", c.Organization)
			operationStalls = append(operationStalls, stall)
		}
	}
	for _, machine := range m.machines {
		for _, stall := range machine.Host.Stalls {
			stall.Kind += fmt.Sprintf(" on machine %d", machine.Index)
			if len(machine.Nodes) == 1 {
				stall.Kind += fmt.Sprintf(" (node %v)", machine.Nodes[0].ID)
			}
			hostStalls = append(hostStalls, stall)
		}
	}
	convertStalls := func(stalls []result.Stall) (events []Event) {
		for _, stall := range result.KeepLongest(stalls, listLength) {
			events = append(events, Event{toSeconds(stall.At), toMilliseconds(stall.Duration), stall.Kind})
		}
		return events
	}
	return convertStalls(operationStalls), convertStalls(hostStalls)
}

// computeFigures returns the figures of the whole run, by name, that are
// reported whether or not a limit asks for them.
func (m *merger) computeFigures() map[string]histogram.Summary {
	histograms := map[string]*histogram.Histogram{}
	getHistogram := func(name string) *histogram.Histogram {
		if histograms[name] == nil {
			histograms[name] = &histogram.Histogram{}
		}
		return histograms[name]
	}
	addRatio := func(name string, numerator, denominator float64) {
		if numerator > 0 && denominator > 0 {
			getHistogram(name).Add(histogram.Value(numerator/denominator), 1)
		}
	}
	for _, c := range m.clients {
		for operation, latency := range c.Latencies {
			getHistogram(string(operation) + "_ms").Merge(latency)
		}
	}
	peerBytes, blockCounts := map[int]float64{}, map[int]float64{}
	for _, n := range m.nodes {
		addRatio("node_cpu_cores", n.Usage.CPUCores, 1)
		addRatio("node_memory_mib", n.Usage.MemoryMiB, 1)
		addRatio("node_received_bytes_per_s", n.Usage.PeerBytes+n.Usage.SiblingBytes, float64(m.workload.Duration))
		addRatio("node_committed_blocks_per_s", n.Usage.CommitRate, 1)
		addRatio("node_copies_per_block", n.Usage.ReceivedBlockCount, n.Usage.ForeignBlockCount)
		addRatio("node_sibling_round_trip_ms", float64(n.SiblingRoundTrip), float64(time.Millisecond))
		addRatio("node_peer_round_trip_ms", float64(n.PeerRoundTrip), float64(time.Millisecond))
		peerBytes[n.ID.Organization] += n.Usage.PeerBytes
		blockCounts[n.ID.Organization] = max(blockCounts[n.ID.Organization], n.Usage.ForeignBlockCount)
	}
	for organization, byteCount := range peerBytes {
		addRatio("organization_sync_bytes_per_block", byteCount, blockCounts[organization])
	}
	for _, machine := range m.machines {
		if len(machine.Nodes) == 0 {
			addRatio("simulation_machine_busy_cores", machine.Host.BusyCores, 1)
			continue
		}
		addRatio("machine_tool_cpu_cores", machine.Host.ToolCPUCores, 1)
		addRatio("machine_busy_cores", machine.Host.BusyCores, 1)
		longest := map[string]time.Duration{}
		for _, stall := range machine.Host.Stalls {
			longest[stall.Kind] = max(longest[stall.Kind], stall.Duration)
		}
		for kind, duration := range longest {
			getHistogram("machine_longest_"+kind+"_ms").Add(toMilliseconds(duration), 1)
		}
	}
	figures := map[string]histogram.Summary{}
	for name, values := range histograms {
		figures[name] = values.Summarize()
	}
	return figures
}
