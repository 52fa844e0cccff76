package promises

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// visibilityBound is the limit of P3.
const visibilityBound = 10 * time.Second

type chainAtNode struct {
	node    trace.Node
	creator spec.Member
}

// exposure states that a node had exposed a chain up to sequence by time.
type exposure struct {
	time     time.Duration
	sequence uint64
}

// uptime is an interval in which a node answered every GetFrontier: the first with a frontier, and the others
// possibly with the error unavailable. The last frontier came at end.
type uptime struct{ start, end time.Duration }

// watchedFrontier is the state of a WatchFrontier stream.
type watchedFrontier struct {
	heads       sequences
	lastMessage time.Duration
}

// stream identifies a streaming call, whose messages share its start time.
type stream struct {
	node  trace.Node
	start time.Duration
}

// session is the state of one cursor.
type session struct {
	organization int
	filter       trace.Filter
	heads        sequences
	forkBlocks   map[spec.ID]bool // Those of the dishonest member.
	blocks       []spec.ID        // Only for filters that skip blocks of a chain.
}

type exposureState struct {
	// exposures ascends in time, and in sequence from the index in firstExposures, which follows the last restore.
	exposures      map[chainAtNode][]exposure
	firstExposures map[chainAtNode]int
	uptimes        map[trace.Node]uptime
	startTimes     map[trace.Node]time.Duration
	sessions       map[string]*session
	streamHeads    map[stream]watchedFrontier
}

func newExposureState() exposureState {
	return exposureState{
		exposures:      map[chainAtNode][]exposure{},
		firstExposures: map[chainAtNode]int{},
		uptimes:        map[trace.Node]uptime{},
		startTimes:     map[trace.Node]time.Duration{},
		sessions:       map[string]*session{},
		streamHeads:    map[stream]watchedFrontier{},
	}
}

func (c *observations) addExposure(at call, id spec.ID) {
	if c.isDishonest(id.Creator) {
		return
	}
	key := chainAtNode{at.node, id.Creator}
	if history := c.exposures[key]; len(history) == 0 || history[len(history)-1].sequence < id.Sequence {
		c.exposures[key] = append(history, exposure{at.end, id.Sequence})
	}
}

// getExposedSequence returns the highest sequence of creator that node had returned before limit.
func (c *observations) getExposedSequence(node trace.Node, creator spec.Member, limit time.Duration) uint64 {
	history := c.exposures[chainAtNode{node, creator}]
	if count := sort.Search(len(history), func(index int) bool { return history[index].time >= limit }); count > 0 {
		return history[count-1].sequence
	}
	return 0
}

func (c *observations) addStart(event trace.Event) {
	c.startTimes[event.Node] = event.End
	delete(c.uptimes, event.Node)
	c.suspendedSpans[event.Node].close(event.End)
	c.cloneSpans[event.Node].close(event.End)
}

// addAbsence checks an answer which says that its node does not expose the block at missing.
func (c *graphChecker) addAbsence(at call, missing position) {
	if c.isDishonest(missing.creator) {
		return
	}
	c.checkFreshness(at, missing)
	exposed := c.getExposedSequence(at.node, missing.creator, at.start)
	c.assert(
		NoRetraction,
		exposed < missing.sequence,
		"%s lacks %s:%d, but that node had exposed sequence %d",
		at,
		missing.creator,
		missing.sequence,
		exposed,
	)
	started, ok := c.startTimes[at.node]
	if !ok || at.start < started {
		return
	}
	for _, sibling := range listNodes(at.node.Organization) {
		if exposed := c.getExposedSequence(sibling, missing.creator, started); sibling != at.node {
			c.assert(
				CatchUp,
				exposed < missing.sequence,
				"%s lacks %s:%d, but %s had exposed sequence %d before the node started at %.3f s",
				at,
				missing.creator,
				missing.sequence,
				sibling,
				exposed,
				started.Seconds(),
			)
		}
	}
}

// addNotFound checks a not_found answer for a block that exists.
func (c *graphChecker) addNotFound(at call, id spec.ID) { c.addAbsence(at, getPosition(id)) }

func (c *graphChecker) addBlock(at call, event trace.Event, request trace.Lookup, response trace.BlockResult) error {
	switch event.Code {
	case "":
		c.assert(Hashes, response.Block.ID == request.ID, "%s returned %s for %s", at, response.Block.ID, request.ID)
		c.addBlocks(at, []trace.Block{response.Block}, []trace.Attestation{response.Attestation}, true)
	case "not_found":
		c.addNotFound(at, request.ID)
	}
	return nil
}

func (c *graphChecker) addFrontier(at call, event trace.Event, _ struct{}, frontier trace.Frontier) error {
	interval, ok := c.uptimes[at.node]
	if event.Code == "unavailable" && ok && !c.mayBeSuperseded(at) {
		// A node that lags refuses to answer, which must not exempt it from P3.
		c.checkVisibility(at, func(creator spec.Member) uint64 { return c.getExposedSequence(at.node, creator, at.end) })
		return nil
	}
	if event.Code != "" {
		delete(c.uptimes, at.node)
		return nil
	}
	if !ok {
		interval.start = at.end
	}
	interval.end = at.end
	c.uptimes[at.node] = interval
	heads := c.addHeads(at, sequences{}, frontier.Heads)
	c.checkVisibility(at, func(creator spec.Member) uint64 { return heads[creator] })
	return nil
}

func (c *graphChecker) checkVisibility(at call, getHead func(spec.Member) uint64) {
	if c.setup.Partitioned {
		return
	}
	c.markSeparated(at.node, at.end)
	for _, creator := range c.honestCreators {
		c.checkDelay(at, position{creator, getHead(creator) + 1})
	}
}

// addFrontierUpdate checks one message of WatchFrontier, which has only the heads that changed since the previous one.
func (c *graphChecker) addFrontierUpdate(
	at call,
	event trace.Event,
	query trace.FrontierQuery,
	frontier trace.Frontier,
) error {
	key := stream{at.node, at.start}
	watched, isOpen := c.streamHeads[key]
	if isOpen {
		interval, _ := time.ParseDuration(query.Interval) // The default is negligible.
		c.checkSilence(at, watched.lastMessage+interval, watched.heads)
	}
	if event.Code != "" {
		delete(c.streamHeads, key)
		return nil
	}
	c.streamHeads[key] = watchedFrontier{c.addHeads(at, watched.heads, frontier.Heads), at.end}
	return nil
}

// addHeads checks the frontier that results from applying changed to previous, and returns it.
func (c *graphChecker) addHeads(at call, previous sequences, changed []spec.ID) sequences {
	heads := sequences{}
	maps.Copy(heads, previous)
	for _, head := range changed {
		if c.isDishonest(head.Creator) {
			c.addDishonestHead(at, head)
			continue
		}
		c.assert(
			NoRetraction,
			head.Sequence >= heads[head.Creator],
			"%s moves the head of a stream back from sequence %d to %s",
			at,
			heads[head.Creator],
			head,
		)
		if head.Sequence > 0 {
			heads[head.Creator] = head.Sequence
			c.addID(at, head)
			c.addExposure(at, head)
		}
	}
	for _, creator := range c.honestCreators {
		c.addAbsence(at, position{creator, heads[creator] + 1})
	}
	c.deferred = append(c.deferred, func() {
		for creator, sequence := range heads {
			for target, required := range c.dependencies[position{creator, sequence}] {
				c.assert(
					Closure,
					heads[target] >= required,
					"%s has the head %s:%d, which depends on %s:%d, but only the head %d of that creator",
					at,
					creator,
					sequence,
					target,
					required,
					heads[target],
				)
			}
		}
	})
	return heads
}

// checkDelay measures for how long the node of at and a node that exposes missing have both been answering and
// connected.
func (c *graphChecker) checkDelay(at call, missing position) {
	var delay time.Duration
	var source trace.Node
	for node, interval := range c.uptimes {
		key := chainAtNode{node, missing.creator}
		history := c.exposures[key][c.firstExposures[key]:]
		index := sort.Search(len(history), func(index int) bool { return history[index].sequence >= missing.sequence })
		if index == len(history) {
			continue
		}
		since := max(
			history[index].time,
			interval.start,
			c.uptimes[at.node].start,
			c.separatedAt[[2]trace.Node{at.node, node}],
		)
		if overlap := min(at.start, interval.end) - since; overlap > delay {
			delay, source = overlap, node
		}
	}
	c.report.MaxVisibilityDelay = max(c.report.MaxVisibilityDelay, delay)
	c.assert(Visibility, delay <= visibilityBound, "%s lacks %s:%d, which %s has exposed for %s; %s",
		at, missing.creator, missing.sequence, source, delay, hostStalls{c.hostStalls, at.start - delay, at.start})
}

func (c *graphChecker) addPage(at call, event trace.Event, query trace.Query, page trace.Page) error {
	if event.Code == "" {
		c.addEvidence(at, page.Evidence)
		c.addBlocks(at, page.Blocks, page.Attestations, query.IncludeAttestations)
	}
	if event.Session == "" {
		return nil
	}
	s := c.sessions[event.Session]
	if s == nil {
		s = &session{
			organization: at.node.Organization,
			filter:       query.Filter,
			heads:        sequences{},
			forkBlocks:   map[spec.ID]bool{},
		}
		c.sessions[event.Session] = s
	}
	for _, block := range page.Blocks {
		c.addSessionBlock(at, event.Session, block)
	}
	if event.Method == "ListBlocks" && event.Code == "" && !page.HasMore && !s.skipsBlocks() {
		for _, creator := range c.honestCreators {
			if s.selectsCreator(creator) {
				c.addAbsence(at, position{creator, s.heads[creator] + 1})
			}
		}
	}
	return nil
}

// addSessionBlock checks that a cursor yields block once, and after its predecessors.
func (c *graphChecker) addSessionBlock(at call, name string, block trace.Block) {
	s := c.sessions[name]
	previous := s.heads[block.Creator]
	isNext := block.Sequence == previous+1
	if c.isDishonest(block.Creator) {
		parent := spec.ID{Creator: block.Creator, Sequence: block.Sequence - 1, Hash: block.PreviousHash}
		isNext = !s.forkBlocks[block.ID] && (block.Sequence == 1 || s.forkBlocks[parent])
		s.forkBlocks[block.ID] = true
	}
	s.heads[block.Creator] = block.Sequence
	if s.skipsBlocks() {
		c.assert(
			Cursors,
			block.Sequence > previous,
			"%s returned %s after sequence %d in session %s",
			at,
			block.ID,
			previous,
			name,
		)
		s.blocks = append(s.blocks, block.ID)
		return
	}
	c.assert(
		Cursors,
		isNext && s.selectsCreator(block.Creator),
		"%s returned %s after sequence %d in session %s with the creators %v",
		at,
		block.ID,
		previous,
		name,
		s.filter.Creators,
	)
	for _, pointer := range block.Pointers {
		target := pointer.ID
		isListed := s.heads[target.Creator] >= target.Sequence
		if c.isDishonest(target.Creator) {
			isListed = s.forkBlocks[target]
		}
		if s.selectsCreator(target.Creator) {
			c.assert(Closure, isListed, "%s returned %s before its predecessor %s in session %s", at, block.ID, target, name)
		}
	}
}

func (s *session) skipsBlocks() bool { return s.filter.Kind != "" || s.filter.References != nil }

func (s *session) selectsCreator(creator spec.Member) bool {
	return len(s.filter.Creators) == 0 || slices.Contains(s.filter.Creators, creator)
}

// checkSessions checks that each cursor, and a full listing of each node, reached everything from before the end of
// the load.
func (c *graphChecker) checkSessions() {
	for organization := range c.setup.Members {
		for _, node := range listNodes(organization) {
			c.assert(
				Convergence,
				c.sessions[fmt.Sprintf("audit/%s/all", node)] != nil,
				"the audit did not list the blocks of %s",
				node,
			)
		}
	}
	c.checkBarredBlocks()
	referrers := map[spec.ID][]spec.ID{}
	for at, header := range c.headers {
		for _, target := range header.GetReferences() {
			referrers[target] = append(
				referrers[target],
				spec.ID{Creator: at.creator, Sequence: at.sequence, Hash: c.hashes[at]},
			)
		}
	}
	for name, s := range c.sessions {
		switch {
		case s.filter.References != nil:
			c.compareSelection(name, s.blocks, referrers[*s.filter.References])
		case s.filter.Kind != "":
			var expected []spec.ID
			for id, r := range c.records {
				isLost := c.mayBeLost(id, math.MaxInt64) && !slices.Contains(s.blocks, id)
				if id.Creator == c.setup.Members[s.organization] && r.kind == s.filter.Kind && !isLost {
					expected = append(expected, id)
				}
			}
			c.compareSelection(name, s.blocks, expected)
		default:
			for creator, sequence := range c.finalSequences {
				if s.selectsCreator(creator) {
					c.assert(
						Convergence,
						s.heads[creator] >= sequence,
						"session %s ends at %s:%d, expected at least %d",
						name,
						creator,
						s.heads[creator],
						sequence,
					)
				}
			}
		}
	}
}

func (c *graphChecker) compareSelection(name string, actual, expected []spec.ID) {
	unmatched := map[spec.ID]bool{}
	for _, id := range actual {
		unmatched[id] = true
	}
	for _, id := range expected {
		c.assert(Cursors, unmatched[id] || id.Sequence > c.finalSequences[id.Creator], "session %s omits %s", name, id)
		delete(unmatched, id)
	}
	for id := range unmatched {
		c.assert(Cursors, false, "session %s has %s, which no acknowledged record or reference explains", name, id)
	}
}
