package auth

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/tomlfile"
)

type tokenFile struct {
	Tokens []Token `toml:"tokens"`
}

// LoadFile reads and validates a token file: TOML with one [[tokens]] table per token.
func LoadFile(path string) ([]Token, error) {
	var file tokenFile
	if err := tomlfile.Decode(path, &file); err != nil {
		return nil, err
	}
	if _, err := NewAuthenticator(file.Tokens); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file.Tokens, nil
}

// SaveFile replaces a token file atomically, so that a node never reloads half of it.
func SaveFile(path string, tokens []Token) error {
	if _, err := NewAuthenticator(tokens); err != nil {
		return err
	}
	data, err := toml.Marshal(tokenFile{Tokens: tokens})
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durable.WriteFile(path, data, durable.PrivateMode)
}
