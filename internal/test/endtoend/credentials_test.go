package endtoend

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/pki"
)

func (o *organization) loadConfig(nodeIndex int) *config.Config {
	settings, err := config.Load(o.Nodes[nodeIndex].Config)
	requireNoError(o.t, err)
	return settings
}

func (o *organization) getRootKeyPath() string {
	return filepath.Join(filepath.Dir(o.Profile), "root.key")
}

// reissueMeshCertificates replaces the certificate files of all three nodes.
func (o *organization) reissueMeshCertificates(notAfter time.Time) {
	root, err := pki.ReadPrivateKey(o.getRootKeyPath())
	requireNoError(o.t, err)
	member, err := block.ParseMemberID(o.ID)
	requireNoError(o.t, err)
	for nodeIndex := range o.Nodes {
		mesh := o.loadConfig(nodeIndex).Mesh
		key, err := pki.ReadPublicKey(mesh.Key)
		requireNoError(o.t, err)
		certificate, err := pki.IssueCertificate(
			root,
			network.Peer{Member: member, NodeIndex: nodeIndex},
			key,
			time.Now().AddDate(-1, 0, 0),
			notAfter,
		)
		requireNoError(o.t, err)
		requireNoError(o.t, pki.WriteCertificate(mesh.Certificate, certificate))
	}
}

// switchSigningKey activates a new signing key while no peer is online, and destroys the old
// one as soon as all three nodes store the rotation, although it is not yet removable.
func (o *organization) switchSigningKey() {
	directory := o.t.TempDir()
	keyPath, credentialPath := filepath.Join(directory, "new.key"), filepath.Join(directory, "new.credential")
	key, err := pki.GenerateKey(rand.Reader)
	requireNoError(o.t, err)
	requireNoError(o.t, pki.WritePrivateKey(keyPath, key))
	runLace(
		o.t,
		"signing-key",
		"certify",
		keyPath,
		"--genesis",
		o.loadConfig(0).Genesis,
		"--root-key",
		o.getRootKeyPath(),
		"-o",
		credentialPath,
	)
	credential, err := signer.ReadCredential(credentialPath)
	requireNoError(o.t, err)
	var oldFiles []string
	for nodeIndex := range o.Nodes {
		keyDirectory := o.loadConfig(nodeIndex).Signing.KeyDirectory
		paths, err := filepath.Glob(filepath.Join(keyDirectory, "*"))
		requireNoError(o.t, err)
		oldFiles = append(oldFiles, paths...)
		requireNoError(o.t, signer.WriteKey(keyDirectory, key, credential))
	}
	runLace(o.t, "--profile", o.Profile, "reload")
	runLace(o.t, "--profile", o.Profile, "signing-key", "activate", credentialPath)
	waitUntil(o.t, func() error {
		status := runLace(o.t, "--profile", o.Profile, "status")
		if strings.Count(status, "keep retired key") != len(o.Nodes) {
			return fmt.Errorf("the status is %q, expected a retired key that is not removable on each node", status)
		}
		return nil
	})
	requireLaceFails(o.t, "keep retired key", "--profile", o.Profile, "status", "--wait", "100ms")
	for _, path := range oldFiles {
		requireNoError(o.t, os.Remove(path))
	}
	runLace(o.t, "--profile", o.Profile, "reload")
}

func fetchText(
	t *testing.T,
	httpClient *http.Client,
	method, url, token string,
) (statusCode int, body string, err error) {
	request, err := http.NewRequestWithContext(newContext(t), method, url, strings.NewReader("{}"))
	requireNoError(t, err)
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, string(data), err
}

// waitForMonitoring waits until a monitoring path answers with the status code and text.
func (o *organization) waitForMonitoring(nodeIndex int, path string, expectedCode int, expectedText string) {
	o.t.Helper()
	waitUntil(o.t, func() error {
		code, body, err := fetchText(o.t, http.DefaultClient, http.MethodGet, o.Nodes[nodeIndex].MonitoringURL+path, "")
		if err == nil && (code != expectedCode || !strings.Contains(body, expectedText)) {
			err = fmt.Errorf("%s answered %d %q, expected %d with %q", path, code, body, expectedCode, expectedText)
		}
		return err
	})
}

func TestOfflinePeerReturnsAfterKeyRotationAndCertificateExpiry(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	creator, peer := organizations[0], organizations[1]
	startAll(organizations...)
	peer.killNodes(0, 1, 2)

	l := startLoad(creator)
	l.waitForProgress()
	creator.switchSigningKey()
	l.waitForProgress()
	l.stop()
	l.checkBlocks(creator)

	peer.reissueMeshCertificates(time.Now().Add(-time.Hour))
	requireLaceFails(t, "expired", "config", "check", "--config", peer.Nodes[0].Config)
	peer.startNodes(0, 1, 2)
	for nodeIndex := range peer.Nodes {
		peer.waitForMonitoring(nodeIndex, "/readyz", http.StatusServiceUnavailable, "failed mesh_certificate: ")
		peer.waitForMonitoring(nodeIndex, "/livez", http.StatusOK, "ok")
	}

	peer.reissueMeshCertificates(time.Now().Add(time.Hour))
	runLace(t, "--profile", peer.Profile, "reload")
	l.checkBlocks(peer)
	peer.waitUntilReady()
	for nodeIndex := range peer.Nodes {
		status, err := peer.api.Node(nodeIndex).GetStatus(newContext(t), &lacev1.GetStatusRequest{})
		requireNoError(t, err)
		if count := status.GetCounters()["invalid_frames"]; count != 0 {
			t.Errorf("node %d refused %d frames of the rotated chain", nodeIndex, count)
		}
	}
}

func newHTTPSClient(
	t *testing.T,
	profilePath string,
	certificates ...tls.Certificate,
) (httpClient *http.Client, token string) {
	profile, err := client.LoadProfile(profilePath)
	requireNoError(t, err)
	tlsConfig, err := profile.LoadTLSConfig()
	requireNoError(t, err)
	tlsConfig.Certificates = certificates
	token, err = profile.LoadToken()
	requireNoError(t, err)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}, token
}

func TestOnlyTheOrganizationsOwnTokensOpenItsData(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	target, other := organizations[0], organizations[1]
	tokensPath := target.loadConfig(0).API.Tokens
	createToken := func(rights string) string {
		return strings.TrimSpace(runLace(t, "token", "create", rights, "--rights", rights, "--file", tokensPath))
	}
	administerToken, readToken := createToken("administer"), createToken("read_content")
	startAll(organizations...)

	mesh := other.loadConfig(0).Mesh
	meshCertificate, err := pki.LoadKeyPair(mesh.Certificate, mesh.Key)
	requireNoError(t, err)
	httpClient, ownToken := newHTTPSClient(t, target.Profile, *meshCertificate)
	_, otherToken := newHTTPSClient(t, other.Profile)
	for _, testCase := range []struct {
		name, method, path, token string
		expectedCode              int
	}{
		{"own token", http.MethodPost, lacev1.LaceServiceGetStatusProcedure, ownToken, http.StatusOK},
		{"mesh certificate", http.MethodPost, lacev1.LaceServiceGetStatusProcedure, "", http.StatusUnauthorized},
		{
			"another member's token", http.MethodPost, lacev1.LaceServiceGetStatusProcedure, otherToken,
			http.StatusUnauthorized,
		},
		{"backup with own token", http.MethodGet, lacev1.BackupPath, ownToken, http.StatusOK},
		{"backup with mesh certificate", http.MethodGet, lacev1.BackupPath, "", http.StatusUnauthorized},
		{"backup without read_content", http.MethodGet, lacev1.BackupPath, administerToken, http.StatusForbidden},
		{"backup without administer", http.MethodGet, lacev1.BackupPath, readToken, http.StatusForbidden},
	} {
		code, body, err := fetchText(t, httpClient, testCase.method, target.Nodes[0].APIURL+testCase.path, testCase.token)
		if err != nil || code != testCase.expectedCode {
			t.Errorf("%s: %d %.200q, %v; expected %d", testCase.name, code, body, err, testCase.expectedCode)
		}
	}
	log, err := target.api.Node(0).ListAccessLog(newContext(t), &lacev1.ListAccessLogRequest{})
	if entries := log.GetEntries(); err != nil || len(entries) != 1 || entries[0].GetAction() != "backup" {
		t.Errorf("access log is %v, %v; expected one backup", entries, err)
	}

	l := startLoad(target)
	l.waitForProgress()
	l.stop()
	backupPath := filepath.Join(filepath.Dir(target.Profile), "backup.tar")
	runLace(t, "--profile", target.Profile, "backup", backupPath)
	target.killNodes(0, 1, 2)
	requireOwnerOnlyFiles(t, filepath.Dir(target.Profile))
}

func requireOwnerOnlyFiles(t *testing.T, directory string) {
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); err != nil || extension == ".crt" || extension == signer.CredentialExtension {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s, expected access for its owner only", path, info.Mode())
		}
		return err
	}))
}
