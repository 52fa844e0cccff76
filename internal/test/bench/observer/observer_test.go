package observer

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

func newObserver(t *testing.T, name string, machineCount int) *Observer {
	t.Helper()
	w, _, err := workload.Load("../../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	ids := make([]block.MemberID, w.OrganizationCount)
	for i := range ids {
		ids[i] = block.MemberID{byte(i >> 8), byte(i)}
	}
	shared := &trial.Trial{Workload: w, Sampling: result.NewSampling(w, machineCount, 0)}
	shared.SetMembers(nil, ids)
	return New(shared, workload.NodeID{}, nil, func(int, block.ID, time.Duration) {})
}

func makeFrontier(sequence uint64, hash byte) block.Frontier {
	return block.Frontier{{Creator: block.MemberID{0, 1}, Sequence: sequence, Hash: block.Hash{hash}}}
}

func TestRestartKeepsFirstExposureAndInterruptsCompleteness(t *testing.T) {
	o := newObserver(t, "smoke", 1)
	o.handleHeads(makeFrontier(2, 2), true, time.Second)
	o.handleDisconnect(2 * time.Second)
	o.handleHeads(makeFrontier(1, 1), true, 3*time.Second)
	o.handleHeads(makeFrontier(3, 3), false, 4*time.Second)
	record := o.Finish()
	if expected := (result.Series{1000, 1000, 4000}); !slices.Equal(record.ExposureMS[1], expected) {
		t.Errorf("exposures are %v, expected %v", record.ExposureMS[1], expected)
	}
	expected := []result.Interval{{From: time.Second, To: 2 * time.Second}, {From: 4 * time.Second, To: stillOpen}}
	if !slices.Equal(record.CompleteIntervals, expected) || o.trial.Findings.Violations != nil {
		t.Errorf(
			"complete intervals are %v with the violations %v, expected %v",
			record.CompleteIntervals,
			o.trial.Findings.Violations,
			expected,
		)
	}
}

func TestRetractedOrReplacedHeadIsViolation(t *testing.T) {
	for _, next := range []block.Frontier{makeFrontier(1, 1), makeFrontier(2, 9)} {
		o := newObserver(t, "smoke", 1)
		o.handleHeads(makeFrontier(2, 2), true, time.Second)
		o.handleHeads(next, false, 2*time.Second)
		if violations := o.trial.Findings.Violations; len(violations) != 1 {
			t.Errorf("the head %v gave the violations %v, expected one", next, violations)
		}
	}
}

func TestRecordOfOneOf900MachinesIsSmall(t *testing.T) {
	o := newObserver(t, "peak-300", 900)
	w, random := o.trial.Workload, rand.New(rand.NewPCG(1, 1))
	weights := w.Streams[0].Organizations.ComputeWeights(w.Streams[0].Zipf)
	heads := make(block.Frontier, len(weights))
	for at := time.Duration(0); at < w.Duration.Duration(); at += 125 * time.Millisecond {
		for creator, weight := range weights {
			sequence := heads[creator].Sequence + uint64(weight*45_000/8*(0.6+0.8*random.Float64())+0.5)
			heads[creator] = block.ID{
				Creator:  o.trial.MemberIDs[creator],
				Sequence: sequence,
				Hash:     block.Hash{byte(random.Int()), byte(random.Int()), byte(random.Int())},
			}
			o.handleHeads(heads[creator:creator+1], false, at+time.Duration(creator)*400*time.Microsecond)
		}
	}
	path, err := (&result.Machine{Nodes: []*result.Node{o.Finish()}}).Save(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	// The rest of a machine's record takes about 10 kB.
	if info, err := os.Stat(path); err != nil || info.Size() > 85_000 || o.trial.Sampling.Interval != 1000 {
		t.Errorf(
			"the record has %d bytes at a sample interval of %d, error %v; expected at most 85,000 at 1,000",
			info.Size(),
			o.trial.Sampling.Interval,
			err,
		)
	}
}
