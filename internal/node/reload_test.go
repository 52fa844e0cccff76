package node

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestReloadKeepsTheKeyThatOwesAnAcceptance(t *testing.T) {
	keys := testnetwork.New(1, 3)
	member, rotated := keys.Members[0], *keys.Members[0]
	rotated.RootKey, rotated.SigningKey = keys.DeriveKey("new root"), keys.DeriveKey("new signing key")
	oldKey := signer.Key{Signer: member.SigningKey, Credential: member.Credential}
	newKey := signer.Key{Signer: rotated.SigningKey, Credential: rotated.Certify(rotated.SigningKey, 2)}
	newSetup := func(held ...signer.Key) *Setup {
		return &Setup{Self: network.Peer{Member: member.ID}, Keyring: signer.New(held...)}
	}
	state := roster.RootState{Member: member.ID, RootKey: roster.Key(testnetwork.PublicKey(rotated.RootKey))}
	replacement := keys.Amend(keys.Roster, roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}})
	members, both := testnetwork.Must(keys.Roster.Apply(replacement)), newSetup(oldKey, newKey)
	isLost := func(block.PublicKey) bool { return false }

	if err := checkVoteIsKept(members, newSetup(oldKey), both, isLost); err != nil {
		t.Errorf("the new key cannot be added: %v", err)
	}
	for _, current := range []*Setup{newSetup(oldKey), both} {
		if checkVoteIsKept(members, current, newSetup(newKey), isLost) == nil {
			t.Error("the old key is dropped before the acceptance")
		}
	}
	requireNoError(t, checkVoteIsKept(members, both, newSetup(newKey), func(block.PublicKey) bool { return true }))
	acceptance := members.ProposeVotes(member.ID, both.Keyring.Credentials())[0]
	testnetwork.Must(0, acceptance.Sign(member.SigningKey))
	members = testnetwork.Must(members.Merge(acceptance.AppendEncoding(nil)))
	if err := checkVoteIsKept(members, both, newSetup(newKey), isLost); err != nil {
		t.Errorf("the old key cannot be dropped after the acceptance: %v", err)
	}
}

func TestReloadRequiresTheStartOfOnlyTheAPICertificate(t *testing.T) {
	newCertificate := func(start time.Time) *tls.Certificate {
		return &tls.Certificate{
			Leaf: &x509.Certificate{Raw: []byte(start.String()), NotBefore: start, NotAfter: start.AddDate(1, 0, 0)},
		}
	}
	started, future := newCertificate(time.Now().Add(-time.Hour)), newCertificate(time.Now().Add(time.Hour))
	current := &Setup{MeshCertificate: started, APICertificate: started}
	requireNoError(t, checkNewCertificates(current, &Setup{MeshCertificate: future, APICertificate: started}))
	if checkNewCertificates(current, &Setup{MeshCertificate: started, APICertificate: future}) == nil {
		t.Error("an API certificate that clients would refuse is accepted")
	}
}

func TestAPICertificateExpiresWithItsIntermediate(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().AddDate(0, 0, 1).Truncate(time.Second)}
	intermediate := testnetwork.Must(x509.CreateCertificate(nil, template, template, public, private))
	leaf := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0)}
	setup := &Setup{APICertificate: &tls.Certificate{Leaf: leaf, Certificate: [][]byte{nil, intermediate}}}
	if expiry := setup.GetAPICertificateExpiry(); !expiry.Equal(template.NotAfter) {
		t.Errorf("the expiry is %v, expected %v", expiry, template.NotAfter)
	}
}

// A reload by signal has no other result.
func TestFailedReloadIsReportedUntilOneSucceeds(t *testing.T) {
	organization, configs := createOrganization(t)
	startNode(t, configs[0], nil)
	monitoringURL, tokensPath := organization.Nodes[0].MonitoringURL, configs[0].API.Tokens
	waitForAnswer(t, monitoringURL+"/readyz", "ok storage")
	first := openClient(t, organization.Profile).Node(0)
	expectReport := func(metric string, hasFailed bool) {
		_, reloadErr := first.Reload(t.Context(), &lacev1.ReloadRequest{})
		status, err := first.GetStatus(t.Context(), &lacev1.GetStatusRequest{})
		requireNoError(t, err)
		problems := strings.Join(status.GetProblems(), "\n")
		if (reloadErr != nil) != hasFailed || strings.Contains(problems, "the last reload failed") != hasFailed {
			t.Fatalf("reload returns %v, and the problems are %q; expected a failure: %t", reloadErr, problems, hasFailed)
		}
		waitForAnswer(t, monitoringURL+"/metrics", metric)
	}
	requireNoError(t, os.Rename(tokensPath, tokensPath+".moved"))
	expectReport("lace_reload_failed 1", true)
	requireNoError(t, os.Rename(tokensPath+".moved", tokensPath))
	expectReport("lace_reload_failed 0", false)
	// A file name need not be UTF-8, which a response must be.
	requireNoError(t, os.WriteFile(filepath.Join(configs[0].Signing.KeyDirectory, "\xfc.credential"), []byte("{"), 0o600))
	expectReport("lace_reload_failed 1", true)
}
