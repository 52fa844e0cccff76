package auth

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/oidc"
	"github.com/salvora/blocklace/internal/base/kindset"
)

// keyWait covers the provider's minimum interval and one fetch, and is below the deadline of a call without a token.
const keyWait = 4 * time.Second

// Errors of [Session.GetToken].
var (
	ErrMissingToken       = errors.New(`request has no "Authorization: Bearer TOKEN" header`)
	ErrUnknownToken       = errors.New("bearer token is unknown")
	ErrExpiredToken       = errors.New("bearer token has expired")
	ErrExpiredCertificate = errors.New(lacev1.ExpiredCertificateMessage)
	// ErrUnmapped refuses a valid certificate or access token that has no rights.
	ErrUnmapped = errors.New("no entry of the token file selects the caller")
	// ErrRepeatable is the cause of each error after which the caller should repeat the call.
	ErrRepeatable = errors.New("repeat the call")

	errKindsChanged = fmt.Errorf("the token's kinds have changed during the call; %w", ErrRepeatable)
	errKeysFetched  = fmt.Errorf("the node has only now fetched the key of the access token; %w", ErrRepeatable)
	errKeysOutdated = fmt.Errorf(
		"the node lacks the key of the access token, and cannot reach its provider; %w",
		ErrRepeatable,
	)
)

// Session authenticates the messages of one call. It hashes or verifies the credential once, and still sees at each
// message whether that has been replaced, revoked or has expired. It is safe for concurrent use.
type Session struct {
	authenticator *Authenticator
	// failure is set if the credential cannot become valid during the call.
	failure error
	// secret and hash are those of the bearer token. identity is set if it is an access token.
	secret      string
	hash        [sha256.Size]byte
	identity    *identity
	certificate *ClientCertificate
	// first is the token at the start of the call, or nil.
	first *Token
}

// NewSession returns the session for the value of an Authorization header. certificate, which may be nil, counts only
// without that header, so a proxy with a certificate can pass on its callers' tokens.
func (a *Authenticator) NewSession(authorization string, certificate *ClientCertificate) *Session {
	s := &Session{authenticator: a}
	if authorization == "" && certificate != nil && a.ClientAuthorities.Load() != nil {
		s.certificate = certificate
	} else if s.secret, s.failure = ParseBearer(authorization); s.failure == nil {
		s.hash = sha256.Sum256([]byte(s.secret))
	}
	var err error
	if s.first, err = s.findToken(); errors.Is(err, ErrUnknownToken) && a.Provider != nil &&
		strings.Count(s.secret, ".") == 2 {
		if s.identity, s.failure = a.verifyAccessToken(s.secret, s.hash); s.failure == nil {
			s.first, _ = s.findToken()
		}
	}
	return s
}

// ParseBearer returns the secret in the value of an Authorization header.
func ParseBearer(authorization string) (secret string, err error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if secret = strings.TrimSpace(secret); !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return "", ErrMissingToken
	}
	return secret, lacev1.CheckTokenSize(secret)
}

// GetKinds returns the kinds of every token that GetToken returns.
func (s *Session) GetKinds() kindset.Set {
	if s.first == nil {
		return nil
	}
	return s.first.Kinds
}

// GetSubject names the holder of a verified certificate or access token. It is empty for any other credential.
func (s *Session) GetSubject() string {
	verified := s.identity
	if s.certificate != nil {
		verified, _ = s.certificate.getIdentity(s.authenticator.ClientAuthorities.Load())
	}
	if verified == nil {
		return ""
	}
	return verified.subject
}

// GetToken returns the session's token, if it is valid now. The caller must not modify it.
func (s *Session) GetToken() (*Token, error) {
	token, err := s.findToken()
	switch {
	case err != nil:
		return nil, err
	case !token.Expires.IsZero() && time.Now().After(token.Expires):
		return nil, ErrExpiredToken
	case !slices.Equal(token.Kinds, s.GetKinds()):
		return nil, errKindsChanged
	}
	return token, nil
}

func (s *Session) findToken() (*Token, error) {
	table := s.authenticator.tokens.Load()
	switch {
	case s.failure != nil:
		return nil, s.failure
	case table == nil:
		return nil, ErrUnknownToken
	case s.identity != nil:
		return s.identity.findToken(table)
	case s.certificate != nil:
		verified, err := s.certificate.getIdentity(s.authenticator.ClientAuthorities.Load())
		if err != nil {
			return nil, err
		}
		return verified.findToken(table)
	}
	// The look-up's timing depends only on the hash, which reveals nothing about a valid secret.
	if token := table.byHash[s.hash]; token != nil {
		return token, nil
	}
	return nil, ErrUnknownToken
}

// ConfirmRefusal returns the error with which to refuse a call that GetToken has failed. For an access token with an
// unknown key it fetches the provider's keys, since the token is invalid only if those lack the key too.
func (s *Session) ConfirmRefusal(ctx context.Context) error {
	if _, err := s.GetToken(); !errors.Is(s.failure, oidc.ErrUnknownKey) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, keyWait)
	defer cancel()
	if s.authenticator.Provider.RequestKeys()(ctx) != nil {
		return errKeysOutdated
	}
	if _, err := s.authenticator.verifyAccessToken(s.secret, s.hash); err != nil {
		return err
	}
	return errKeysFetched
}

// describeCaller returns what a log may say of the credential.
func (s *Session) describeCaller() (attributes []any) {
	if s.first != nil {
		attributes = append(attributes, "principal", s.first.Name)
	}
	if subject := s.GetSubject(); subject != "" {
		attributes = append(attributes, "subject", subject)
	}
	// Anything else that is sent as a token could be a password, whose hash would confirm a guess.
	if strings.HasPrefix(s.secret, secretPrefix) {
		attributes = append(attributes, "token_id", hex.EncodeToString(s.hash[:])[:idLength])
	}
	return attributes
}
