package endtoend

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testprovider"
)

// identitySources are the provider and the authority that an organization trusts.
type identitySources struct {
	*testing.T
	own       *organization
	provider  *testprovider.Provider
	authority *testprovider.Authority
}

// trustIdentities configures nodes that have not started.
func trustIdentities(own *organization) *identitySources {
	s := &identitySources{own.t, own, testprovider.Start(own.t), testprovider.NewAuthority(own.t)}
	for nodeIndex, node := range own.Nodes {
		settings := own.loadConfig(nodeIndex)
		settings.API.ClientAuthorities = s.authority.Path
		settings.API.OIDC = config.OIDC{
			Issuer: s.provider.URL, Audience: testprovider.Audience, Authorities: s.provider.AuthorityPath,
		}
		requireNoError(s.T, settings.Write(node.Config))
	}
	return s
}

// startWithIdentities gives all rights to the group "apps" and to the certificate "CN=app".
func startWithIdentities(t *testing.T) *identitySources {
	organizations := createOrganizations(t, 2)
	s := trustIdentities(organizations[0])
	for nodeIndex := range s.own.Nodes {
		path := s.own.loadConfig(nodeIndex).API.Tokens
		runLace(t, "token", "create", "by-claim", "--rights", "all", "--claim", "groups=apps", "--file", path)
		runLace(t, "token", "create", "by-certificate", "--rights", "all", "--certificate", "CN=app", "--file", path)
	}
	startAll(organizations...)
	return s
}

func (s *identitySources) newOAuthProfile(clientID string, groups ...string) client.Profile {
	profile := s.own.loadAnonymousProfile()
	profile.OAuth = &client.OAuth{
		TokenURL: s.provider.GetTokenURL(), ClientID: clientID, Scopes: groups, CAFile: s.provider.AuthorityPath,
		ClientSecretFile: writeTemporaryFile(s.T, "secret", testprovider.ClientSecret+"\r\n"),
	}
	return profile
}

func (s *identitySources) newCertificateProfile(name string, lifetime time.Duration) (client.Profile, tls.Certificate) {
	profile := s.own.loadAnonymousProfile()
	profile.CertificateFile = filepath.Join(s.TempDir(), "client.pem")
	return profile, s.authority.Issue(profile.CertificateFile, name, lifetime)
}

// connectNode returns a caller of node 1 with the certificate of profile, if it has one.
func connectNode(t *testing.T, profile client.Profile, token string) *rawCaller {
	return newRawCaller(t, profile.Endpoints[1], token, testnetwork.Must(profile.LoadTLSConfig()))
}

// expectStatus waits until GetStatus fails with a message that contains expected, or succeeds if that is "<nil>".
func (c *rawCaller) expectStatus(expected string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		if err := c.call(
			lacev1.LaceServiceGetStatusProcedure,
			&lacev1.GetStatusRequest{},
		); !strings.Contains(
			fmt.Sprint(err),
			expected,
		) {
			return fmt.Errorf("GetStatus returns %v, expected %q", err, expected) //nolint:errorlint // It can be nil.
		}
		return nil
	})
}

func (s *identitySources) expectToken(token, expected string) {
	s.Helper()
	connectNode(s.T, s.own.loadAnonymousProfile(), token).expectStatus(expected)
}

// expectLoggedSubject reads a record with the command line.
func (s *identitySources) expectLoggedSubject(profile client.Profile, expected string) {
	path := saveProfile(s.T, profile)
	id := strings.TrimSpace(runLace(s.T, "--profile", path, "append", path))
	runLace(s.T, "--profile", path, "content", id)
	if log := runLace(s.T, "--profile", path, "access-log", "--id", id); !strings.Contains(log, expected) {
		s.Errorf("access log is %q, expected %q", log, expected)
	}
}

// proposeAndWatch keeps streams of all three types open for duration.
func proposeAndWatch(t *testing.T, api *client.Client, duration time.Duration) {
	ctx, end, count := newContext(t), time.Now().Add(duration), 0
	for response, err := range api.FollowDecisions(ctx, &lacev1.WatchDecisionsRequest{FromNow: true}) {
		if requireNoError(t, err); count > 0 && len(response.GetChanges()) == 0 {
			continue
		}
		if count > 0 && len(response.GetChanges()) != 1 {
			t.Errorf("response has the changes %v, expected that of one proposal", response.GetChanges())
		}
		if count++; count > 3 && time.Now().After(end) {
			return
		}
		requireNoError(t, getError(api.Append(ctx, &lacev1.AppendRequest{Payload: []byte("record")})))
		requireNoError(t, getError(api.Propose(ctx, &lacev1.AppendRequest{Terms: []byte("terms")})))
	}
}

func TestAccessTokensThroughRotationExpiryAndOutage(t *testing.T) {
	t.Parallel()
	s := startWithIdentities(t)
	first := s.provider.IssueToken("app", "apps")
	s.expectToken(first, "<nil>")
	s.expectLoggedSubject(s.newOAuthProfile("billing", "apps"), `by "billing"`)
	s.expectToken(s.provider.IssueToken("app", "others"), "permission_denied: no entry")
	s.expectToken(
		s.provider.IssueToken(testprovider.ForeignClientID, "apps"),
		"unauthenticated: access token has the audience",
	)
	s.expectToken(testprovider.Start(t).IssueToken("app", "apps"), "unauthenticated: access token is not from the issuer")
	s.checkGateway()

	t.Log("a token with a known key needs no provider")
	second := s.provider.IssueToken("app", "apps")
	s.provider.AddKey()
	rotated := s.provider.IssueToken("app", "apps")
	s.provider.IsDown.Store(true)
	s.expectToken(second, "<nil>")
	s.expectToken(rotated, "unavailable: the node lacks the key")
	s.own.waitForMonitoring(1, "/metrics", http.StatusOK, "lace_oidc_fetch_failed 1")
	requireLaceFails(t, "api.oidc: GET "+s.provider.URL, "config", "check", "--config", s.own.Nodes[1].Config)
	s.own.killNodes(1)
	s.own.startNodes(1)
	s.own.waitUntilReady()
	s.expectToken(second, "unavailable: the node lacks the key")
	profile := s.own.loadAnonymousProfile()
	profile.Token, profile.Endpoints = second, append(profile.Endpoints[1:], profile.Endpoints[0])
	requireNoError(t, getError(openProfile(t, profile).Append(newContext(t), &lacev1.AppendRequest{})))

	t.Log("the nodes follow the provider's keys")
	s.provider.IsDown.Store(false)
	s.expectToken(rotated, "<nil>")
	s.expectToken(first, "<nil>")
	s.provider.WithdrawOldKeys()
	s.own.reloadNodes()
	s.expectToken(first, "unauthenticated: access token is signed with a key that the provider does not list")
	s.expectToken(second, "unauthenticated: access token is signed with a key that the provider does not list")

	t.Log("streams continue with the next token")
	s.provider.Lifetime.Store(int64(3 * time.Second))
	expiring := s.provider.IssueToken("app", "apps")
	profile.Token, profile.TokenFile = "", writeTemporaryFile(t, "token", expiring)
	api := openProfile(t, profile)
	s.provider.Lifetime.Store(int64(time.Hour))
	requireNoError(t, os.WriteFile(profile.TokenFile, []byte(s.provider.IssueToken("app", "apps")), 0o600))
	proposeAndWatch(t, api, 4*time.Second)
	s.expectToken(expiring, "unauthenticated: bearer token has expired")
	s.provider.Lifetime.Store(int64(3 * time.Second))
	proposeAndWatch(t, openProfile(t, s.newOAuthProfile("app", "apps")), 4*time.Second)
	for _, refused := range []client.Profile{s.newOAuthProfile(testprovider.ForeignClientID), s.newOAuthProfile("app")} {
		if refused.OAuth.ClientID == "app" {
			refused.OAuth.ClientSecretFile = writeTemporaryFile(t, "secret", "wrong")
		}
		requireCode(
			t,
			getError(openProfile(t, refused).Append(newContext(t), &lacev1.AppendRequest{})),
			connect.CodeUnauthenticated,
		)
	}
}

// checkGateway passes the largest token, and one that expires during a watch.
func (s *identitySources) checkGateway() {
	gateway := startGateway(s.T, s.own.Profile)
	large := s.provider.IssueToken("app", "apps", strings.Repeat("g", 8400))
	if len(large) < 8<<10 {
		s.Fatalf("token has %d bytes, expected over 8 KiB", len(large))
	}
	newRawCaller(s.T, gateway.URL, large, nil).expectStatus("<nil>")
	for token, expected := range map[string]string{large: "200 ", strings.Repeat("x", lacev1.MaxTokenBytes+1): "exceeds the limit"} {
		if response := gateway.postJSON(
			lacev1.LaceServiceAppendProcedure,
			token,
			"{}",
		); !strings.Contains(
			response,
			expected,
		) {
			s.Errorf("a token of %d bytes gets %q, expected %q", len(token), response, expected)
		}
	}
	s.provider.Lifetime.Store(int64(3 * time.Second))
	stream, err := gateway.connect(
		s.provider.IssueToken("app", "apps"),
	).WatchBlocks(
		newContext(s.T),
		&lacev1.WatchBlocksRequest{},
	)
	s.provider.Lifetime.Store(int64(time.Hour))
	for err == nil {
		_, err = stream.Receive()
	}
	requireCode(s.T, err, connect.CodeUnauthenticated)
}

func TestClientCertificatesThroughRenewalAndRevocation(t *testing.T) {
	t.Parallel()
	s := startWithIdentities(t)
	profile, certificate := s.newCertificateProfile("app", time.Hour)
	s.expectLoggedSubject(profile, fmt.Sprintf(`by "CN=app (serial %X)"`, certificate.Leaf.SerialNumber))
	runLace(t, "--profile", saveProfile(t, profile), "backup", filepath.Join(t.TempDir(), "backup.tar"))
	connectNode(t, profile, "lace_WRONG").expectStatus("unauthenticated: bearer token is unknown")
	unmapped, _ := s.newCertificateProfile("other", time.Hour)
	connectNode(t, unmapped, "").expectStatus(`permission_denied: no entry of the token file selects the caller: ` +
		`the certificate has the names ["CN=other" "URI:spiffe://bank/other"]`)
	testprovider.NewAuthority(t).Issue(unmapped.CertificateFile, "app", time.Hour)
	connectNode(t, unmapped, "").expectStatus("unauthenticated: client certificate is invalid")

	t.Log("neither another site nor a caller of the gateway gets the certificate's rights")
	request := testnetwork.Must(
		http.NewRequestWithContext(t.Context(), http.MethodGet, profile.Endpoints[1]+lacev1.BackupPath, nil),
	)
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	response, err := connectNode(t, profile, "").http.Do(request)
	if requireNoError(t, err); response.Body.Close() != nil || response.StatusCode != http.StatusUnauthorized {
		t.Errorf("a request of another site has the status %d, expected 401", response.StatusCode)
	}
	profile.Token = "unused"
	gateway := startGateway(t, saveProfile(t, profile))
	newRawCaller(t, gateway.URL, " ", nil).expectStatus("unauthenticated")
	profile.Token = ""

	open := connectNode(t, profile, "")
	open.expectStatus("<nil>")
	s.authority.Revoke(certificate)
	s.own.reloadNodes()
	open.expectStatus("unauthenticated: client certificate is revoked")

	expiring, _ := s.newCertificateProfile("app", 3*time.Second)
	defer time.AfterFunc(time.Second, func() { s.authority.Issue(expiring.CertificateFile, "app", time.Hour) }).Stop()
	proposeAndWatch(t, openProfile(t, expiring), 4*time.Second)
}

func TestRefusalsAreCountedAndLoggedAtABoundedRate(t *testing.T) {
	t.Parallel()
	s := startWithIdentities(t)
	const password, unknownCount = "a password", 200
	secret, unknown := auth.GenerateToken("unknown")
	accessToken, profile := s.provider.IssueToken(
		"intruder",
		"others",
	), s.own.addLimitedToken(
		"settlements",
		settlementKind,
	)
	s.expectToken(secret, "unknown")
	caller, startedAt := connectNode(t, profile, password), time.Now()
	for range unknownCount - 1 {
		caller.expectStatus("unknown")
	}
	maxLineCount := 20 + 2 + int(time.Since(startedAt).Seconds()) + 1
	s.expectToken(accessToken, "permission_denied")
	limited, fraud := connectNode(
		t,
		profile,
		profile.Token,
	), &lacev1.AppendRequest{
		Kind:  fraudKind,
		Terms: []byte("terms"),
	}
	for _, err := range []error{
		limited.call(lacev1.LaceServiceAppendProcedure, fraud),
		limited.call(lacev1.LaceServiceStreamAppendProcedure, &lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{fraud}}),
		limited.callOnStream(lacev1.LaceServiceRecordProposalProcedure, &lacev1.RecordProposalRequest{Record: fraud}),
	} {
		requireCode(t, err, connect.CodePermissionDenied)
	}
	s.own.waitForMonitoring(
		1,
		"/metrics",
		http.StatusOK,
		fmt.Sprintf("lace_api_refusals_total{code=\"permission_denied\"} 4\n"+
			"lace_api_refusals_total{code=\"unauthenticated\"} %d\n", unknownCount),
	)
	var log []byte
	waitUntil(t, func() error {
		if log = testnetwork.Must(os.ReadFile(s.own.Nodes[1].Log)); bytes.Count(log, []byte("permission_denied")) != 4 {
			return fmt.Errorf("the log lacks the four denials:\n%s", log)
		}
		return nil
	})
	if count := bytes.Count(log, []byte("unauthenticated")); count > maxLineCount {
		t.Errorf("the log has %d refusals of unknown tokens, expected at most %d", count, maxLineCount)
	}
	for text, isExpected := range map[string]bool{
		unknown.GetID(): true, "intruder": true, "settlements": true,
		secret: false, password: false, profile.Token: false, strings.Split(accessToken, ".")[2]: false,
	} {
		if bytes.Contains(log, []byte(text)) != isExpected {
			t.Errorf("the log contains %q: %t", text, !isExpected)
		}
	}
}

func TestConfigCheckExplainsIdentitySettings(t *testing.T) {
	t.Parallel()
	own := createOrganizations(t, 2)[0]
	s, path := trustIdentities(own), own.Nodes[0].Config
	own.addTokens(auth.Token{Name: "app", Certificate: "CN=app"}, auth.Token{Name: "users", Claims: []string{"sub=a"}})
	if report := runLace(t, "config", "check", "--config", path); !strings.Contains(report, "OIDC keys") {
		t.Errorf("report is %q, expected the provider's keys", report)
	}
	for expected, edit := range map[string]func(*config.API){
		"api.oidc.issuer: expected https":       func(api *config.API) { api.OIDC.Issuer = strings.Replace(s.provider.URL, "https", "ftp", 1) },
		"the provider calls itself":             func(api *config.API) { api.OIDC.Issuer += "/" },
		"status is 404":                         func(api *config.API) { api.OIDC.KeysURL = s.provider.URL + "/absent" },
		"api.oidc.audience is required":         func(api *config.API) { api.OIDC.Audience = "" },
		"signed by unknown authority":           func(api *config.API) { api.OIDC.Authorities = s.authority.Path },
		"has claims, but api.oidc is not set":   func(api *config.API) { api.OIDC = config.OIDC{} },
		"but api.client_authorities is not set": func(api *config.API) { api.ClientAuthorities = "" },
		"api.client_authorities: ":              func(api *config.API) { api.ClientAuthorities = api.Tokens },
	} {
		settings := own.loadConfig(0)
		edit(&settings.API)
		requireNoError(t, settings.Write(path+".edited"))
		requireLaceFails(t, expected, "config", "check", "--config", path+".edited")
	}
}
