// Package histogram provides a sparse, mergeable histogram whose percentiles
// are never below the exact ones, so that rounding cannot pass a limit.
package histogram

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
)

// bucketsPerDoubling sets the relative error of a percentile to at most 0.55%.
const bucketsPerDoubling = 128

// Bucket keys for values that have no logarithm.
const (
	zeroKey     = math.MinInt16
	infinityKey = math.MaxInt16
)

// Value is a number whose JSON form for positive infinity is "infinite".
type Value float64

// Infinite is the value of an operation that did not complete.
var Infinite = Value(math.Inf(1))

const infiniteText = "infinite"

// String rounds v up to three decimal places.
func (v Value) String() string {
	if v == Infinite {
		return infiniteText
	}
	return strconv.FormatFloat(math.Abs(math.Ceil(float64(v)*1000-1e-6))/1000, 'f', -1, 64)
}

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	if v == Infinite {
		return json.Marshal(infiniteText)
	}
	return []byte(v.String()), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(data []byte) error {
	if string(data) == strconv.Quote(infiniteText) {
		*v = Infinite
		return nil
	}
	return json.Unmarshal(data, (*float64)(v))
}

// Histogram counts non-negative values. The zero value is empty and ready to use.
type Histogram struct {
	Buckets map[int]int `json:"buckets,omitempty"`
	Count   int         `json:"count"`
	Max     Value       `json:"max"`
}

// Add counts value count times.
func (h *Histogram) Add(value Value, count int) {
	if count <= 0 {
		return
	}
	key := zeroKey
	if value == Infinite {
		key = infinityKey
	} else if value > 0 {
		key = int(math.Ceil(math.Log2(float64(value)) * bucketsPerDoubling))
	}
	h.addToBucket(key, count)
	h.Max = max(h.Max, value)
}

func (h *Histogram) addToBucket(key, count int) {
	if h.Buckets == nil {
		h.Buckets = map[int]int{}
	}
	h.Buckets[key] += count
	h.Count += count
}

// Merge adds the values of other.
func (h *Histogram) Merge(other *Histogram) {
	for key, count := range other.Buckets {
		h.addToBucket(key, count)
	}
	h.Max = max(h.Max, other.Max)
}

// Percentile returns the upper edge of the bucket of the value at the nearest
// rank, or 0 if the histogram is empty. The 100th percentile is exact.
func (h *Histogram) Percentile(percent int) Value {
	remaining := (h.Count*percent + 99) / 100
	for _, key := range slices.Sorted(maps.Keys(h.Buckets)) {
		remaining -= h.Buckets[key]
		if remaining > 0 {
			continue
		}
		if key == zeroKey {
			return 0
		}
		if key != infinityKey {
			return min(h.Max, Value(math.Exp2(float64(key)/bucketsPerDoubling)))
		}
	}
	return h.Max
}

// Summary holds the usual statistics of a histogram.
type Summary struct {
	Count int   `json:"count"`
	P50   Value `json:"p50"`
	P99   Value `json:"p99"`
	Max   Value `json:"max"`
}

// Summarize returns the histogram's summary.
func (h *Histogram) Summarize() Summary {
	return Summary{Count: h.Count, P50: h.Percentile(50), P99: h.Percentile(99), Max: h.Max}
}
