// Package auth authenticates API callers by bearer token. A node stores only the SHA-256 of each
// token; tokens are random, so a slow password hash would add nothing.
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
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/kindset"
)

// secretPrefix lets secret scanners recognize a leaked token.
const secretPrefix = "lace_"

// Errors of [Authenticator.Authenticate].
var (
	ErrMissingToken = errors.New(`request has no "Authorization: Bearer TOKEN" header`)
	ErrUnknownToken = errors.New("bearer token is unknown")
	ErrExpiredToken = errors.New("bearer token has expired")
	// ErrKindsChanged ends a call whose token a reload has given other kinds. The caller may repeat it.
	ErrKindsChanged = errors.New("the token's kinds have changed during the call")
)

var keyNamespacePattern = regexp.MustCompile(`^[\w.-]{0,64}$`)

// Token describes one credential without its secret. Tokens may share a name, as during a rotation.
type Token struct {
	// Name identifies the caller in the access log.
	Name string `toml:"name" json:"name"`
	// SHA256 is the hexadecimal hash of the secret.
	SHA256 string  `toml:"sha256" json:"sha256"`
	Rights []Right `toml:"rights" json:"rights"`
	// Kinds limits the rights to the records of these kinds. The previous release refuses a file with this key.
	Kinds kindset.Set `toml:"kinds,omitempty" json:"kinds,omitempty"`
	// KeyNamespace keeps the idempotency keys of its tokens apart from those of all others. It may be empty.
	KeyNamespace string `toml:"key_namespace,omitempty" json:"key_namespace,omitempty"`
	// Expires is when the token stops working; the zero time means never.
	Expires time.Time `toml:"expires,omitempty" json:"expires,omitzero"`
}

// Has reports whether the token grants right.
func (t *Token) Has(right Right) bool { return slices.Contains(t.Rights, right) }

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

// Authenticator maps secrets to tokens. It is safe for concurrent use; its zero value refuses everyone.
type Authenticator struct {
	tokens atomic.Pointer[map[[sha256.Size]byte]*Token]
}

// NewAuthenticator returns an Authenticator that accepts tokens.
func NewAuthenticator(tokens []Token) (*Authenticator, error) {
	a := new(Authenticator)
	if err := a.Replace(tokens); err != nil {
		return nil, err
	}
	return a, nil
}

// Replace swaps the accepted tokens atomically. After an error the previous ones stay in effect.
func (a *Authenticator) Replace(tokens []Token) error {
	byHash := make(map[[sha256.Size]byte]*Token, len(tokens))
	for i, token := range tokens {
		if token.Name == "" {
			return fmt.Errorf("token %d has no name", i+1)
		}
		hash, err := hex.DecodeString(token.SHA256)
		if err != nil || len(hash) != sha256.Size {
			return fmt.Errorf("token %q: sha256 must be %d hexadecimal digits", token.Name, 2*sha256.Size)
		}
		if other, exists := byHash[[sha256.Size]byte(hash)]; exists {
			return fmt.Errorf("tokens %q and %q have the same sha256", other.Name, token.Name)
		}
		if !keyNamespacePattern.MatchString(token.KeyNamespace) {
			return fmt.Errorf("token %q: key_namespace is %q, expected up to 64 letters, digits, '.', '_' and '-'",
				token.Name, token.KeyNamespace)
		}
		token.Rights = slices.Clone(token.Rights)
		for j, name := range token.Rights {
			if token.Rights[j], err = ParseRight(string(name)); err != nil {
				return fmt.Errorf("token %q: %w", token.Name, err)
			}
		}
		if err := token.checkKinds(); err != nil {
			return fmt.Errorf("token %q: %w", token.Name, err)
		}
		byHash[[sha256.Size]byte(hash)] = &token
	}
	a.tokens.Store(&byHash)
	return nil
}

// Authenticate returns the token for the value of an Authorization header. The caller must not modify it.
func (a *Authenticator) Authenticate(authorization string) (*Token, error) {
	return a.NewSession(authorization).GetToken()
}

// Session authenticates the messages of one call. It hashes the secret once, and still sees at each
// message whether the token was replaced or has expired. It is safe for concurrent use.
type Session struct {
	authenticator *Authenticator
	isBearer      bool
	hash          [sha256.Size]byte
	// kinds are those of the token at the start of the call.
	kinds kindset.Set
}

// NewSession returns the session for the value of an Authorization header.
func (a *Authenticator) NewSession(authorization string) *Session {
	secret, err := ParseBearer(authorization)
	s := &Session{authenticator: a, isBearer: err == nil, hash: sha256.Sum256([]byte(secret))}
	if token, err := s.findToken(); err == nil {
		s.kinds = token.Kinds
	}
	return s
}

// GetKinds returns the kinds of every token that GetToken returns.
func (s *Session) GetKinds() kindset.Set { return s.kinds }

// ParseBearer returns the secret in the value of an Authorization header, or ErrMissingToken.
func ParseBearer(authorization string) (secret string, err error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return "", ErrMissingToken
	}
	return strings.TrimSpace(secret), nil
}

// GetToken returns the session's token, if it is valid now. The caller must not modify it.
func (s *Session) GetToken() (*Token, error) {
	token, err := s.findToken()
	if err == nil && !slices.Equal(token.Kinds, s.kinds) {
		return nil, ErrKindsChanged
	}
	return token, err
}

func (s *Session) findToken() (*Token, error) {
	if !s.isBearer {
		return nil, ErrMissingToken
	}
	var token *Token
	if tokens := s.authenticator.tokens.Load(); tokens != nil {
		// The look-up's timing depends only on the hash, which reveals nothing about a valid secret.
		token = (*tokens)[s.hash]
	}
	if token == nil {
		return nil, ErrUnknownToken
	}
	if !token.Expires.IsZero() && time.Now().After(token.Expires) {
		return nil, ErrExpiredToken
	}
	return token, nil
}
