package client

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"time"
	"unicode"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/pemfile"
	"github.com/salvora/blocklace/internal/base/textfile"
	"github.com/salvora/blocklace/internal/base/tomlfile"
)

// Profile tells a client how to reach one organization. Its file format is TOML.
type Profile struct {
	// Endpoints are the nodes' API addresses ("https://host:port"), in node index order.
	Endpoints []string `toml:"endpoints"`
	// CAFile holds the PEM certificates that the nodes' API certificates chain to.
	// Empty selects the system's roots.
	CAFile string `toml:"ca_file,omitempty"`
	// ServerName replaces the endpoint's host name in certificate verification.
	ServerName string `toml:"server_name,omitempty"`
	// Token is the bearer token. Set one of Token, TokenFile, OAuth and CertificateFile.
	Token string `toml:"token,omitempty"`
	// TokenFile is the path of a file that holds the bearer token. It is read again when a node refuses the token.
	TokenFile string `toml:"token_file,omitempty"`
	// FailoverTimeout is the default of Options.FailoverTimeout, such as "2s".
	FailoverTimeout string `toml:"failover_timeout,omitempty"`
	// CertificateFile holds a PEM client certificate with its intermediates, and KeyFile its key, unless the same file does.
	// Each new connection reads them again. A node uses the certificate only for calls without a bearer token.
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
	OAuth           *OAuth `toml:"oauth,omitempty"`
}

// LoadProfile reads a profile file. Relative paths in it are resolved against its directory.
func LoadProfile(path string) (Profile, error) {
	var profile Profile
	if err := tomlfile.Decode(path, &profile); err != nil {
		return Profile{}, fmt.Errorf("read profile: %w", err)
	}
	files := []*string{&profile.CAFile, &profile.TokenFile, &profile.CertificateFile, &profile.KeyFile}
	if profile.OAuth != nil {
		files = append(files, &profile.OAuth.ClientSecretFile, &profile.OAuth.CAFile)
	}
	for _, file := range files {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return profile, nil
}

// Save writes the profile to a file that only its owner can read.
func (p Profile) Save(path string) error {
	data, err := toml.Marshal(p)
	if err != nil {
		return fmt.Errorf("encode profile: %w", err)
	}
	if err := durable.WriteFile(path, data, durable.PrivateMode); err != nil {
		return fmt.Errorf("write profile: %w", err)
	}
	return nil
}

// LoadToken returns the bearer token, from TokenFile if that is set.
func (p Profile) LoadToken() (string, error) {
	if (p.Token == "") == (p.TokenFile == "") {
		return "", errors.New("profile must set exactly one of token and token_file")
	}
	if p.Token != "" {
		return p.Token, nil
	}
	return readSecret("token_file", p.TokenFile)
}

// readSecret returns the one word in the file that the profile's key names.
func readSecret(key, path string) (string, error) {
	data, err := textfile.ReadFile(path, textfile.DefaultMaxBytes)
	if err != nil {
		return "", fmt.Errorf("read %s: %w", key, err)
	}
	secret := string(bytes.TrimSpace(data))
	if secret == "" {
		return "", fmt.Errorf("%s %s is empty", key, path)
	}
	if strings.ContainsFunc(secret, unicode.IsSpace) {
		return "", fmt.Errorf("%s %s has several lines or words, expected only the token", key, path)
	}
	return secret, nil
}

// LoadTLSConfig returns the TLS configuration that verifies the profile's nodes, and presents its certificate.
func (p Profile) LoadTLSConfig() (*tls.Config, error) {
	roots, err := loadAuthorities("ca_file", p.CAFile)
	if err != nil {
		return nil, err
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, ServerName: p.ServerName, RootCAs: roots}
	return tlsConfig, p.addCertificate(tlsConfig)
}

// loadAuthorities returns nil, which selects the system's roots, if path is empty.
func loadAuthorities(key, path string) (roots *x509.CertPool, err error) {
	if path != "" {
		if roots, err = textfile.ParseFile(path, pemfile.ParsePool); err != nil {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
	}
	return roots, nil
}

func (p Profile) parseFailoverTimeout() (time.Duration, error) {
	if p.FailoverTimeout == "" {
		return defaultFailoverTimeout, nil
	}
	timeout, err := time.ParseDuration(p.FailoverTimeout)
	if err != nil || timeout < minHedgeDelay {
		return 0, fmt.Errorf(`failover_timeout is %q, expected a duration of at least %v, such as "2s"`,
			p.FailoverTimeout, minHedgeDelay)
	}
	return timeout, nil
}

// parseEndpoint returns the base URL of an endpoint, whose scheme is optional.
func parseEndpoint(endpoint string) (string, error) {
	if !strings.Contains(endpoint, "://") {
		endpoint = "https://" + endpoint
	}
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		return "", fmt.Errorf("endpoint %q is not of the form https://host:port", endpoint)
	}
	return strings.TrimSuffix(parsed.String(), "/"), nil
}
