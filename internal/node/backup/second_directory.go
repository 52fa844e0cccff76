package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// SecondDirectory is where a node keeps the logs of its older segments. The zero value is a node without one.
type SecondDirectory struct {
	// Path is blockstore.Options.ArchiveDirectory. The newest LocalBytes of sealed segments stay local.
	Path       string
	LocalBytes int64
}

// segmentMover divides the segments of a backup as they are unpacked, since one of an earlier release can exceed the
// local disk.
type segmentMover struct {
	SecondDirectory
	localStaging string
	// staging holds the moved files until the backup is verified. It is empty before the first.
	staging string
	// sealed has the local sealed segments, oldest first, whose logs have sealedBytes.
	sealed      []sealedSegment
	sealedBytes int64
	// keptCount counts the segments that stay local because Path has others of their numbers.
	keptCount int
	// duplicateCount counts the files that are staged as copies of those in Path.
	duplicateCount int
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
			return fmt.Errorf("move a segment to %s: %w", m.Path, err)
		}
		m.sealedBytes -= m.sealed[0].logBytes
	}
	return nil
}

// holdsOtherSegment reports whether moving a segment would change one in Path, which a running node may be using.
func (m *segmentMover) holdsOtherSegment(stem string) (bool, error) {
	target := filepath.Join(m.Path, filepath.Base(stem))
	existing, err := os.ReadFile(target + ".log")
	if errors.Is(err, fs.ErrNotExist) {
		_, err := os.Stat(target + ".pack")
		return err == nil, nil
	}
	unpacked, readErr := os.ReadFile(stem + ".log")
	return !bytes.Equal(existing, unpacked), errors.Join(err, readErr)
}

// explainError adds the remedy to a lack of space that the files in Path may have caused.
func (m *segmentMover) explainError(err error) error {
	if m.keptCount+m.duplicateCount == 0 || !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	if m.keptCount == 0 {
		return fmt.Errorf("%w; %s has no hard links, so it needs space for a second copy: if no node uses it, empty it",
			err, m.Path)
	}
	const format = "%w; %d segments stayed local because %s has others: if no node uses that directory, empty it"
	return fmt.Errorf(format, err, m.keptCount, m.Path)
}

func (m *segmentMover) moveSegment(stem string) error {
	if isOther, err := m.holdsOtherSegment(stem); isOther || err != nil {
		m.keptCount++
		return err
	}
	if m.staging == "" {
		// Its parent must exist, as for a node.
		if err := os.Mkdir(m.Path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		m.staging = filepath.Join(m.Path, datadir.Staging)
		if err := errors.Join(os.RemoveAll(m.staging), os.Mkdir(m.staging, 0o750)); err != nil {
			return err
		}
	}
	for _, source := range []string{stem + ".log", stem + ".index"} {
		if err := m.stageFile(source); err != nil {
			return err
		}
	}
	return os.Remove(stem + ".log")
}

// stageFile links a file that Path already has, so that an intact archive needs no free space. It copies any other,
// and so it does on a file system without hard links.
func (m *segmentMover) stageFile(source string) error {
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	existingPath, stagedPath := filepath.Join(
		m.Path,
		filepath.Base(source),
	), filepath.Join(
		m.staging,
		filepath.Base(source),
	)
	if existing, err := os.ReadFile(existingPath); err == nil && bytes.Equal(existing, data) {
		if os.Link(existingPath, stagedPath) == nil {
			return nil
		}
		m.duplicateCount++
	}
	return durable.ReplaceFile(vfs.Default, stagedPath, data)
}

// install adds the moved segments to Path. A node ignores them until its local files are installed.
func (m *segmentMover) install() error {
	if m.staging == "" {
		return nil
	}
	if err := moveEntries(m.staging, m.Path); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(m.Path))
}
