package verdict

import (
	"math"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

func TestStagesSplitThePathAcrossSkewedMachines(t *testing.T) {
	const skew = 3 * time.Second
	machines := buildRecords(`{"metric":"visibility_ms","at_most":100}`, 1, skew, getConstantDelay)
	for index := range machines[0].Clients[0].Samples {
		sample := &machines[0].Clients[0].Samples[index]
		sample.Acknowledged = sample.Scheduled + time.Millisecond
	}
	// Each node's times are in milliseconds after the scheduled append, in the order of the fields of a Passage.
	for index, times := range [][6]uint64{{9, 10, 12, 13, 14, 15}, {30, 34, 35, 41, 42, 51}} {
		machines[index].Run.Sampling.TraceStride = 4
		trace := &result.Trace{}
		for sequence := range machines[index].Run.Sampling.ListTracedSequences(0, 1, blockCount) {
			getTime := func(field int) time.Duration {
				return time.Duration(sequence*100+times[field])*time.Millisecond + time.Duration(index)*skew
			}
			trace.Passages = append(trace.Passages, result.Passage{
				Block: result.Position{0, sequence}, Sender: workload.NodeID{}, Read: getTime(0), Verified: getTime(1),
				SentToPeers: getTime(2), Committed: getTime(3), SyncStarted: getTime(4), Durable: getTime(5),
			})
		}
		machines[index].Nodes[0].Trace = trace
	}
	stages := mergeThroughFiles(t, machines).Stages
	expected := [partCount]float64{
		partAcknowledgement: 1,
		partPublication:     8,
		partVerification:    1 + 4,
		partSend:            2,
		partRead:            18,
		partGate:            7,
		partSync:            10,
		partExposure:        29,
		partTotal:           80,
	}
	for part, row := range stages.Parts {
		if measured := row.MeanMS[lastColumn]; math.Abs(measured-expected[part]) > 0.01 {
			t.Errorf("%q took %v ms on the path to the last node, expected %v", row.Name, measured, expected[part])
		}
	}
	if stages.LastNodes[0] != "1/0 (100%)" {
		t.Errorf("the last nodes are %q, expected 1/0 for every block", stages.LastNodes)
	}
}
