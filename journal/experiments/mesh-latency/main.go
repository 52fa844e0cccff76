//go:build ignore

// Runs the product's replicas in simulated time, with stalling nodes, packet loss and regions, and prints the time from
// a publication until it is durable. Every organization relays, but only some publish, which keeps a run short.
//
//	go run journal/experiments/mesh-latency/main.go -organizations 165 -stalls vm
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var (
	seed              = flag.Uint64("seed", 1, "seed of the topology, the load and the faults")
	organizationCount = flag.Int("organizations", 165, "number of organizations")
	creatorCount      = flag.Int("creators", 24, "number of organizations that publish")
	degree            = flag.Int("degree", 20, "peers of an organization")
	regionalDegree    = flag.Int("regional", 0, "peers that are taken from the own region first")
	hasRegions        = flag.Bool("regions", false, "the regions of six-regions.json instead of a round trip of 40 ms")
	lossPercent       = flag.Float64("loss", 0, "share of the packets between organizations that are lost")
	stalls            = flag.String(
		"stalls",
		"",
		"vm: a log-normal share of each node's time, 2.5% at the median; even: 3% of every node's",
	)
	maxStall = flag.Duration(
		"max-stall",
		100*time.Millisecond,
		"longest stall; lengths are log-uniform from 10 ms",
	)
	tickInterval    = flag.Duration("tick", 20*time.Millisecond, "tick interval")
	publishInterval = flag.Duration("publish", 60*time.Millisecond, "publish interval")
	duration        = flag.Duration("duration", 8*time.Second, "measured time")
	warmUp          = flag.Duration("warm-up", 4*time.Second, "time under load before the measurement")
	isEntrySingle   = flag.Bool("single", false, "one entry per organization instead of two")
	profilePath     = flag.String("profile", "", "file for a CPU profile")
)

var (
	regionShares     = [6]int{100, 70, 30, 40, 40, 20}
	regionRoundTrips = [6][6]time.Duration{
		{2, 90, 145, 160, 225, 200}, {90, 2, 65, 215, 150, 115}, {145, 65, 2, 165, 100, 175},
		{160, 215, 165, 2, 70, 266}, {225, 150, 100, 70, 2, 255}, {200, 115, 175, 266, 255, 2},
	}
)

// acceptingVerifier saves the time of real signatures.
type acceptingVerifier struct{}

func (acceptingVerifier) Verify(checks []block.SignatureCheck) []bool {
	return slices.Repeat([]bool{true}, len(checks))
}

type node struct {
	*replica.Replica
	peer       network.Peer
	loop       *scheduler.Loop
	stallShare float64
}

// publication is one range, of one block.
type publication struct {
	at        time.Duration
	durableAt []time.Duration // by node
}

type mesh struct {
	*scheduler.Scheduler
	members       *testnetwork.Network
	links         *simnet.Network
	organizations map[block.MemberID]int
	regions       []int
	peers         [][]int
	nodes         []*node
	publications  [][]publication // by organization
	outsideFrames int
	outsideBytes  int
}

func (m *mesh) getDelay(a, b int) time.Duration {
	switch {
	case a == b:
		return time.Millisecond
	case *hasRegions:
		return regionRoundTrips[m.regions[a]][m.regions[b]] * time.Millisecond / 2
	}
	return 20 * time.Millisecond
}

func (m *mesh) createLinks() {
	getDelay := func(from, to network.Peer) time.Duration {
		return m.getDelay(m.organizations[from.Member], m.organizations[to.Member])
	}
	random := rand.New(rand.NewPCG(*seed, 1))
	m.links = simnet.New(m.Scheduler, simnet.Options{
		Delay: getDelay, MaxJitter: 2 * time.Millisecond, WindowBytes: 8 << 20,
		// At the full load, a primary link carries 150 kB/s. A loss is noticed with the next frame, and repaired a round
		// trip and a quarter later.
		DrawLossDelay: func(from, to network.Peer, _ int) time.Duration {
			packetCount := math.Ceil(150e3 * tickInterval.Seconds() / 1448)
			if from.Member == to.Member || random.Float64() >= packetCount**lossPercent/100 {
				return 0
			}
			return *tickInterval + getDelay(from, to)*5/2
		},
		Tap: func(from, to network.Peer, frame []byte) {
			if from.Member != to.Member {
				m.outsideFrames, m.outsideBytes = m.outsideFrames+1, m.outsideBytes+len(frame)
			}
		},
	})
}

func (m *mesh) connectNodes(random *rand.Rand) {
	var pairs [][2]int
	for a := range *organizationCount {
		for index := range network.NodeCount {
			m.links.Connect(m.nodes[3*a+index].peer, m.nodes[3*a+(index+1)%3].peer, false)
		}
		for b := range a {
			pairs = append(pairs, [2]int{a, b})
		}
	}
	random.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	m.peers = make([][]int, *organizationCount)
	primaryCounts := make([]int, len(m.nodes))
	for pass, limit := range []int{*regionalDegree, *degree} {
		for _, pair := range pairs {
			a, b := pair[0], pair[1]
			if max(len(m.peers[a]), len(m.peers[b])) >= limit || slices.Contains(m.peers[a], b) ||
				pass == 0 && m.regions[a] != m.regions[b] {
				continue
			}
			m.peers[a], m.peers[b] = append(m.peers[a], b), append(m.peers[b], a)
			primary := slices.MinFunc(random.Perm(3), func(x, y int) int {
				return primaryCounts[3*a+x] + primaryCounts[3*b+x] - primaryCounts[3*a+y] - primaryCounts[3*b+y]
			})
			primaryCounts[3*a+primary]++
			primaryCounts[3*b+primary]++
			for index := range network.NodeCount {
				m.links.Connect(m.nodes[3*a+index].peer, m.nodes[3*b+index].peer, index != primary)
			}
		}
	}
}

func (m *mesh) startNode(peer network.Peer) {
	nodeIndex, fs := len(m.nodes), simdisk.New(1).FS()
	n := &node{peer: peer, loop: m.NewLoop()}
	store := testnetwork.Must(blockstore.Open(blockstore.Options{FS: fs, Directory: "graph", NetworkID: m.members.ID}))
	n.Replica = testnetwork.Must(replica.New(replica.Options{
		Loop: n.loop, FS: fs, Directory: "membership", Store: store, Roster: m.members.Roster, Self: peer,
		Verifier: acceptingVerifier{}, Random: m.NewRandom(), FlushInterval: *tickInterval, SingleEntry: *isEntrySingle,
		OnFailure: func(err error) { panic(err) },
	}))
	var heads block.Frontier
	var version blockstore.Version
	n.loop.AfterJob = func() {
		heads, version = store.Durable().AppendChangedMainHeads(heads[:0], version)
		for _, head := range heads {
			for _, published := range slices.Backward(m.publications[m.organizations[head.Creator]][:head.Sequence]) {
				if published.durableAt[nodeIndex] != 0 {
					break
				}
				published.durableAt[nodeIndex] = m.Elapsed()
			}
		}
	}
	m.nodes = append(m.nodes, n)
	m.links.Attach(peer, n.Replica)
}

func (m *mesh) scheduleStall(n *node, random *rand.Rand) {
	const minStall = 10 * time.Millisecond
	logRatio := math.Log(float64(*maxStall) / float64(minStall))
	meanStall := float64(*maxStall-minStall) / logRatio
	m.Schedule(time.Duration(random.ExpFloat64()*meanStall*(1/n.stallShare-1)), func() {
		n.loop.SetPaused(true)
		m.Schedule(time.Duration(float64(minStall)*math.Exp(random.Float64()*logRatio)), func() {
			n.loop.SetPaused(false)
			m.scheduleStall(n, random)
		})
	})
}

// startCreator publishes at the node that stalls least. The times count from when that node runs the publication.
func (m *mesh) startCreator(organization int, random *rand.Rand) {
	chain := m.members.Members[organization].NewChain()
	leader := slices.MinFunc(
		m.nodes[3*organization:][:3],
		func(a, b *node) int { return int(1e6 * (a.stallShare - b.stallShare)) },
	)
	var tips []block.ID
	var tipsAt time.Duration
	var publish func()
	publish = func() {
		var pointers []block.ID
		if m.Elapsed()-tipsAt >= 100*time.Millisecond {
			pointers, tips, tipsAt = tips, leader.SelectTips(2, false), m.Elapsed()
		}
		m.publications[organization] = append(
			m.publications[organization],
			publication{m.Elapsed(), make([]time.Duration, len(m.nodes))},
		)
		leader.Publish(chain.Extend(1, pointers...).Range)
		leader.loop.PostAfter(*publishInterval, publish)
	}
	leader.loop.PostAfter(time.Duration(random.Int64N(int64(*publishInterval))), publish)
}

// findFarthest returns the delay of the best path to the farthest organization.
func (m *mesh) findFarthest(creator int) time.Duration {
	delays := slices.Repeat([]time.Duration{time.Hour}, *organizationCount)
	delays[creator] = 0
	for queue := []int{creator}; len(queue) > 0; queue = queue[1:] {
		for _, peer := range m.peers[queue[0]] {
			if delay := delays[queue[0]] + m.getDelay(queue[0], peer); delay < delays[peer] {
				delays[peer], queue = delay, append(queue, peer)
			}
		}
	}
	return slices.Max(delays)
}

func (m *mesh) sumCounters() (sum replica.Counters) {
	for _, n := range m.nodes {
		counters := n.Status().Counters
		sum.ReceivedBlocks += counters.ReceivedBlocks
		sum.CommittedBlocks += counters.CommittedBlocks
		sum.Repairs += counters.Repairs
		sum.Failovers += counters.Failovers
		sum.Hedges += counters.Hedges
		sum.Fetches += counters.Fetches
	}
	return sum
}

// printLatencies counts an organization when its second node has a block, since a block is exposed only then.
func (m *mesh) printLatencies(from, to time.Duration) {
	var medianNode, lastOrganization, lastNode, beyondBestPath []time.Duration
	for creator, publications := range m.publications {
		for _, published := range publications {
			if published.at < from || published.at >= to {
				continue
			}
			times := slices.Clone(published.durableAt)
			for index, at := range times {
				if times[index] = at - published.at; at == 0 {
					times[index] = 10 * time.Second
				}
			}
			var last time.Duration
			for organization := range slices.Chunk(times, 3) {
				slices.Sort(organization)
				last = max(last, organization[1])
			}
			slices.Sort(times)
			medianNode, lastOrganization = append(medianNode, times[len(times)/2]), append(lastOrganization, last)
			lastNode = append(lastNode, slices.Max(times))
		}
		if count := len(lastNode) - len(beyondBestPath); count > 0 {
			best := m.findFarthest(creator)
			for _, at := range lastNode[len(beyondBestPath):] {
				beyondBestPath = append(beyondBestPath, at-best)
			}
		}
	}
	format := func(times []time.Duration) string {
		slices.Sort(times)
		return fmt.Sprintf("%3d/%3d", times[len(times)/2].Milliseconds(), times[len(times)*99/100].Milliseconds())
	}
	fmt.Printf("median node %s  last organization %s  last node %s  beyond path %s  ",
		format(medianNode), format(lastOrganization), format(lastNode), format(beyondBestPath))
}

func main() {
	flag.Parse()
	m := &mesh{
		Scheduler: scheduler.New(*seed), members: testnetwork.New(*seed, *organizationCount),
		organizations: map[block.MemberID]int{}, publications: make([][]publication, *organizationCount),
	}
	m.createLinks()
	for organization, member := range m.members.Members {
		region := 0
		for position := organization * 300 / *organizationCount; position >= regionShares[region]; region++ {
			position -= regionShares[region]
		}
		m.organizations[member.ID], m.regions = organization, append(m.regions, region)
		for index := range network.NodeCount {
			m.startNode(network.Peer{Member: member.ID, NodeIndex: index})
		}
	}
	random := rand.New(rand.NewPCG(*seed, 2))
	m.connectNodes(random)
	m.RunFor(2500 * time.Millisecond)
	for index, n := range m.nodes {
		// The 90th percentile of vm is 13%, as on the test VMs.
		n.stallShare = map[string]float64{"vm": min(0.025*math.Exp(1.29*random.NormFloat64()), 0.47), "even": 0.03}[*stalls]
		if n.stallShare > 0 {
			m.scheduleStall(n, rand.New(rand.NewPCG(*seed, uint64(100+index))))
		}
	}
	for index := range *creatorCount {
		m.startCreator(index**organizationCount / *creatorCount, random)
	}
	if *profilePath != "" {
		_ = pprof.StartCPUProfile(testnetwork.Must(os.Create(*profilePath)))
		defer pprof.StopCPUProfile()
	}
	m.RunFor(*warmUp)
	from, before := m.Elapsed(), m.sumCounters()
	m.outsideFrames, m.outsideBytes = 0, 0
	m.RunFor(*duration + time.Second)
	m.printLatencies(from, from+*duration)
	after, nodeSeconds := m.sumCounters(), float64(len(m.nodes))*(m.Elapsed()-from).Seconds()
	// Each repeat that a node receives may have entered the organization, which needs one copy for three nodes.
	copies := float64(after.ReceivedBlocks-before.ReceivedBlocks) / float64(after.CommittedBlocks-before.CommittedBlocks)
	fmt.Printf(
		"copies %.2f  outside per node: %.0f frames/s %.1f kB/s  hedges/s %.1f  failovers/s %.2f  repairs/s %.2f  fetches %d\n",
		copies,
		float64(m.outsideFrames)/nodeSeconds,
		float64(m.outsideBytes)/nodeSeconds/1000,
		float64(after.Hedges-before.Hedges)/nodeSeconds,
		float64(after.Failovers-before.Failovers)/nodeSeconds,
		float64(after.Repairs-before.Repairs)/nodeSeconds,
		after.Fetches-before.Fetches,
	)
}
