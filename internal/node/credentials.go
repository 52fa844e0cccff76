package node

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"

	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/console"
	"github.com/salvora/blocklace/internal/api/oidc"
	"github.com/salvora/blocklace/internal/base/pemfile"
	"github.com/salvora/blocklace/internal/base/textfile"
	"github.com/salvora/blocklace/internal/node/config"
)

// loadCredentials reads the files by which the API authenticates its callers.
func (s *Setup) loadCredentials(settings *config.API) (err error) {
	s.api = settings
	if s.Tokens, err = auth.LoadFile(settings.Tokens); err != nil {
		return fmt.Errorf("api.tokens: %w", err)
	}
	if path := settings.ClientAuthorities; path != "" {
		if s.clientAuthorities, err = textfile.ParseFile(path, auth.ParseAuthorities); err != nil {
			return fmt.Errorf("api.client_authorities: %w", err)
		}
	}
	if path := settings.OIDC.Authorities; path != "" {
		if s.providerAuthorities, err = textfile.ParseFile(path, pemfile.ParsePool); err != nil {
			return fmt.Errorf("api.oidc.authorities: %w", err)
		}
	}
	return nil
}

// listUnusableTokens reports the entries of the token file that select no caller under this configuration.
func (s *Setup) listUnusableTokens() (problems []error) {
	for _, token := range s.Tokens {
		if token.Certificate != "" && s.clientAuthorities == nil {
			problems = append(
				problems,
				fmt.Errorf("token %q has a certificate, but api.client_authorities is not set", token.Name),
			)
		} else if len(token.Claims) > 0 && !s.api.OIDC.IsSet() {
			problems = append(problems, fmt.Errorf("token %q has claims, but api.oidc is not set", token.Name))
		}
	}
	return problems
}

func newProviderSettings(settings *config.OIDC, getSetup func() *Setup) oidc.Settings {
	return oidc.Settings{
		Issuer: settings.Issuer, Audience: settings.Audience, KeysURL: settings.KeysURL, SubjectClaim: settings.SubjectClaim,
		GetAuthorities: func() *x509.CertPool { return getSetup().providerAuthorities },
	}
}

// ProbeProvider fetches the keys of the OIDC provider, if there is one, and returns their number.
func (s *Setup) ProbeProvider(ctx context.Context) (keyCount int, err error) {
	if !s.api.OIDC.IsSet() {
		return 0, nil
	}
	settings := newProviderSettings(&s.api.OIDC, func() *Setup { return s })
	if keyCount, err = settings.Probe(ctx); err != nil {
		return 0, fmt.Errorf("api.oidc: %w", err)
	}
	return keyCount, nil
}

// startProvider keeps the keys of the OIDC provider current, if there is one, until stop.
func (n *node) startProvider(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if settings := &n.config.API.OIDC; settings.IsSet() {
		n.tokens.Provider = oidc.NewProvider(newProviderSettings(settings, n.setup.Load))
		go n.tokens.Provider.Run(ctx, n.logger)
	}
	return stop
}

// describeConsoleProvider returns nil unless the console has single sign-on.
func (n *node) describeConsoleProvider() *console.Provider {
	settings := &n.config.API.OIDC
	if settings.ConsoleClientID == "" {
		return nil
	}
	return &console.Provider{
		Issuer: settings.Issuer, Audience: settings.Audience, ClientID: settings.ConsoleClientID,
		Scope: cmp.Or(settings.ConsoleScope, "openid"),
	}
}

// checkProvider fails while the node cannot fetch the keys of its OIDC provider.
func (n *node) checkProvider() error {
	if n.tokens.Provider == nil {
		return nil
	}
	return n.tokens.Provider.CheckKeys()
}
