package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/secureurl"
	"github.com/salvora/blocklace/internal/pki"
)

const providerTimeout = 10 * time.Second

// OAuth is a client at an OIDC provider, which gets its access tokens by the client credentials grant.
type OAuth struct {
	TokenURL         string   `toml:"token_url"`
	ClientID         string   `toml:"client_id"`
	ClientSecretFile string   `toml:"client_secret_file"`
	Scopes           []string `toml:"scopes,omitempty"`
	// Audience is sent to the providers that need that parameter.
	Audience string `toml:"audience,omitempty"`
	// CAFile holds the PEM certificates that the provider's chains to. Empty selects the system's roots.
	CAFile string `toml:"ca_file,omitempty"`
}

// loadCredentials does not contact a provider yet.
func (p Profile) loadCredentials() (_ *credentials, err error) {
	c := new(credentials)
	switch hasToken := p.Token != "" || p.TokenFile != ""; {
	case p.OAuth != nil && hasToken:
		return nil, errors.New("profile must set only one of token, token_file and oauth")
	case p.OAuth != nil:
		c.load, err = p.OAuth.newTokenLoader()
		return c, err
	case !hasToken && p.CertificateFile != "":
		c.current.Store(newBearerToken(""))
		c.hasValidCertificate = func() bool {
			certificate, err := p.loadCertificate()
			return err == nil && time.Now().Before(certificate.Leaf.NotAfter)
		}
		return c, nil
	case !hasToken:
		return nil, errors.New("profile must set one of token, token_file, oauth and certificate_file")
	}
	load := func() (*bearerToken, error) {
		text, err := p.LoadToken()
		return newBearerToken(text), err
	}
	token, err := load()
	if c.current.Store(token); p.TokenFile != "" {
		c.load = load
	}
	return c, err
}

func (p Profile) loadCertificate() (*tls.Certificate, error) {
	certificate, err := pki.LoadServerKeyPair(p.CertificateFile, cmp.Or(p.KeyFile, p.CertificateFile))
	if err != nil {
		return nil, fmt.Errorf("read certificate_file and key_file: %w", err)
	}
	return certificate, nil
}

// addCertificate makes each new connection read the client certificate again, if there is one.
func (p Profile) addCertificate(tlsConfig *tls.Config) error {
	if p.CertificateFile == "" && p.KeyFile != "" {
		return errors.New("key_file needs certificate_file")
	} else if p.CertificateFile == "" {
		return nil
	}
	tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return p.loadCertificate() }
	_, err := p.loadCertificate()
	return err
}

func (o *OAuth) newTokenLoader() (func() (*bearerToken, error), error) {
	if err := secureurl.Check(o.TokenURL); err != nil {
		return nil, fmt.Errorf("oauth.token_url: %w", err)
	}
	if o.ClientID == "" || o.ClientSecretFile == "" {
		return nil, errors.New("oauth.client_id and oauth.client_secret_file are required")
	}
	roots, err := loadAuthorities("oauth.ca_file", o.CAFile)
	if _, secretErr := readSecret("oauth.client_secret_file", o.ClientSecretFile); err != nil || secretErr != nil {
		return nil, cmp.Or(err, secretErr)
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	provider := &http.Client{
		Transport: transport, Timeout: providerTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return func() (*bearerToken, error) { return o.fetchToken(provider) }, nil
}

// fetchToken renews at half of the lifetime, so that an outage of the provider has the other half to end.
func (o *OAuth) fetchToken(provider *http.Client) (*bearerToken, error) {
	secret, err := readSecret("oauth.client_secret_file", o.ClientSecretFile)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err.Error())
	}
	settings := clientcredentials.Config{
		ClientID:     o.ClientID,
		ClientSecret: secret,
		TokenURL:     o.TokenURL,
		Scopes:       o.Scopes,
	}
	if o.Audience != "" {
		settings.EndpointParams = url.Values{"audience": {o.Audience}}
	}
	fetched, err := settings.Token(context.WithValue(context.Background(), oauth2.HTTPClient, provider))
	if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal &&
		refusal.Response.StatusCode < http.StatusInternalServerError && refusal.Response.StatusCode != http.StatusTooManyRequests {
		return nil, connect.Errorf(connect.CodeUnauthenticated, "the provider refuses client %q: %.300v", o.ClientID, err)
	} else if err != nil {
		return nil, connect.Errorf(connect.CodeUnavailable, "get an access token: %.300v%s", err, lacev1.NotSubmittedSuffix)
	}
	token := newBearerToken(fetched.AccessToken)
	if token.expires = fetched.Expiry; !token.expires.IsZero() {
		token.renewAt = time.Now().Add(time.Until(token.expires) / 2)
	}
	return token, nil
}
