package endtoend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// findTraces returns the names of the traces that any data directory holds.
func (o *organization) findTraces(traces map[string][]byte) map[string]string {
	paths := map[string]string{}
	for _, node := range o.Nodes {
		requireNoError(o.t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				var data []byte
				data, err = os.ReadFile(path)
				for name, trace := range traces {
					if bytes.Contains(data, trace) {
						paths[name] = path
					}
				}
			}
			if os.IsNotExist(err) {
				return nil // the running node has removed the file
			}
			return err
		}))
	}
	return paths
}

func TestErasedVerdictLeavesNeitherProposalNorOutcome(t *testing.T) {
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	d := decisionTest{t, organizations[0], organizations[1]}
	id, path := d.propose("--parties", d.party.Name)
	document, err := os.ReadFile(path)
	requireNoError(t, err)
	var disclosure block.Disclosure
	requireNoError(t, json.Unmarshal(document, &disclosure))
	traces := map[string][]byte{
		"terms salt": disclosure.Terms.Salt[:], "outcome": []byte("reject"), "proposal": []byte(id),
	}
	for _, key := range []string{"decision/" + id, "verdict/" + id} {
		digest := ownchain.HashKey(key)
		traces["hash of "+key] = digest[:]
	}
	rejection := d.run(d.party, "reject", path)
	d.expectText(d.run(d.party, "decisions", "show", id), "rejected")
	if d.party.findTraces(traces)["terms salt"] == "" {
		t.Fatal("the scan does not find the terms salt before the erasure")
	}
	d.run(d.party, "erase", rejection)
	waitUntil(t, func() error {
		if paths := d.party.findTraces(traces); len(paths) > 0 {
			return fmt.Errorf("files hold traces of the erased verdict: %v", paths)
		}
		return nil
	})
	signed, err := block.ParseID(rejection)
	requireNoError(t, err)
	tag := block.VerdictTag(disclosure.Terms.Salt, disclosure.Block, signed.Creator, block.VerdictReject)
	d.expectText(d.run(d.party, "access-log"), "unconfirmed, tag "+tag.String(), "verdict "+rejection)
	requireLaceFails(t, "is final", "--profile", d.party.Profile, "approve", path)
}

func TestAnsweredRecordWithOrWithoutTermsIsErasableOnceClosed(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	path := writeTemporaryFile(t, "payload", "100")
	for name, flags := range map[string][]string{"with terms": {"--terms", path}, "without terms": nil} {
		t.Run(name, func(t *testing.T) {
			d := decisionTest{t, organizations[0], organizations[1]}
			id := d.run(d.proposer, append([]string{"append", path}, flags...)...)
			d.run(d.party, "approve", writeTemporaryFile(t, "disclosure.json", d.run(d.proposer, "disclose", id)))
			d.run(d.proposer, "verdicts", id, "--wait-for", d.party.Name)
			requireLaceFails(t, "commit or cancel it", "--profile", d.proposer.Profile, "erase", id)
			d.run(d.proposer, "cancel", id)
			d.expectText(d.run(d.proposer, "erase", id), "erased: 1")
		})
	}
}

func TestAnswerIsFoundAfterAnExportAndAfterARestoreHasLostTheDisclosure(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	d, backupPath := decisionTest{t, organizations[0], organizations[1]}, filepath.Join(t.TempDir(), "backup.tar")
	id := d.proposer.appendRecord().String()
	d.run(d.proposer, "backup", backupPath)
	var exported struct{ Disclosures []json.RawMessage }
	if err := json.Unmarshal([]byte(d.run(d.proposer, "export", id, "--parts", "terms")), &exported); err != nil {
		t.Fatal(err)
	}
	d.run(d.party, "approve", writeTemporaryFile(t, "disclosure.json", string(exported.Disclosures[0])))
	for _, isRestored := range []bool{false, true} {
		if isRestored {
			d.proposer.restoreAll(backupPath)
		}
		d.run(d.proposer, "verdicts", id, "--wait-for", d.party.Name)
		requireLaceFails(t, "commit or cancel it", "--profile", d.proposer.Profile, "erase", id)
	}
}

func TestPartyErasesItsApprovalOnceTheProposalIsClosed(t *testing.T) {
	d, id, _, approvalID := startDecisionTest(t, nil)
	requireLaceFails(t, "lace erase --abandon", "--profile", d.party.Profile, "erase", approvalID)
	d.party.waitForBlock(t, d.run(d.proposer, "commit", id))
	d.expectText(d.run(d.party, "erase", approvalID), "erased: 1")
}

func TestOpenProposalThatWasErasedWhileLostIsClosedByItsDisclosure(t *testing.T) {
	olderPath, newerPath := filepath.Join(t.TempDir(), "older.tar"), filepath.Join(t.TempDir(), "newer.tar")
	d, id, path, _ := startDecisionTest(t, func(d decisionTest) {
		d.proposer.appendRecord()
		d.run(d.proposer, "backup", olderPath)
	})
	d.run(d.proposer, "backup", newerPath)
	d.proposer.restoreAll(olderPath)
	d.run(d.proposer, "erase", id)
	d.party.waitForBlock(t, d.proposer.appendRecord().String())
	d.proposer.restoreAll(newerPath)
	requireLaceFails(t, "is erased", "--profile", d.proposer.Profile, "content", id)
	d.party.waitForBlock(t, d.run(d.proposer, "cancel", path))
	d.expectText(d.run(d.party, "decisions", "show", id), "cancelled")
}
