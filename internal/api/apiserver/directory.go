package apiserver

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/api/matching"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

const decisionDirectoryName = "decisions"

func locateAccessLog(fileSystem vfs.FS, directory string, logger *slog.Logger) accesslog.Options {
	return accesslog.Options{
		FS: fileSystem, Logger: logger,
		Directory: filepath.Join(directory, "access"), IndexDirectory: filepath.Join(directory, "access-index"),
	}
}

// CheckDirectory verifies Options.Directory of a stopped node, and writes nothing.
func CheckDirectory(directory string) (problems []string, _ error) {
	problems, err := accesslog.Check(locateAccessLog(vfs.Default, directory, nil))
	if err != nil {
		return nil, fmt.Errorf("check the access log: %w", err)
	}
	references := filepath.Join(directory, refindex.ReferenceDirectoryName)
	if err := refindex.Check(vfs.Default, references); err != nil {
		problems = append(problems, references+": "+err.Error())
	}
	states := filepath.Join(directory, decisionDirectoryName)
	if err := decisions.CheckDatabase(vfs.Default, states); err != nil {
		problems = append(problems, states+": "+err.Error())
	}
	snapshot := filepath.Join(directory, inboxDirectoryName)
	if err := matching.CheckSnapshot(vfs.Default, snapshot); err != nil {
		problems = append(problems, snapshot+": "+err.Error())
	}
	return problems, nil
}
