package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/result"
)

// table builds the table of one step. Times are in milliseconds.
type table struct {
	strings.Builder
	costs         unitCosts
	blocks        []timedBlock
	nodeNames     []string // by exposure.nodeIndex
	nodes         nodeSet
	profileShares []float64
	// hopDelay is the emulated delay between peers, and loopbackRoundTrip the lowest that any node measured.
	hopDelay, loopbackRoundTrip float64
	// verifyPerTick, ownFsync and graphFsync are means. localDelay is the mean time from a publication until the
	// creator's second node exposes it, which is the path through one organization.
	verifyPerTick, ownFsync, graphFsync, localDelay float64
}

func buildTable(directory string, costs unitCosts, collected samples) (string, error) {
	records, err := result.LoadAll([]string{directory})
	if err != nil {
		return "", err
	}
	if interval := records[0].Run.Sampling.Interval; interval != 1 {
		return "", fmt.Errorf("only 1 block in %d was timed", interval)
	}
	w, err := records[0].Run.ParseWorkload()
	if err != nil {
		return "", err
	}
	hopCounts, err := computeHopCounts(w)
	if err != nil {
		return "", err
	}
	t := &table{costs: costs, nodes: selectAllNodes(collected), hopDelay: toMilliseconds(w.Network.RoundTrip(0, 1)) / 2}
	if t.blocks, err = listBlocks(records[0], hopCounts); err != nil {
		return "", err
	}
	if t.profileShares, err = readProfileShares(directory); err != nil {
		return "", err
	}
	t.loopbackRoundTrip = math.Inf(1)
	for _, node := range records[0].Nodes {
		list := collected[node.ID.String()]
		if len(list) < 2 {
			return "", fmt.Errorf("node %v has %d samples", node.ID, len(list))
		}
		t.nodeNames = append(t.nodeNames, node.ID.String())
		for name, seconds := range list[0].Values {
			if strings.HasPrefix(name, "peer_round_trip_seconds") && seconds > 0 {
				t.loopbackRoundTrip = min(t.loopbackRoundTrip, 1000*seconds)
			}
		}
	}
	t.ownFsync = 1000 * t.nodes.getRate(ownFsyncSeconds) / t.nodes.getRate(ownFsyncCount)
	t.graphFsync = 1000 * t.nodes.getRate(graphFsyncSeconds) / t.nodes.getRate(graphFsyncCount)
	t.verifyPerTick = 1000 * t.nodes.getRate("cpu") * t.profileShares[verifyCategory] / t.nodes.getRate(graphFsyncCount)
	t.localDelay = computeMean(t.blocks, func(b timedBlock) float64 { return b.readableAtCreator - b.published })

	t.addRow("| Item | Limit | Half | 90%% | Last | Single request | Source |\n|---|---|---|---|---|---|---|")
	t.addPhases()
	t.addBlockShares()
	t.addNodeShares()
	t.addLastNodes()
	t.addRow("\nUnit costs on %d cores: fsync %.2f ms, and %.0f per second with 64 writers; signing %.0f µs; "+
		"verifying %.0f µs, or %.0f µs in a batch; hashing %.2f µs per block; loopback round trip %.0f µs.",
		costs.CoreCount, costs.Fsync, costs.MaxFsyncRate, 1000*costs.Sign, 1000*costs.Verify, 1000*costs.BatchVerify,
		1000*costs.Hash, 1000*t.loopbackRoundTrip)
	t.addRow("%d blocks at %d nodes, of degree %d.", len(t.blocks), len(t.nodeNames), w.Network.Degree)
	if t.localDelay < t.verifyPerTick+t.graphFsync {
		t.addRow("\nOnly the measured rows hold: acknowledgements came too late to estimate the time of publication.")
	}
	return t.String(), nil
}

func (t *table) addRow(format string, arguments ...any) { fmt.Fprintf(t, format+"\n", arguments...) }

func formatPercentiles(values []float64) string {
	return fmt.Sprintf("%.0f / %.0f", getPercentile(values, 50), getPercentile(values, 99))
}

func (t *table) addPhases() {
	t.addRow("| **End of each phase: ms after the scheduled append, p50 / p99** | | | | | | |")
	ackLimit := 2*t.loopbackRoundTrip + t.costs.Fsync + t.costs.Sign
	publishLimit := ackLimit + t.costs.Sign
	storeLimit := publishLimit + t.costs.Hash + t.costs.Verify + t.costs.Fsync
	readLimit := storeLimit + 1.5*t.loopbackRoundTrip
	t.addCreatorPhase("Acknowledgement", ackLimit, "Measured", func(b timedBlock) float64 { return b.acknowledged })
	t.addCreatorPhase(
		"Signing and publication",
		publishLimit,
		"Estimated",
		func(b timedBlock) float64 { return b.published },
	)
	t.addCreatorPhase("Readable at the creator", readLimit, "Measured",
		func(b timedBlock) float64 { return b.readableAtCreator })
	t.addNetworkPhase("Transit", publishLimit, "Derived", -t.localDelay)
	t.addNetworkPhase("Verification and storage", storeLimit, "Derived", t.verifyPerTick+t.graphFsync-t.localDelay)
	t.addNetworkPhase("**Readable**", readLimit, "Measured", 0)
	row := "| Its limit | |"
	ratioRow := "| Readable / limit | |"
	for _, percent := range []int{50, 90, 100} {
		limits := t.listLimits(readLimit, percent)
		times := mapValues(t.blocks, func(b timedBlock) float64 { return b.getExposure(percent).readable })
		row += " " + formatPercentiles(limits) + " |"
		ratioRow += fmt.Sprintf(" %.1f / %.1f |",
			getPercentile(times, 50)/getPercentile(limits, 50), getPercentile(times, 99)/getPercentile(limits, 99))
	}
	t.addRow("%s | Calculated |\n%s | |", row, ratioRow)
}

// listLimits returns, for each block, the earliest time at which the given percentage of the nodes could have it.
func (t *table) listLimits(localLimit float64, percent int) []float64 {
	return mapValues(t.blocks, func(b timedBlock) float64 {
		hopCounts := mapValues(b.exposures, func(e exposure) float64 { return float64(e.hopCount) })
		return localLimit + t.hopDelay*getPercentile(hopCounts, percent)
	})
}

// addCreatorPhase ranks the organizations by their own p50, and separately by their own p99.
func (t *table) addCreatorPhase(name string, limit float64, source string, getTime func(timedBlock) float64) {
	byCreator := map[int][]float64{}
	for _, b := range t.blocks {
		byCreator[b.creator] = append(byCreator[b.creator], getTime(b))
	}
	lists := slices.Collect(maps.Values(byCreator))
	medians := mapValues(lists, func(times []float64) float64 { return getPercentile(times, 50) })
	tails := mapValues(lists, func(times []float64) float64 { return getPercentile(times, 99) })
	row := fmt.Sprintf("| %s | %.1f |", name, limit)
	for _, percent := range []int{50, 90, 100} {
		row += fmt.Sprintf(" %.0f / %.0f |", getPercentile(medians, percent), getPercentile(tails, percent))
	}
	t.addRow("%s %s | %s |", row, formatPercentiles(mapValues(t.blocks, getTime)), source)
}

// addNetworkPhase ranks the nodes for each block. The phase ends offset after the block is readable.
func (t *table) addNetworkPhase(name string, localLimit float64, source string, offset float64) {
	row := fmt.Sprintf("| %s | %.1f |", name, getPercentile(t.listLimits(localLimit, 100), 50))
	for _, percent := range []int{50, 90, 100} {
		times := mapValues(t.blocks, func(b timedBlock) float64 { return b.getExposure(percent).readable + offset })
		row += " " + formatPercentiles(times) + " |"
	}
	var pairs []float64
	for _, b := range t.blocks {
		pairs = append(pairs, mapValues(b.exposures, func(e exposure) float64 { return e.readable + offset })...)
	}
	t.addRow("%s %s | %s |", row, formatPercentiles(pairs), source)
}

// addBlockShares splits the mean time until a block is readable at the node that completes the 50%, 90% or 100%.
func (t *table) addBlockShares() {
	t.addRow("| **A block's time until it is readable: mean ms (share)** | | | | | | |")
	acknowledged := computeMean(t.blocks, func(b timedBlock) float64 { return b.acknowledged })
	published := computeMean(t.blocks, func(b timedBlock) float64 { return b.published })
	rows := []struct{ name, source string }{
		{"Computing: hashes and signatures, one batch per hop", "Profiles"},
		{"Sending: link delay on the shortest path", "Hop counts"},
		{"Disk: one fsync each of the Raft log and the block log", "Metrics"},
		{"Waiting: Raft rounds, siblings, client", "Remainder"},
		{"Waiting: the next publication", "Estimated"},
		{"Waiting: ticks at each hop, detours, predecessors", "Remainder"},
		{"Waiting: rest of the last tick, a sibling's fsync, the watch", "Remainder"},
	}
	cells := make([]string, len(rows))
	for _, percent := range []int{50, 90, 100} {
		total := computeMean(t.blocks, func(b timedBlock) float64 { return b.getExposure(percent).readable })
		hopCount := computeMean(t.blocks, func(b timedBlock) float64 { return float64(b.getExposure(percent).hopCount) })
		for index, duration := range []float64{
			(hopCount+1)*t.verifyPerTick + 2*t.costs.Sign,
			hopCount * t.hopDelay,
			t.ownFsync + t.graphFsync,
			acknowledged - t.ownFsync - t.costs.Sign,
			published - acknowledged - t.costs.Sign,
			total - published - t.localDelay - hopCount*(t.hopDelay+t.verifyPerTick),
			t.localDelay - t.verifyPerTick - t.graphFsync,
		} {
			cells[index] += fmt.Sprintf(" | %.1f (%.0f%%)", duration, 100*duration/total)
		}
	}
	for index, row := range rows {
		t.addRow("| %s |%s | | %s |", row.name, cells[index], row.source)
	}
}

// rankNodes orders the nodes by their mean delay relative to the other nodes at the same distance from the creator.
func (t *table) rankNodes() (names []string, delays map[string]float64) {
	delays, counts := map[string]float64{}, map[string]float64{}
	for _, b := range t.blocks {
		sumsByHops, countsByHops := map[int]float64{}, map[int]float64{}
		for _, e := range b.exposures {
			sumsByHops[e.hopCount] += e.readable
			countsByHops[e.hopCount]++
		}
		for _, e := range b.exposures {
			delays[t.nodeNames[e.nodeIndex]] += e.readable - sumsByHops[e.hopCount]/countsByHops[e.hopCount]
			counts[t.nodeNames[e.nodeIndex]]++
		}
	}
	for name := range delays {
		delays[name] /= counts[name]
	}
	return slices.SortedFunc(maps.Keys(delays), func(a, b string) int { return cmp.Compare(delays[a], delays[b]) }), delays
}

func (t *table) addNodeShares() {
	t.addRow("| **A node's time: ms per second** | | **Fastest half** | **Fastest 90%%** | **Slowest 10%%** | | |")
	names, delays := t.rankNodes()
	boundary := getRankIndex(len(names)-1, 90) + 1
	addGroupRow := func(name, limit, format, source string, getValue func(nodeSet) float64) {
		row := fmt.Sprintf("| %s | %s |", name, limit)
		for _, group := range [][]string{names[:len(names)/2], names[:boundary], names[boundary:]} {
			row += fmt.Sprintf(" "+format+" |", getValue(nodeSet{t.nodes.samples, group, windowFrom, windowTo}))
		}
		t.addRow("%s | %s |", row, source)
	}
	addCPURow := func(name, limit string, categories ...int) {
		addGroupRow(name, limit, "%.0f", "schedstat, profiles", func(n nodeSet) (milliseconds float64) {
			for _, category := range categories {
				milliseconds += 1000 * n.getRate("cpu") * t.profileShares[category]
			}
			return milliseconds
		})
	}
	blockRate := t.nodes.getRate("committed_blocks_total")
	cpuLimit := t.nodes.getRate("verified_signatures_total")*t.costs.BatchVerify +
		blockRate*(t.costs.Hash+t.costs.Sign/float64(len(names)))
	addCPURow("Computing: hashes and signatures", fmt.Sprintf("%.0f", cpuLimit), verifyCategory, signCategory)
	addCPURow("Computing: Go's scheduler", "", schedulerCategory)
	addCPURow("Computing: the rest", "", otherCategory)
	addCPURow("Sending and receiving: sockets, TLS", "", socketCategory)
	addCPURow("Disk: CPU time of file calls", "", diskCategory)
	addGroupRow("Disk: in an fsync, beside the other rows", "", "%.0f", "Metrics",
		func(n nodeSet) float64 { return 1000 * n.getRate(ownFsyncSeconds, graphFsyncSeconds) })
	addGroupRow("Waiting: threads for a core", "", "%.0f", "schedstat",
		func(n nodeSet) float64 { return 1000 * n.getRate("run_queue") })
	addGroupRow("Waiting: idle until a tick or a message, at least", "", "%.0f", "Remainder", func(n nodeSet) float64 {
		return max(0, 1000*(1-n.getRate("cpu", "run_queue", ownFsyncSeconds, graphFsyncSeconds)))
	})
	addGroupRow("Delay against nodes at the same distance, ms", "", "%+.1f", "Measured", func(n nodeSet) float64 {
		return computeMean(n.names, func(name string) float64 { return delays[name] })
	})
	addGroupRow("Share of the blocks for which one of them was last", "", "%.0f%%", "Measured", func(n nodeSet) float64 {
		return computePercentage(t.blocks, func(b timedBlock) bool {
			return slices.Contains(n.names, t.nodeNames[b.getExposure(100).nodeIndex])
		})
	})
}

// addLastNodes compares all blocks with the 1% that took longest to their last node.
func (t *table) addLastNodes() {
	t.addRow("| **Why the last were last** | | **All blocks** | | **Slowest 1%%** | | |")
	slices.SortFunc(t.blocks, func(a, b timedBlock) int {
		return cmp.Compare(a.getExposure(100).readable, b.getExposure(100).readable)
	})
	slowest := t.blocks[getRankIndex(len(t.blocks), 99):]
	addMeanRow := func(name, source string, getValue func(timedBlock) float64) {
		t.addRow(
			"| %s | | %.1f | | %.1f | | %s |",
			name,
			computeMean(t.blocks, getValue),
			computeMean(slowest, getValue),
			source,
		)
	}
	addShareRow := func(name string, isMatch func(timedBlock) bool) {
		t.addRow("| %s | | %.0f%% | | %.0f%% | | Measured |",
			name, computePercentage(t.blocks, isMatch), computePercentage(slowest, isMatch))
	}
	addMeanRow("Mean ms to the acknowledgement", "Measured", func(b timedBlock) float64 { return b.acknowledged })
	addMeanRow("From there until readable at the creator", "Measured",
		func(b timedBlock) float64 { return b.readableAtCreator - b.acknowledged })
	addMeanRow("From there to 90% of the nodes", "Measured",
		func(b timedBlock) float64 { return b.getExposure(90).readable - b.readableAtCreator })
	addMeanRow("From there to the last node: the long tail", "Measured",
		func(b timedBlock) float64 { return b.getExposure(100).readable - b.getExposure(90).readable })
	addShareRow("The last node is among the farthest from the creator", func(b timedBlock) bool {
		return !slices.ContainsFunc(b.exposures, func(e exposure) bool { return e.hopCount > b.getExposure(100).hopCount })
	})
	addShareRow("It may have waited for a predecessor: both appeared at once",
		func(b timedBlock) bool { return b.isGatedAtLastNode })
	// addSecondRow averages a value of all nodes over the seconds in which the blocks were scheduled.
	addSecondRow := func(name, source string, getValue func(nodeSet) float64) {
		bySecond := map[time.Duration]float64{}
		for from := windowFrom; from < windowTo; from += time.Second {
			bySecond[from] = getValue(nodeSet{t.nodes.samples, t.nodes.names, from, from + time.Second})
		}
		addMeanRow(name, source, func(b timedBlock) float64 { return bySecond[b.scheduled.Truncate(time.Second)] })
	}
	addSecondRow("Mean fsync in the block's second, ms", "Metrics", nodeSet.getFsyncMilliseconds)
	addSecondRow("A node's wait for a core in that second, ms", "schedstat",
		func(n nodeSet) float64 { return 1000 * n.getRate("run_queue") })
	addSecondRow("Cores that the host withheld in that second", "/proc/stat",
		func(n nodeSet) float64 { return n.getMachineRate("steal") })
	t.addRow("| Events at all nodes; no fault was injected | | %s | | | | Metrics |", t.nodes.describeEvents())
}
