// Package testprovider issues the credentials of tests: access tokens from zitadel's OpenID Connect provider, which it runs
// on loopback, and client certificates.
package testprovider

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const (
	// Audience is that of every token, except those of ForeignClientID. It is also the console's client ID.
	Audience = "lace"
	// ForeignClientID gets tokens for another audience.
	ForeignClientID = "foreign"
	// ClientSecret is that of every client ID.
	ClientSecret = "client-secret"
)

// Provider gives each token the claim "groups", which has the scopes of its request.
type Provider struct {
	URL, AuthorityPath string
	// IsDown makes every request fail.
	IsDown atomic.Bool
	// Lifetime is that of the next tokens, as a time.Duration.
	Lifetime atomic.Int64

	server *httptest.Server
	mutex  sync.Mutex
	// keys are published, and the last one signs.
	keys        []op.Key
	redirectURI string
}

// Start returns a provider with one key, which stops when the test ends.
func Start(t testing.TB) *Provider {
	p := &Provider{AuthorityPath: filepath.Join(t.TempDir(), "provider.crt")}
	p.Lifetime.Store(int64(time.Hour))
	p.AddKey()
	routes := http.NewServeMux()
	p.server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if p.IsDown.Load() {
			panic(http.ErrAbortHandler)
		}
		routes.ServeHTTP(w, request)
	}))
	t.Cleanup(p.server.Close)
	p.URL = p.server.URL
	stored := &providerStorage{storage.NewStorage(storage.NewUserStore(p.URL)), p}
	provider := testnetwork.Must(op.NewProvider(&op.Config{CodeMethodS256: true}, stored, op.StaticIssuer(p.URL)))
	routes.Handle("/", provider)
	routes.HandleFunc("/login/", func(w http.ResponseWriter, request *http.Request) {
		id := request.FormValue("authRequestID")
		if err := stored.CheckUsernamePassword("test-user2", "verysecure", id); err != nil {
			t.Error(err)
		}
		http.Redirect(w, request, op.AuthCallbackURL(provider)(request.Context(), id), http.StatusFound)
	})
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.server.Certificate().Raw})
	if err := os.WriteFile(p.AuthorityPath, certificate, 0o600); err != nil {
		t.Fatal(err)
	}
	return p
}

// AddKey signs the next tokens with a new key.
func (p *Provider) AddKey() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keys = append(p.keys, publicKey{signingKey{rand.Text(), testnetwork.Must(rsa.GenerateKey(rand.Reader, 2048))}})
}

// WithdrawOldKeys stops publishing all keys but the last.
func (p *Provider) WithdrawOldKeys() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keys = p.keys[len(p.keys)-1:]
}

// SetRedirectURI registers the console.
func (p *Provider) SetRedirectURI(uri string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.redirectURI = uri
}

// IssueToken returns an access token whose subject is clientID, by the client credentials grant.
func (p *Provider) IssueToken(clientID string, groups ...string) string {
	settings := clientcredentials.Config{
		ClientID: clientID, ClientSecret: ClientSecret, TokenURL: p.GetTokenURL(), Scopes: groups,
	}
	ctx := context.WithValue(context.Background(), oauth2.HTTPClient, p.server.Client())
	return testnetwork.Must(settings.Token(ctx)).AccessToken
}

// GetTokenURL returns the token endpoint.
func (p *Provider) GetTokenURL() string { return p.URL + "/oauth/token" }

type signingKey struct {
	id  string
	key *rsa.PrivateKey
}

func (k signingKey) ID() string                                { return k.id }
func (k signingKey) Key() any                                  { return k.key }
func (signingKey) SignatureAlgorithm() jose.SignatureAlgorithm { return jose.RS256 }

type publicKey struct{ signingKey }

func (k publicKey) Key() any                         { return &k.key.PublicKey }
func (publicKey) Algorithm() jose.SignatureAlgorithm { return jose.RS256 }
func (publicKey) Use() string                        { return "sig" }

// jwtClient gets JWTs in place of opaque tokens.
type jwtClient struct{ op.Client }

func (jwtClient) AccessTokenType() op.AccessTokenType { return op.AccessTokenTypeJWT }
func (jwtClient) IsScopeAllowed(string) bool          { return true }
func (jwtClient) GrantTypes() []oidc.GrantType {
	return []oidc.GrantType{oidc.GrantTypeCode, oidc.GrantTypeClientCredentials}
}

// providerStorage is the library's example storage with the keys, clients and claims of a Provider.
type providerStorage struct {
	*storage.Storage
	provider *Provider
}

func (s *providerStorage) SigningKey(context.Context) (op.SigningKey, error) {
	s.provider.mutex.Lock()
	defer s.provider.mutex.Unlock()
	last, _ := s.provider.keys[len(s.provider.keys)-1].(publicKey)
	return last.signingKey, nil
}

func (s *providerStorage) KeySet(context.Context) ([]op.Key, error) {
	s.provider.mutex.Lock()
	defer s.provider.mutex.Unlock()
	return s.provider.keys, nil
}

func (s *providerStorage) GetClientByClientID(_ context.Context, id string) (op.Client, error) {
	s.provider.mutex.Lock()
	defer s.provider.mutex.Unlock()
	return jwtClient{storage.NativeClient(id, s.provider.redirectURI)}, nil
}

func (s *providerStorage) ClientCredentials(_ context.Context, id, secret string) (op.Client, error) {
	if secret != ClientSecret {
		return nil, errors.New("wrong secret")
	}
	return jwtClient{storage.WebClient(id, secret)}, nil
}

func (s *providerStorage) ClientCredentialsTokenRequest(
	_ context.Context,
	id string,
	scopes []string,
) (op.TokenRequest, error) {
	request := &oidc.JWTTokenRequest{Subject: id, Audience: []string{Audience}, Scopes: scopes}
	if id == ForeignClientID {
		request.Audience = []string{id}
	}
	return request, nil
}

func (s *providerStorage) CreateAccessToken(context.Context, op.TokenRequest) (string, time.Time, error) {
	return rand.Text(), time.Now().Add(time.Duration(s.provider.Lifetime.Load())), nil
}

func (s *providerStorage) GetPrivateClaimsFromScopes(
	_ context.Context,
	_, _ string,
	scopes []string,
) (map[string]any, error) {
	return map[string]any{"groups": scopes}, nil
}
