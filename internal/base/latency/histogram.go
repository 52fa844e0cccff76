// Package latency counts durations without locks or allocations.
package latency

import (
	"iter"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// The first buckets are one unit wide. Later ones divide each doubling into bucketsPerDoubling, up to 65 s.
const (
	unit               = 31250 * time.Nanosecond
	bucketsPerDoubling = 4
	bucketCount        = 20*bucketsPerDoubling + 1
)

// Instant is a reading of the monotonic clock, which takes half the time of time.Now. The zero value means never.
type Instant int64

var epoch = time.Now().Add(-time.Second)

// Now returns the current Instant.
func Now() Instant { return Instant(time.Since(epoch)) }

// ConvertTime returns the Instant of a result of time.Now.
func ConvertTime(at time.Time) Instant { return Instant(at.Sub(epoch)) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Histogram is safe for concurrent use. Its zero value is empty.
type Histogram struct {
	counts [bucketCount]atomic.Uint64
	sum    atomic.Int64
}

// Counts is a copy of a Histogram, or the difference of two.
type Counts struct {
	buckets [bucketCount]uint64
	Sum     time.Duration
}

func findBucket(duration time.Duration) int {
	units := uint64(max(duration-1, 0) / unit)
	shift := max(bits.Len64(units)-3, 0)
	return min(bucketsPerDoubling*shift+int(units>>shift), bucketCount-1)
}

// getLowerBound returns the exclusive lower bound of a bucket, which is the inclusive upper bound of the previous one.
func getLowerBound(index int) time.Duration {
	shift := max(index/bucketsPerDoubling-1, 0)
	return unit * time.Duration(index-bucketsPerDoubling*shift) << shift
}

// Observe adds one duration.
func (h *Histogram) Observe(duration time.Duration) {
	h.counts[findBucket(duration)].Add(1)
	h.sum.Add(int64(max(duration, 0)))
}

// ObserveSince adds the time since start.
func (h *Histogram) ObserveSince(start Instant) { h.Observe(Now().Sub(start)) }

// GetCounts returns all observations so far.
func (h *Histogram) GetCounts() (counts Counts) {
	for index := range h.counts {
		counts.buckets[index] = h.counts[index].Load()
	}
	counts.Sum = time.Duration(h.sum.Load())
	return counts
}

// Subtract removes the observations of an earlier copy of the same Histogram.
func (c *Counts) Subtract(earlier *Counts) {
	for index := range c.buckets {
		c.buckets[index] -= earlier.buckets[index]
	}
	c.Sum -= earlier.Sum
}

// GetTotal returns the number of observations.
func (c *Counts) GetTotal() (total uint64) {
	for _, count := range c.buckets {
		total += count
	}
	return total
}

func getMidpoint(index int) time.Duration {
	return (getLowerBound(index) + getLowerBound(index+1)) / 2
}

// GetQuantile returns the duration that share of the observations do not exceed, within 12.5% or 16 µs. It is 0
// without observations.
func (c *Counts) GetQuantile(share float64) time.Duration {
	rank, total := uint64(math.Ceil(share*float64(c.GetTotal()))), uint64(0)
	for index, count := range c.buckets {
		if total += count; count > 0 && total >= rank {
			return getMidpoint(index)
		}
	}
	return 0
}

// SumAbove returns the number and the estimated sum of the observations in the buckets that lie above limit.
func (c *Counts) SumAbove(limit time.Duration) (count uint64, sum time.Duration) {
	for index := findBucket(limit) + 1; index < bucketCount; index++ {
		count += c.buckets[index]
		sum += time.Duration(c.buckets[index]) * getMidpoint(index)
	}
	return count, sum
}

// ListCumulative yields each bound of 0.25 ms times a power of 2, up to 8.192 s, with the observations that do not
// exceed it.
func (c *Counts) ListCumulative() iter.Seq2[time.Duration, uint64] {
	const firstBound, lastBound = 250 * time.Microsecond, 8192 * time.Millisecond
	return func(yield func(time.Duration, uint64) bool) {
		var total uint64
		for index, bound := 0, firstBound; bound <= lastBound; bound *= 2 {
			for ; getLowerBound(index) < bound; index++ {
				total += c.buckets[index]
			}
			if !yield(bound, total) {
				return
			}
		}
	}
}
