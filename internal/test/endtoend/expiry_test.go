package endtoend

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const (
	statePending   = lacev1.DecisionState_DECISION_STATE_PENDING
	stateApproved  = lacev1.DecisionState_DECISION_STATE_APPROVED
	stateCommitted = lacev1.DecisionState_DECISION_STATE_COMMITTED
	stateCancelled = lacev1.DecisionState_DECISION_STATE_CANCELLED
	stateDisputed  = lacev1.DecisionState_DECISION_STATE_DISPUTED
	stateExpired   = lacev1.DecisionState_DECISION_STATE_EXPIRED
	tradeExpired   = lacev1.TradeState_TRADE_STATE_EXPIRED
)

// expiryTest has two members and three notaries.
type expiryTest struct {
	*testing.T
	proposer, party *organization
	notaries        []*organization
	notaryNames     []string
	// cursors and streamed follow the changes at both members.
	cursors  [2]string
	streamed [2]map[string]lacev1.DecisionState
}

func startExpiryTest(t *testing.T) *expiryTest {
	organizations := createOrganizations(t, 5)
	e := &expiryTest{T: t, proposer: organizations[0], party: organizations[1], notaries: organizations[2:]}
	e.streamed = [2]map[string]lacev1.DecisionState{{}, {}}
	for _, notary := range e.notaries {
		notary.enableNotary()
		e.notaryNames = append(e.notaryNames, notary.Name)
	}
	startAll(organizations...)
	keyID := enableInboxes(e.proposer, e.party)[0]
	for _, notary := range e.notaries {
		e.proposer.proveDate(notary, keyID)
		e.party.proveDate(notary, keyID)
	}
	return e
}

func (o *organization) waitAtAnyNode(id string) {
	o.t.Helper()
	_, err := o.api.GetBlock(newContext(o.t), &lacev1.GetBlockRequest{Id: id, Wait: durationpb.New(testTimeout)})
	requireNoError(o.t, err)
}

func (e *expiryTest) propose(deadline time.Time, notaryCount int) *lacev1.Proposal {
	e.Helper()
	proposal, err := e.proposer.api.ProposeWithRule(
		newContext(e.T),
		&lacev1.AppendRequest{Terms: []byte("terms")},
		&lacev1.Rule{
			NotarizedParties: []string{e.party.Name}, Deadline: timestamppb.New(deadline),
			Notaries: e.notaryNames[:notaryCount],
		},
	)
	requireNoError(e.T, err)
	e.party.waitAtAnyNode(proposal.GetId())
	testnetwork.Must(
		e.party.api.ImportDecision(newContext(e.T), &lacev1.ImportDecisionRequest{Disclosure: proposal.GetDisclosure()}),
	)
	return proposal
}

func (e *expiryTest) approve(proposal *lacev1.Proposal) *lacev1.Proposal {
	e.proposer.waitAtAnyNode(testnetwork.Must(e.party.api.Approve(newContext(e.T), proposal.GetDisclosure(), nil)).GetId())
	return proposal
}

func (e *expiryTest) commit(proposal *lacev1.Proposal) *lacev1.Proposal {
	e.party.waitAtAnyNode(testnetwork.Must(e.proposer.api.Commit(newContext(e.T), proposal.GetId(), nil)).GetId())
	return proposal
}

// expectState waits until the watches of both members have reached the state, without a gap or a repetition.
func (e *expiryTest) expectState(expected lacev1.DecisionState, proposals ...*lacev1.Proposal) {
	e.Helper()
	for side, o := range []*organization{e.proposer, e.party} {
		states := e.streamed[side]
		isReached := func() bool {
			for _, proposal := range proposals {
				if states[proposal.GetId()] != expected {
					return false
				}
			}
			return true
		}
		for response, err := range o.api.FollowDecisions(newContext(e.T), &lacev1.WatchDecisionsRequest{Cursor: e.cursors[side]}) {
			if err != nil {
				e.Fatalf("%s has %v, expected %v for %v: %v", o.Name, states, expected, proposals[0].GetId(), err)
			}
			for _, change := range response.GetChanges() {
				id, state := change.GetDecision().GetId(), change.GetDecision().GetState()
				isFinal := states[id] == stateCommitted || states[id] == stateCancelled || states[id] == stateExpired
				if change.GetPreviousState() != states[id] || isFinal && state != stateDisputed {
					e.Errorf("%s has the change %v after the state %v", o.Name, change, states[id])
				}
				states[id] = state
			}
			if e.cursors[side] = response.GetCursor(); isReached() {
				break
			}
		}
		for _, proposal := range proposals {
			shown := testnetwork.Must(o.api.GetDecision(newContext(e.T), &lacev1.GetDecisionRequest{Proposal: proposal}))
			if state := shown.GetDecision().GetState(); state != expected {
				e.Errorf("%s shows %s as %v, expected %v", o.Name, proposal.GetId(), state, expected)
			}
		}
	}
}

func (e *expiryTest) newTrade(deadline time.Time) *lacev1.Trade {
	trade := newTestTrade()
	trade.Deadline, trade.Notaries = timestamppb.New(deadline), e.notaryNames
	return trade
}

// settleLists submits one payment at both members at once, so that their proposals may cross.
func (e *expiryTest) settleLists(deadline time.Time) {
	reference, results := newTestTrade().GetReference(), make(chan string, 2)
	for o, counterparty := range map[*organization]*organization{e.proposer: e.party, e.party: e.proposer} {
		path := writeTemporaryFile(e.T, "trades.csv", listHeader+formatListRow(reference, counterparty.Name, "5"))
		go func() {
			stdout, stderr, _ := tryLace(e.T, "--profile", o.Profile, "inbox", "settle", path,
				"--deadline", deadline.Format("2006-01-02 15:04 UTC"), "--notaries", strings.Join(e.notaryNames, ","))
			results <- stdout + stderr
		}()
	}
	if first, second := <-results, <-results; first != second || !strings.Contains(first, "committed") {
		e.Errorf("the two sides print %q and %q, expected one commit", first, second)
	}
}

func (e *expiryTest) verifyExport(proposal *lacev1.Proposal) (stdout string, _ error) {
	path := writeTemporaryFile(
		e.T,
		"bundle.json",
		runLace(e.T, "--profile", e.party.Profile, "export", proposal.GetId(), "--parts=terms"),
	)
	stdout, _, err := tryLace(e.T, "verify", path, "--genesis", e.party.getGenesisPath())
	return stdout, err
}

func (e *expiryTest) expectProof(proposal *lacev1.Proposal) {
	e.Helper()
	if stdout, err := e.verifyExport(proposal); err != nil || !strings.Contains(stdout, "committed") {
		e.Errorf("the party's proof of the commit has error %v:\n%s", err, stdout)
	}
}

// The scenario waits for a real minute. It starts beside the sequential tests, since it could be the last parallel one.
func TestBothPartiesBookWhatTheNotariesDecide(t *testing.T) {
	var scenario sync.WaitGroup
	defer scenario.Wait()
	scenario.Go(func() { t.Run("scenario", runExpiryScenario) })
	t.Parallel()
}

func runExpiryScenario(t *testing.T) {
	e, distant := startExpiryTest(t), (block.GetMinute(time.Now()) + 60).GetStart()
	everyone := append([]*organization{e.proposer, e.party}, e.notaries...)
	forker := e.notaries[0]
	forker.killNodes(0, 1, 2)
	for _, node := range forker.Nodes {
		runProgram(t, nil, "cp", "-a", node.DataDirectory, node.DataDirectory+".snapshot")
	}
	startAll(forker)

	// Each organization loses a node between the approvals and the closing blocks.
	committed, cancelled := e.approve(e.propose(distant, 3)), e.approve(e.propose(distant, 3))
	single := e.approve(e.propose(distant, 1))
	for index, o := range everyone {
		o.killNodes(index % 3)
	}
	testnetwork.Must(e.proposer.api.Cancel(newContext(t), cancelled.GetId(), nil))
	e.expectState(stateCommitted, e.commit(committed), e.commit(single))
	e.expectState(stateCancelled, cancelled)
	e.expectProof(committed)
	for index, o := range everyone {
		requireNoError(t, os.RemoveAll(filepath.Join(o.Nodes[index%3].DataDirectory, "api", "decisions")))
		o.startNodes(index % 3)
	}
	e.settleLists(distant)

	// One silent notary stops nothing. With two, nothing ends.
	e.notaries[2].killNodes(0, 1, 2)
	byMajority := e.commit(e.approve(e.propose(distant, 3)))
	e.expectState(stateCommitted, byMajority)
	e.notaries[1].killNodes(0, 1, 2)
	deadline := block.GetMinute(time.Now().Add(10 * time.Second)).GetEnd()
	uncommitted := e.propose(deadline, 1)
	unstamped, lateCommit := e.commit(e.approve(e.propose(deadline, 3))), e.approve(e.propose(deadline, 3))
	lateApproval, unanswered, trade := e.propose(deadline, 3), e.propose(deadline, 3), e.newTrade(deadline)
	expiredID := proposeTrade(trade, e.proposer, e.party)
	e.party.submitUntil(trade, e.proposer, tradeApproved)
	e.proposer.submitUntil(trade, e.party, lacev1.TradeState_TRADE_STATE_VOTING)
	if stdout, err := e.verifyExport(byMajority); err == nil || !strings.Contains(stdout, "OUTCOME NOT PROVED") {
		t.Errorf("the proof with two of three votes has error %v:\n%s", err, stdout)
	}
	time.Sleep(time.Until(deadline))
	e.expectState(stateExpired, uncommitted)
	e.expectState(stateApproved, unstamped, e.commit(lateCommit), e.commit(e.approve(lateApproval)))
	e.expectState(statePending, unanswered)
	requireLaceFails(t, "read its outcome", "--profile", e.proposer.Profile, "erase", unstamped.GetId())

	startAll(e.notaries[1:]...)
	e.expectState(stateExpired, unstamped, lateCommit, lateApproval, unanswered)
	requireLaceFails(t, "is expired", "--profile", e.party.Profile, "approve", unanswered.GetId())
	e.expectProof(committed)
	waitUntil(t, func() error { // The silent notary has returned before the deadline.
		_, err := e.verifyExport(byMajority)
		return err
	})
	if stdout, err := e.verifyExport(unstamped); err == nil || !strings.Contains(stdout, "NOT CLOSED") {
		t.Errorf("the proof of an expired commit has error %v:\n%s", err, stdout)
	}

	// The expired trade settles under a later deadline, and a new one with the earlier is not stored.
	for o, counterparty := range map[*organization]*organization{e.proposer: e.party, e.party: e.proposer} {
		if id := o.submitUntil(trade, counterparty, tradeExpired).GetDecisionId(); id != expiredID {
			t.Errorf("%s reports the expiry of %s, expected %s", o.Name, id, expiredID)
		}
	}
	if id := e.party.submitUntil(e.newTrade(deadline), e.proposer, tradeExpired).GetDecisionId(); id != "" {
		t.Errorf("a trade after its deadline has the decision %s", id)
	}
	trade.Deadline = timestamppb.New(distant)
	e.expectState(stateCommitted, &lacev1.Proposal{Id: settleTrade(trade, e.party, e.proposer)})

	// A notary forks. That disputes only what needs its vote, until the governors name its last good block.
	lastGood := forker.appendRecord().String()
	for _, o := range everyone {
		o.waitForBlock(t, lastGood)
	}
	for _, o := range everyone {
		o.killNodes(0, 1, 2)
	}
	for _, node := range forker.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		requireNoError(t, os.Rename(node.DataDirectory+".snapshot", node.DataDirectory))
	}
	forker.startWithoutPeers()
	forker.appendRecord()
	honest, before := []*organization{e.proposer, e.party, e.notaries[1], e.notaries[2]}, maps.Clone(e.streamed[0])
	startAll(honest...)
	e.expectState(stateDisputed, single, uncommitted)
	e.expectState(stateCommitted, committed)
	e.expectState(stateExpired, unstamped)
	submitRevocation(t, honest, forker, lastGood)
	e.expectState(stateCommitted, single)
	e.expectState(stateExpired, uncommitted)
	e.expectProof(committed)
	if fmt.Sprint(e.streamed[0]) != fmt.Sprint(before) {
		t.Errorf("the states are %v, expected those from before the fork: %v", e.streamed[0], before)
	}
}
