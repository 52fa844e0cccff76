package cli

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/durable"
)

// loadKeyOwner returns the random value that identifies the unchanged file at path to the nodes. A marker in the user's
// cache directory keeps it. With an error it returns a new value, so the next run must be confirmed with --name.
func loadKeyOwner(path string, info fs.FileInfo) ([]byte, error) {
	drawn := []byte(rand.Text())
	absolutePath, pathError := filepath.Abs(path)
	cacheDirectory, err := os.UserCacheDir()
	if err = cmp.Or(pathError, err); err != nil {
		return drawn, err
	}
	version := sha256.Sum256(fmt.Appendf(nil, "%q %d %d", absolutePath, info.Size(), info.ModTime().UnixNano()))
	markerPath := filepath.Join(cacheDirectory, "lace", "imports", fmt.Sprintf("%x", version))
	linkError := linkNewFile(markerPath, drawn)
	stored, err := os.ReadFile(markerPath)
	if err != nil || len(stored) != len(drawn) {
		return drawn, cmp.Or(linkError, err)
	}
	return stored, nil
}

// linkNewFile fails if path exists. A process that is killed meanwhile leaves either all of data at path, or no file.
func linkNewFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	temporaryPath := path + "." + rand.Text()
	if err := durable.WriteFile(temporaryPath, data, 0o600); err != nil {
		return err
	}
	return errors.Join(os.Link(temporaryPath, path), os.Remove(temporaryPath))
}
