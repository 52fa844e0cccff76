package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/verdict"
)

// Names of the nodes' counters, besides "cpu" and "run_queue".
const (
	ownFsyncSeconds   = `fsync_duration_seconds_sum{directory="own"}`
	ownFsyncCount     = `fsync_duration_seconds_count{directory="own"}`
	graphFsyncSeconds = `fsync_duration_seconds_sum{directory="graph"}`
	graphFsyncCount   = `fsync_duration_seconds_count{directory="graph"}`
)

// nodeSet computes means over some nodes and a period.
type nodeSet struct {
	samples  samples
	names    []string
	from, to time.Duration
}

func selectAllNodes(collected samples) nodeSet {
	names := slices.DeleteFunc(
		slices.Sorted(maps.Keys(collected)),
		func(name string) bool { return name == machineSource },
	)
	return nodeSet{collected, names, windowFrom, windowTo}
}

// getRate returns the increase per second and node of the sum of the counters.
func (n nodeSet) getRate(counters ...string) (rate float64) {
	for _, counter := range counters {
		rate += computeMean(n.names, func(name string) float64 { return n.samples.getRate(name, counter, n.from, n.to) })
	}
	return rate
}

func (n nodeSet) getMachineRate(counter string) float64 {
	return n.samples.getRate(machineSource, counter, n.from, n.to)
}

func (n nodeSet) getFsyncMilliseconds() float64 {
	return 1000 * n.getRate(ownFsyncSeconds, graphFsyncSeconds) / n.getRate(ownFsyncCount, graphFsyncCount)
}

func (n nodeSet) describeEvents() string {
	var parts []string
	for _, name := range []string{
		"failovers", "subscription_repairs", "leader_changes", "fetches", "stalls", "long_steps", "overload_errors",
	} {
		if count := n.getRate(name+"_total") * float64(len(n.names)) * (n.to - n.from).Seconds(); count >= 0.5 {
			parts = append(parts, fmt.Sprintf("%s %.0f", strings.ReplaceAll(name, "_", " "), count))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// printSeries prints a row for each step, and writes table.md into each step's directory. It also prints the table of
// the largest step on disk and at baseRate that kept the visibility limit, or else that of the first step with a table.
func printSeries(outputDirectory string) error {
	var record series
	if err := readJSON(filepath.Join(outputDirectory, "series.json"), &record); err != nil {
		return err
	}
	fmt.Println("| Step | Blocks/s offered; stored | Last node p50 / p99, ms | Acknowledgement p50 / p99, ms " +
		"| Cores: nodes; lacebench; all; stolen | Run queue per node, ms/s | Fsyncs/s; mean, ms | Most MiB | Events | Checks |")
	fmt.Println(strings.Repeat("|---", 10) + "|")
	var mainTable string
	var mainSize int
	var notes []string
	for _, s := range record.Steps {
		directory := filepath.Join(outputDirectory, s.Name)
		report := verdict.Report{Findings: &result.Findings{}}
		var collected samples
		err := errors.Join(readJSON(filepath.Join(directory, "report.json"), &report),
			readJSON(filepath.Join(directory, "samples.json"), &collected))
		if err != nil || s.Failure != "" {
			fmt.Printf("| %s | %d |||||||| %s |\n", s.Name, s.OrganizationCount*s.Rate,
				strings.ReplaceAll(cmp.Or(s.Failure, fmt.Sprint(err)), "\n", "; "))
			continue
		}
		printStepRow(s, &report, selectAllNodes(collected))
		table, err := buildTable(directory, record.Costs, collected)
		if err != nil {
			notes = append(notes, fmt.Sprintf("%s has no table: %v", s.Name, err))
			continue
		}
		table = fmt.Sprintf("Step %s\n\n%s", s.Name, table)
		if err := os.WriteFile(filepath.Join(directory, "table.md"), []byte(table), 0o600); err != nil {
			return err
		}
		if report.Limits[visibilityLimitIndex].Holds && report.Verdict != verdict.Invalid && len(report.Violations) == 0 &&
			!s.IsOnTmpfs && s.Rate == baseRate && s.OrganizationCount > mainSize {
			mainTable, mainSize = table, s.OrganizationCount
		}
		mainTable = cmp.Or(mainTable, table)
	}
	if mainSize == 0 {
		notes = append(notes, "No step on disk at the base rate kept the visibility limit.")
	}
	fmt.Printf("\n%s\n%s\n", mainTable, strings.Join(notes, "\n"))
	return nil
}

func printStepRow(s step, report *verdict.Report, nodes nodeSet) {
	checks := "Held"
	if len(report.Violations)+len(report.Invalid) > 0 {
		checks = fmt.Sprintf("%d violations, %d reasons to be invalid; first: %.90s",
			len(report.Violations), len(report.Invalid), slices.Concat(report.Violations, report.Invalid)[0])
	} else if !report.Limits[maxVisibilityLimitIndex].Holds || !report.Limits[duplicateLimitIndex].Holds {
		checks = fmt.Sprintf("Longest visibility %.0f ms, %.0f duplicates",
			report.Limits[maxVisibilityLimitIndex].Samples.Max, report.Limits[duplicateLimitIndex].Samples.Max)
	}
	visibility, ack := report.Limits[visibilityLimitIndex].Samples, report.Limits[ackLimitIndex].Samples
	nodeCount := float64(len(nodes.names))
	fmt.Printf(
		"| %s | %d; %.0f | %.0f / %.0f | %.1f / %.0f | %.1f; %.1f; %.1f; %.1f | %.0f | %.0f; %.1f | %.0f | %s | %s |\n",
		s.Name,
		s.OrganizationCount*s.Rate,
		nodes.getRate("committed_blocks_total"),
		visibility.P50,
		visibility.P99,
		ack.P50,
		ack.P99,
		nodes.getRate("cpu")*nodeCount,
		report.Figures["machine_tool_cpu_cores"].Max,
		nodes.getMachineRate("busy"),
		nodes.getMachineRate("steal"),
		1000*nodes.getRate("run_queue"),
		nodes.getRate(ownFsyncCount, graphFsyncCount)*nodeCount,
		nodes.getFsyncMilliseconds(),
		report.Figures["node_memory_mib"].Max,
		nodes.describeEvents(),
		checks,
	)
}
