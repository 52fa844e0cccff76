package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestPacketConditionsAndSiblingDistancesAreApplied(t *testing.T) {
	if _, err := os.Stat("/dev/net/tun"); err != nil || os.Geteuid() != 0 {
		t.Skip("a network namespace with a TUN device needs root and /dev/net/tun")
	}
	t.Parallel()
	path := writeWorkload(t, 2, "", `"limits": [{"metric": "duplicate_count", "at_most": 0},
		{"metric": "visibility_ms", "statistic": "p50", "at_most": 9000},
		{"metric": "visibility_ms", "statistic": "p50", "at_most": 9000, "beyond_best_path": true}]`)
	text, _ := os.ReadFile(path)
	conditions := `[4, 60, 30], "packets": {"loss_percent": 3, "jitter_ms": 2}, "internal_packets": {"loss_percent": 3}}`
	replacer := strings.NewReplacer(`"internal_rtt_ms": 0}`, `"internal_rtt_ms": `+conditions, "[[10]]", "[[100]]")
	if err := os.WriteFile(path, []byte(replacer.Replace(string(text))), 0o600); err != nil {
		t.Fatal(err)
	}
	report := runForReport(t, 0, "run", path, "--data-directory", t.TempDir()) // A shorter round trip is invalid.
	var droppedCount, packetCount float64
	for _, note := range report.Notes {
		_, _ = fmt.Sscanf(note, "the links dropped %g of %g packets", &droppedCount, &packetCount)
	}
	if share := droppedCount / packetCount; packetCount < 1000 || share < 0.01 || share > 0.06 {
		t.Errorf("the links dropped %v of %v packets, expected 3%%", droppedCount, packetCount)
	}
	if longest := report.Figures["node_sibling_round_trip_ms"].Max; longest < 59 {
		t.Errorf("the longest round trip between siblings is %v ms, expected 60", longest)
	}
	whole, beyond := *report.Limits[1].Measured, *report.Limits[2].Measured
	if best := report.Figures["path_through_mesh_ms"].Max; best != 50 || beyond > whole-50+whole/25 {
		t.Errorf("the best path takes %v ms, and %v of %v are beyond it, expected 50 less", best, beyond, whole)
	}
}
