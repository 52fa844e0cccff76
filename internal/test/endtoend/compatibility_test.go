package endtoend

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
)

// Each subdirectory of fixturesPath holds the files that one release wrote.
const fixturesPath = "../../../testdata/compatibility"

// fixtureContents is expected.json: what the release that wrote a fixture read from it.
type fixtureContents struct {
	Data       core.CheckReport         `json:"data"`
	Backup     core.CheckReport         `json:"backup"`
	BlockIDs   []string                 `json:"block_ids"`
	KeptID     string                   `json:"kept_id"`
	ErasedID   string                   `json:"erased_id"`
	ProposalID string                   `json:"proposal_id"`
	Bundles    map[string]bundle.Report `json:"bundles"`
	// DecisionStates has the decisions that the organization lists, by proposal ID. Format 1 has none.
	DecisionStates map[string]lacev1.DecisionState `json:"decision_states"`
}

func newKeptRecord() *lacev1.AppendRequest {
	return &lacev1.AppendRequest{Kind: "note", Payload: []byte("kept payload"), IdempotencyKey: "kept"}
}

// newFixtureNetwork derives the fixtures' keys from a seed, so that no private key is committed.
// The genesis has no endpoints, which leaves the ports free to change.
func newFixtureNetwork(t *testing.T, directory string) *devnet.Network {
	n, err := devnet.NewNetwork(devnet.Plan{Name: "compatibility", Organizations: devnet.ListOrganizations(3)})
	requireNoError(t, err)
	requireNoError(t, n.WriteGenesis(directory))
	for _, member := range n.Organizations {
		for nodeIndex := range member.Nodes {
			addresses, err := devnet.FindFreeAddresses(3)
			requireNoError(t, err)
			member.Nodes[nodeIndex] = devnet.Addresses{Mesh: addresses[0], API: addresses[1], Monitoring: addresses[2]}
		}
	}
	return n
}

// installFixtureMember writes the files of member's nodes, which link only to peers.
func installFixtureMember(
	t *testing.T,
	directory string,
	member *devnet.Organization,
	peers ...*devnet.Organization,
) *organization {
	profile, err := member.WriteProfile(directory)
	requireNoError(t, err)
	setFailoverTimeout(t, profile)
	manifest := devnet.OrganizationManifest{Name: member.Name, ID: member.ID.String(), Profile: profile}
	for nodeIndex := range network.NodeCount {
		files, err := member.WriteNode(directory, nodeIndex, func(settings *config.Config) {
			settings.Mesh.Degree = 0
			for _, sibling := range member.Nodes {
				settings.Mesh.Siblings = append(settings.Mesh.Siblings, sibling.Mesh)
			}
			for _, peer := range peers {
				settings.Mesh.Peers = append(
					settings.Mesh.Peers,
					config.Peer{Member: peer.Name, Address: peer.Nodes[nodeIndex].Mesh},
				)
			}
		})
		requireNoError(t, err)
		manifest.Nodes = append(manifest.Nodes, devnet.NodeManifest{
			NodeFiles: files, Log: files.Config + ".log", MonitoringURL: "http://" + member.Nodes[nodeIndex].Monitoring,
		})
	}
	return newOrganization(t, manifest)
}

// unwitnessedCounts has the own blocks of each fixture's backup that no other member points to, one per range.
var unwitnessedCounts = map[string]uint64{"format-1": 1, "format-2": 1}

func TestFilesOfEveryReleaseOpen(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(fixturesPath, "*", "expected.json"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no fixture: %v", fixturesPath, err)
	}
	for _, path := range paths {
		fixture := filepath.Dir(path)
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			data, err := os.ReadFile(path)
			requireNoError(t, err)
			var expected fixtureContents
			requireNoError(t, json.Unmarshal(data, &expected))
			var released struct{ Bundles map[string]any }
			requireNoError(t, json.Unmarshal(data, &released))
			for name, report := range released.Bundles {
				actual := verifyFixtureBundle(t, fixture, name)
				if !hasAllValues(decodeGeneric(t, actual), report) {
					t.Errorf("%s verifies as %+v, expected %+v", name, actual, report)
				}
			}
			checkFixtureData(t, fixture, expected)
		})
	}
}

func decodeGeneric(t *testing.T, value any) (generic any) {
	encoding, err := json.Marshal(value)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoding, &generic))
	return generic
}

// hasAllValues compares two JSON values. An object of actual may have fields that a later release has added.
func hasAllValues(actual, expected any) bool {
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for name, value := range expected {
			if !hasAllValues(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		elements, _ := actual.([]any)
		return slices.EqualFunc(elements, expected, hasAllValues)
	}
	return actual == expected
}

func verifyFixtureBundle(t *testing.T, fixture, name string) bundle.Report {
	return runLaceJSON[bundle.Report](
		t,
		"verify",
		filepath.Join(fixture, name),
		"--genesis",
		filepath.Join(fixture, devnet.GenesisName),
	)
}

// checkFixtureData starts node 0 on the fixture's data directory, and its siblings on the backup.
func checkFixtureData(t *testing.T, fixture string, expected fixtureContents) {
	directory := t.TempDir()
	members := newFixtureNetwork(t, directory).Organizations
	o := installFixtureMember(t, directory, members[0], members[1])
	// The peer starts empty. It only has to confirm the end of the chain.
	peer := installFixtureMember(t, directory, members[1], members[0])
	copyFile(t, filepath.Join(fixture, devnet.GenesisName), filepath.Join(directory, devnet.GenesisName))
	for nodeIndex, node := range o.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		expectedReport := expected.Backup
		if nodeIndex == 0 {
			expectedReport = expected.Data
			requireNoError(t, os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(fixture, "data"))))
		} else {
			runLace(t, "restore", filepath.Join(fixture, "backup.tar"), "--config", node.Config, "--barred")
		}
		// The offline check comes first, since a running node would take unreadable data from its siblings.
		report := runLaceJSON[core.CheckReport](t, "check", "--config", node.Config)
		if !reflect.DeepEqual(report, expectedReport) {
			t.Errorf("node %d holds %+v, expected %+v", nodeIndex, report, expectedReport)
		}
		if nodeIndex > 0 { // Without --barred, the unwitnessed own blocks are left out, and must be back after the start.
			requireNoError(t, os.RemoveAll(node.DataDirectory))
			runLace(t, "restore", filepath.Join(fixture, "backup.tar"), "--config", node.Config)
			omittedCount := unwitnessedCounts[filepath.Base(fixture)]
			expectedReport.BlockCount -= omittedCount
			expectedReport.SignatureCount -= omittedCount
			report := runLaceJSON[core.CheckReport](t, "check", "--config", node.Config)
			if !reflect.DeepEqual(report, expectedReport) {
				t.Errorf("node %d holds %+v after the restore, expected %+v", nodeIndex, report, expectedReport)
			}
		}
	}

	startAll(o, peer)
	listed := o.listIDs(t, nil)
	for _, id := range expected.BlockIDs {
		if !slices.Contains(listed, id) {
			t.Errorf("block %s is not listed", id)
		}
	}
	profile := "--profile=" + o.Profile
	if content := runLace(t, profile, "content", expected.KeptID); content != string(newKeptRecord().GetPayload()) {
		t.Errorf("content of %s is %q", expected.KeptID, content)
	}
	requireLaceFails(t, "is erased", profile, "content", expected.ErasedID)
	runLace(t, profile, "verdicts", expected.ProposalID, "--wait-for", "org-0,org-1")
	states := map[string]lacev1.DecisionState{}
	for listed, err := range o.api.Decisions(newContext(t), nil) {
		requireNoError(t, err)
		states[listed.GetId()] = listed.GetState()
	}
	if !maps.Equal(states, expected.DecisionStates) {
		t.Errorf("the decisions are %v, expected %v", states, expected.DecisionStates)
	}
	for id, state := range states {
		verdict := "reject"
		if state == lacev1.DecisionState_DECISION_STATE_COMMITTED {
			verdict = "commit"
		}
		if repeated := strings.TrimSpace(runLace(t, profile, verdict, id)); !slices.Contains(expected.BlockIDs, repeated) {
			t.Errorf("the repeated %s of %s returned block %s, expected the original", verdict, id, repeated)
		}
	}
	if accesses := runLace(t, profile, "access-log", "--id", expected.ErasedID); !strings.Contains(accesses, " erase ") {
		t.Errorf("the access log lacks the erasure:\n%s", accesses)
	}
	if receipt, err := o.api.Append(newContext(t), newKeptRecord()); err != nil || receipt.GetId() != expected.KeptID {
		t.Errorf("the repeated append returned %v, %v; expected block %s", receipt, err, expected.KeptID)
	}
	receipt, err := o.api.Append(newContext(t), &lacev1.AppendRequest{References: []string{expected.KeptID}})
	requireNoError(t, err)
	o.waitForBlock(t, receipt.GetId())
}
