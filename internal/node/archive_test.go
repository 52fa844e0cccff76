package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
)

func TestNodesOpenTheirOwnPartsOfAnArchiveThatMustExist(t *testing.T) {
	organization, configs := createOrganization(t)
	archive := t.TempDir()
	for _, settings := range configs {
		settings.Graph.ArchiveDirectory = archive
		startNode(t, settings, nil)
	}
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	if entries, err := os.ReadDir(archive); err != nil || len(entries) != len(configs) {
		t.Errorf("the archive holds %v, error %v; expected one directory per node", entries, err)
	}
	unmounted := config.Graph{ArchiveDirectory: filepath.Join(archive, "unmounted")}
	if _, err := LocateArchive(&unmounted, network.Peer{}); err == nil {
		t.Error("a missing graph.archive_directory was accepted")
	}
}
