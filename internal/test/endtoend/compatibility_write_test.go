package endtoend

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
)

var newFixtureName = flag.String("write-fixture", "", "add a compatibility fixture with this `name`")

func TestWriteFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("-write-fixture is not set")
	}
	fixture := filepath.Join(fixturesPath, *newFixtureName)
	requireNoError(t, os.Mkdir(fixture, 0o750))
	directory := t.TempDir()
	n := newFixtureNetwork(t, directory)
	copyFile(t, filepath.Join(directory, devnet.GenesisName), filepath.Join(fixture, devnet.GenesisName))
	own := installFixtureMember(t, directory, n.Organizations[0], n.Organizations[1])
	other := installFixtureMember(t, directory, n.Organizations[1], n.Organizations[0])
	storeForkedChain(t, own.Nodes[0].DataDirectory, n.Roster.NetworkID(), n.Organizations[2])
	startAll(own, other)
	revokeForkedMember(t, directory, own)
	contents := appendFixtureRecords(t, own, other)

	profile := "--profile=" + own.Profile
	for name, arguments := range map[string][]string{
		"decision.json":     {"export", contents.ProposalID, "--parts=terms,metadata"},
		"interval.json":     {"export", "--first=1", "--last=5", "--parts=payload"},
		"equivocation.json": {"evidence", "export", "org-2"},
	} {
		requireNoError(
			t,
			os.WriteFile(filepath.Join(fixture, name), []byte(runLace(t, append(arguments, profile)...)), 0o600),
		)
		contents.Bundles[name] = verifyFixtureBundle(t, fixture, name)
	}

	// The own chain's indexes reach their files with the first checkpoint, a minute after the start.
	time.Sleep(30 * time.Second)
	waitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(own.Nodes[0].DataDirectory, datadir.Own, "checkpoint"))
		return err
	})
	backupPath := filepath.Join(fixture, "backup.tar")
	runLace(t, profile, "backup", backupPath, "--node=0")
	for _, process := range own.processes {
		process.Stop()
	}
	requireNoError(t, os.CopyFS(filepath.Join(fixture, "data"), os.DirFS(own.Nodes[0].DataDirectory)))
	requireNoError(t, os.Remove(filepath.Join(fixture, "data", datadir.ReserveName))) // 8 MiB without content
	requireNoError(t, os.Remove(filepath.Join(fixture, "data", datadir.StartReserveName)))
	requireNoError(t, os.RemoveAll(own.Nodes[1].DataDirectory))
	runLace(t, "restore", backupPath, "--config", own.Nodes[1].Config)
	for nodeIndex, report := range []*core.CheckReport{&contents.Data, &contents.Backup} {
		*report = runLaceJSON[core.CheckReport](t, "check", "--config", own.Nodes[nodeIndex].Config)
		if report.UpdateCount == 0 || report.ProofCount != 1 || report.ErasedCount != 1 {
			t.Fatalf("node %d holds %+v, expected roster updates, one proof and one erased record", nodeIndex, report)
		}
	}
	encoding, err := jsonfile.Encode(contents)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(fixture, "expected.json"), encoding, 0o600))
}

// storeForkedChain gives a data directory sealed segments and a fork branch.
func storeForkedChain(t *testing.T, dataDirectory string, networkID block.Hash, creator *devnet.Organization) {
	store, err := blockstore.Open(blockstore.Options{
		FS: vfs.Default, Directory: filepath.Join(dataDirectory, datadir.Graph), NetworkID: networkID, SegmentBytes: 1024,
	})
	requireNoError(t, err)
	appendChild := func(parent block.ID, commitment block.Hash) block.ID {
		header := block.Header{
			Creator:      creator.ID,
			Sequence:     parent.Sequence + 1,
			PreviousHash: parent.Hash,
			Commitment:   commitment,
		}
		if header.Sequence == 1 {
			header.Credential = &creator.Credential
		}
		signature, err := block.SignBlock(creator.SigningKey, networkID, header.ID())
		requireNoError(t, err)
		hashed, err := block.HashRange(block.Range{
			Creator:      creator.ID,
			First:        header.Sequence,
			Count:        1,
			PreviousHash: parent.Hash,
			Bodies:       header.AppendBody(nil),
			Signature:    signature,
		})
		requireNoError(t, err)
		requireNoError(t, store.Append([]*block.HashedRange{hashed}, time.Now()))
		return header.ID()
	}
	first := appendChild(block.ID{Hash: networkID}, block.Hash{1})
	head := appendChild(first, block.Hash{1})
	appendChild(first, block.Hash{2})
	for range 5 {
		head = appendChild(head, block.Hash{1})
	}
	requireNoError(t, store.Flush())
	requireNoError(t, store.Sync())
	requireNoError(t, store.Close())
}

func revokeForkedMember(t *testing.T, directory string, submitter *organization) {
	genesis := "--genesis=" + filepath.Join(directory, devnet.GenesisName)
	amendment := filepath.Join(directory, "amendment.json")
	waitUntil(t, func() error {
		evidence, err := submitter.api.Node(0).ListEvidence(newContext(t), &lacev1.ListEvidenceRequest{})
		if len(evidence.GetEvidence()) == 0 {
			return fmt.Errorf("node 0 has no proof, error %w", err)
		}
		return nil
	})
	runLace(t, "amendment", "propose", "revoke", "org-2", "--last-good-block=none", genesis, "-o", amendment)
	for _, governor := range []string{"org-0", "org-1"} {
		runLace(t, "amendment", "sign", amendment, genesis, "--key", filepath.Join(directory, governor, "root.key"))
	}
	runLace(t, "--profile", submitter.Profile, "amendment", "submit", amendment)
}

func appendFixtureRecords(t *testing.T, own, other *organization) fixtureContents {
	ctx := newContext(t)
	kept, err := own.api.Append(ctx, newKeptRecord())
	requireNoError(t, err)
	erased, err := own.api.Append(ctx, &lacev1.AppendRequest{Payload: []byte("erased payload")})
	requireNoError(t, err)
	runLace(t, "--profile", own.Profile, "erase", erased.GetId())
	record := &lacev1.AppendRequest{Kind: "settlement", Terms: []byte(`{"amount": "100.00"}`)}
	proposal, err := own.api.ProposeWithRule(ctx, record, &lacev1.Rule{Parties: []string{"org-1"}})
	requireNoError(t, err)
	approval, err := other.api.Approve(ctx, proposal.GetDisclosure(), nil)
	requireNoError(t, err)
	own.waitForBlock(t, approval.GetId())
	own.waitForBlock(t, strings.TrimSpace(runLace(t, "--profile", own.Profile, "commit", proposal.GetId())))
	// An answer to another member's proposal keeps a copy of its terms.
	foreign, err := other.api.ProposeWithRule(ctx, record, &lacev1.Rule{Parties: []string{"org-0"}})
	requireNoError(t, err)
	rejection, err := own.api.Reject(ctx, foreign.GetDisclosure(), nil)
	requireNoError(t, err)
	own.waitForBlock(t, rejection.GetId())
	return fixtureContents{
		DecisionStates: map[string]lacev1.DecisionState{
			proposal.GetId(): lacev1.DecisionState_DECISION_STATE_COMMITTED,
			foreign.GetId():  lacev1.DecisionState_DECISION_STATE_REJECTED,
		},
		BlockIDs:   own.listIDs(t, nil),
		KeptID:     kept.GetId(),
		ErasedID:   erased.GetId(),
		ProposalID: proposal.GetId(),
		Bundles:    map[string]bundle.Report{},
	}
}
