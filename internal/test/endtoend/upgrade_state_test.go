package endtoend

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/cli/devnet"
)

// releasedState is what a release has stored in an organization, and given to its applications.
type releasedState struct {
	*organization
	// directory holds backup.tar, bundle.json, disclosure.json and the cursor of `lace list`.
	directory   string
	payloadByID map[string]string
	erasedID    string
	proposalID  string
	listedIDs   []string
	// decisionCursor is empty for the first release, which has no WatchDecisions.
	decisionCursor string
}

// checkReleasedState requires that data, a backup, cursors and a bundle of the release work after the upgrade.
func checkReleasedState(t *testing.T, release string, isFirstRelease bool) {
	organizations := startReleasedNetwork(t, release, 2)
	own, other := organizations[0], organizations[1]
	s := &releasedState{organization: own, directory: t.TempDir(), payloadByID: map[string]string{}}
	s.create(release, isFirstRelease)
	for _, o := range organizations {
		if isFirstRelease {
			o.addDecideRight()
		}
		o.upgrade()
	}
	for _, o := range organizations {
		runLace(t, "--profile", o.Profile, "status", "--wait", "1m")
	}

	genesis := filepath.Join(filepath.Dir(own.Profile), "..", devnet.GenesisName)
	runLace(t, "verify", s.locate("bundle.json"), "--genesis", genesis)
	s.checkRecords()
	approval, err := other.api.Approve(newContext(t), []byte(s.readFile("disclosure.json")), nil)
	requireNoError(t, err)
	runLace(t, "--profile", own.Profile, "verdicts", s.proposalID, "--wait-for", other.Name)
	s.checkCursors(approval.GetId())

	own.killNodes(0, 1, 2)
	for _, node := range own.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		runLace(t, "restore", s.locate("backup.tar"), "--config", node.Config)
	}
	startAll(own)
	s.checkRecords()
}

// addDecideRight edits the token file of the first release, as CHANGELOG.md requires.
func (o *organization) addDecideRight() {
	path := o.loadConfig(0).API.Tokens
	text, err := os.ReadFile(path)
	requireNoError(o.t, err)
	edited := strings.ReplaceAll(string(text), "rights = [", `rights = ["decide", `)
	requireNoError(o.t, os.WriteFile(path, []byte(edited), 0o600))
}

func (s *releasedState) locate(name string) string { return filepath.Join(s.directory, name) }

func (s *releasedState) readFile(name string) string {
	data, err := os.ReadFile(s.locate(name))
	requireNoError(s.t, err)
	return string(data)
}

func (s *releasedState) create(release string, isFirstRelease bool) {
	t := s.t
	runRelease := func(input string, arguments ...string) string {
		var diagnostics strings.Builder
		command := exec.CommandContext(newContext(t), release, append(arguments, "--profile", s.Profile)...)
		command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
		output, err := command.Output()
		requireNoError(t, wrapError(err, "%s: %s", command, &diagnostics))
		return strings.TrimSpace(string(output))
	}
	for _, payload := range []string{"first", "second"} {
		s.payloadByID[runRelease(payload, "append", "-")] = payload
	}
	s.erasedID = runRelease("erased", "append", "-")
	runRelease("", "erase", s.erasedID)
	arguments := []string{"propose", "-", "--disclosure", s.locate("disclosure.json")}
	if !isFirstRelease {
		arguments = append(arguments, "--parties", "org-1")
	}
	s.proposalID = runRelease(`{"amount": "100.00"}`, arguments...)
	s.waitForBlock(t, s.proposalID)
	exported := runRelease("", "export", s.proposalID, "--parts", "terms")
	requireNoError(t, os.WriteFile(s.locate("bundle.json"), []byte(exported), 0o600))
	s.listedIDs = parseListedIDs(runRelease("", "list", "--cursor-file", s.locate("cursor")))
	if !isFirstRelease {
		_, s.decisionCursor = s.receiveDecisionChange()
	}
	runRelease("", "backup", s.locate("backup.tar"))
}

// parseListedIDs returns the second column of the output of `lace list`.
func parseListedIDs(output string) (ids []string) {
	for line := range strings.Lines(output) {
		ids = append(ids, strings.Fields(line)[1])
	}
	return ids
}

// receiveDecisionChange returns the first change after decisionCursor, and the cursor of its response.
func (s *releasedState) receiveDecisionChange() (change *lacev1.DecisionChange, cursor string) {
	request := &lacev1.WatchDecisionsRequest{Cursor: s.decisionCursor}
	for response, err := range s.api.FollowDecisions(newContext(s.t), request) {
		requireNoError(s.t, err)
		if changes := response.GetChanges(); len(changes) > 0 {
			return changes[0], response.GetCursor()
		}
	}
	s.t.Fatal("the watch ended without a change")
	return nil, ""
}

func (s *releasedState) checkRecords() {
	s.checkContent(s.payloadByID)
	requireLaceFails(s.t, "is erased", "--profile", s.Profile, "content", s.erasedID)
	s.verifyExport(s.t, s.proposalID, "--parts", "terms")
}

// checkCursors requires that each cursor resumes without a gap or a repetition. approvalID is the only new record.
func (s *releasedState) checkCursors(approvalID string) {
	t := s.t
	listed := slices.Concat(s.listedIDs,
		parseListedIDs(runLace(t, "--profile", s.Profile, "list", "--cursor-file", s.locate("cursor"))))
	expected := append(slices.Collect(maps.Keys(s.payloadByID)), s.erasedID, s.proposalID, approvalID)
	for _, id := range expected {
		if !slices.Contains(listed, id) {
			t.Errorf("block %s is listed neither before nor after the cursor", id)
		}
	}
	if slices.Sort(listed); len(slices.Compact(slices.Clone(listed))) != len(listed) {
		t.Errorf("the cursor repeats a block: %v", listed)
	}
	if s.decisionCursor == "" {
		return
	}
	change, _ := s.receiveDecisionChange()
	if change.GetVerdict().GetBlockId() != approvalID || change.GetMayRepeat() {
		t.Errorf("the first change after the cursor is %v, expected the approval %s", change, approvalID)
	}
}
