package trial

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// NewClientRecord returns the record of an organization without operations.
func (t *Trial) NewClientRecord(organization int) *result.Client {
	record := &result.Client{
		Organization: organization,
		Limits:       map[int]*result.LimitShare{},
		Latencies:    map[workload.Operation]*histogram.Histogram{},
	}
	for i := range t.Workload.Limits {
		record.Limits[i] = &result.LimitShare{}
	}
	if t.Sampling.Interval > 1 {
		record.Marks = make([]uint64, t.Workload.Duration.Duration()/result.MarkPeriod+1)
	}
	return record
}

// RecordAppend adds an acknowledged append, whose block has the given pointers, to the samples, marks and highest
// sequences of record.
func (t *Trial) RecordAppend(record *result.Client, appended result.Sample, pointers []block.Pointer) {
	if record.Marks != nil {
		// A verdict can be scheduled after the end of the run.
		mark := &record.Marks[min(int(appended.Scheduled/result.MarkPeriod), len(record.Marks)-1)]
		*mark = max(*mark, appended.Sequence)
	}
	for i := range t.Workload.Limits {
		limit := &t.Workload.Limits[i]
		if limit.Metric == workload.CatchUpSeconds && appended.Acknowledged < limit.From.Duration() {
			share := record.Limits[i]
			share.HighestSequence = max(share.HighestSequence, appended.Sequence)
		}
	}
	if _, isSampled := t.Sampling.FindSample(record.Organization, appended.Sequence); !isSampled {
		return
	}
	for _, pointer := range pointers {
		creator := t.Organizations[pointer.ID.Creator]
		if t.Workload.IsHonest(creator) {
			appended.Pointers = append(appended.Pointers, result.Position{uint64(creator), pointer.ID.Sequence})
		}
	}
	record.Samples = append(record.Samples, appended)
}
