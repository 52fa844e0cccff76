package oidc

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// fakeProvider signs the tokens that no real provider issues.
type fakeProvider struct {
	*Provider
	key             ed25519.PrivateKey
	keyRequestCount atomic.Int64
}

func startFakeProvider(t *testing.T) *fakeProvider {
	p := &fakeProvider{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		p.keyRequestCount.Add(1)
		keys := []any{map[string]string{"kty": "future"}, jose.JSONWebKey{Key: p.key.Public()}}
		_ = json.NewEncoder(w).Encode(map[string]any{"keys": keys})
	}))
	t.Cleanup(server.Close)
	p.Provider = NewProvider(Settings{
		Issuer: server.URL, Audience: "lace", KeysURL: server.URL, SubjectClaim: "upn",
		GetAuthorities: func() *x509.CertPool { return nil },
	})
	waitForKeys := p.RequestKeys()
	go p.Run(t.Context(), slog.New(slog.DiscardHandler))
	if err := waitForKeys(t.Context()); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *fakeProvider) signToken(key jose.SigningKey, edits map[string]any) string {
	claims := map[string]any{
		"iss": p.settings.Issuer,
		"aud": "lace",
		"sub": "app",
		"exp": time.Now().Add(time.Hour).Unix(),
	}
	maps.Copy(claims, edits)
	return testnetwork.Must(jwt.Signed(testnetwork.Must(jose.NewSigner(key, nil))).Claims(claims).Serialize())
}

func TestVerifyRefusesForgedAndUnfitTokens(t *testing.T) {
	p := startFakeProvider(t)
	key := jose.SigningKey{Algorithm: jose.EdDSA, Key: p.key}
	_, otherKey, _ := ed25519.GenerateKey(nil)
	parts := strings.Split(p.signToken(key, nil), ".")
	otherClaims := strings.Split(p.signToken(key, map[string]any{"sub": "administrator"}), ".")[1]
	for _, test := range []struct{ token, expected string }{
		{strings.Join(parts, "."), "<nil>"},
		{base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".", "no JWT"},
		{p.signToken(jose.SigningKey{Algorithm: jose.HS256, Key: []byte(p.key[ed25519.SeedSize:])}, nil), "no JWT"},
		{p.signToken(jose.SigningKey{Algorithm: jose.EdDSA, Key: otherKey}, nil), "does not list"},
		{parts[0] + "." + otherClaims + "." + parts[2], "does not list"},
		{p.signToken(key, map[string]any{"exp": nil}), "lacks"},
		{p.signToken(key, map[string]any{"sub": nil}), "lacks"},
		{p.signToken(key, map[string]any{"aud": nil}), "malformed"},
		{p.signToken(key, map[string]any{"aud": []string{}}), "audience"},
		{p.signToken(key, map[string]any{"iss": p.settings.Issuer + "/"}), "issuer"},
		{p.signToken(key, map[string]any{"at_hash": "x"}), "ID token"},
		{p.signToken(key, map[string]any{"nbf": time.Now().Add(time.Hour).Unix()}), "not valid yet"},
	} {
		if _, err := p.Verify(test.token); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("token %s: error is %v, expected %q", test.token, err, test.expected)
		}
	}
	token := testnetwork.Must(p.Verify(p.signToken(key, map[string]any{
		"upn": "ada@bank", "scope": "read write", "name": "a b", "realm_access": map[string]any{"roles": []any{"x", 7, true}},
	})))
	for claim, expected := range map[Claim]bool{
		{"scope", "write"}: true, {"name", "a"}: false, {"realm_access.roles", "x"}: true, {"roles", "x"}: false,
		{"realm_access.roles", "7"}: true, {"realm_access.roles", "true"}: true,
	} {
		if token.Claims[claim] != expected || token.Subject != "ada@bank" {
			t.Errorf("token of %q has the claim %v: %t", token.Subject, claim, !expected)
		}
	}
}

func TestRequestsForKeysShareOneFetchPerInterval(t *testing.T) {
	startedAt, p := time.Now(), startFakeProvider(t)
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() { _ = p.RequestKeys()(t.Context()) })
	}
	callers.Wait()
	if count, limit := p.keyRequestCount.Load(), 1+int64(
		time.Since(startedAt)/minFetchInterval,
	); count < 2 ||
		count > limit {
		t.Errorf("the provider has had %d requests, expected 2 to %d", count, limit)
	}
}

func TestFetchContactsOnlyTheIssuer(t *testing.T) {
	other := httptest.NewServer(
		http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another host is contacted") }),
	)
	defer other.Close()
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/moved") {
			http.Redirect(w, request, other.URL, http.StatusFound)
		} else {
			_ = json.NewEncoder(w).Encode(map[string]string{"issuer": "http://" + request.Host, "jwks_uri": other.URL})
		}
	}))
	defer issuer.Close()
	for path, expected := range map[string]string{"": "set keys_url", "/moved": "status is 302"} {
		settings := Settings{Issuer: issuer.URL + path, GetAuthorities: func() *x509.CertPool { return nil }}
		if _, err := settings.Probe(t.Context()); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("issuer %s: error is %v, expected %q", settings.Issuer, err, expected)
		}
	}
}
