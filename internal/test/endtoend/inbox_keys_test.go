package endtoend

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// readHeader returns a block that the organization exposes.
func (o *organization) readHeader(id string) *block.Header {
	o.waitForBlock(o.t, id)
	response, err := o.api.GetBlock(newContext(o.t), &lacev1.GetBlockRequest{Id: id, IncludeAttestation: true})
	requireNoError(o.t, err)
	attestation, _, err := block.DecodeAttestation(response.GetAttestation().GetEncoding())
	requireNoError(o.t, err)
	return &testnetwork.Must(attestation.Range.Headers())[response.GetBlock().GetSequence()-attestation.Range.First]
}

// findPrivateKey searches the leader's own log for the private half of an inbox key, as a thief of the disk would.
func (o *organization) findPrivateKey(keyID string) *ecdh.PrivateKey {
	public := o.readHeader(keyID).Tags[1]
	paths, err := filepath.Glob(filepath.Join(o.Nodes[o.findLeader()].DataDirectory, datadir.Own, "log*"))
	requireNoError(o.t, err)
	for _, path := range paths {
		data, _ := os.ReadFile(path) // nil for a directory
		for ; len(data) >= len(public); data = data[1:] {
			if candidate := data[:len(public)]; bytes.Count(candidate, []byte{0}) < 6 {
				key := testnetwork.Must(ecdh.X25519().NewPrivateKey(candidate))
				if bytes.Equal(key.PublicKey().Bytes(), public[:]) {
					return key
				}
			}
		}
	}
	o.t.Fatalf("no file of %v has the private key of block %s", paths, keyID)
	return nil
}

func (o *organization) waitUntilTracesAreGone(traces map[string][]byte) {
	o.t.Helper()
	waitUntil(o.t, func() error {
		if paths := o.findTraces(traces); len(paths) > 0 {
			return fmt.Errorf("files of %s hold %v", o.Name, paths)
		}
		return nil
	})
}

func (o *organization) writeBackup() (path string) {
	path = filepath.Join(o.t.TempDir(), "backup.tar")
	runLace(o.t, "--profile", o.Profile, "backup", path)
	return path
}

// waitForKeyAfter returns the block of a key that the nodes append by themselves after sequence.
func (o *organization) waitForKeyAfter(sequence uint64) (keyID string) {
	o.t.Helper()
	waitUntil(o.t, func() error {
		ids := o.listIDs(o.t, &lacev1.Filter{Kind: inbox.KeyKind, FirstSequence: sequence + 1})
		if len(ids) == 0 {
			return fmt.Errorf("%s has no inbox key after sequence %d", o.Name, sequence)
		}
		keyID = ids[len(ids)-1]
		return nil
	})
	return keyID
}

func TestNoReadOpensAnInboxKeyAndErasureLeavesNoTrace(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 2, 0)
	o, party := organizations[0], organizations[1]
	keyID := enableInboxes(organizations...)[0]
	content, err := o.api.GetContent(newContext(t), &lacev1.GetContentRequest{Id: keyID})
	if requireNoError(t, err); content.GetMetadata().GetKind() != inbox.KeyKind || len(content.GetPayload()) > 0 {
		t.Errorf("the content of the key's block is %v, expected only its metadata", content)
	}
	var disclosure block.Disclosure
	const allParts = "--parts=metadata,terms,payload"
	requireNoError(t, json.Unmarshal([]byte(runLace(t, "--profile", o.Profile, "disclose", keyID, allParts)), &disclosure))
	disclosures := []*block.Disclosure{&disclosure}
	sequence := fmt.Sprint(disclosure.Block.Sequence)
	for _, arguments := range [][]string{{keyID, allParts}, {"--first", sequence, "--last", sequence, allParts}} {
		_, exported := o.verifyExport(t, arguments...)
		disclosures = append(disclosures, testnetwork.Must(bundle.Parse([]byte(exported))).Disclosures...)
	}
	if len(disclosures) != 3 ||
		slices.ContainsFunc(disclosures, func(d *block.Disclosure) bool { return d.Payload != nil }) {
		t.Errorf("the disclosures are %+v, expected three without a payload", disclosures)
	}

	// The inbox keys stay, so the reference must leave the disks with the salt.
	trade := newTestTrade()
	id := settleTrade(trade, o, party)
	requireNoError(t, json.Unmarshal([]byte(runLace(t, "--profile", o.Profile, "disclose", id)), &disclosure))
	reference := testnetwork.Must(decision.ParseTradeReference(trade.GetReference()))
	traces := map[string][]byte{"salt": disclosure.Terms.Salt[:], "reference": reference[:], "terms": trade.GetTerms()}
	for _, side := range organizations {
		if found := side.findTraces(traces); len(found) != len(traces) {
			t.Fatalf("before the erasure the scan finds %v, expected every trace", found)
		}
		kept, err := side.api.GetDecision(newContext(t), &lacev1.GetDecisionRequest{Proposal: &lacev1.Proposal{Id: id}})
		requireNoError(t, err)
		runLace(t, "--profile", side.Profile, "erase", kept.GetDecision().GetRecordId())
	}
	traces["text of the reference"] = []byte(trade.GetReference())
	traces["digits of the reference"] = hex.AppendEncode(nil, reference[:])
	o.waitUntilTracesAreGone(traces)
	party.waitUntilTracesAreGone(traces)
}

func TestInboxKeysAreErasedThroughFailoverAndRestore(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 2, 0)
	o, proposer := organizations[0], organizations[1]
	keyID := enableInboxes(organizations...)[0]
	traces := map[string][]byte{"private key": o.findPrivateKey(keyID).Bytes()}
	backupPath, trade := o.writeBackup(), newTestTrade()
	open := &lacev1.OpenProposalRequest{Id: proposeTrade(trade, proposer, o), Trade: trade}
	o.runInbox("enable", "--replace-key")
	_, err := o.api.OpenProposal(newContext(t), open)
	requireNoError(t, err) // The previous key stays for an interval.

	t.Log("two nodes rotate the keys, and the third erases them when it returns")
	o.stopAll()
	o.setRotationInterval(time.Second)
	startAll(o)
	leaderIndex := o.findLeader()
	o.killNodes(leaderIndex)
	lostKeyID := o.waitForKeyAfter(o.appendRecord().Sequence)
	waitUntil(t, func() error {
		if _, err := o.api.OpenProposal(newContext(t), open); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return fmt.Errorf("OpenProposal under the first key returns %w, expected failed_precondition", err)
		}
		return nil
	})
	o.startNodes(leaderIndex)
	o.waitUntilTracesAreGone(traces)
	o.expectInbox(nil)

	t.Log("a backup returns the erased key, and lacks the published one")
	last := o.appendRecord()
	proposer.waitForBlock(t, last.String())
	o.setRotationInterval(0)
	o.restoreAll(backupPath)
	o.waitUntilTracesAreGone(traces)
	keyID = o.waitForKeyAfter(last.Sequence)
	if proposer.waitForBlock(t, keyID); keyID == lostKeyID {
		t.Errorf("the key is still that of block %s, whose record is lost", keyID)
	}
	settleTrade(newTestTrade(), proposer, o)
	settleTrade(newTestTrade(), o, proposer)
}

func TestContinuousBackupRestoresOnlyTheLiveInboxKey(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o, proposer := organizations[0], organizations[1]
	o.setArchive(config.Archive{Directory: t.TempDir(), KeyFile: generateArchiveKey(t)})
	startAll(organizations...)
	erasedID := enableInboxes(organizations...)[0]
	traces := map[string][]byte{"private key": o.findPrivateKey(erasedID).Bytes()}
	o.waitForBackup()
	o.runInbox("enable", "--replace-key")
	runLace(t, "--profile", o.Profile, "erase", erasedID)
	proposer.waitForBlock(t, o.appendRecord().String())
	settled, open := newTestTrade(), newTestTrade()
	settledID, openID := settleTrade(settled, proposer, o), proposeTrade(open, proposer, o)
	o.waitForBackup()
	o.restoreFromArchive()
	o.waitUntilTracesAreGone(traces)
	o.expectInbox(map[string]lacev1.InboxState{openID: lacev1.InboxState_INBOX_STATE_UNMATCHED})
	expectCommit(settled, proposer, o, settledID)
	expectCommit(open, proposer, o, openID)
}

func TestRevokedMemberErasesItsInboxKeys(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 3, 0)
	revoked := organizations[2]
	keyID := enableInboxes(organizations...)[2]
	traces := map[string][]byte{"private key": revoked.findPrivateKey(keyID).Bytes()}
	submitRevocation(t, organizations[:2], revoked, keyID)
	revoked.waitUntilTracesAreGone(traces)
}

func TestRestoredMemberRejoinsItsTradesWithoutAFile(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 2, 0)
	o, other := organizations[0], organizations[1]
	keylessPath := o.writeBackup()
	enableInboxes(organizations...)
	path := o.writeBackup()
	trades := []*lacev1.Trade{newTestTrade(), newTestTrade(), newTestTrade(), newTestTrade()}
	ids := []string{proposeTrade(trades[0], o, other), proposeTrade(trades[1], other, o)}
	other.submitUntil(trades[0], o, tradeApproved)
	o.submitUntil(trades[1], other, tradeApproved)
	ids = append(ids, settleTrade(trades[2], other, o), settleTrade(trades[3], o, other))

	o.restoreAll(path)
	for index, trade := range trades {
		mistyped := addressTrade(trade, other)
		mistyped.Terms = encodePayment("1")
		_, err := o.trySubmit(mistyped, other)
		requireCode(t, err, connect.CodeAlreadyExists)
		expectCommit(trade, o, other, ids[index])
	}
	for _, side := range organizations {
		side.expectInbox(nil)
		if counts := side.countDecisions(); len(counts) != 1 || counts[lacev1.DecisionState_DECISION_STATE_COMMITTED] != 4 {
			t.Errorf("%s has the decisions %v, expected four commits", side.Name, counts)
		}
	}

	t.Log("the nodes replace a published key even if the backup has none")
	last := o.appendRecord()
	other.waitForBlock(t, last.String())
	o.restoreAll(keylessPath)
	other.waitForBlock(t, o.waitForKeyAfter(last.Sequence))
	settleTrade(newTestTrade(), other, o)
}

func TestReplacedNodeAndDamagedSnapshotListTheSameBreaks(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 2, 0)
	o, proposer := organizations[0], organizations[1]
	enableInboxes(proposer, o) // The proposer's key precedes the search, so only the index has it.
	expected := map[string]lacev1.InboxState{proposeTrade(newTestTrade(), proposer, o): entryUnmatched}
	settleTrade(newTestTrade(), proposer, o)
	o.runInbox("enable", "--replace-key")
	proposer.runInbox("enable", "--replace-key")
	enableInboxes(proposer, o)
	expected[proposeTrade(newTestTrade(), proposer, o)] = entryUnmatched
	o.expectInbox(expected)

	o.stopAll()
	rewriteFile(t, filepath.Join(o.Nodes[0].DataDirectory, datadir.API, "inbox", "snapshot"), func(text string) string {
		return text[:len(text)-5] + string(text[len(text)-5]^1) + text[len(text)-4:]
	})
	requireLaceFails(t, "1 problems", "check", "--config", o.Nodes[0].Config)
	requireNoError(t, os.RemoveAll(o.Nodes[1].DataDirectory))
	startAll(o)
	o.expectInbox(expected)
}
