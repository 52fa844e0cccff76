package endtoend

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/cli/devnet"
)

func (o *organization) enableNotary() {
	for nodeIndex, node := range o.Nodes {
		settings := o.loadConfig(nodeIndex)
		settings.Notary.Enabled = true
		requireNoError(o.t, settings.Write(node.Config))
	}
}

func (o *organization) getGenesisPath() string {
	return filepath.Join(filepath.Dir(o.Profile), "..", devnet.GenesisName)
}

// proveDate returns the path of a bundle, once notary has stamped the block that arguments select.
func (o *organization) proveDate(notary *organization, arguments ...string) (path string) {
	o.t.Helper()
	waitUntil(o.t, func() error {
		stdout, stderr, err := tryLace(o.t,
			append([]string{"--profile", o.Profile, "export", "--dated", "--notaries", notary.Name}, arguments...)...)
		if err != nil {
			return fmt.Errorf("%w: %s", err, stderr)
		}
		path = writeTemporaryFile(o.t, "bundle.json", stdout)
		return nil
	})
	return path
}

// expectDate requires that notary dates a new record of o, neither before its append nor after the export.
func (o *organization) expectDate(notary *organization) block.ID {
	o.t.Helper()
	earliest, id := block.GetMinute(time.Now()).GetEnd(), o.appendRecord()
	verify := []string{
		"verify",
		o.proveDate(notary, id.String()),
		"--genesis",
		o.getGenesisPath(),
		"--notaries",
		notary.Name,
	}
	runLace(o.t, append(verify, "--before", block.GetMinute(time.Now()).GetEnd().Format("2006-01-02 15:04 UTC"))...)
	stdout, _, err := tryLace(o.t, append(verify, "--before", earliest.Add(-time.Second).Format(time.RFC3339))...)
	if err == nil || !strings.Contains(stdout, "UNDATED") {
		o.t.Errorf("an earlier date is verified with error %v: %s", err, stdout)
	}
	return id
}

func (o *organization) countOwnBlocks() uint64 {
	status, err := o.api.GetStatus(newContext(o.t), &lacev1.GetStatusRequest{})
	requireNoError(o.t, err)
	return status.GetCluster().GetCommittedSequence()
}

func TestNotaryDatesRecordsThroughFailures(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	member, notary := organizations[0], organizations[1]
	startAll(organizations...)
	earlier := member.appendRecord()
	notary.waitForBlock(t, earlier.String())
	requireLaceFails(t, "no stamp", "--profile", member.Profile, "export", earlier.String(), "--dated")

	notary.stopAll()
	notary.enableNotary()
	startAll(notary)
	member.proveDate(notary, earlier.String())
	backupPath := filepath.Join(t.TempDir(), "backup")
	runLace(t, "--profile", notary.Profile, "backup", backupPath)

	for nodeIndex := range notary.Nodes {
		notary.killNodes(nodeIndex)
		member.expectDate(notary)
		notary.startNodes(nodeIndex)
		notary.waitUntilReady()
	}
	notary.restoreAll(backupPath)
	last := member.expectDate(notary)
	path := member.proveDate(notary, "--first", "1", "--last", fmt.Sprint(last.Sequence))
	if report := runLaceJSON[struct{ Stamps []bundle.Stamp }](
		t,
		"verify",
		path,
		"--genesis",
		member.getGenesisPath(),
	); len(
		report.Stamps,
	) != 1 {
		t.Errorf("the interval has the stamps %v, expected one", report.Stamps)
	}

	if output := runLace(t, "--profile", notary.Profile, "status"); strings.Count(output, "notary, stamps") != 3 {
		t.Errorf("expected each node to be a notary:\n%s", output)
	}
	if output := runLace(t, "--profile", notary.Profile, "decisions"); output != "" {
		t.Errorf("the notary lists its stamps as decisions:\n%s", output)
	}
}

func TestStampsCauseNoWitnessAndNoFurtherStamp(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	for _, o := range organizations {
		o.enableNotary()
	}
	startAll(organizations...)
	time.Sleep(7 * time.Second) // An idle member witnesses a record after 5 s.
	for _, o := range organizations {
		for listed, err := range o.api.List(newContext(t), &lacev1.ListBlocksRequest{}) {
			requireNoError(t, err)
			hasReference := slices.ContainsFunc(listed.GetPointers(), func(pointer *lacev1.Pointer) bool {
				return pointer.GetKind() == lacev1.PointerKind_POINTER_KIND_REFERENCE
			})
			if listed.GetEmpty() || hasReference {
				t.Errorf("%s lists %v, expected only the stamps of minutes", o.Name, listed)
			}
		}
		waitUntil(t, func() error {
			if o.countOwnBlocks() == 0 {
				return fmt.Errorf("%s has appended no stamp", o.Name)
			}
			return nil
		})
	}
}
