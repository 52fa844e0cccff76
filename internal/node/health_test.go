package node

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// createRevokedOrganization is createOrganization for a member whose nodes have its revocation in their configurations.
func createRevokedOrganization(t *testing.T) (devnet.OrganizationManifest, []*config.Config) {
	directory := t.TempDir()
	manifest := testnetwork.Must(devnet.Create(directory, devnet.Options{Organizations: devnet.ListOrganizations(3)}))
	revoked, amendmentPath := manifest.Organizations[0], filepath.Join(directory, "revoke.json")
	var configs []*config.Config
	for _, described := range revoked.Nodes {
		configs = append(configs, testnetwork.Must(config.Load(described.Config)))
	}
	setup := testnetwork.Must(LoadSetup(configs[0]))
	lastGood := block.ID{Creator: setup.Self.Member, Hash: setup.Roster.NetworkID()}
	amendment := testnetwork.Must(setup.Roster.Propose(roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}}))
	for _, governor := range manifest.Organizations[1:] {
		rootKey := testnetwork.Must(pki.ReadPrivateKey(filepath.Join(directory, governor.Name, "root.key")))
		requireNoError(t, amendment.Sign(rootKey))
	}
	requireNoError(t, os.WriteFile(amendmentPath, testnetwork.Must(amendment.Encode()), 0o600))
	for _, settings := range configs {
		settings.Amendments = []string{amendmentPath}
	}
	return revoked, configs
}

func TestBarredNodeIsUnreadyUntilItsDecisionStatesAreRebuilt(t *testing.T) {
	organization, configs := createRevokedOrganization(t)
	resumed := make(chan struct{})
	startNode(t, configs[0], hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, path string) error {
		if operation == hookfs.Sync && filepath.Base(path) == "states.db" {
			<-resumed
		}
		return nil
	}))
	resumeSyncs := sync.OnceFunc(func() { close(resumed) })
	defer resumeSyncs()
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	node, readinessURL := openFirstNodeClient(t, organization.Profile), organization.Nodes[0].MonitoringURL+"/readyz"
	waitForAnswer(t, readinessURL, "503 ok storage\nok graph\nok own_chain\nfailed decisions")
	status := testnetwork.Must(node.GetStatus(t.Context(), &lacev1.GetStatusRequest{}))
	if status.GetReady() {
		t.Errorf("the status is ready during the rebuild, and waits for %q", strings.Join(status.GetWaitingFor(), "; "))
	}
	resumeSyncs()
	waitForAnswer(t, readinessURL, "200 ok")
}

func TestFailedWriteOfTheDecisionStatesCountsAsAStorageFailure(t *testing.T) {
	organization, configs := createOrganization(t)
	var isFailing atomic.Bool
	startNode(t, configs[0], hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, path string) error {
		if isFailing.Load() && operation != hookfs.Read && filepath.Base(path) == "states.db" {
			return syscall.EIO
		}
		return nil
	}))
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	metricsURL := organization.Nodes[0].MonitoringURL + "/metrics"
	waitForAnswer(t, metricsURL, "\nlace_storage_failures_total 0\n")
	isFailing.Store(true)
	api := openClient(t, organization.Profile)
	request := &lacev1.RecordProposalRequest{Record: &lacev1.AppendRequest{Terms: []byte("terms")}}
	testnetwork.Must(api.RecordProposal(t.Context(), request))
	isCounted := regexp.MustCompile(`\nlace_storage_failures_total [1-9]`).MatchString
	waitForMatchingAnswer(t, metricsURL, "a storage failure", isCounted)
}
