package node

import (
	"fmt"
	"path/filepath"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
)

// LocateArchive returns a node's subdirectory of graph.archive_directory, or "" without that setting.
func LocateArchive(settings *config.Graph, self network.Peer) string {
	if settings.ArchiveDirectory == "" {
		return ""
	}
	return filepath.Join(settings.ArchiveDirectory, fmt.Sprintf("%s-%d", self.Member, self.NodeIndex))
}
