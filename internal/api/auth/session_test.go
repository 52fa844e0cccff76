package auth

import (
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/api/oidc"
	"github.com/salvora/blocklace/internal/base/pemfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testprovider"
)

// newSessionFactories returns a function for each type of credential that starts a call with it.
func newSessionFactories(t testing.TB) map[string]func() *Session {
	provider, authority := testprovider.Start(t), testprovider.NewAuthority(t)
	secret, token := GenerateToken("secret")
	a := testnetwork.Must(NewAuthenticator([]Token{
		token,
		{Name: "unmatched", Claims: []string{"sub=app", "groups=others"}},
		{Name: "claims", Claims: []string{"groups=apps"}},
		{Name: "shadowed", Claims: []string{"sub=app"}},
		{Name: "certificate", Certificate: "CN=app"},
	}))
	a.ClientAuthorities.Store(testnetwork.Must(ParseAuthorities(testnetwork.Must(os.ReadFile(authority.Path)))))
	roots := testnetwork.Must(pemfile.ParsePool(testnetwork.Must(os.ReadFile(provider.AuthorityPath))))
	a.Provider = oidc.NewProvider(oidc.Settings{
		Issuer: provider.URL, Audience: testprovider.Audience, GetAuthorities: func() *x509.CertPool { return roots },
	})
	waitForKeys := a.Provider.RequestKeys()
	go a.Provider.Run(t.Context(), slog.New(slog.DiscardHandler))
	if err := waitForKeys(t.Context()); err != nil {
		t.Fatal(err)
	}
	leaf := authority.Issue(filepath.Join(t.TempDir(), "app.pem"), "app", time.Hour).Leaf
	certificate, accessToken := NewClientCertificate(
		[]*x509.Certificate{leaf},
	), "Bearer "+provider.IssueToken(
		"app",
		"apps",
	)
	return map[string]func() *Session{
		"secret":      func() *Session { return a.NewSession("Bearer "+secret, certificate) },
		"claims":      func() *Session { return a.NewSession(accessToken, certificate) },
		"certificate": func() *Session { return a.NewSession("", certificate) },
	}
}

// A verification allocates hundreds of times.
func TestEachCredentialGetsItsFirstEntryAndIsVerifiedOnce(t *testing.T) {
	for name, newSession := range newSessionFactories(t) {
		session := newSession()
		if token, err := session.GetToken(); err != nil || token.Name != name {
			t.Errorf("GetToken returns %v and %v, expected the token %q", token, err, name)
		}
		perCall := testing.AllocsPerRun(100, func() { newSession() })
		if perMessage := testing.AllocsPerRun(100, func() { _, _ = session.GetToken() }); perCall > 4 || perMessage > 0 {
			t.Errorf("%s allocates %v times per call and %v per message, expected at most 4 and 0", name, perCall, perMessage)
		}
	}
}

func BenchmarkSession(b *testing.B) {
	for name, newSession := range newSessionFactories(b) {
		b.Run(name+"/call", func(b *testing.B) {
			for b.Loop() {
				newSession()
			}
		})
		b.Run(name+"/message", func(b *testing.B) {
			for session := newSession(); b.Loop(); {
				_, _ = session.GetToken()
			}
		})
	}
}
