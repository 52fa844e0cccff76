package endtoend

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/internal/node/datadir"
)

func (o *organization) stopAll() {
	for _, process := range o.processes {
		process.Stop()
	}
}

func TestContentOfAnInterruptedRestoreIsReportedAndRemoved(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.stopAll()
	node := o.Nodes[0]
	staging := filepath.Join(node.DataDirectory, datadir.Staging)
	requireNoError(t, os.CopyFS(staging, os.DirFS(filepath.Join(node.DataDirectory, datadir.Own))))
	requireLaceFails(t, "1 problems", "check", "--config", node.Config)
	startAll(o)
	if _, err := os.Stat(staging); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a ready node keeps %s; error: %v", staging, err)
	}
}
