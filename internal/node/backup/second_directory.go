package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// SecondDirectory is where a node keeps the logs of its older segments. The zero value is a node without one.
type SecondDirectory struct {
	// Path and LocalBytes are blockstore.Options.ArchiveDirectory and blockstore.Options.LocalBytes.
	Path       string
	LocalBytes int64
}

// segmentMover divides the segments of a backup, as they are unpacked, as the running node would.
type segmentMover struct {
	SecondDirectory
	localStaging string
	// staging holds the moved files until the backup is verified. It is empty before the first.
	staging string
	// sealed has the local sealed segments, oldest first, whose logs have sealedBytes.
	sealed      []sealedSegment
	sealedBytes int64
}

type sealedSegment struct {
	// stem is the path of the segment's files without their suffix.
	stem     string
	logBytes int64
}

// recordEntry follows the extraction of an entry. A sealed segment's last entry is its index.
func (m *segmentMover) recordEntry(name string) error {
	stem, isIndex := strings.CutSuffix(filepath.Join(m.localStaging, name), ".index")
	if m.Path == "" || !isIndex || path.Dir(name) != datadir.Graph {
		return nil
	}
	if info, err := os.Stat(stem + ".log"); err == nil {
		m.sealed, m.sealedBytes = append(m.sealed, sealedSegment{stem, info.Size()}), m.sealedBytes+info.Size()
	}
	for ; len(m.sealed) > 0 && m.sealedBytes > m.LocalBytes; m.sealed = m.sealed[1:] {
		if err := m.moveSegment(m.sealed[0].stem); err != nil {
			const format = "move a segment to %s, which must be mounted, and whose files you may delete for space: %w"
			return fmt.Errorf(format, m.Path, err)
		}
		m.sealedBytes -= m.sealed[0].logBytes
	}
	return nil
}

func (m *segmentMover) moveSegment(stem string) error {
	if m.staging == "" {
		// Nothing may be written below the mount point of an absent volume.
		if err := os.Mkdir(m.Path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		m.staging = filepath.Join(m.Path, datadir.Staging)
		if err := errors.Join(os.RemoveAll(m.staging), os.Mkdir(m.staging, 0o750)); err != nil {
			return err
		}
	}
	for _, source := range []string{stem + ".log", stem + ".index"} {
		data, err := os.ReadFile(source)
		if err == nil {
			err = durable.ReplaceFile(vfs.Default, filepath.Join(m.staging, filepath.Base(source)), data)
		}
		if err != nil {
			return err
		}
	}
	return os.Remove(stem + ".log")
}

// install replaces the segments of the same numbers. A node ignores all of them until its local files are installed.
func (m *segmentMover) install() error {
	if m.staging == "" {
		return nil
	}
	if err := moveEntries(m.staging, m.Path); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(m.Path))
}
