package main

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// maxBlockCount bounds the memory of the analysis. A larger run is analyzed by every n-th block.
const maxBlockCount = 120_000

var errIncomplete = errors.New("some appends were not acknowledged, or did not reach every node")

// timedBlock holds the times of one append, in milliseconds after its scheduled time.
type timedBlock struct {
	creator   int
	scheduled time.Duration
	// published is estimated: the midpoint between the last acknowledgement of the block's range and the first of the
	// next range. readableAtCreator is the time of the second of the creator's three nodes.
	acknowledged, published, readableAtCreator float64
	// exposures has an entry for each node of the other organizations, in the order of time.
	exposures []exposure
	// isGatedAtLastNode means that the last node exposed the block's range together with a block that it points to.
	isGatedAtLastNode bool
}

type exposure struct {
	readable            float64
	nodeIndex, hopCount int
}

// listBlocks returns the appends of the window.
func listBlocks(record *result.Machine, hopCounts [][]int) (blocks []timedBlock, err error) {
	sampleCount := 0
	for _, client := range record.Clients {
		sampleCount += len(client.Samples)
		slices.SortFunc(client.Samples, func(a, b result.Sample) int { return cmp.Compare(a.Sequence, b.Sequence) })
		if client.Counts.Unacknowledged > 0 || len(client.Samples) == 0 ||
			slices.ContainsFunc(record.Nodes, func(node *result.Node) bool {
				return uint64(len(node.ExposureMS[client.Organization])) < client.Samples[len(client.Samples)-1].Sequence
			}) {
			return nil, errIncomplete
		}
	}
	stride := uint64(sampleCount/maxBlockCount + 1)
	for _, client := range record.Clients {
		creator, first := client.Organization, 0
		for next := 1; next < len(client.Samples); next++ {
			// A node exposes a range at once, so a range ends where some node's exposure times differ.
			last, following := client.Samples[next-1], client.Samples[next]
			if !slices.ContainsFunc(record.Nodes, func(node *result.Node) bool {
				return node.ExposureMS[creator][last.Sequence-1] != node.ExposureMS[creator][following.Sequence-1]
			}) {
				continue
			}
			blockRange := client.Samples[first:next]
			for _, appended := range blockRange {
				if appended.Sequence%stride == 0 && appended.Scheduled >= windowFrom && appended.Scheduled < windowTo {
					timed := timeBlock(record.Nodes, hopCounts[creator], creator, appended)
					timed.published = toMilliseconds((last.Acknowledged+following.Acknowledged)/2 - appended.Scheduled)
					timed.isGatedAtLastNode = isGated(record.Nodes[timed.getExposure(100).nodeIndex], creator, blockRange)
					blocks = append(blocks, timed)
				}
			}
			first = next
		}
	}
	if len(blocks) == 0 {
		return nil, errIncomplete
	}
	return blocks, nil
}

func timeBlock(nodes []*result.Node, hopCounts []int, creator int, appended result.Sample) timedBlock {
	timed := timedBlock{creator: creator, scheduled: appended.Scheduled}
	timed.acknowledged = toMilliseconds(appended.Acknowledged - appended.Scheduled)
	var creatorTimes []float64
	for index, node := range nodes {
		readable := float64(node.ExposureMS[creator][appended.Sequence-1]) - toMilliseconds(appended.Scheduled)
		if node.ID.Organization == creator {
			creatorTimes = append(creatorTimes, readable)
		} else {
			timed.exposures = append(timed.exposures, exposure{readable, index, hopCounts[node.ID.Organization]})
		}
	}
	timed.readableAtCreator = getPercentile(creatorTimes, 50)
	// The rotation spreads ties over the nodes.
	offset := int(appended.Sequence) % len(timed.exposures)
	timed.exposures = slices.Concat(timed.exposures[offset:], timed.exposures[:offset])
	slices.SortStableFunc(timed.exposures, func(a, b exposure) int { return cmp.Compare(a.readable, b.readable) })
	return timed
}

func isGated(node *result.Node, creator int, blockRange []result.Sample) bool {
	exposedAt := node.ExposureMS[creator][blockRange[0].Sequence-1]
	return slices.ContainsFunc(blockRange, func(appended result.Sample) bool {
		return slices.ContainsFunc(appended.Pointers, func(target result.Position) bool {
			times := node.ExposureMS[target[0]]
			return target[1] > 0 && target[1] <= uint64(len(times)) && times[target[1]-1] >= exposedAt
		})
	})
}

// getExposure returns the exposure with which the given percentage of the nodes had the block.
func (b *timedBlock) getExposure(percent int) exposure {
	return b.exposures[getRankIndex(len(b.exposures), percent)]
}

// computeHopCounts returns the length of the shortest path between each pair of organizations.
func computeHopCounts(w *workload.Workload) ([][]int, error) {
	edges, err := w.BuildTopology()
	hopCounts := make([][]int, w.OrganizationCount)
	for source := range hopCounts {
		counts := slices.Repeat([]int{w.OrganizationCount}, w.OrganizationCount)
		counts[source] = 0
		for range w.OrganizationCount {
			for _, edge := range edges {
				counts[edge.First] = min(counts[edge.First], counts[edge.Second]+1)
				counts[edge.Second] = min(counts[edge.Second], counts[edge.First]+1)
			}
		}
		hopCounts[source] = counts
	}
	return hopCounts, err
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// getRankIndex returns the index of a percentile by nearest rank, as lacebench does.
func getRankIndex(count, percent int) int { return max((count*percent+99)/100-1, 0) }

// getPercentile sorts values.
func getPercentile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return values[getRankIndex(len(values), percent)]
}

func mapValues[T any](items []T, getValue func(T) float64) (values []float64) {
	for _, item := range items {
		values = append(values, getValue(item))
	}
	return values
}

func computeMean[T any](items []T, getValue func(T) float64) (mean float64) {
	for _, item := range items {
		mean += getValue(item) / float64(len(items))
	}
	return mean
}

// computePercentage returns the percentage of the items that match.
func computePercentage[T any](items []T, isMatch func(T) bool) (percentage float64) {
	for _, item := range items {
		if isMatch(item) {
			percentage += 100 / float64(len(items))
		}
	}
	return percentage
}
