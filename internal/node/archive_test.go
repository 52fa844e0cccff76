package node

import (
	"os"
	"testing"
)

func TestNodesOpenTheirOwnPartsOfAnArchive(t *testing.T) {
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
}
