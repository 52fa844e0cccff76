package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/cli/importer"
)

// importOrigin is the importer.Origin of a file. It keeps three marker files per import in the user's cache directory:
// the chain's head before the file's first attempt, and the file that owns the first block and the name. A lost marker only makes
// the user confirm the next run with --name.
type importOrigin struct {
	env  *environment
	api  lacev1.LaceServiceClient
	path string
	info fs.FileInfo

	// fileVersion identifies the unchanged file at its path.
	fileVersion string
	// initialHead precedes every block that the file has created. It is nil if the node has not named its head.
	initialHead *block.ID
	hasWarned   bool
}

func (o *importOrigin) RecordAttempt(ctx context.Context) error {
	path, err := filepath.Abs(o.path)
	if err != nil {
		return err
	}
	o.fileVersion = formatDigest(fmt.Sprintf("%q %d %d", path, o.info.Size(), o.info.ModTime().UnixNano()))
	response, err := o.api.BatchAppend(ctx, &lacev1.BatchAppendRequest{})
	if err != nil {
		return err
	}
	if head, err := block.ParseID(response.GetHeadId()); err == nil {
		if owner, err := readMarker(
			formatNameKey(head.Creator, filepath.Base(o.path)),
		); err == nil &&
			owner != o.fileVersion {
			return importer.ErrNameInUse
		}
		marker := o.createMarker(head.Creator.String()+" "+o.fileVersion, head.String())
		if initialHead, err := block.ParseID(marker); err == nil {
			o.initialHead = &initialHead
		}
	}
	return nil
}

// ClaimBlock gives the block to one file only, even if two with equal first records are imported at the same time.
func (o *importOrigin) ClaimBlock(firstID block.ID, isDuplicate bool) bool {
	if !isDuplicate || o.initialHead != nil && firstID.Sequence > o.initialHead.Sequence {
		return o.createMarker(firstID.String(), o.fileVersion) == o.fileVersion &&
			o.createMarker(formatNameKey(firstID.Creator, filepath.Base(o.path)), o.fileVersion) == o.fileVersion
	}
	owner, err := readMarker(firstID.String())
	return err == nil && owner == o.fileVersion
}

func formatNameKey(member block.MemberID, name string) string {
	return fmt.Sprintf("%s name %q", member, name)
}

// reserveImportName keeps a later file from taking a name that the user has chosen, unless a file owns it already.
func reserveImportName(member block.MemberID, name string) {
	if path, err := getMarkerPath(formatNameKey(member, name)); err == nil {
		_ = linkNewFile(path, nil) // Without the marker, that file is refused at its first used key.
	}
}

// createMarker stores value under key unless the key has one, and returns the value that then holds.
func (o *importOrigin) createMarker(key, value string) string {
	path, err := getMarkerPath(key)
	if err == nil {
		err = linkNewFile(path, []byte(value))
	}
	stored, readError := readMarker(key)
	if readError == nil {
		return stored
	}
	if !o.hasWarned {
		o.hasWarned = true
		o.env.printNote("resuming this import will need --name %q: %v", filepath.Base(o.path), cmp.Or(err, readError))
	}
	return value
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

func readMarker(key string) (string, error) {
	path, err := getMarkerPath(key)
	if err != nil {
		return "", err
	}
	value, err := os.ReadFile(path)
	return string(value), err
}

func getMarkerPath(key string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	return filepath.Join(cacheDirectory, "lace", "imports", formatDigest(key)), err
}

func formatDigest(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
