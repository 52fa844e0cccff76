package decisionbench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
)

const (
	approve = lacev1.Verdict_VERDICT_APPROVE
	reject  = lacev1.Verdict_VERDICT_REJECT
	// silence stands for a party that imports the proposal instead of answering, or a proposer that leaves it open.
	silence = lacev1.Verdict_VERDICT_UNSPECIFIED

	pending   = lacev1.DecisionState_DECISION_STATE_PENDING
	approved  = lacev1.DecisionState_DECISION_STATE_APPROVED
	rejected  = lacev1.DecisionState_DECISION_STATE_REJECTED
	committed = lacev1.DecisionState_DECISION_STATE_COMMITTED
	cancelled = lacev1.DecisionState_DECISION_STATE_CANCELLED
)

// blockWait is how long a node may wait for a block that another member has announced.
var blockWait = durationpb.New(20 * time.Second)

// plan is what the members do, and the states that must follow. It is stated here, and not derived by
// the product's code.
type plan struct {
	percent           int
	requiredApprovals uint32
	// verdicts are those of the proposer and the two parties.
	verdicts [organizationCount]lacev1.Verdict
	// answeredState follows the parties' verdicts, and lastState the proposer's.
	answeredState, lastState lacev1.DecisionState
}

var plans = []plan{
	{80, 2, [...]lacev1.Verdict{lacev1.Verdict_VERDICT_COMMIT, approve, approve}, approved, committed},
	{6, 1, [...]lacev1.Verdict{lacev1.Verdict_VERDICT_COMMIT, reject, approve}, approved, committed},
	{8, 2, [...]lacev1.Verdict{lacev1.Verdict_VERDICT_CANCEL, approve, reject}, rejected, cancelled},
	{2, 2, [...]lacev1.Verdict{silence, approve, silence}, pending, pending},
	{2, 1, [...]lacev1.Verdict{silence, silence, approve}, approved, approved},
	{2, 1, [...]lacev1.Verdict{silence, reject, reject}, rejected, rejected},
}

func drawPlan(random *rand.Rand) *plan {
	index := 0
	for rest := random.IntN(100); rest >= plans[index].percent; index++ {
		rest -= plans[index].percent
	}
	return &plans[index]
}

// decisionRun takes one decision through its plan.
type decisionRun struct {
	*bench
	*plan
	// members starts with the proposer.
	members     []*party
	scheduledAt time.Time
	proposal    *lacev1.Proposal
}

func (d *decisionRun) run(ctx context.Context) (err error) {
	rule := &lacev1.Rule{Parties: []string{d.members[1].name, d.members[2].name}, RequiredApprovals: d.requiredApprovals}
	terms := fmt.Appendf(nil, `{"scheduled_at": %q, "amount": "100.00", "currency": "EUR"}`, d.scheduledAt)
	d.proposal, err = d.members[0].api.ProposeWithRule(ctx, &lacev1.AppendRequest{Kind: "settlement", Terms: terms}, rule)
	if err != nil {
		return fmt.Errorf("propose at %s: %w", d.members[0].name, err)
	}
	committedAt, err := d.decide(ctx)
	for i := 0; i < len(d.members) && err == nil; i++ {
		err = d.members[i].waitForState(ctx, d.proposal.GetId(), d.lastState)
	}
	if err != nil {
		return fmt.Errorf("decision %s: %w", d.proposal.GetId(), err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.expected[d.proposal.GetId()] = d.plan
	if d.lastState == committed {
		d.commits.Add(histogram.Value(committedAt.Sub(d.scheduledAt).Seconds()*1000), 1)
		d.observations.Add(histogram.Value(time.Since(d.scheduledAt).Seconds()*1000), 1)
	}
	return nil
}

// decide records the verdicts, and returns the time of the proposer's receipt.
func (d *decisionRun) decide(ctx context.Context) (time.Time, error) {
	var answers errgroup.Group
	for i := 1; i < len(d.members); i++ {
		answers.Go(func() error { return d.answer(ctx, d.members[i], d.verdicts[i]) })
	}
	if err := answers.Wait(); err != nil {
		return time.Time{}, err
	}
	proposer, own := d.members[0], &lacev1.Proposal{Id: d.proposal.GetId()}
	if err := proposer.waitForState(ctx, own.GetId(), d.answeredState); err != nil {
		return time.Time{}, err
	}
	if d.answeredState != approved {
		request := &lacev1.RecordVerdictRequest{Proposal: own, Verdict: lacev1.Verdict_VERDICT_COMMIT}
		_, err := proposer.api.RecordVerdict(ctx, request)
		// After an attempt at a node that has just failed, the client reports no refusal as final.
		for repeatCount := 0; err != nil && connect.CodeOf(err) == connect.CodeUnavailable && repeatCount < 2; repeatCount++ {
			_, err = proposer.api.RecordVerdict(ctx, request)
		}
		if err == nil || connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return time.Time{}, fmt.Errorf("commit in state %v has the error %w, expected a refusal", d.answeredState, err)
		}
	}
	if d.verdicts[0] == silence {
		return time.Time{}, nil
	}
	_, err := proposer.api.RecordVerdict(
		ctx,
		&lacev1.RecordVerdictRequest{Proposal: own, Verdict: d.verdicts[0], Wait: blockWait},
	)
	return time.Now(), err
}

func (d *decisionRun) answer(ctx context.Context, member *party, verdict lacev1.Verdict) (err error) {
	if verdict == silence {
		_, err = member.api.ImportDecision(
			ctx,
			&lacev1.ImportDecisionRequest{Disclosure: d.proposal.GetDisclosure(), Wait: blockWait},
		)
	} else {
		_, err = member.api.RecordVerdict(
			ctx,
			&lacev1.RecordVerdictRequest{Proposal: d.proposal, Verdict: verdict, Wait: blockWait},
		)
	}
	return err
}
