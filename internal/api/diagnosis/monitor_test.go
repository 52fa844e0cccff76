package diagnosis

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
)

const millisecond = time.Millisecond

var memberNames = []string{"", "own", "near", "far", "remote", "other"}

func getName(id block.MemberID) string { return memberNames[id[0]] }

func makePeer(name string, nodeIndex int) network.Peer {
	return network.Peer{Member: block.MemberID{byte(slices.Index(memberNames, name))}, NodeIndex: nodeIndex}
}

// organization is three Monitors that exchange keepalives in virtual time.
type organization struct {
	monitors [network.NodeCount]*Monitor
	states   [network.NodeCount]State
	// The round trips are 1 ms unless they are listed. That of siblings is indexed by the third node. -1 is silence.
	siblingRoundTrips map[int]time.Duration
	peerRoundTrips    map[string]time.Duration
}

func startOrganization(ctx context.Context) *organization {
	o := &organization{
		siblingRoundTrips: map[int]time.Duration{},
		peerRoundTrips:    map[string]time.Duration{"far": 180 * millisecond, "remote": 350 * millisecond},
	}
	for index := range o.monitors {
		state := &o.states[index]
		state.Peers = []network.Peer{makePeer("own", (index+1)%3), makePeer("own", (index+2)%3)}
		for _, name := range memberNames[2:] {
			state.Peers = append(state.Peers, makePeer(name, index))
		}
		o.monitors[index] = NewMonitor(Options{
			Self: makePeer("own", index), Stages: &stagetrace.Recorder{}, GetState: func() State { return *state },
		})
		go func() {
			for ctxtime.Sleep(ctx, ProbeInterval) {
				o.monitors[index].Probe()
			}
		}()
	}
	return o
}

func (o *organization) runFor(secondCount int) {
	for range secondCount {
		time.Sleep(time.Second)
		synctest.Wait()
		for index, monitor := range o.monitors {
			for _, peer := range o.states[index].Peers {
				roundTrip, report := o.peerRoundTrips[getName(peer.Member)], []byte(nil)
				if getName(peer.Member) == "own" {
					roundTrip, report = o.siblingRoundTrips[3-index-peer.NodeIndex], o.monitors[peer.NodeIndex].AppendReport(nil)
				}
				if roundTrip >= 0 {
					monitor.RecordKeepalive(peer, transport.Mesh, max(roundTrip, millisecond), report)
				}
			}
		}
	}
}

// pause makes a node's probe late.
func (o *organization) pause(nodeIndex int, duration time.Duration) {
	monitor := o.monitors[nodeIndex]
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.probedAt = time.Now().Add(-ProbeInterval - duration)
	monitor.recordPauseLocked(time.Now())
}

func (o *organization) observe(nodeIndex int, span stagetrace.Span, count int, duration time.Duration) {
	for range count {
		o.monitors[nodeIndex].options.Stages.GetHistogram(span).Observe(duration)
	}
}

func (o *organization) checkSlowdowns(t *testing.T, expectedText string, expected ...string) {
	t.Helper()
	var actual []string
	var text strings.Builder
	for _, slowdown := range o.monitors[0].Diagnose(getName).Slowdowns {
		actual = append(actual, slowdown.Cause+" "+slowdown.Subject)
		text.WriteString(slowdown.Description + "\n")
	}
	if !slices.Equal(actual, expected) || !strings.Contains(text.String(), expectedText) {
		t.Errorf("node 0 names %q in\n%s\nexpected %q and the text %q", actual, &text, expected, expectedText)
	}
}

func TestNodeNamesTheCauseUntilItEnds(t *testing.T) {
	for name, testCase := range map[string]struct {
		// inject runs once per second, for 5 s.
		inject       func(o *organization)
		expected     []string
		expectedText string
	}{
		"distant peers": {inject: func(*organization) {}},
		"jitter of distant peers": {inject: func(o *organization) {
			o.peerRoundTrips["near"], o.peerRoundTrips["remote"] = 120*millisecond, 600*millisecond
		}},
		"few slow appends among many": {inject: func(o *organization) {
			o.observe(0, stagetrace.AppendCommit, 10_000, 3*millisecond)
			o.observe(0, stagetrace.AppendCommit, 50, 150*millisecond)
		}},
		"few stalled appends of a sequential client": {func(o *organization) {
			o.observe(2, stagetrace.AppendCommit, 60, 5*millisecond)
			o.observe(2, stagetrace.AppendCommit, 1, 700*millisecond)
		}, []string{"stage append_commit"}, "Appends at node 2 wait 704 ms for their commit on two nodes. Check"},
		"unfinished append": {
			func(o *organization) { o.states[0].AppendWaits[stagetrace.AppendSigning] += time.Second },
			[]string{"stage append_signing"}, "have been waiting 5.0 s for their signatures. Check the hardware module",
		},
		"missing blocks": {func(o *organization) {
			o.states[1].BlockWait = causal.Wait{MissingCreator: makePeer("far", 0).Member, Since: time.Now().Add(-time.Second)}
		}, []string{"stage block_predecessors"}, "at node 1 have been waiting 2.0 s for blocks of far."},
		"slow disk of a sibling": {func(o *organization) {
			o.monitors[1].OwnSyncs.Observe(400 * millisecond)
			o.observe(0, stagetrace.AppendCommit, 2, 400*millisecond)
		}, []string{"disk own/1", "stage append_commit"}, "for their commit on two nodes.\n"},
		"pausing sibling": {func(o *organization) {
			o.pause(1, 700*millisecond)
			o.siblingRoundTrips[0], o.siblingRoundTrips[2] = 600*millisecond, 600*millisecond
			o.observe(1, stagetrace.BlockSync, 1, 700*millisecond)
		}, []string{"pause own/1"}, "Node 1 of own pauses"},
		"short pauses beside a delayed peer": {func(o *organization) {
			o.pause(0, 110*millisecond)
			o.peerRoundTrips["near"] = 400 * millisecond
			o.states[1].Peers, o.states[2].Peers = o.states[1].Peers[:2], o.states[2].Peers[:2]
		}, []string{"pause own/0", "peer_link near"}, "from node 0: round trips take 400 ms instead of 1.0 ms"},
		"overloaded sibling": {func(o *organization) {
			o.states[2].ProcessingDelay = 80 * millisecond
			o.siblingRoundTrips[0], o.siblingRoundTrips[1] = 200*millisecond, 200*millisecond
		}, []string{"cpu own/2"}, "it takes 80 ms"},
		"link between the siblings": {
			func(o *organization) { o.siblingRoundTrips[0] = 90 * millisecond },
			[]string{"sibling_link own/1-2"}, "between nodes 1 and 2 of own",
		},
		"both links of a sibling": {
			func(o *organization) { o.siblingRoundTrips[0], o.siblingRoundTrips[1] = time.Second, time.Second },
			[]string{"sibling_link own/2"}, "Node 2 of own has slow links to both siblings",
		},
		"silent sibling": {
			func(o *organization) { o.siblingRoundTrips[0], o.siblingRoundTrips[2] = -1, -1 },
			[]string{"silent_node own/1"}, "has sent nothing to either sibling for 5.0 s",
		},
		"own isolation": {
			func(o *organization) { o.siblingRoundTrips[1], o.siblingRoundTrips[2] = -1, -1 },
			[]string{"silent_node own/0"}, "has heard from neither sibling",
		},
		"peer that is still nearer than another": {
			func(o *organization) { o.peerRoundTrips["near"] = 170 * millisecond },
			[]string{"peer_link near"}, "Peer near is slow from nodes 0, 1 and 2",
		},
		"most peers": {func(o *organization) {
			o.peerRoundTrips["near"], o.peerRoundTrips["far"], o.peerRoundTrips["other"] = time.Second, time.Second, time.Second
		}, []string{"uplink own/0", "uplink own/1", "uplink own/2"}, "Check its uplink"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				o := startOrganization(t.Context())
				o.runFor(15)
				states := o.states
				for range 5 {
					testCase.inject(o)
					o.runFor(1)
				}
				o.checkSlowdowns(t, testCase.expectedText, testCase.expected...)

				o.states = states
				clear(o.siblingRoundTrips)
				clear(o.peerRoundTrips)
				o.runFor(int(pauseWindow/time.Second) + 1)
				o.checkSlowdowns(t, "")
			})
		})
	}
}

func TestCurrentRoundTripFollowsADelayAndAnOverdueKeepalive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOrganization(t.Context())
		for _, step := range []struct{ roundTrip, expected time.Duration }{
			{millisecond, millisecond}, {690 * millisecond, 690 * millisecond}, {-1, 4001 * millisecond},
		} {
			o.siblingRoundTrips[2] = step.roundTrip
			o.runFor(5)
			if delay := o.monitors[0].Diagnose(getName).Links[makePeer("own", 1)]; delay.Current != step.expected ||
				delay.Usual != millisecond {
				t.Errorf("the delay is %+v, expected %v and usually 1ms", delay, step.expected)
			}
		}
	})
}

func TestHangingFsyncIsNamedBeforeItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOrganization(t.Context())
		o.runFor(1)
		o.monitors[2].OwnSyncs.Start()
		o.runFor(3)
		o.checkSlowdowns(t, "an fsync has not returned for 3.0 s", "disk own/2")
	})
}

func TestLargestReportFitsAKeepalive(t *testing.T) {
	largest := symptom{
		kind: symptomStage, stage: stageCount - 1, peer: makePeer("far", 2), isUnfinished: true,
		duration: math.MaxInt64, usual: math.MaxInt64, total: math.MaxInt64,
	}
	report := encodeReport(slices.Repeat([]symptom{largest}, 100))
	decoded := decodeReport(report, 0)
	if len(report) > transport.MaxReportBytes ||
		!slices.Equal(decoded, slices.Repeat([]symptom{largest}, maxReportedCount)) {
		t.Errorf("the report has %d bytes, and decodes to %+v", len(report), decoded)
	}
}

func FuzzReportOfASibling(f *testing.F) {
	for kind := range symptomKindCount {
		for nodeIndex := range network.NodeCount {
			f.Add(encodeReport([]symptom{{kind: kind, peer: makePeer("own", nodeIndex), duration: time.Second}}))
		}
	}
	f.Add([]byte{0xff, 0})
	f.Fuzz(func(t *testing.T, report []byte) {
		for _, slowdown := range explain(makePeer("own", 0), decodeReport(report, 1), block.MemberID.String) {
			if slowdown.Subject == "" || !strings.HasSuffix(slowdown.Description, ".") {
				t.Errorf("report %x gives %+v", report, slowdown)
			}
		}
	})
}
