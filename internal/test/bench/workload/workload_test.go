package workload

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const exampleText = `{"name": "example", "seed": 1, "duration_s": 100, "organization_count": 4,
 "network": {"topology": "ring", "degree": 2, "sites": ["0-3"], "rtt_ms": [[10]], "internal_rtt_ms": 0},
 "streams": [{"operation": "append", "organizations": "3,0", "zipf": 1, "rate": [[0, 0], [100, 600]],
  "payload_bytes": [[1, 100, 200]]}],
 "faults": [{"at_s": 10, "duration_s": 5, "action": "kill", "organizations": "1", "nodes": [2]}],
 "limits": [{"metric": "visibility_ms", "at_most": 10000}]}`

func parseExample(t *testing.T, replacements ...string) *Workload {
	t.Helper()
	w, err := Parse([]byte(strings.NewReplacer(replacements...).Replace(exampleText)))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestParseSetsDefaultsAndIgnoresEncodingDetails(t *testing.T) {
	w := parseExample(t)
	if limit := w.Limits[0]; limit.Percentile() != 100 || limit.To != 100 || len(limit.Observers) != 4 ||
		len(w.Running) != 4 {
		t.Errorf("defaults are not set: limit %+v, running %v", limit, w.Running)
	}
	if other := parseExample(t, `{"name"`, "\uFEFF"+`{"name"`, "\n", "\r\n"); !reflect.DeepEqual(w, other) {
		t.Errorf("a byte order mark and CRLF gave %+v, expected %+v", other, w)
	}
}

func TestParseNamesTheInvalidField(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`"seed": 1,`, ``, `lacks the field "seed"`},
		{`"zipf"`, `"zipff"`, `unknown field "zipff"`},
		{`"nodes": [2]`, `"age_s": 2`, `"kill" has the unknown field "age_s"`},
		{`"kill"`, `"rollback"`, `lacks the field "age_s"`},
		{`"kill"`, `"reboot"`, `action is "reboot"`},
		{`[2]`, `[3]`, `nodes is [3]`},
		{`"3,0"`, `"3,4"`, `streams[0].organizations lists organization 4`},
		{`"3,0"`, `"3-1"`, `ascending range`},
		{`"3,0"`, `"0-2,1"`, `twice`},
		{`"0-3"`, `"0-2"`, `sites lists organization 3 0 times`},
		{`[[10]]`, `[[10, 2]]`, `rtt_ms`},
		{`"degree": 2`, `"degree": 3`, `degree is 3`},
		{`[1, 100, 200]`, `[1, 100]`, `[weight, min_bytes, max_bytes]`},
		{`[[0, 0], [100, 600]]`, `[[9, 0], [1, 600]]`, `time order`},
		{`"at_most"`, `"statistic": "p90", "at_most"`, `statistic is "p90"`},
		{`"at_most"`, `"to_s": 101, "at_most"`, `to_s is 101`},
	} {
		_, err := Parse([]byte(strings.Replace(exampleText, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("replacing %s by %s gave the error %v, expected %q", test.original, test.replacement, err, test.expected)
		}
	}
}

func TestArrivalsFollowRateAndZipf(t *testing.T) {
	for _, arrival := range []string{ArrivalPoisson, ArrivalUniform} {
		w := parseExample(t, `"zipf"`, `"arrival": "`+arrival+`", "batch_size": 2, "zipf"`)
		for organization, expected := range map[int]float64{3: 20_000, 0: 10_000, 1: 0} {
			var total, firstHalf float64
			for arrival := range w.GenerateArrivals(0, organization) {
				total += float64(len(arrival.Requests))
				if arrival.Time < 50*time.Second {
					firstHalf += float64(len(arrival.Requests))
				}
			}
			if math.Abs(total-expected) > 0.05*expected || math.Abs(firstHalf-expected/4) > 0.03*expected {
				t.Errorf(
					"%s: organization %d has %v operations, %v in the first half; expected %v and a quarter",
					arrival,
					organization,
					total,
					firstHalf,
					expected,
				)
			}
		}
	}
}

func TestPayloadPoolLimitsDistinctPayloads(t *testing.T) {
	w := parseExample(t, `"zipf"`, `"payload_pool": 5, "zipf"`)
	distinct := map[string]bool{}
	for _, organization := range []int{0, 3} {
		for arrival := range w.GenerateArrivals(0, organization) {
			distinct[string(arrival.Requests[0].Payload.Generate())] = true
		}
	}
	if len(distinct) != 5 {
		t.Errorf("found %d distinct payloads, expected 5", len(distinct))
	}
}

func TestShippedWorkloadsHaveRegularBalancedTopologies(t *testing.T) {
	paths, err := filepath.Glob("../../../../workloads/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workload files, error %v", len(paths), err)
	}
	for _, path := range paths {
		w, _, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if w.Network.Topology == TopologyProduct {
			continue
		}
		edges, err := w.BuildTopology()
		if err != nil {
			t.Fatal(err)
		}
		if again, _ := w.BuildTopology(); !slices.Equal(edges, again) {
			t.Errorf("%s: the topology differs between two calls", path)
		}
		for _, organization := range w.Running {
			peers, linkCounts := map[int]bool{}, make([]int, 3)
			for _, edge := range edges {
				if edge.First == organization || edge.Second == organization {
					peers[edge.First+edge.Second-organization] = true
					linkCounts[edge.PrimaryNodeIndex]++
				}
			}
			if len(peers) != w.Network.Degree || peers[organization] || slices.Max(linkCounts)-slices.Min(linkCounts) > 1 {
				t.Errorf("%s: organization %d has the peers %v and primary link counts %v", path, organization, peers, linkCounts)
			}
		}
	}
}
