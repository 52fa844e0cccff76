package oidc

import (
	"context"
	"crypto"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

const (
	fetchTimeout     = 3 * time.Second
	maxDocumentBytes = 1 << 20
)

// keySet is the provider's signing keys by their thumbprints. It is immutable.
type keySet struct {
	byThumbprint map[string][]jose.JSONWebKey
	fetchedAt    time.Time
}

// Probe fetches the keys once, and returns their number.
func (s *Settings) Probe(ctx context.Context) (keyCount int, _ error) {
	keys, err := s.fetchKeys(ctx)
	if err != nil {
		return 0, err
	}
	return len(keys.byThumbprint), nil
}

func (s *Settings) fetchKeys(ctx context.Context) (_ *keySet, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	keysURL := s.KeysURL
	if keysURL == "" {
		if keysURL, err = s.discoverKeysURL(ctx); err != nil {
			return nil, err
		}
	}
	var document struct{ Keys []json.RawMessage }
	if err := s.fetchDocument(ctx, keysURL, &document); err != nil {
		return nil, err
	}
	keys := &keySet{byThumbprint: map[string][]jose.JSONWebKey{}, fetchedAt: time.Now()}
	for _, encoding := range document.Keys {
		// RFC 7517 has a reader ignore the keys that it does not understand.
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoding) != nil || !key.IsPublic() || key.Use != "" && key.Use != "sig" {
			continue
		}
		if thumbprint, err := key.Thumbprint(crypto.SHA256); err == nil {
			keys.byThumbprint[string(thumbprint)] = append(keys.byThumbprint[string(thumbprint)], key)
		}
	}
	if len(keys.byThumbprint) == 0 {
		return nil, fmt.Errorf("%s lists no public signing key", keysURL)
	}
	return keys, nil
}

func (s *Settings) discoverKeysURL(ctx context.Context) (string, error) {
	var metadata struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := s.fetchDocument(
		ctx,
		strings.TrimSuffix(s.Issuer, "/")+"/.well-known/openid-configuration",
		&metadata,
	); err != nil {
		return "", err
	}
	if metadata.Issuer != s.Issuer {
		return "", fmt.Errorf("issuer is %q, but the provider calls itself %.200q", s.Issuer, metadata.Issuer)
	}
	issuer, _ := url.Parse(s.Issuer) // The configuration has checked it.
	if keys, err := url.Parse(metadata.KeysURL); err != nil || keys.Scheme != issuer.Scheme || keys.Host != issuer.Host {
		return "", fmt.Errorf("the provider's keys are at %.200q, which is not the issuer's host; set keys_url to allow that",
			metadata.KeysURL)
	}
	return metadata.KeysURL, nil
}

// fetchDocument follows no redirect and uses no proxy, so it contacts only the host of address.
func (s *Settings) fetchDocument(ctx context.Context, address string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: s.GetAuthorities()}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("GET %s: %w", address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status is %d, expected 200", address, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(document); err != nil {
		return fmt.Errorf("GET %s: response is not the expected JSON: %w", address, err)
	}
	return nil
}
