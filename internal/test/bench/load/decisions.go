package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// verdictWait is how long a node waits for the block that a verdict depends on.
const verdictWait = 10 * time.Second

// RunDecisions runs the decide streams, and returns when all decisions are committed or ctx has ended. participants must
// have every organization of those streams.
func RunDecisions(ctx context.Context, t *trial.Trial, participants map[int]trial.Participant) {
	var group sync.WaitGroup
	for streamIndex := range t.Workload.Streams {
		stream := &t.Workload.Streams[streamIndex]
		if stream.Operation != workload.Decide {
			continue
		}
		for _, proposer := range stream.Organizations {
			parties := t.Workload.ListParties(stream, proposer)
			group.Go(func() {
				for arrival := range t.Workload.GenerateArrivals(streamIndex, proposer) {
					t.Clock.SleepUntil(ctx, arrival.Time)
					for _, request := range arrival.Requests {
						party := parties[request.TargetSeed%uint64(len(parties))]
						group.Go(func() { decide(ctx, participants[proposer], participants[party], party, arrival.Time, request) })
					}
				}
			})
		}
	}
	group.Wait()
}

// decide makes each call as soon as the previous one has returned, so that the nodes wait for each other's blocks.
func decide(
	ctx context.Context,
	proposer, party trial.Participant,
	partyIndex int,
	scheduled time.Duration,
	request workload.Request,
) {
	drawPayload := func() workload.Payload {
		request.Payload.Seed++
		return request.Payload
	}
	var approval, commit block.ID
	proposal, err := proposer.Propose(ctx, scheduled, partyIndex, drawPayload())
	if err == nil {
		approval, err = party.Answer(ctx, proposal, block.VerdictApprove, proposal.ID, drawPayload())
	}
	if err == nil {
		commit, err = proposer.Answer(ctx, proposal, block.VerdictCommit, approval, drawPayload())
	}
	// Either can be simulated, and is then nil here.
	runningProposer, _ := proposer.(*Generator)
	runningParty, _ := party.(*Generator)
	if err == nil && runningProposer != nil {
		runningProposer.closeDecision(proposal.ID, proposal.ID, commit)
	}
	if err == nil && runningParty != nil {
		runningParty.closeDecision(proposal.ID, approval)
	}
	cmp.Or(runningProposer, runningParty).recordOutcome(workload.Decide, scheduled, err)
}

func (g *Generator) closeDecision(id block.ID, ownBlocks ...block.ID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.committed = append(g.committed, id)
	for _, own := range ownBlocks {
		r := g.receiptsBySequence[own.Sequence]
		r.isOpen, r.decisionID = false, id.String()
	}
}

// Propose implements trial.Participant.
func (g *Generator) Propose(
	ctx context.Context,
	scheduled time.Duration,
	party int,
	payload workload.Payload,
) (trial.Proposal, error) {
	request := &lacev1.RecordProposalRequest{
		Record: g.newRecord(payload), Rule: &lacev1.Rule{Parties: []string{g.trial.MemberIDs[party].String()}},
	}
	request.Record.Terms, request.Record.IdempotencyKey = []byte(trial.DecisionTerms), rand.Text()
	var response *lacev1.RecordProposalResponse
	err := retry(ctx, func() (err error) {
		response, err = g.options.Client.RecordProposal(ctx, request)
		return err
	})
	r := &receipt{payload: payload, scheduled: scheduled, isOpen: true}
	if err == nil {
		err = g.addReceipt(r, response.GetReceipt(), false)
	}
	g.recordOutcome(workload.Append, scheduled, err)
	return trial.Proposal{ID: r.id, Disclosure: response.GetDisclosure()}, err
}

// Answer implements trial.Participant. The verdict counts as an append that is scheduled once a local node exposes after.
func (g *Generator) Answer(
	ctx context.Context,
	proposal trial.Proposal,
	verdict block.Verdict,
	after block.ID,
	payload workload.Payload,
) (block.ID, error) {
	request := &lacev1.RecordVerdictRequest{
		Proposal: &lacev1.Proposal{Disclosure: proposal.Disclosure}, Verdict: lacev1.Verdict(verdict),
		Record: g.newRecord(payload), Wait: durationpb.New(verdictWait),
	}
	if verdict == block.VerdictCommit {
		request.Proposal = &lacev1.Proposal{Id: proposal.ID.String()}
	}
	r, start := &receipt{payload: payload, isOpen: true}, g.trial.Clock.Now()
	getExposure := g.trackExposure(after)
	var response *lacev1.RecordVerdictResponse
	err := retry(ctx, func() (err error) {
		response, err = g.options.Client.RecordVerdict(ctx, request)
		return err
	})
	if r.scheduled = start; err == nil {
		r.scheduled = getExposure()
		err = g.addReceipt(r, response.GetReceipt(), false)
	}
	g.recordOutcome(workload.Append, r.scheduled, err)
	return r.id, err
}

// awaitedExposure is a block whose exposure at a local node is awaited.
type awaitedExposure struct {
	sequence  uint64
	exposedAt time.Duration
	isExposed bool
}

// trackExposure returns a function for the time from this call on at which a local node was seen to expose id. That is the
// current time if the node's reply has overtaken its frontier.
func (g *Generator) trackExposure(id block.ID) func() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	creator := g.trial.Organizations[id.Creator]
	awaited := &awaitedExposure{id.Sequence, g.trial.Clock.Now(), g.exposedHeads[creator] >= id.Sequence}
	if !awaited.isExposed {
		g.awaitedExposures[creator] = append(g.awaitedExposures[creator], awaited)
	}
	return func() time.Duration {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if !awaited.isExposed {
			return g.trial.Clock.Now()
		}
		return awaited.exposedAt
	}
}

// recordExposure needs the mutex.
func (g *Generator) recordExposure(creator int, sequence uint64, at time.Duration) {
	g.awaitedExposures[creator] = slices.DeleteFunc(g.awaitedExposures[creator], func(awaited *awaitedExposure) bool {
		if awaited.sequence <= sequence {
			awaited.exposedAt, awaited.isExposed = max(awaited.exposedAt, at), true
		}
		return awaited.isExposed
	})
}
