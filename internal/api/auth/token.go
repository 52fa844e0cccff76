// Package auth authenticates API callers by a static token, a client certificate or an OIDC access token, and maps each to
// an entry of the token file. A node stores only the SHA-256 of a static token; those are random, so a slow password hash
// would add nothing.
package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/kindset"
)

const (
	// secretPrefix lets secret scanners recognize a leaked token.
	secretPrefix = "lace_"
	// idLength is the number of hexadecimal digits of a hash that identify a token.
	idLength = 12
)

var (
	keyNamespacePattern    = regexp.MustCompile(`^[\w.-]{0,64}$`)
	certificateNamePattern = regexp.MustCompile(`^(DNS:|URI:|email:|[\w.]+=).`)
)

// Token is one entry of the token file: a credential without its secret, and what it may do. Tokens may share a name, as
// during a rotation. The previous release refuses a file with Certificate, Claims or Kinds, and so cannot misread them.
type Token struct {
	// Name identifies the caller in the access log.
	Name string `toml:"name" json:"name"`
	// SHA256 is the hexadecimal hash of the secret. Exactly one of SHA256, Certificate and Claims is set.
	SHA256 string `toml:"sha256,omitempty" json:"sha256,omitempty"`
	// Certificate selects the client certificates that have this name, in the form of listNames.
	Certificate string `toml:"certificate,omitempty" json:"certificate,omitempty"`
	// Claims selects the OIDC access tokens that have all of these, each as NAME=VALUE.
	Claims []string `toml:"claims,omitempty" json:"claims,omitempty"`
	Rights []Right  `toml:"rights" json:"rights"`
	// Kinds limits the rights to the records of these kinds.
	Kinds kindset.Set `toml:"kinds,omitempty" json:"kinds,omitempty"`
	// KeyNamespace keeps the idempotency keys of its tokens apart from those of all others. It may be empty.
	KeyNamespace string `toml:"key_namespace,omitempty" json:"key_namespace,omitempty"`
	// Expires is when the token stops working; the zero time means never.
	Expires time.Time `toml:"expires,omitempty" json:"expires,omitzero"`
}

// Has reports whether the token grants right.
func (t *Token) Has(right Right) bool { return slices.Contains(t.Rights, right) }

// GetID returns a short name that tells a valid token from the others of its file.
func (t *Token) GetID() string {
	hash := t.SHA256
	if hash == "" {
		hash = DescribeToken(t.DescribeCredential(), "").SHA256
	}
	return strings.ToLower(hash[:idLength])
}

// DescribeCredential says which callers the token selects.
func (t *Token) DescribeCredential() string {
	switch {
	case t.Certificate != "":
		return fmt.Sprintf("certificate %q", t.Certificate)
	case len(t.Claims) > 0:
		return fmt.Sprintf("claims %q", slices.Sorted(slices.Values(t.Claims)))
	}
	return "secret"
}

// GenerateToken returns a new secret and the description that a node stores.
func GenerateToken(name string, rights ...Right) (secret string, token Token) {
	secret = secretPrefix + rand.Text()
	return secret, DescribeToken(secret, name, rights...)
}

// DescribeToken returns the description of an existing secret.
func DescribeToken(secret, name string, rights ...Right) Token {
	hash := sha256.Sum256([]byte(secret))
	return Token{Name: name, SHA256: hex.EncodeToString(hash[:]), Rights: rights}
}

// normalize validates the token, and gives it rights of its own in their canonical spelling.
func (t *Token) normalize() (err error) {
	if !keyNamespacePattern.MatchString(t.KeyNamespace) {
		return fmt.Errorf("key_namespace is %q, expected up to 64 letters, digits, '.', '_' and '-'", t.KeyNamespace)
	}
	t.Rights = slices.Clone(t.Rights)
	for i, name := range t.Rights {
		if t.Rights[i], err = ParseRight(string(name)); err != nil {
			return err
		}
	}
	return errors.Join(t.checkCredential(), t.checkKinds())
}

func (t *Token) checkCredential() error {
	switch hasClaims := len(t.Claims) > 0; {
	case t.Certificate != "" && hasClaims, t.SHA256 != "" && (t.Certificate != "" || hasClaims):
		return errors.New("sha256, certificate and claims exclude each other")
	case t.Certificate != "" && !certificateNamePattern.MatchString(t.Certificate):
		return fmt.Errorf(
			`certificate is %q, expected "DNS:NAME", "URI:URI", "email:ADDRESS" or a subject such as "CN=app,O=Bank"`,
			t.Certificate,
		)
	case t.Certificate == "" && !hasClaims:
		if hash, err := hex.DecodeString(t.SHA256); err != nil || len(hash) != sha256.Size {
			return fmt.Errorf("sha256 must be %d hexadecimal digits", 2*sha256.Size)
		}
	}
	for _, claim := range t.Claims {
		if name, value, _ := strings.Cut(claim, "="); name == "" || value == "" {
			return fmt.Errorf(`claims has %q, expected NAME=VALUE, such as "groups=settlement"`, claim)
		}
	}
	return nil
}

func (t *Token) checkKinds() error {
	switch {
	case !t.Kinds.IsLimited():
		return nil
	case len(t.Kinds) == 0:
		return errors.New("kinds is empty; omit it to allow all kinds")
	case t.Has(Administer):
		return fmt.Errorf("the right %q cannot be limited to kinds: the access log and backups cover all records", Administer)
	}
	for _, kind := range t.Kinds {
		if kind == "" || len(kind) > block.MaxKindBytes {
			return fmt.Errorf("kinds has %.64q, expected 1 to %d bytes", kind, block.MaxKindBytes)
		}
	}
	return nil
}
