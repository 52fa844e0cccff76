package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// entryDirectories are the only directories that an archive may write to.
var entryDirectories = []string{datadir.Own, datadir.Graph, datadir.Membership, accessLogDirectory}

// Restore fills an empty data directory of node self from an archive of any
// node of the same organization. Nothing is installed unless the whole archive
// verifies. The access log is restored only to the node that wrote it. prepare
// can edit the unpacked files before they are installed. secondStaging has those for second, or is empty.
func Restore(
	r io.Reader,
	directory *datadir.Directory,
	second SecondDirectory,
	networkID block.Hash,
	self network.Peer,
	prepare func(staging, secondStaging string) error,
) (_ Manifest, err error) {
	archive, err := newArchiveReader(r)
	if err != nil {
		return Manifest{}, err
	}
	manifest := archive.manifest
	if manifest.Network != networkID || manifest.Member != self.Member {
		return manifest, fmt.Errorf("backup belongs to member %s of network %s, but the node to member %s of network %s",
			manifest.Member, manifest.Network, self.Member, networkID)
	}
	staging := filepath.Join(directory.Path, datadir.Staging)
	if err := directory.RequireEmpty(); err != nil {
		return manifest, err
	}
	files, mover := &extractor{directory: staging}, &segmentMover{SecondDirectory: second, localStaging: staging}
	defer func() { err = errors.Join(mover.explainError(err), os.RemoveAll(staging), os.RemoveAll(mover.staging)) }()
	err = archive.readFiles(func(name string, data io.Reader) error {
		if !fs.ValidPath(name) || !slices.Contains(entryDirectories, path.Dir(name)) {
			return fmt.Errorf("path is outside %v", entryDirectories)
		}
		if path.Dir(name) == accessLogDirectory && manifest.NodeIndex != self.NodeIndex {
			return nil
		}
		if err := files.extractEntry(name, data); err != nil {
			return err
		}
		return mover.recordEntry(name)
	})
	if err := errors.Join(err, files.current.close()); err != nil {
		return manifest, err
	}
	return manifest, install(staging, directory, func(staging string) error {
		if err := prepare(staging, mover.staging); err != nil {
			return err
		}
		return mover.install()
	})
}

// extractor writes the entries of an archive to files under directory.
type extractor struct {
	directory string
	// current is the file of the last entry. It has the name currentName and, so far, partCount parts.
	current     *sparseFile
	currentName string
	partCount   int
}

func (e *extractor) extractEntry(entryName string, data io.Reader) error {
	name, _, isPart := strings.Cut(entryName, partSeparator)
	if !isPart || path.Dir(entryName) != datadir.Own {
		err := e.createFile(entryName)
		if err == nil {
			_, err = io.Copy(e.current, data)
		}
		return err
	}
	if name != e.currentName || e.partCount == 0 {
		if err := e.createFile(name); err != nil {
			return err
		}
	}
	e.partCount++
	if expected := formatPartName(name, e.partCount); entryName != expected {
		return fmt.Errorf("expected entry %q", expected)
	}
	return e.current.appendPart(data)
}

func (e *extractor) createFile(name string) error {
	target := filepath.Join(e.directory, name)
	err := errors.Join(e.current.close(), os.MkdirAll(filepath.Dir(target), 0o700))
	e.current = nil
	if err != nil {
		return err
	}
	file, err := os.OpenFile(target, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err == nil {
		e.current, e.currentName, e.partCount = &sparseFile{file: file}, name, 0
	}
	return err
}

// install moves the staged directories into place. If it is interrupted, the
// node lacks whole directories, which it recovers from as from a wiped disk.
func install(staging string, directory *datadir.Directory, prepare func(staging string) error) error {
	// An archive has no entry for an empty directory, and a check takes a missing one for damage.
	for _, name := range []string{datadir.Graph, datadir.Membership} {
		if err := os.MkdirAll(filepath.Join(staging, name), 0o700); err != nil {
			return err
		}
	}
	if err := prepare(staging); err != nil {
		return err
	}
	if err := clusterid.Offer(vfs.Default, filepath.Join(staging, datadir.Own), rand.Uint64()); err != nil {
		return err
	}
	err := filepath.WalkDir(staging, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			return durable.SyncDirectory(vfs.Default, path)
		}
		return err
	})
	if err := errors.Join(err, directory.ClearMarks(), directory.MarkRestored()); err != nil {
		return err
	}
	return moveEntries(staging, directory.Path)
}

// moveEntries durably moves all that staging holds to target.
func moveEntries(staging, target string) error {
	entries, err := os.ReadDir(staging)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(staging, entry.Name()), filepath.Join(target, entry.Name())); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(vfs.Default, target)
}
