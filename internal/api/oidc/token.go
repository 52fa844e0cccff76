package oidc

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// clockLeeway is how far the provider's clock may be ahead. An expiry has none.
const clockLeeway = time.Minute

// algorithms omits the symmetric ones, with which a public key could serve as the secret.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// ErrUnknownKey means that the token may be valid under a key that the provider has added since the last fetch.
var ErrUnknownKey = errors.New("access token is signed with a key that the provider does not list")

// Claim is one value of a claim. A nested claim has its path, joined with dots, as its name.
type Claim struct{ Name, Value string }

// AccessToken is a token whose signature and claims are verified, apart from its expiry.
type AccessToken struct {
	Subject string
	Expires time.Time
	// Claims has each element of an array, and each word of the scope.
	Claims map[Claim]bool

	provider   *Provider
	thumbprint string
}

// IsWithdrawn reports whether the provider has stopped listing the token's key.
func (t *AccessToken) IsWithdrawn() bool {
	return t.provider.keys.Load().byThumbprint[t.thumbprint] == nil
}

// Verify does not contact the provider. Its errors quote nothing of a token that the provider has not signed.
func (p *Provider) Verify(text string) (*AccessToken, error) {
	parsed, err := jwt.ParseSigned(text, algorithms)
	if err != nil {
		return nil, errors.New("access token is no JWT with an RSA, ECDSA or EdDSA signature")
	}
	var standard jwt.Claims
	var all map[string]any
	token := &AccessToken{provider: p, Claims: map[Claim]bool{}}
	if parsed.UnsafeClaimsWithoutVerification(&standard) != nil {
		return nil, errors.New("access token has malformed claims")
	} else if standard.Issuer != p.settings.Issuer {
		return nil, errors.New("access token is not from the issuer in api.oidc")
	}
	if token.thumbprint, err = p.keys.Load().verifySignature(parsed, &all); err != nil {
		return nil, err
	}
	token.Subject, _ = all[cmp.Or(p.settings.SubjectClaim, "sub")].(string)
	token.Subject = cmp.Or(token.Subject, standard.Subject)
	switch now := time.Now(); {
	case !standard.Audience.Contains(p.settings.Audience):
		return nil, fmt.Errorf("access token has the audience %.100q, expected %q", standard.Audience, p.settings.Audience)
	case standard.Expiry == nil || token.Subject == "":
		return nil, errors.New(`access token lacks the claim "exp" or "sub"`)
	case all["at_hash"] != nil || all["c_hash"] != nil:
		return nil, errors.New("bearer token is an ID token, expected an access token")
	case standard.NotBefore.Time().After(now.Add(clockLeeway)):
		return nil, errors.New("access token is not valid yet")
	}
	token.Expires = standard.Expiry.Time()
	for name, value := range all {
		token.addClaim(name, value)
	}
	return token, nil
}

// verifySignature decodes the claims, and returns the thumbprint of the key that has signed them. s may be nil.
func (s *keySet) verifySignature(token *jwt.JSONWebToken, claims any) (thumbprint string, _ error) {
	if s == nil {
		return "", ErrUnknownKey
	}
	header := &token.Headers[0]
	for thumbprint, keys := range s.byThumbprint {
		for _, key := range keys {
			if (header.KeyID == "" || key.KeyID == header.KeyID) &&
				cmp.Or(key.Algorithm, header.Algorithm) == header.Algorithm &&
				token.Claims(key.Key, claims) == nil {
				return thumbprint, nil
			}
		}
	}
	return "", ErrUnknownKey // A provider can replace a key and keep its ID.
}

func (t *AccessToken) addClaim(name string, value any) {
	switch value := value.(type) {
	case string:
		t.Claims[Claim{name, value}] = true
		if name == "scope" || name == "scp" {
			for word := range strings.FieldsSeq(value) {
				t.Claims[Claim{name, word}] = true
			}
		}
	case bool:
		t.addClaim(name, strconv.FormatBool(value))
	case float64:
		t.addClaim(name, strconv.FormatFloat(value, 'f', -1, 64))
	case []any:
		for _, element := range value {
			t.addClaim(name, element)
		}
	case map[string]any:
		for key, member := range value {
			t.addClaim(name+"."+key, member)
		}
	}
}
