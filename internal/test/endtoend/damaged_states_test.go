package endtoend

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

// damageStates changes the file at random offsets, in a way that round selects. older is an earlier image of it.
func damageStates(t *testing.T, path string, round int, older []byte) (intact []byte) {
	const pageBytes, sectorBytes, pageHeaderBytes = 4096, 512, 32
	intact, err := os.ReadFile(path)
	if err != nil || len(intact) == 0 {
		return older // the node is replacing the file
	}
	random, data := rand.New(rand.NewPCG(uint64(round), 0)), bytes.Clone(intact)
	for range 1 + len(data)/pageBytes/4 {
		offset := random.IntN(len(data)/sectorBytes) * sectorBytes
		switch round / 2 % 5 {
		case 0:
			data[offset+random.IntN(sectorBytes)] ^= 1 << random.IntN(8)
		case 1:
			data[offset/pageBytes*pageBytes+random.IntN(pageHeaderBytes)] ^= 1 << random.IntN(8)
		case 2:
			clear(data[offset:][:sectorBytes])
		case 3:
			copy(data[offset:][:sectorBytes], older[min(offset, len(older)):])
		}
	}
	if round/2%5 == 4 {
		data = data[:random.IntN(len(data))]
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if os.IsNotExist(err) {
		return intact
	}
	requireNoError(t, err)
	_, err = file.Write(data)
	requireNoError(t, errors.Join(err, file.Close()))
	return intact
}

// requireAnswerOrUnavailable repeats call until it succeeds. It may fail only with "unavailable".
func requireAnswerOrUnavailable[Response any](t *testing.T, call func() (Response, error)) (response Response) {
	t.Helper()
	waitUntil(t, func() (err error) {
		if response, err = call(); err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("error is %v, expected unavailable", err)
		}
		return err
	})
	return response
}

// receiveChanges returns the first response with changes after cursor.
func receiveChanges(t *testing.T, node lacev1.LaceServiceClient, cursor string) *lacev1.WatchDecisionsResponse {
	return requireAnswerOrUnavailable(t, func() (*lacev1.WatchDecisionsResponse, error) {
		stream, err := node.WatchDecisions(newContext(t), &lacev1.WatchDecisionsRequest{Cursor: cursor})
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for {
			if response, err := stream.Receive(); err != nil || len(response.GetChanges()) > 0 {
				return response, err
			}
		}
	})
}

func TestDamagedDecisionStatesAreRebuiltAtARunningOrStoppedNode(t *testing.T) {
	const roundCount = 20
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	proposer, party := organizations[0], organizations[1]
	node, path := party.api.Node(0), filepath.Join(party.Nodes[0].DataDirectory, "api", "decisions", "states.db")
	var proposals []*lacev1.Proposal
	var expectedIDs, recordIDs []string
	for range 2 * roundCount {
		proposal, err := proposer.api.Propose(newContext(t), &lacev1.AppendRequest{Terms: []byte("100")})
		requireNoError(t, err)
		receipt, err := party.api.Approve(newContext(t), proposal.GetDisclosure(), nil)
		requireNoError(t, err)
		proposals, expectedIDs = append(proposals, proposal), append(expectedIDs, proposal.GetId())
		recordIDs = append(recordIDs, receipt.GetId())
	}
	var cursor string
	for changeCount := 0; changeCount < 2*len(proposals); {
		response := receiveChanges(t, node, cursor)
		cursor, changeCount = response.GetCursor(), changeCount+len(response.GetChanges())
	}
	checkList := func() {
		var listedIDs []string
		for _, listed := range requireAnswerOrUnavailable(t, func() (*lacev1.ListDecisionsResponse, error) {
			return node.ListDecisions(newContext(t), &lacev1.ListDecisionsRequest{})
		}).GetDecisions() {
			listedIDs = append(listedIDs, listed.GetId())
		}
		if !slices.Equal(listedIDs, expectedIDs) {
			t.Fatalf("list is %v, expected %v", listedIDs, expectedIDs)
		}
	}
	var older []byte
	for round, proposal := range proposals[:roundCount] {
		if round%2 == 0 {
			party.processes[0].Signal(syscall.SIGSTOP)
			older = damageStates(t, path, round, older)
			party.processes[0].Signal(syscall.SIGCONT)
		} else {
			party.killNodes(0)
			older = damageStates(t, path, round, older)
			party.startNodes(0)
			party.waitUntilReady()
		}
		checkList()
		requireAnswerOrUnavailable(t, func() (*lacev1.GetDecisionResponse, error) {
			return node.GetDecision(newContext(t), &lacev1.GetDecisionRequest{Proposal: &lacev1.Proposal{Id: proposal.GetId()}})
		})
		_, err := proposer.api.Commit(newContext(t), proposal.GetId(), nil)
		requireNoError(t, err)
		response := receiveChanges(t, node, cursor)
		if changes := response.GetChanges(); len(changes) != 1 || changes[0].GetDecision().GetId() != proposal.GetId() ||
			changes[0].GetDecision().GetState() != lacev1.DecisionState_DECISION_STATE_COMMITTED {
			t.Fatalf("round %d: changes are %v, expected the commit of %s", round, changes, proposal.GetId())
		}
		cursor = response.GetCursor()
	}

	var disclosure block.Disclosure
	requireNoError(t, json.Unmarshal(proposals[0].GetDisclosure(), &disclosure))
	party.processes[0].Signal(syscall.SIGSTOP)
	damageStates(t, path, 4, older)
	party.processes[0].Signal(syscall.SIGCONT)
	runLace(t, "--profile", party.Profile, "erase", recordIDs[0])
	waitUntil(t, func() error {
		if paths := party.findTraces(map[string][]byte{"terms salt": disclosure.Terms.Salt[:]}); len(paths) > 0 {
			return fmt.Errorf("files hold the erased salt: %v", paths)
		}
		return nil
	})
	expectedIDs = expectedIDs[1:]
	checkList()
	party.processes[0].Signal(syscall.SIGTERM)
	select {
	case <-party.processes[0].Exited():
	case <-newContext(t).Done():
		t.Error("the node ignores SIGTERM")
	}
}
