package endtoend

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/pki"
)

func (o *organization) waitForStatusLine(pattern string) {
	o.t.Helper()
	waitUntil(o.t, func() error {
		stdout, stderr, _ := tryLace(o.t, "--profile", o.Profile, "status")
		if !regexp.MustCompile("(?m)" + pattern).MatchString(stdout) {
			return fmt.Errorf("status does not match %q:\n%s%s", pattern, stdout, stderr)
		}
		return nil
	})
}

func TestStatusShowsWhatIsDownAndNoFalseLag(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	startAll(organizations...)
	own := organizations[0]
	own.waitForStatusLine(`^0 .* 4 of 4 +0 +ready$`)

	organizations[1].killNodes(0, 1, 2)
	own.waitForStatusLine(`^0 +org-1/0 +20\d\d-`)
	own.waitForStatusLine(`^org-1 +0 .* unknown +unreachable since 20\d\d-`)

	organizations[2].killNodes(0, 1, 2)
	own.waitForStatusLine(`^0 .* 2 of 4 +unknown +ready; NO PEERS since 20\d\d-`)
}

// reissueMeshCertificate gives the node's certificate a period relative to now.
func (o *organization) reissueMeshCertificate(nodeIndex int, start, end time.Duration) {
	settings, err := config.Load(o.Nodes[nodeIndex].Config)
	requireNoError(o.t, err)
	certificate, err := pki.ReadCertificate(settings.Mesh.Certificate)
	requireNoError(o.t, err)
	node, err := pki.Identify(certificate)
	requireNoError(o.t, err)
	rootKey, err := pki.ReadPrivateKey(filepath.Join(filepath.Dir(o.Profile), "root.key"))
	requireNoError(o.t, err)
	now := time.Now()
	certificate, err = pki.IssueCertificate(rootKey, node, certificate.PublicKey, now.Add(start), now.Add(end))
	requireNoError(o.t, err)
	requireNoError(o.t, pki.WriteCertificate(settings.Mesh.Certificate, certificate))
}

func TestExpiredCertificateIsReportedAndNotReloaded(t *testing.T) {
	t.Parallel()
	own := createOrganizations(t, 1)[0]
	own.reissueMeshCertificate(0, -2*time.Hour, -time.Hour)
	own.startNodes(0, 1, 2)
	own.waitForStatusLine(`^0 .*PROBLEM: mesh.certificate: .*expired`)

	// A node that is still starting would load the next certificate as its first.
	waitUntil(t, func() error {
		_, err := own.api.Node(1).GetStatus(newContext(t), &lacev1.GetStatusRequest{})
		return err
	})
	own.reissueMeshCertificate(1, -time.Minute, -time.Second)
	requireLaceFails(t, "has expired", "config", "check", "--config", own.Nodes[1].Config)
	waitUntil(t, func() error {
		_, stderr, _ := tryLace(t, "--profile", own.Profile, "reload")
		if !strings.Contains(stderr, "the new mesh.certificate expired at") {
			return fmt.Errorf("reload printed %q", stderr)
		}
		return nil
	})
}

func TestCertificateFromAClockThatIsAheadIsUsedAndCanBeReplaced(t *testing.T) {
	t.Parallel()
	own := createOrganizations(t, 1)[0]
	startAll(own)
	settings := own.loadConfig(0)
	own.reissueMeshCertificate(0, 300*24*time.Hour, 400*24*time.Hour)
	latest, err := os.ReadFile(settings.Mesh.Certificate)
	requireNoError(t, err)
	runLace(t, "config", "check", "--config", own.Nodes[0].Config)
	runLace(t, "--profile", own.Profile, "reload")
	own.killNodes(0)
	own.startNodes(0)
	own.waitUntilReady()

	issue := []string{
		"certificate", "issue", settings.Mesh.Certificate, "--node-index", "0", "-o", settings.Mesh.Certificate,
		"--genesis", settings.Genesis, "--root-key", own.getRootKeyPath(),
	}
	runLace(t, issue...)
	_, stderr, _ := tryLace(t, "--profile", own.Profile, "reload")
	hint := regexp.MustCompile(`--later-than [0-9T:-]+Z`).FindString(stderr)
	if hint == "" {
		t.Fatalf("the reload of an earlier certificate printed %q, expected a value for --later-than", stderr)
	}
	// A restart takes the earlier certificate, and its alarm names the same remedy.
	own.killNodes(0)
	own.startNodes(0)
	own.waitForMonitoring(0, "/readyz", http.StatusServiceUnavailable, hint)
	runLace(t, issue...)
	if _, stderr, _ := tryLace(t, "--profile", own.Profile, "reload"); !strings.Contains(stderr, hint) {
		t.Fatalf("the fenced node's reload of another earlier certificate printed %q, expected %q", stderr, hint)
	}
	// A reload of the certificate that has fenced the process would leave it fenced.
	requireNoError(t, os.WriteFile(settings.Mesh.Certificate, latest, 0o600))
	requireLaceFails(t, "restart the node", "--profile", own.Profile, "reload")
	runLace(t, append(issue, strings.Fields(hint)...)...)
	runLace(t, "--profile", own.Profile, "reload")
	own.waitUntilReady()
	own.killNodes(0)
	own.startNodes(0)
	own.waitUntilReady()
}

func TestCertificateWithASiblingsIndexIsRefused(t *testing.T) {
	t.Parallel()
	own := createOrganizations(t, 1)[0]
	startAll(own)
	settings := own.loadConfig(1)
	issueCertificate := func(nodeIndex string) {
		runLace(
			t,
			"certificate",
			"issue",
			settings.Mesh.Certificate,
			"--node-index",
			nodeIndex,
			"-o",
			settings.Mesh.Certificate,
			"--genesis",
			settings.Genesis,
			"--root-key",
			own.getRootKeyPath(),
		)
	}
	issueCertificate("0")
	const expected = "names node 0, but data_directory belongs to node 1"
	requireLaceFails(t, expected, "config", "check", "--config", own.Nodes[1].Config)
	own.killNodes(1)
	requireLaceFails(t, expected, "node", "--config", own.Nodes[1].Config)
	issueCertificate("1")
	own.startNodes(1)
	own.waitUntilReady()
}

func TestUnreadyNodeSaysThatAWriteWasNotSubmitted(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	own := organizations[0]
	startAll(organizations...)
	rule := &lacev1.Rule{Parties: []string{organizations[1].Name}}
	proposal, err := own.api.ProposeWithRule(newContext(t), &lacev1.AppendRequest{Terms: []byte("terms")}, rule)
	requireNoError(t, err)
	own.killNodes(0, 1, 2)
	own.startNodes(0)
	own.waitForMonitoring(0, "/readyz", http.StatusServiceUnavailable, "an answer from node")
	node := own.api.Node(0)
	_, appendErr := node.Append(newContext(t), &lacev1.AppendRequest{})
	_, verdictErr := node.RecordVerdict(newContext(t), &lacev1.RecordVerdictRequest{
		Proposal: &lacev1.Proposal{Id: proposal.GetId()}, Verdict: lacev1.Verdict_VERDICT_COMMIT,
	})
	_, eraseErr := node.Erase(newContext(t), &lacev1.EraseRequest{Ids: []string{proposal.GetId()}})
	for _, err := range []error{appendErr, verdictErr, eraseErr} {
		if err == nil || !strings.HasSuffix(err.Error(), lacev1.NotSubmittedSuffix) {
			t.Errorf("the error is %v, expected it to say that the write was not submitted", err)
		}
	}
}
