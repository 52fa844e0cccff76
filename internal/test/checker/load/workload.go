package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const writersPerOrganization = 8

// Workload is the set of concurrent clients of one run.
type Workload struct {
	Client     *Client
	seed       uint64
	actorCount atomic.Uint64
	setup      trace.Setup

	stopWriting, stopReading context.CancelFunc
	writers, readers         sync.WaitGroup
	followers                sync.WaitGroup
	// operations counts the operations in progress. Pause takes all of it.
	operations *semaphore.Weighted

	mutex           sync.Mutex
	acknowledged    [][]spec.ID           // By organization.
	observed        [][]spec.ID           // By organization: blocks that one of its nodes has exposed.
	proposals       []trace.Proposal      // Those on which a verdict was attempted.
	answered        [][]trace.Proposal    // The same, by the answering organization.
	decisions       []decision            // Proposals with a rule.
	decisionRecords [][]spec.ID           // By organization: their acknowledged records.
	replays         [][]trace.Record      // By organization: acknowledged requests that the audit repeats.
	erased          map[spec.ID]int       // Counts the valid erasures that were sent for a record.
	secrets         map[spec.Hash]spec.ID // Salts and content prefixes, with their record.
	tradeLog        tradeLog
	finalHeads      map[spec.Member]uint64 // Nil until the network has converged.
}

// Start starts the clients. rate is the number of appends per second of an average organization.
func Start(ctx context.Context, client *Client, setup trace.Setup, seed uint64, rate float64) *Workload {
	w := &Workload{
		Client: client, seed: seed, setup: setup, operations: semaphore.NewWeighted(math.MaxInt64),
		answered: make([][]trace.Proposal, len(setup.Members)), decisionRecords: make([][]spec.ID, len(setup.Members)),
		acknowledged: make([][]spec.ID, len(setup.Members)), observed: make([][]spec.ID, len(setup.Members)),
		replays: make([][]trace.Record, len(setup.Members)), erased: map[spec.ID]int{}, secrets: map[spec.Hash]spec.ID{},
		tradeLog: tradeLog{map[string]trade{}, map[spec.ID]string{}},
	}
	hasInboxes := w.enableInboxes(ctx)
	// Operations in progress outlive writeContext, so that each write has a known outcome.
	readContext, stopReading := context.WithCancel(ctx)
	writeContext, stopWriting := context.WithCancel(ctx)
	w.stopReading, w.stopWriting = stopReading, stopWriting
	repeat := func(organization int, meanInterval time.Duration, operation func(*actor, context.Context)) {
		a := w.newActor(organization)
		w.writers.Go(func() {
			for Sleep(writeContext, time.Duration(a.random.ExpFloat64()*float64(meanInterval))) {
				if w.operations.Acquire(writeContext, 1) == nil {
					operation(a, readContext)
					w.operations.Release(1)
				}
			}
		})
	}
	for organization := range setup.Members {
		// Load is uneven: the last organization appends at a third of the rate of the first.
		share := 1.5 - float64(organization)/float64(max(len(setup.Members)-1, 1))
		for range writersPerOrganization {
			repeat(
				organization,
				time.Duration(writersPerOrganization*meanRecordsPerOperation/(rate*share)*float64(time.Second)),
				(*actor).appendRecords,
			)
		}
		for index := range trace.NodesPerOrganization {
			repeat(organization, 0, func(a *actor, ctx context.Context) {
				a.appendAtNode(ctx, index, 32)
				Sleep(ctx, 200*time.Millisecond) // A random interval would add to the measured gaps between appends.
			})
		}
		for range 3 {
			repeat(organization, 40*time.Millisecond, (*actor).readRecord)
		}
		repeat(organization, 150*time.Millisecond, (*actor).eraseRecords)
		repeat(organization, 300*time.Millisecond, (*actor).recordVerdicts)
		repeat(organization, 500*time.Millisecond, (*actor).eraseAnsweredRecord)
		for range 2 {
			repeat(organization, 300*time.Millisecond, (*actor).runDecision)
		}
		repeat(organization, 300*time.Millisecond, (*actor).exportBundle)
		repeat(organization, time.Second, (*actor).exportPeriod)
		repeat(organization, retryInterval, (*actor).watchFrontier)
		decisionWatcher := w.newActor(organization)
		w.followers.Go(func() { decisionWatcher.followDecisions(readContext, trace.DecisionQuery{}) })
		if hasInboxes {
			repeat(organization, 500*time.Millisecond, (*actor).runTrade)
			tradeWatcher := w.newActor(organization)
			query := trace.DecisionQuery{Filter: trace.DecisionFilter{Kind: setup.GetTradeKind()}, IncludeTerms: true}
			w.followers.Go(func() { tradeWatcher.followDecisions(readContext, query) })
		}
		oneCreator := trace.Filter{Creators: []spec.Member{setup.Members[(organization+1)%len(setup.Members)]}}
		follow := func(query trace.Query, watchShare float64) {
			a := w.newActor(organization)
			w.followers.Go(func() { a.followBlocks(readContext, query, watchShare) })
		}
		follow(trace.Query{IncludeAttestations: true}, 1)
		follow(trace.Query{Filter: oneCreator, IncludeAttestations: true}, 0.5)
		follow(trace.Query{IncludeAttestations: true}, 0.1)
		for range 2 {
			follow(trace.Query{AcceptCursorSuffix: true}, 1)
		}
	}
	for _, node := range client.ListNodes() {
		w.readers.Go(func() { w.pollNode(readContext, node, "GetFrontier", frontierInterval) })
		w.readers.Go(func() { w.pollNode(readContext, node, "ListEvidence", evidenceInterval) })
		w.readers.Go(func() { w.pollNode(readContext, node, "GetRoster", evidenceInterval) })
		w.readers.Go(func() { w.keepWatching(readContext, node) })
	}
	return w
}

// Stop ends all clients at once.
func (w *Workload) Stop() {
	w.stopWriting()
	w.stopReading()
	w.writers.Wait()
	w.followers.Wait()
	w.readers.Wait()
}

// actor is one sequential client of one organization.
type actor struct {
	*Workload
	organization int
	name         string
	random       *rand.Rand
	recordCount  int
}

func (w *Workload) newActor(organization int) *actor {
	number := w.actorCount.Add(1)
	return &actor{
		Workload:     w,
		organization: organization,
		name:         fmt.Sprintf("client-%d", number),
		random:       rand.New(rand.NewPCG(w.seed, number)),
	}
}

// newEvent addresses a call to a random node of the actor's organization, over a random protocol.
func (a *actor) newEvent(method string) trace.Event {
	node := trace.Node{Organization: a.organization, Index: a.random.IntN(trace.NodesPerOrganization)}
	return trace.Event{Method: method, Node: node, GRPC: a.random.IntN(2) == 0}
}

// selectID returns an element of lists[organization]: half of the time one of the last few, which are the most likely
// to race.
func (a *actor) selectID(lists [][]spec.ID, organization int) (spec.ID, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	ids := lists[organization]
	if len(ids) == 0 {
		return spec.ID{}, false
	}
	if a.random.IntN(2) == 0 {
		ids = ids[max(0, len(ids)-4):]
	}
	return ids[a.random.IntN(len(ids))], true
}

// callOnce calls a random node. One call in 16 has a timeout so short that it can expire while the node works.
func (a *actor) callOnce(ctx context.Context, method string, request, response any) string {
	timeout := 500 * time.Millisecond
	switch a.random.IntN(16) {
	case 0:
		timeout = time.Duration(a.random.Int64N(int64(5 * time.Millisecond)))
	case 1, 2:
		timeout = callTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return a.Client.call(ctx, a.newEvent(method), request, response)
}

// callWithFailover repeats callOnce while its outcome is retryable and ctx is live.
func (a *actor) callWithFailover(ctx context.Context, method string, request, response any) string {
	for {
		if code := a.callOnce(ctx, method, request, response); !trace.IsRetryable(code) || !Sleep(ctx, retryInterval/5) {
			return code
		}
	}
}
