package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
)

// LocateArchive returns a node's subdirectory of graph.archive_directory, or "" without that setting. The directory
// must exist, so that a volume that is not mounted does not pass for a lost archive.
func LocateArchive(settings *config.Graph, self network.Peer) (string, error) {
	if settings.ArchiveDirectory == "" {
		return "", nil
	}
	if _, err := os.Stat(settings.ArchiveDirectory); err != nil {
		return "", fmt.Errorf("graph.archive_directory: %w", err)
	}
	return filepath.Join(settings.ArchiveDirectory, fmt.Sprintf("%s-%d", self.Member, self.NodeIndex)), nil
}
