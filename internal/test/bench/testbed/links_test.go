package testbed

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
	"github.com/salvora/blocklace/internal/test/proxy"
)

const linkWorkloadText = `{"name": "test", "seed": 1, "duration_s": 900, "organization_count": 3,
 "streams": [], "limits": [],
 "network": {"topology": "ring", "degree": 2, "sites": ["0-1", "2"], "rtt_ms": [[10, 80], [80, 0]],
  "internal_rtt_ms": 0},
 "faults": [
  {"at_s": 0, "duration_s": 100, "action": "partition", "organizations": "0", "others": "1"},
  {"at_s": 200, "duration_s": 100, "action": "partition", "organizations": "1", "nodes": "leader"},
  {"at_s": 400, "duration_s": 100, "action": "degrade", "organizations": "0-1", "nodes": [0],
   "delay_ms": 100, "mbit_s": 8}]}`

func TestLinkConditionsFollowFaults(t *testing.T) {
	w, err := workload.Parse([]byte(linkWorkloadText))
	if err != nil {
		t.Fatal(err)
	}
	model := &linkModel{trial: &trial.Trial{Workload: w}, limiters: map[limiterKey]*proxy.Limiter{}}
	makeID := func(organization, index int) workload.NodeID {
		return workload.NodeID{Organization: organization, Index: index}
	}
	model.leaders.Store(leaderKey{&w.Faults[1], makeID(1, 2)}, true)
	type state struct {
		delayMS, limiterCount int
		isPartitioned         bool
	}
	for _, test := range []struct {
		second   int
		from, to workload.NodeID
		expected state
	}{
		{-50, makeID(1, 0), makeID(0, 0), state{delayMS: 5, isPartitioned: true}},
		{50, makeID(0, 0), makeID(2, 0), state{delayMS: 40}},
		{50, makeID(0, 0), makeID(0, 1), state{}},
		{150, makeID(0, 0), makeID(1, 0), state{delayMS: 5}},
		{250, makeID(1, 0), makeID(1, 2), state{isPartitioned: true}},
		{250, makeID(1, 0), makeID(1, 1), state{}},
		{450, makeID(0, 0), makeID(1, 0), state{delayMS: 105, limiterCount: 2}},
		{450, makeID(0, 1), makeID(0, 0), state{limiterCount: 1}},
		{450, makeID(0, 1), makeID(1, 1), state{delayMS: 5}},
	} {
		model.trial.Clock.SetStart(time.Now().Add(-time.Duration(test.second) * time.Second))
		getConditions, _ := model.describeDirection(test.from, test.to)
		conditions := getConditions()
		actual := state{int(conditions.Delay.Milliseconds()), len(conditions.Limiters), conditions.IsPartitioned}
		if actual != test.expected {
			t.Errorf(
				"at %d s the link from %v to %v is %+v, expected %+v",
				test.second,
				test.from,
				test.to,
				actual,
				test.expected,
			)
		}
	}
	if _, needsProxy := model.describeLink(makeID(2, 0), makeID(2, 1)); needsProxy {
		t.Error("a link without delay or faults needs a proxy")
	}
}
