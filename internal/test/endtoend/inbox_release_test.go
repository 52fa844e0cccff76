package endtoend

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/cli/devnet"
)

func TestPreviousReleaseSyncsAndVerifiesATrade(t *testing.T) {
	t.Parallel()
	releases := listReleases(t)
	release := buildRelease(t, releases[len(releases)-1])
	organizations := startReleasedNetwork(t, release, 3)
	proposer, party, outdated := organizations[0], organizations[1], organizations[2]
	for _, o := range organizations[:2] {
		for nodeIndex := range o.Nodes {
			o.processes[nodeIndex].Stop()
			o.startNodes(nodeIndex)
			o.waitUntilReady()
		}
		requireLaceFails(t, "finalized upgrade", "--profile", o.Profile, "inbox", "enable")
		waitUntil(t, func() error {
			_, _, err := tryLace(t, "--profile", o.Profile, "finalize-upgrade")
			return err
		})
		waitUntil(t, func() error {
			_, err := o.api.EnableInbox(newContext(t), &lacev1.EnableInboxRequest{})
			return err
		})
	}
	enableInboxes(proposer, party)
	id := settleTrade(newTestTrade(), proposer, party)
	proposer.submitUntil(newTestTrade(), outdated, lacev1.TradeState_TRADE_STATE_UNADDRESSABLE)
	for _, o := range organizations[:2] {
		outdated.waitForBlock(t, o.appendRecord().String())
		o.waitForBlock(t, outdated.appendRecord().String())
	}

	path := writeTemporaryFile(t, "bundle.json", runLace(t, "--profile", proposer.Profile, "export", id, "--parts=terms"))
	genesis := filepath.Join(filepath.Dir(proposer.Profile), "..", devnet.GenesisName)
	output, err := exec.CommandContext(t.Context(), release, "verify", path, "--genesis", genesis).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "committed") {
		t.Errorf("the previous release verifies the trade with error %v: %s", err, output)
	}
}
