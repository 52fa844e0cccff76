package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// importOrigin is the importer.Origin of a file. It keeps an empty marker file per import in the user's cache
// directory. A lost marker only makes the user confirm the next run with --name.
type importOrigin struct {
	env  *environment
	path string
	info fs.FileInfo
}

func (o importOrigin) getMarkerPath(firstID string) (string, error) {
	cacheDirectory, cacheError := os.UserCacheDir()
	path, err := filepath.Abs(o.path)
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %q %d %d", firstID, path, o.info.Size(), o.info.ModTime().UnixNano()))
	return filepath.Join(cacheDirectory, "lace", "imports", fmt.Sprintf("%x", digest)), errors.Join(cacheError, err)
}

func (o importOrigin) RecordBlock(firstID string) {
	path, err := o.getMarkerPath(firstID)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err == nil {
		err = os.WriteFile(path, nil, 0o600)
	}
	if err != nil {
		o.env.printNote("resuming this import will need --name %q: %v", filepath.Base(o.path), err)
	}
}

func (o importOrigin) HasBlock(firstID string) bool {
	path, err := o.getMarkerPath(firstID)
	if err == nil {
		_, err = os.Stat(path)
	}
	return err == nil
}
