package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/api/oidc"
	"github.com/salvora/blocklace/internal/base/lru"
)

// maxVerifiedBytes bounds the total length of the access tokens whose claims are kept.
const maxVerifiedBytes = 4 << 20

// Authenticator maps credentials to tokens. It is safe for concurrent use; its zero value refuses everyone.
type Authenticator struct {
	// Provider is nil without OIDC. It is set before the first session.
	Provider *oidc.Provider
	// ClientAuthorities holds nil unless client certificates are accepted.
	ClientAuthorities atomic.Pointer[Authorities]
	Refusals          Refusals

	tokens atomic.Pointer[tokenTable]

	mutex sync.Mutex
	// verified has the identities of access tokens by their hashes. It is nil until the first.
	verified *lru.Cache[[sha256.Size]byte, *identity]
}

// tokenTable is one version of the token file. It is immutable.
type tokenTable struct {
	byHash map[[sha256.Size]byte]*Token
	// mapped has the tokens of certificates and claims, in the file's order.
	mapped []*Token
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
	table, names := &tokenTable{byHash: make(map[[sha256.Size]byte]*Token, len(tokens))}, map[string]string{}
	for i, token := range tokens {
		if token.Name == "" {
			return fmt.Errorf("token %d has no name", i+1)
		}
		if err := token.normalize(); err != nil {
			return fmt.Errorf("token %q: %w", token.Name, err)
		}
		credential := token.DescribeCredential()
		if hash, _ := hex.DecodeString(token.SHA256); len(hash) > 0 {
			table.byHash[[sha256.Size]byte(hash)], credential = &token, "sha256"
		} else {
			table.mapped = append(table.mapped, &token)
		}
		key := credential + strings.ToLower(token.SHA256)
		if other, exists := names[key]; exists {
			return fmt.Errorf("tokens %q and %q have the same %s", other, token.Name, credential)
		}
		names[key] = token.Name
	}
	a.tokens.Store(table)
	return nil
}

// Authenticate returns the token for the value of an Authorization header. The caller must not modify it.
func (a *Authenticator) Authenticate(authorization string) (*Token, error) {
	return a.NewSession(authorization, nil).GetToken()
}

// verifyAccessToken checks the signature of a token only at its first use.
func (a *Authenticator) verifyAccessToken(text string, hash [sha256.Size]byte) (*identity, error) {
	a.mutex.Lock()
	if a.verified == nil {
		a.verified = lru.New[[sha256.Size]byte, *identity](maxVerifiedBytes, nil)
	}
	known, isKnown := a.verified.Get(hash)
	a.mutex.Unlock()
	if isKnown {
		return known, nil
	}
	token, err := a.Provider.Verify(text)
	if err != nil {
		return nil, err
	}
	verified := &identity{subject: token.Subject, expires: token.Expires, accessToken: token}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.verified.Put(hash, verified, len(text))
	return verified, nil
}
