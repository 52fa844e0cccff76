package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (o *organization) expectDecisionStates(expected map[*lacev1.Proposal]lacev1.DecisionState) {
	o.t.Helper()
	for proposal, state := range expected {
		for nodeIndex, api := range o.nodeAPIs {
			waitUntil(o.t, func() error {
				shown, err := api.GetDecision(newContext(o.t), &lacev1.GetDecisionRequest{Proposal: proposal})
				if actual := shown.GetDecision().GetState(); err == nil && actual != state {
					return fmt.Errorf("node %d of %s shows %v, expected %v", nodeIndex, o.Name, actual, state)
				}
				return err
			})
		}
	}
}

func TestVotesAndDatesSurviveTheArchiveAndARestore(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	e := &expiryTest{
		T:           t,
		proposer:    organizations[0],
		party:       organizations[1],
		notaryNames: []string{organizations[2].Name},
	}
	notary, distant := organizations[2], (block.GetMinute(time.Now()) + 60).GetStart()
	notary.enableNotary()
	e.party.setArchive(config.Archive{Directory: t.TempDir(), LocalMiB: 1})
	startAll(organizations...)
	keyID := enableInboxes(e.proposer, e.party)[0]
	e.proposer.proveDate(notary, keyID)
	e.party.proveDate(notary, keyID)

	committed, cancelled := e.commit(e.approve(e.propose(distant, 1))), e.approve(e.propose(distant, 1))
	testnetwork.Must(e.proposer.api.Cancel(newContext(t), cancelled.GetId(), nil))
	lateCommit := e.approve(e.propose(distant, 1))
	expected := map[*lacev1.Proposal]lacev1.DecisionState{
		committed: stateCommitted, cancelled: stateCancelled, lateCommit: stateApproved,
	}
	e.party.expectDecisionStates(expected)
	path, trade := e.party.writeBackup(), e.newTrade(distant)
	tradeID := proposeTrade(trade, e.proposer, e.party)
	e.party.submitUntil(trade, e.proposer, tradeApproved)
	var targets []string
	for range 16 {
		targets = append(targets, e.proposer.appendRecord().String())
	}
	e.proposer.appendLargeBlocks(targets)
	e.party.waitUntilFirstSegmentIsDeleted()

	t.Log("a rebuild reads the stamps from the archive, and a commit follows an archived approval")
	e.party.stopAll()
	for _, node := range e.party.Nodes {
		requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "api", "decisions")))
	}
	startAll(e.party)
	expected[e.commit(lateCommit)] = stateCommitted
	e.party.expectDecisionStates(expected)
	if stdout, err := e.verifyExport(lateCommit); err != nil {
		t.Errorf("the proof of the commit has error %v:\n%s", err, stdout)
	}
	e.party.proveDate(notary, keyID)

	t.Log("a restore loses the record of the trade's approval")
	e.party.restoreAll(path)
	expectCommit(trade, e.party, e.proposer, tradeID)
	e.party.expectDecisionStates(expected)
}

func TestPreviousReleaseSyncsStampsAndRefusesARuleWithNotaries(t *testing.T) {
	t.Parallel()
	releases := listReleases(t)
	organizations := startReleasedNetwork(t, buildRelease(t, releases[len(releases)-1]), 3)
	proposer, notary, outdated := organizations[0], organizations[1], organizations[2]
	notary.enableNotary()
	for _, o := range organizations[:2] {
		o.stopAll()
		startAll(o)
		waitUntil(t, func() error {
			_, _, err := tryLace(t, "--profile", o.Profile, "finalize-upgrade")
			return err
		})
	}
	recordID := outdated.appendRecord().String()
	proposer.waitForBlock(t, recordID)
	proposer.proveDate(notary, recordID)
	outdated.waitForBlock(t, notary.appendRecord().String())

	propose := func(o, party *organization) (*lacev1.Proposal, error) {
		return o.api.ProposeWithRule(newContext(t), &lacev1.AppendRequest{Terms: []byte("terms")}, &lacev1.Rule{
			NotarizedParties: []string{party.Name}, Notaries: []string{notary.Name},
			Deadline: timestamppb.New((block.GetMinute(time.Now()) + 60).GetStart()),
		})
	}
	_, err := propose(outdated, proposer)
	requireCode(t, err, connect.CodeInvalidArgument)
	// No program can come to rely on the request whose notaries the previous release ignores.
	_, err = proposer.api.ProposeWithRule(newContext(t), &lacev1.AppendRequest{Terms: []byte("terms")}, &lacev1.Rule{
		Parties: []string{outdated.Name}, Notaries: []string{notary.Name},
		Deadline: timestamppb.New((block.GetMinute(time.Now()) + 60).GetStart()),
	})
	requireCode(t, err, connect.CodeInvalidArgument)
	proposal := testnetwork.Must(propose(proposer, outdated))
	_, err = outdated.api.Approve(newContext(t), proposal.GetDisclosure(), nil)
	requireCode(t, err, connect.CodeInvalidArgument)
}
