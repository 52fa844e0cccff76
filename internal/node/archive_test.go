package node

import (
	"os"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

func TestNodesOpenTheirOwnPartsOfAnArchiveAndReportItsAbsence(t *testing.T) {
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

	api, metricsURL := openClient(t, organization.Profile), organization.Nodes[0].MonitoringURL+"/metrics"
	expectReport := func(metric string, isNamed bool) {
		waitForAnswer(t, metricsURL, metric)
		status, err := api.Node(0).GetStatus(t.Context(), &lacev1.GetStatusRequest{})
		requireNoError(t, err)
		if problems := strings.Join(status.GetProblems(), "\n"); strings.Contains(problems, archive) != isNamed {
			t.Errorf("with %s, the problems are %q", metric, problems)
		}
	}
	requireNoError(t, os.Rename(archive, archive+"-unmounted"))
	expectReport("lace_archive_failed 1", true)
	requireNoError(t, os.Rename(archive+"-unmounted", archive))
	expectReport("lace_archive_failed 0", false)
}
