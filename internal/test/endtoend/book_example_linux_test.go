package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// restartableProcess is a program that must run until it is killed.
type restartableProcess struct {
	t                      *testing.T
	arguments, environment []string
	command                *exec.Cmd
}

func startRestartable(t *testing.T, environment []string, arguments ...string) *restartableProcess {
	p := &restartableProcess{t: t, arguments: arguments, environment: environment}
	p.start()
	t.Cleanup(p.kill)
	return p
}

func (p *restartableProcess) start() {
	p.command = exec.Command(p.arguments[0], p.arguments[1:]...)
	p.command.Dir, p.command.Env, p.command.Stderr = "../../..", append(os.Environ(), p.environment...), p.t.Output()
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // startPostgres has locked the thread.
	requireNoError(p.t, p.command.Start())
}

func (p *restartableProcess) kill() {
	_ = p.command.Process.Kill()
	if _ = p.command.Wait(); p.command.ProcessState.Exited() {
		p.t.Errorf("%v has exited by itself: %v", p.arguments, p.command.ProcessState)
	}
}

// bookTest has two instances of examples/python/book.py at the organization own.
type bookTest struct {
	*testing.T
	own       *organization
	database  *postgresServer
	gateway   *restartableProcess
	instances [2]*restartableProcess
	// total is the sum of the amounts that must be booked.
	total int
}

// commitDecision returns the proposal of a decision that own approves under kind.
func (b *bookTest) commitDecision(proposer *organization, kind string, terms []byte) *lacev1.Proposal {
	proposal := proposer.proposeKind(kind, string(terms), b.own, nil)
	b.approveAndCommit(proposer, proposal, kind)
	return proposal
}

func (b *bookTest) approveAndCommit(proposer *organization, proposal *lacev1.Proposal, kind string) {
	ctx := newContext(b.T)
	requireNoError(b.T, getError(b.own.api.Approve(ctx, proposal.GetDisclosure(), &lacev1.AppendRequest{Kind: kind})))
	requireNoError(b.T, getError(proposer.api.WaitForVerdicts(ctx, proposal, b.own.Name)))
	requireNoError(b.T, getError(proposer.api.Commit(ctx, proposal.GetId(), nil)))
}

// addAmount returns the terms of a payment that must be booked.
func (b *bookTest) addAmount(amount int) []byte {
	b.total += amount
	return encodePayment(strconv.Itoa(amount))
}

func (b *bookTest) expectBalances() {
	b.Helper()
	b.database.waitForRows("SELECT * FROM balances ORDER BY iban",
		fmt.Sprintf("%s|EUR|%d", debtorIBAN, -b.total), fmt.Sprintf("%s|EUR|%d", creditorIBAN, b.total))
}

// eraseCopy returns the record that has kept proposal.
func (b *bookTest) eraseCopy(proposal *lacev1.Proposal) (recordID string) {
	kept, err := b.own.api.GetDecision(newContext(b.T), &lacev1.GetDecisionRequest{Proposal: proposal})
	requireNoError(b.T, err)
	recordID = kept.GetDecision().GetRecordId()
	requireNoError(
		b.T,
		getError(b.own.api.Erase(newContext(b.T), &lacev1.EraseRequest{Ids: []string{recordID}, Abandon: true})),
	)
	return recordID
}

// disputeCommit lets forker show own a commit, which is booked, and then other a cancellation of the same proposal.
func (b *bookTest) disputeCommit(forker, other *organization) *lacev1.Proposal {
	proposal, snapshots := forker.proposeKind(settlementKind, string(b.addAmount(23)), b.own, nil), b.TempDir()
	forker.killNodes(0, 1, 2)
	other.killNodes(0, 1, 2)
	for nodeIndex, node := range forker.Nodes {
		runProgram(b.T, nil, "cp", "-a", node.DataDirectory, filepath.Join(snapshots, strconv.Itoa(nodeIndex)))
	}
	forker.startWithoutPeers()
	b.approveAndCommit(forker, proposal, settlementKind)
	b.expectBalances()
	b.total -= 23

	forker.killNodes(0, 1, 2)
	b.own.killNodes(0, 1, 2)
	for nodeIndex, node := range forker.Nodes {
		requireNoError(b.T, os.RemoveAll(node.DataDirectory))
		requireNoError(b.T, os.Rename(filepath.Join(snapshots, strconv.Itoa(nodeIndex)), node.DataDirectory))
	}
	other.startNodes(0, 1, 2)
	forker.startWithoutPeers()
	other.waitForBlock(b.T, testnetwork.Must(forker.api.Cancel(newContext(b.T), proposal.GetId(), nil)).GetId())
	startAll(b.own)
	return proposal
}

func TestPythonExampleBooksEachCommitOnce(t *testing.T) {
	python, environment := generatePythonStubs(t)
	organizations := createOrganizations(t, 3)
	b := &bookTest{T: t, own: organizations[0], database: startPostgres(t)}
	other, forker := organizations[1], organizations[2]
	startAll(organizations...)
	address := testnetwork.Must(devnet.FindFreeAddresses(1))[0]
	b.gateway = startRestartable(t, nil, executable, "gateway", "--profile", b.own.Profile, "--listen", address)
	tokenPath := writeTemporaryFile(t, "token", b.own.addLimitedToken("books", settlementKind).Token)
	for i := range b.instances {
		b.instances[i] = startRestartable(t, environment,
			python, "examples/python/book.py", address, tokenPath, b.database.connectionString)
	}

	t.Log("the instances, the gateway and the nodes are killed while decisions commit")
	for round := range 6 {
		for index := range 6 {
			b.commitDecision(other, settlementKind, b.addAmount(1000+100*round+index))
			if index == 3 {
				victim := []*restartableProcess{b.instances[0], b.gateway, b.instances[1]}[round%3]
				victim.kill()
				victim.start()
			} else if index == 1 && round < 3 {
				b.own.killNodes(round)
			}
		}
		if round < 3 {
			b.own.startNodes(round)
		}
		b.own.waitUntilReady()
		b.expectBalances()
	}

	t.Log("only commits of payments of the kind are booked")
	b.commitDecision(other, fraudKind, encodePayment("7"))
	runLace(
		t,
		"--profile",
		b.own.Profile,
		"cancel",
		b.own.proposeKind(settlementKind, string(encodePayment("11")), other, nil).GetId(),
	)
	malformed := b.commitDecision(other, settlementKind, []byte(`{"amount": "NaN"}`))
	enableInboxes(b.own, other)
	trade := newTestTrade()
	trade.Terms = b.addAmount(13)
	settleTrade(trade, b.own, other)

	t.Log("an answer after the erasure of an import repeats the changes")
	repeated := other.proposeKind("", string(b.addAmount(17)), b.own, nil)
	runLace(t, "--profile", b.own.Profile, "decisions", "import", "--kind", settlementKind,
		writeTemporaryFile(t, "disclosure.json", string(repeated.GetDisclosure())))
	b.database.waitForRows(fmt.Sprintf("SELECT is_final FROM decisions WHERE id = '%s'", repeated.GetId()), "f")
	abandonedRecord := b.eraseCopy(repeated)
	b.approveAndCommit(other, repeated, settlementKind)
	b.expectBalances()

	t.Log("a booking outlives its erasure, and a commit that is erased unread needs a review")
	b.eraseCopy(repeated)
	b.gateway.kill()
	unreadRecord := b.eraseCopy(b.commitDecision(other, settlementKind, encodePayment("19")))
	b.gateway.start()

	t.Log("a disputed commit is reversed")
	disputed := b.disputeCommit(forker, other)
	b.expectBalances()
	reviews := []string{
		malformed.GetId() + "|committed, but no payment", disputed.GetId() + "|disputed",
		abandonedRecord + "|erased or lost, and its commit may be unread",
		unreadRecord + "|erased or lost, and its commit may be unread",
	}
	slices.Sort(reviews)
	const listReviews = `SELECT * FROM reviews ORDER BY block_id COLLATE "C"`
	b.database.waitForRows(listReviews, reviews...)

	t.Log("all changes come again, as after a restore that has lost the cursor's blocks")
	b.database.waitForRows("UPDATE cursors SET cursor = ''", "UPDATE 1")
	b.commitDecision(other, settlementKind, b.addAmount(29))
	b.expectBalances()
	b.database.waitForRows(listReviews, reviews...)
}
