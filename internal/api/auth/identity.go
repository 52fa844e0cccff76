package auth

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/api/oidc"
)

// identity is a verified client certificate or access token.
type identity struct {
	// subject names the caller in the logs.
	subject string
	expires time.Time
	// Either accessToken or certificateNames is set.
	accessToken      *oidc.AccessToken
	certificateNames []string

	match atomic.Pointer[identityMatch]
}

// identityMatch is the first token of table that selects an identity, or nil.
type identityMatch struct {
	table *tokenTable
	token *Token
}

func (i *identity) isSelectedBy(token *Token) bool {
	if i.accessToken == nil {
		return token.Certificate != "" && slices.Contains(i.certificateNames, token.Certificate)
	}
	return len(token.Claims) > 0 && !slices.ContainsFunc(token.Claims, func(claim string) bool {
		name, value, _ := strings.Cut(claim, "=")
		return !i.accessToken.Claims[oidc.Claim{Name: name, Value: value}]
	})
}

// findToken searches each table once.
func (i *identity) findToken(table *tokenTable) (*Token, error) {
	match := i.match.Load()
	if match == nil || match.table != table {
		match = &identityMatch{table: table}
		if index := slices.IndexFunc(table.mapped, i.isSelectedBy); index >= 0 {
			match.token = table.mapped[index]
		}
		i.match.Store(match)
	}
	switch isCertificate := i.accessToken == nil; {
	case time.Now().After(i.expires) && isCertificate:
		return nil, ErrExpiredCertificate
	case time.Now().After(i.expires):
		return nil, ErrExpiredToken
	case !isCertificate && i.accessToken.IsWithdrawn():
		return nil, oidc.ErrUnknownKey
	case match.token != nil:
		return match.token, nil
	case isCertificate:
		return nil, fmt.Errorf("%w: the certificate has the names %.200q", ErrUnmapped, i.certificateNames)
	}
	return nil, fmt.Errorf("%w: none has the claims of %.200q", ErrUnmapped, i.subject)
}
