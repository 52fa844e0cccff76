package auth

import (
	"errors"
	"fmt"
	"os"
	"syscall"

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

// LockFile waits until no other process edits the token file at path, and keeps them out until unlock is called.
func LockFile(path string) (unlock func(), _ error) {
	lockPath := path + ".lock"
	for {
		lock, err := os.OpenFile(lockPath, os.O_CREATE|os.O_RDWR, durable.PrivateMode)
		if err != nil {
			return nil, err
		}
		if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil && !errors.Is(err, syscall.EINTR) {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", lockPath, err), lock.Close())
		} else if err == nil && isFileAt(lock, lockPath) { // The previous holder removes its file.
			return func() { _, _ = os.Remove(lockPath), lock.Close() }, nil
		}
		_ = lock.Close() // Nothing was written.
	}
}

func isFileAt(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	named, err := os.Stat(path)
	return openedErr == nil && err == nil && os.SameFile(opened, named)
}
