package node

import (
	"fmt"
	"path/filepath"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/backup"
	"github.com/salvora/blocklace/internal/node/config"
)

// LocateArchive returns a node's subdirectory of graph.archive_directory, or "" without that setting.
func LocateArchive(settings *config.Graph, self network.Peer) string {
	if settings.ArchiveDirectory == "" {
		return ""
	}
	return filepath.Join(settings.ArchiveDirectory, fmt.Sprintf("%s-%d", self.Member, self.NodeIndex))
}

// GetSecondDirectory returns where the node has older segments, and how much a restore keeps local.
func (s *Setup) GetSecondDirectory() backup.SecondDirectory {
	return backup.SecondDirectory{Path: LocateArchive(s.graph, s.Self), LocalBytes: int64(s.graph.LocalGiB) << 30}
}
