package histogram

import (
	"encoding/json"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestMergedPercentileIsCloseToAndNotBelowNearestRank(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.IntRange(0, 1e7), 1, 300).Draw(t, "values")
		percent := rapid.SampledFrom([]int{50, 99, 100}).Draw(t, "percent")
		var parts [2]Histogram
		for i, value := range values {
			parts[i%2].Add(Value(value), 1)
		}
		parts[0].Merge(&parts[1])
		slices.Sort(values)
		expected := Value(values[(len(values)*percent+99)/100-1])
		if actual := parts[0].Percentile(percent); actual < expected*(1-1e-12) || actual > expected*1.0055 {
			t.Fatalf("percentile %d is %v, expected %v", percent, actual, expected)
		}
	})
}

func TestInfiniteValuesSurviveEncoding(t *testing.T) {
	var original, decoded Histogram
	original.Add(0, 98)
	original.Add(Infinite, 2)
	data, err := json.Marshal(original)
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(data, &decoded); err != nil {
		t.Fatal(err)
	}
	if actual, expected := decoded.Summarize(), (Summary{Count: 100, P99: Infinite, Max: Infinite}); actual != expected {
		t.Errorf("summary is %+v, expected %+v", actual, expected)
	}
}
