package simulation

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	// tipCount is the number of tips that a node adds per publication.
	tipCount = 2
	// maxHubLag makes a run invalid: with more, the visibility times would measure this tool.
	maxHubLag = time.Second
)

// creator signs one simulated member's chain.
type creator struct {
	simulation   *Simulation
	organization int
	keys         *devnet.Organization
	random       *rand.Rand
	record       *result.Client
	head         block.ID
	// nextTipPeriod is the first tipInterval of the run in which no block has tips.
	nextTipPeriod time.Duration
	// unconfirmed lists the publications that the hub was not yet seen to hold, oldest first.
	unconfirmed []publication

	mutex          sync.Mutex
	decisionBlocks []*decisionBlock
}

type publication struct {
	sequence uint64
	at       time.Duration
}

// scheduledAppend is an append that waits for the creator's next publication.
type scheduledAppend struct {
	at           time.Duration
	stream       *workload.Stream
	hasReference bool
	// decision is set in place of stream.
	decision *decisionBlock
}

func newCreator(s *Simulation, organization int) *creator {
	keys := s.options.Network.Organizations[organization]
	return &creator{
		simulation: s, organization: organization, keys: keys,
		random: s.trial.Workload.NewRandom("simulated creator", organization),
		record: s.trial.NewClientRecord(organization), head: s.store.Committed().Head(keys.ID),
	}
}

// tipInterval is the least time between two blocks with tips, as at a real leader.
const tipInterval = 100 * time.Millisecond

// run publishes as a real leader does, in a phase of its own, until the workload or ctx ends.
func (c *creator) run(ctx context.Context) {
	t := c.simulation.trial
	var schedules []*schedule
	hasDecisions := false
	for index := range t.Workload.Streams {
		stream := &t.Workload.Streams[index]
		if hasDecisions = hasDecisions || stream.Operation == workload.Decide; stream.Operation == workload.Append {
			next, stop := iter.Pull(t.Workload.GenerateArrivals(index, c.organization))
			defer stop()
			schedules = append(schedules, newSchedule(stream, next))
		}
	}
	var appends []scheduledAppend
	// The creators' phases are spread over spreadInterval. In a much longer interval, they would publish in bursts.
	var spreadInterval time.Duration
	for at := time.Duration(0); at < t.Workload.Duration.Duration() || c.simulation.isDeciding.Load(); {
		interval := c.simulation.getPublishInterval()
		if spreadInterval = min(spreadInterval, interval); interval > spreadInterval+spreadInterval/4 {
			spreadInterval, interval = interval, 1+time.Duration(c.random.Int64N(int64(interval)))
		}
		at += interval
		// A decision's block is not known in advance.
		if first, isFound := findFirstArrival(schedules); isFound && !hasDecisions {
			at = max(at, first+c.simulation.getPublishHold())
		}
		if !t.Clock.SleepUntil(ctx, at) {
			return
		}
		appends = c.appendDueDecisions(appends[:0], at)
		for _, each := range schedules {
			appends = each.appendDue(appends, at)
		}
		slices.SortFunc(appends, func(a, b scheduledAppend) int { return cmp.Compare(a.at, b.at) })
		if err := c.publish(appends, at); err != nil {
			t.Findings.AddInvalid("the simulated organization %d cannot sign: %v", c.organization, err)
			return
		}
		c.checkHubLag()
	}
}

func (c *creator) publish(appends []scheduledAppend, at time.Duration) error {
	s := c.simulation
	for chunk := range slices.Chunk(appends, s.trial.Roster.Settings().MaxBlocksPerSignature) {
		signed := block.Range{
			Creator:      c.head.Creator,
			First:        c.head.Sequence + 1,
			PreviousHash: c.head.Hash,
			Count:        len(chunk),
		}
		for _, scheduled := range chunk {
			hasTips := at/tipInterval >= c.nextTipPeriod
			c.nextTipPeriod = at/tipInterval + 1
			header := c.buildHeader(scheduled, hasTips, at)
			signed.Bodies = header.AppendBody(signed.Bodies)
			if c.head = header.ID(); scheduled.decision != nil {
				scheduled.decision.published <- c.head
			}
			sample := result.Sample{Sequence: c.head.Sequence, Scheduled: scheduled.at, Acknowledged: scheduled.at}
			s.trial.RecordAppend(c.record, sample, header.Pointers)
		}
		var err error
		signed.Signature, err = block.SignBlock(c.keys.SigningKey, s.trial.Roster.NetworkID(), c.head)
		if err != nil {
			return err
		}
		s.verifier.trusted.Store(
			block.SignatureCheck{Key: c.keys.Credential.Key, ID: c.head, Signature: signed.Signature},
			nil,
		)
		s.releases[c.organization].addRange(signed.Last())
		s.hub.Publish(signed)
		c.record.Counts.Simulated += signed.Count
		c.unconfirmed = append(c.unconfirmed, publication{c.head.Sequence, at})
	}
	return nil
}

func (c *creator) buildHeader(scheduled scheduledAppend, hasTips bool, now time.Duration) block.Header {
	header := block.Header{Creator: c.head.Creator, Sequence: c.head.Sequence + 1, PreviousHash: c.head.Hash}
	c.fillRandom(header.Commitment[:])
	tagCount := 1
	if scheduled.decision == nil {
		tagCount = scheduled.stream.TagCount
	}
	header.Tags = make([]block.Tag, tagCount)
	for index := range header.Tags {
		c.fillRandom(header.Tags[index][:])
	}
	if scheduled.decision != nil {
		scheduled.decision.complete(&header)
	}
	if header.Sequence == 1 {
		header.Credential = &c.keys.Credential
	}
	targets := &c.simulation.targets
	if stream := scheduled.stream; scheduled.hasReference {
		oldest, newest := now-stream.TargetAge.Max.Duration(), now-stream.TargetAge.Min.Duration()
		target, isFound := targets.drawTarget(c.random, oldest, newest)
		if isFound && stream.TargetCreators.Contains(c.simulation.trial.Organizations[target.Creator]) {
			addPointer(&header, block.Pointer{ID: target, Kind: block.PointerReference})
		}
	}
	for tipIndex := 0; hasTips && tipIndex < tipCount; tipIndex++ {
		if target, isFound := targets.drawTarget(
			c.random,
			now-max(c.simulation.getPublishInterval(), c.simulation.options.FlushInterval),
			now,
		); isFound {
			addPointer(&header, block.Pointer{ID: target, Kind: block.PointerTip})
		}
	}
	return header
}

func (c *creator) fillRandom(dst []byte) {
	for offset := 0; offset < len(dst); offset += 8 {
		binary.LittleEndian.PutUint64(dst[offset:], c.random.Uint64())
	}
}

// addPointer skips a pointer to the block's own creator, and a second one to the same creator.
func addPointer(header *block.Header, added block.Pointer) {
	hasSameCreator := func(pointer block.Pointer) bool { return pointer.ID.Creator == added.ID.Creator }
	if added.ID.Creator != header.Creator && !slices.ContainsFunc(header.Pointers, hasSameCreator) {
		header.Pointers = append(header.Pointers, added)
	}
}

func (c *creator) checkHubLag() {
	t := c.simulation.trial
	committed := c.simulation.store.Committed().Head(c.head.Creator).Sequence
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(each publication) bool { return each.sequence <= committed })
	if len(c.unconfirmed) > 0 && t.Clock.Now()-c.unconfirmed[0].at > maxHubLag {
		t.Findings.AddInvalid("the simulated members are over %v behind their schedule at %v; they need more CPU time",
			maxHubLag, t.Clock.Now().Round(time.Second))
	}
}

// schedule reads one stream's arrivals up to a time.
type schedule struct {
	stream     *workload.Stream
	next       func() (workload.Arrival, bool)
	arrival    workload.Arrival
	hasArrival bool
}

func newSchedule(stream *workload.Stream, next func() (workload.Arrival, bool)) *schedule {
	s := &schedule{stream: stream, next: next}
	s.arrival, s.hasArrival = next()
	return s
}

func findFirstArrival(schedules []*schedule) (first time.Duration, isFound bool) {
	for _, each := range schedules {
		if each.hasArrival && (!isFound || each.arrival.Time < first) {
			first, isFound = each.arrival.Time, true
		}
	}
	return first, isFound
}

func (s *schedule) appendDue(appends []scheduledAppend, until time.Duration) []scheduledAppend {
	for s.hasArrival && s.arrival.Time <= until {
		for _, request := range s.arrival.Requests {
			appends = append(appends, scheduledAppend{at: s.arrival.Time, stream: s.stream, hasReference: request.HasReference})
		}
		s.arrival, s.hasArrival = s.next()
	}
	return appends
}
