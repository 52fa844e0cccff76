package endtoend

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// captureVariable makes the test binary a node that appends every decrypted frame that it receives to captureName in its
// data directory.
const captureVariable, captureName = "LACE_TEST_CAPTURE", "traffic"

type capturingLink struct {
	network.Link
	file *os.File
}

func (l capturingLink) Receive() []byte {
	frame := l.Link.Receive()
	testnetwork.Must(l.file.Write(frame))
	return frame
}

type capturingHandler struct {
	next network.Handler
	file *os.File
}

func (h capturingHandler) HandleOpen(link network.Link) {
	h.next.HandleOpen(capturingLink{link, h.file})
}
func (h capturingHandler) HandleReadable(link network.Link) {
	h.next.HandleReadable(capturingLink{link, h.file})
}
func (h capturingHandler) HandleClose(link network.Link) {
	h.next.HandleClose(capturingLink{link, h.file})
}

func runCapturingNode(configPath string) error {
	settings := testnetwork.Must(config.Load(configPath))
	wrap := func(opened *core.Core, _ eventloop.Loop) network.Handler {
		path := filepath.Join(settings.DataDirectory, captureName)
		return capturingHandler{
			opened.Replica,
			testnetwork.Must(os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)),
		}
	}
	return node.Run(context.Background(), settings, node.Options{WrapMeshHandler: wrap})
}

func (o *organization) startCapturing() {
	launcher := filepath.Join(o.t.TempDir(), "lace")
	script := fmt.Appendf(nil, "#!/bin/sh\n%s=1 exec %q \"$@\"\n", captureVariable, executable)
	requireNoError(o.t, os.WriteFile(launcher, script, 0o700))
	for nodeIndex := range o.Nodes {
		o.processes[nodeIndex] = testnetwork.Must(devnet.StartProcess(launcher, o.Nodes[nodeIndex]))
	}
}

// The outsider is a direct peer of both sides, and knows the trade's reference and terms.
func TestOutsiderLearnsNeitherTheAddresseeNorWhetherAGuessIsRight(t *testing.T) {
	organizations := createOrganizations(t, 3)
	proposer, party, outsider := organizations[0], organizations[1], organizations[2]
	outsider.startCapturing()
	startAll(proposer, party)
	outsider.waitUntilReady()
	keyIDs, trade := enableInboxes(organizations...), newTestTrade()
	id := settleTrade(trade, proposer, party)
	proposal := outsider.readHeader(id)

	decided, err := party.api.GetDecision(newContext(t), &lacev1.GetDecisionRequest{Proposal: &lacev1.Proposal{Id: id}})
	requireNoError(t, err)
	headers := []*block.Header{proposal}
	for _, verdict := range decided.GetDecision().GetVerdicts() {
		headers = append(headers, outsider.readHeader(verdict.GetBlockId()))
	}
	for _, header := range headers {
		if references := header.ListReferences(); len(references) > 0 {
			t.Errorf("block %s references %v", header.ID(), references)
		}
		// A proposal and its verdicts have one form.
		if tags := header.Tags; len(tags) != 2 || block.NewTagPair(tags[0], *tags[1].GetSuffix()) != [2]block.Tag(tags) {
			t.Errorf("block %s has the tags %v, expected a pair", header.ID(), tags)
		}
	}

	var disclosure block.Disclosure
	document := runLace(t, "--profile", proposer.Profile, "disclose", id, "--parts=metadata,terms,payload")
	requireNoError(t, json.Unmarshal([]byte(document), &disclosure))
	opened := testnetwork.Must(decision.OpenProposal(&disclosure))
	label, partyKey := inbox.HashLabel(opened.Trade), party.findPrivateKey(keyIDs[1])
	secrets := map[string][]byte{
		"reference": opened.Trade.Reference[:], "reference hash": label.Reference[:], "kind hash": label.Kind[:],
		"kind": []byte(trade.GetKind()), "IBAN": []byte(debtorIBAN), "metadata salt": disclosure.Metadata.Salt[:],
		"terms salt": disclosure.Terms.Salt[:], "payload salt": disclosure.Payload.Salt[:],
		"terms digest": disclosure.Digests[block.PartTerms][:], "payload digest": disclosure.Digests[block.PartPayload][:],
		"party's key": partyKey.Bytes(), "proposer's key": proposer.findPrivateKey(keyIDs[0]).Bytes(),
	}
	if found := outsider.findTraces(secrets); len(found) > 0 {
		t.Errorf("the outsider's traffic and data have %v", found)
	}
	if found := outsider.findTraces(
		map[string][]byte{"tag": proposal.Tags[1][:]},
	); filepath.Base(
		found["tag"],
	) != captureName {
		t.Errorf("the last file with the proposal's tag is %q, expected the captured traffic", found["tag"])
	}

	// Its own key recognizes the proposal on no route, with any member's public key. That of the party does.
	tags, outsiderKey := inbox.Tags(proposal.Tags), outsider.findPrivateKey(keyIDs[2])
	exported, _ := outsider.verifyExport(t, id)
	route := inbox.Route{Network: exported.Network, Proposer: proposal.Creator}
	for partyIndex, partyKeyID := range keyIDs {
		route.Party = outsider.readHeader(partyKeyID).Creator
		for publicIndex, publicKeyID := range keyIDs {
			public := outsider.readHeader(publicKeyID).Tags[1]
			if testnetwork.Must(inbox.DerivePairKey(outsiderKey, public, route)).IsAddressed(&tags) {
				t.Errorf("the outsider recognizes the proposal as one to member %d", partyIndex)
			}
			isAddressed := testnetwork.Must(inbox.DerivePairKey(partyKey, public, route)).IsAddressed(&tags)
			if expected := partyIndex == 1 && publicIndex == 0; isAddressed != expected {
				t.Errorf("with public key %d on the route to %d, the party's result is %t", publicIndex, partyIndex, isAddressed)
			}
		}
	}

	// Its nodes give one answer to the right and to a wrong guess.
	var errs []error
	for _, terms := range [][]byte{trade.GetTerms(), encodePayment("1")} {
		trade.Terms = terms
		_, err := outsider.api.OpenProposal(newContext(t), &lacev1.OpenProposalRequest{Id: id, Trade: trade})
		errs = append(errs, err)
	}
	if errs[0] == nil || errs[1] == nil || errs[0].Error() != errs[1].Error() {
		t.Errorf("the two guesses return %v, expected equal errors", errors.Join(errs...))
	}
	outsider.expectInbox(nil)
}
