package config

import "github.com/salvora/blocklace/internal/base/secureurl"

// OIDC configures the OpenID Connect provider whose access tokens the API accepts. The first fields are those of oidc.Settings.
type OIDC struct {
	Issuer       string `toml:"issuer,omitempty"`
	Audience     string `toml:"audience,omitempty"`
	KeysURL      string `toml:"keys_url,omitempty"`
	SubjectClaim string `toml:"subject_claim,omitempty"`
	// Authorities is a PEM file that replaces the system's certificate authorities.
	Authorities string `toml:"authorities,omitempty"`
	// ConsoleClientID, unless it is empty, is the public client with which the console signs in, and ConsoleScope its scope.
	ConsoleClientID string `toml:"console_client_id,omitempty"`
	ConsoleScope    string `toml:"console_scope,omitempty"`
}

// IsSet reports whether the node has a provider.
func (o *OIDC) IsSet() bool { return *o != OIDC{} }

func (o *OIDC) validate(problems *problemList) {
	if !o.IsSet() {
		return
	}
	if err := secureurl.Check(o.Issuer); err != nil {
		problems.add("api.oidc.issuer: %w", err)
	}
	if err := secureurl.Check(o.KeysURL); err != nil && o.KeysURL != "" {
		problems.add("api.oidc.keys_url: %w", err)
	}
	if o.ConsoleScope != "" && o.ConsoleClientID == "" {
		problems.add("api.oidc.console_scope requires api.oidc.console_client_id")
	}
	if o.Audience == "" {
		problems.add("api.oidc.audience is required, since tokens for any other service would be accepted without it")
	}
}
