// Package seconddirectory lays a block store's files out as releases with graph.archive_directory did.
package seconddirectory

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// MoveSealedLogs moves the logs of a closed store's sealed segments to second, with copies of their indexes. It panics
// on an error.
func MoveSealedLogs(fileSystem vfs.FS, directory, second string) {
	testnetwork.Must(0, fileSystem.MkdirAll(second, 0o750))
	for _, name := range testnetwork.Must(fileSystem.List(directory)) {
		stem, isIndex := strings.CutSuffix(name, ".index")
		if _, err := fileSystem.Stat(filepath.Join(directory, stem+".log")); !isIndex || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		for _, copied := range []string{name, stem + ".log"} {
			data := testnetwork.Must(durable.ReadFile(fileSystem, filepath.Join(directory, copied)))
			testnetwork.Must(0, durable.ReplaceFile(fileSystem, filepath.Join(second, copied), data))
		}
		testnetwork.Must(0, fileSystem.Remove(filepath.Join(directory, stem+".log")))
	}
	for _, path := range []string{directory, filepath.Dir(second)} {
		testnetwork.Must(0, durable.SyncDirectory(fileSystem, path))
	}
}
