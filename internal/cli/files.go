package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/salvora/blocklace/internal/base/textfile"
)

// openInput opens the file at path, or standard input for "-".
func (e *environment) openInput(path string) (io.ReadCloser, error) {
	if path != "-" {
		return os.Open(path)
	}
	if e.isStdinOpen {
		return nil, errors.New("only one file can come from standard input")
	}
	e.isStdinOpen = true
	return io.NopCloser(e.stdin), nil
}

// readInput returns the unaltered bytes of the file at path, of standard input for "-", and nil for "".
func (e *environment) readInput(path string, maxBytes int) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	input, err := e.openInput(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, int64(maxBytes)+1))
	if err == nil && len(data) > maxBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxBytes)
	}
	return data, err
}

// readText is readInput for a file that people save or edit. It returns UTF-8, to which maxBytes applies.
func (e *environment) readText(path string, maxBytes int) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	input, err := e.openInput(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	text, err := textfile.Read(input, maxBytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// checkReplaceable keeps a mistyped output path from destroying a file of another kind, such as a
// private key. It accepts a missing or empty file, and one that read accepts.
func checkReplaceable[T any](path string, read func(string) (T, error)) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err == nil && !info.Mode().IsRegular():
		err = fmt.Errorf("%s is not a regular file", path)
	case err == nil && info.Size() > 0:
		_, err = read(path)
	}
	if err != nil {
		return fmt.Errorf("refusing to replace a file of another kind: %w", err)
	}
	return nil
}
