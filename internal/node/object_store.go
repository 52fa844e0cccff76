package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/base/pemfile"
	"github.com/salvora/blocklace/internal/base/textfile"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// minWindowSegmentCount segments fit the local window, since the newest five cannot be deleted.
const minWindowSegmentCount = 16

// getSegmentBytes shrinks the segments for a small window.
func getSegmentBytes(settings *config.Archive) int64 {
	return min(blockstore.DefaultSegmentBytes, settings.GetLocalBytes()/minWindowSegmentCount)
}

// OpenArchive returns the organization's archive, or nil without that setting. It makes no request, and all later ones
// end with ctx.
func (s *Setup) OpenArchive(ctx context.Context) (*archive.Archive, error) {
	if !s.archive.IsSet() {
		return nil, nil
	}
	store, err := s.openStore(ctx, s.archive.URL, false)
	if err != nil {
		return nil, err
	}
	return archive.New(ctx, archive.Options{
		Store: store, Directory: archive.GetDirectory(s.Roster.NetworkID(), s.Self.Member),
		Owner: s.Self.Member, CacheBytes: archive.DefaultCacheBytes, IsConcurrent: true,
	}), nil
}

// ProbeArchive writes, reads, lists and deletes a small object, if the node has an archive.
func (s *Setup) ProbeArchive(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, err := s.OpenArchive(ctx)
	if opened == nil {
		return err
	}
	if s.archive.URL != "" {
		_, err = readCredentials(s.archive)
	}
	if err == nil {
		err = opened.NewReader(archive.Checkpoint{}).Probe()
	}
	if err == nil {
		err = s.probeBackup(ctx)
	}
	if err != nil {
		return fmt.Errorf("archive: %w", err)
	}
	return nil
}

// openStore opens the bucket at url or, if that is empty, the archive's directory.
func (s *Setup) openStore(ctx context.Context, url string, refusesVersions bool) (objectstore.Store, error) {
	if url == "" {
		return objectstore.WithTimeouts(objectstore.Directory{
			FS: vfs.Default, Root: s.archive.Directory, Subdirectory: archive.GetDirectory(s.Roster.NetworkID(), s.Self.Member),
			UsageMarker: blockstore.GetFloorPath(filepath.Join(s.dataDirectory, datadir.Graph)),
		}), nil
	}
	bucket, err := openBucket(s.archive, url, refusesVersions)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, bucket.Close)
	return objectstore.WithTimeouts(bucket), nil
}

func openBucket(settings *config.Archive, url string, refusesVersions bool) (_ *objectstore.S3, err error) {
	options := objectstore.S3Options{
		Region:          settings.Region,
		RefusesVersions: refusesVersions,
		GetCredentials:  func() (objectstore.Credentials, error) { return readCredentials(settings) },
	}
	if options.Location, err = objectstore.ParseLocation(url); err != nil {
		return nil, fmt.Errorf("archive.url: %w", err)
	}
	if settings.Authorities != "" {
		if options.Authorities, err = textfile.ParseFile(settings.Authorities, pemfile.ParsePool); err != nil {
			return nil, fmt.Errorf("archive.authorities: %w", err)
		}
	}
	return objectstore.NewS3(options), nil
}

func readCredentials(settings *config.Archive) (keys objectstore.Credentials, err error) {
	if settings.AccessKeyFile == "" {
		keys = objectstore.Credentials{
			AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
			SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		}
		if keys.AccessKey == "" || keys.SecretKey == "" {
			err = errors.New("set archive.access_key_file and archive.secret_key_file, " +
				"or the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
		}
		return keys, err
	}
	if keys.AccessKey, err = textfile.ParseFile(settings.AccessKeyFile, parseKey); err == nil {
		keys.SecretKey, err = textfile.ParseFile(settings.SecretKeyFile, parseKey)
	}
	return keys, err
}

func parseKey(text []byte) (string, error) {
	words := strings.Fields(string(text))
	if len(words) != 1 {
		return "", fmt.Errorf("the file has %d words, expected only the key", len(words))
	}
	return words[0], nil
}
