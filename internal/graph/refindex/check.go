package refindex

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// Check verifies the checksums of an index that is not open, and writes nothing. An index that is missing, or from
// another release, passes. So do damaged summaries, which a power loss can leave and the node rebuilds.
func Check(fileSystem vfs.FS, path string) (err error) {
	t := &table{directory: directory{fs: fileSystem, path: path}, mainSources: map[block.MemberID]block.ID{}}
	data, err := durable.ReadFile(fileSystem, t.directory.getPath(checkpointName))
	if errors.Is(err, fs.ErrNotExist) || err == nil && hasValidChecksum(data, 0) && !isKnownVersion(data[0]) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.close()) }()
	if err := t.loadCheckpoint(data); err != nil {
		return err
	}
	for _, file := range t.files {
		for reader := file.newReader(); ; {
			if next, err := reader.readNext(); err != nil {
				return fmt.Errorf("%s: %w", file.getName(), err)
			} else if next == nil {
				break
			}
		}
	}
	return nil
}
