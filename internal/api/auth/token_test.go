package auth

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAuthenticate(t *testing.T) {
	secret, token := GenerateToken("app", Append)
	expiredSecret, expired := GenerateToken("old", Append)
	expired.Expires = time.Now().Add(-time.Second)
	authenticator, err := NewAuthenticator([]Token{token, expired})
	if err != nil {
		t.Fatal(err)
	}
	for authorization, expected := range map[string]error{
		"Bearer " + secret:        nil,
		"bearer  " + secret:       nil,
		"":                        ErrMissingToken,
		secret:                    ErrMissingToken,
		"Bearer":                  ErrMissingToken,
		"Bearer " + token.SHA256:  ErrUnknownToken,
		"Bearer " + expiredSecret: ErrExpiredToken,
	} {
		if _, err := authenticator.Authenticate(authorization); !errors.Is(err, expected) {
			t.Errorf("Authenticate(%q) = %v, expected %v", authorization, err, expected)
		}
	}
}

func TestInvalidReplacementKeepsPreviousTokens(t *testing.T) {
	secret, token := GenerateToken("app", Append)
	authenticator, err := NewAuthenticator([]Token{token})
	if err != nil {
		t.Fatal(err)
	}
	for name, tokens := range map[string][]Token{
		"no name":       {DescribeToken("a", "")},
		"short hash":    {{Name: "a", SHA256: "00"}},
		"unknown right": {DescribeToken("a", "a", "root")},
		"same secret":   {DescribeToken("a", "a"), DescribeToken("a", "b")},
	} {
		if authenticator.Replace(tokens) == nil {
			t.Errorf("%s: Replace succeeded", name)
		}
		if _, err := authenticator.Authenticate("Bearer " + secret); err != nil {
			t.Errorf("%s: previous token refused: %v", name, err)
		}
	}
}

func TestFileRoundTripHoldsNoSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	secret, token := GenerateToken("app", Append, "Read-Headers")
	token.Expires = time.Now().Add(time.Hour)
	_, permanent := GenerateToken("operator", Administer)
	if err := SaveFile(path, []Token{token, permanent}); err != nil {
		t.Fatal(err)
	}
	if data, err := os.ReadFile(path); err != nil || strings.Contains(string(data), secret) {
		t.Fatalf("file holds the secret or is unreadable: %v", err)
	}
	tokens, err := LoadFile(path)
	if err != nil || !tokens[1].Expires.IsZero() {
		t.Fatalf("LoadFile = %+v, %v", tokens, err)
	}
	authenticator, err := NewAuthenticator(tokens)
	if err != nil {
		t.Fatal(err)
	}
	loaded, err := authenticator.Authenticate("Bearer " + secret)
	if err != nil || !loaded.Has(ReadHeaders) || loaded.Has(Erase) || !loaded.Expires.Equal(token.Expires) {
		t.Errorf("Authenticate = %+v, %v", loaded, err)
	}
}
