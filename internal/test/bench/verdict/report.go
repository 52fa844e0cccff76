package verdict

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
)

// Values of Report.Verdict.
const (
	Passed = "passed"
	Failed = "failed"
	// Invalid means that the workload was not applied or measured as written.
	Invalid = "invalid"
)

// Report is the outcome of a run.
type Report struct {
	Workload       string          `json:"workload"`
	Verdict        string          `json:"verdict"`
	Settings       result.Settings `json:"settings"`
	MachineCount   int             `json:"machine_count"`
	SampleInterval uint64          `json:"sample_interval"`
	Limits         []LimitOutcome  `json:"limits"`
	*result.Findings
	Checks Checks `json:"checks"`
	// Elections holds the number of Raft terms that began during the run, by organization, where it is not 0.
	Elections map[int]int                  `json:"elections"`
	Figures   map[string]histogram.Summary `json:"figures"`
	Clocks    *Clocks                      `json:"clocks,omitempty"`
	Diagnosis Diagnosis                    `json:"diagnosis"`
	Stages    *Stages                      `json:"stages,omitempty"`
}

func (r *Report) setVerdict() {
	switch {
	case len(r.Invalid) > 0:
		r.Verdict = Invalid
	case len(r.Violations) > 0 || slices.ContainsFunc(r.Limits, func(limit LimitOutcome) bool { return !limit.Holds }):
		r.Verdict = Failed
	default:
		r.Verdict = Passed
	}
}

// WriteText writes the report as tables, with the limits and the verdict last.
func (r *Report) WriteText(output io.Writer, includesDiagnosis bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if includesDiagnosis {
		r.Diagnosis.writeText(table)
	}
	if r.Stages != nil {
		r.Stages.writeText(table)
	}
	r.writeFigures(table)
	r.writeChecks(table)
	fmt.Fprintln(table, "\nlimit\twindow (s)\tmeasured\tat most\tsamples\t")
	for _, limit := range r.Limits {
		measured, outcome := "no samples", "FAILS"
		if limit.Measured != nil {
			measured = limit.Measured.String()
		}
		if limit.Holds {
			outcome = "holds"
		}
		if limit.Remark != "" {
			outcome += " (" + limit.Remark + ")"
		}
		fmt.Fprintf(
			table,
			"%s %s %s\t%.4g-%.4g\t%s\t%v\t%d\t%s\n",
			limit.Metric,
			limit.Statistic,
			limit.Scope,
			limit.From,
			limit.To,
			measured,
			histogram.Value(limit.AtMost),
			limit.Samples.Count,
			outcome,
		)
	}
	fmt.Fprintln(table)
	writeMessages(table, "violation", r.Violations)
	writeMessages(table, "invalid", r.Invalid)
	fmt.Fprintf(table, "%s%s: %s\n", r.Workload, describeSettings(r.Settings), r.Verdict)
	return table.Flush()
}

func (r *Report) writeFigures(table io.Writer) {
	writeSummary := func(name string, summary histogram.Summary) {
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\t%d\n", name, summary.P50, summary.P99, summary.Max, summary.Count)
	}
	fmt.Fprintln(table, "whole run\tp50\tp99\tmax\tsamples")
	writeSummary("visibility_first_node_ms", r.Diagnosis.FirstNodeMS)
	writeSummary("visibility_median_node_ms", r.Diagnosis.MedianNodeMS)
	writeSummary("visibility_last_organization_ms", r.Diagnosis.LastOrganizationMS)
	writeSummary("visibility_99_percent_of_nodes_ms", r.Diagnosis.MostNodesMS)
	writeSummary("visibility_last_node_ms", r.Diagnosis.LastNodeMS)
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		writeSummary(name, r.Figures[name])
	}
	if r.Clocks != nil {
		writeSummary("machine_clock_offset_ms", r.Clocks.OffsetMS)
		writeSummary("machine_clock_error_ms", r.Clocks.ErrorMS)
	}
}

func (r *Report) writeChecks(table io.Writer) {
	checks := &r.Checks
	fmt.Fprintf(
		table,
		"\nappends: %d acknowledged, %d not; %d with a reference, %d whose reference was dropped; 1 block in %d timed\n",
		checks.Acknowledged,
		checks.Unacknowledged,
		checks.References,
		checks.DroppedReferences,
		r.SampleInterval,
	)
	fmt.Fprintf(table, "verified: %d receipts, %d contents, %d pointers, %d head hashes; final frontiers equal: %t\n",
		checks.VerifiedReceipts, checks.VerifiedContents, checks.CheckedPointers, checks.ComparedHeads, checks.HasConverged)
	writeElections(table, r.Elections)
	if checks.Simulated > 0 {
		fmt.Fprintf(table, "simulated: %d appends of members without processes\n", checks.Simulated)
	}
	if checks.SkippedOperations > 0 {
		fmt.Fprintf(table, "skipped: %d operations without a target\n", checks.SkippedOperations)
	}
	if checks.InspectedBytes > 0 {
		fmt.Fprintf(table, "privacy: searched %d decrypted bytes between organizations\n", checks.InspectedBytes)
	} else {
		fmt.Fprintln(table, "privacy: the traffic between organizations was not inspected")
	}
	writeMessages(table, "note", r.Notes)
}

func (d *Diagnosis) writeText(table io.Writer) {
	fmt.Fprintln(
		table,
		"from (s)\tmedian node p99\tlast organization p99\tlast node p50\tp99\tmax\tack p50\tp99\tmax\tsamples",
	)
	for _, window := range d.Windows {
		visibility, ack := window.VisibilityMS, window.AckMS
		fmt.Fprintf(table, "%v\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.1f\t%d\n",
			window.From, window.MedianNodeMS.P99, window.LastOrganizationMS.P99,
			visibility.P50, visibility.P99, visibility.Max, ack.P50, ack.P99, ack.Max, visibility.Count)
	}
	writeTallies := func(title string, tallies []Tally) {
		fmt.Fprintf(table, "\n%s (slowest 2%% of blocks, all blocks):", title)
		for _, tally := range tallies {
			fmt.Fprintf(table, " %s (%d, %d)", tally.Name, tally.SlowCount, tally.Count)
		}
	}
	writeTallies("last nodes", d.LastNodes)
	writeTallies("creators", d.SlowCreators)
	fmt.Fprintln(table, "\n\nat (s)\tms\tslowest blocks, operations and host stalls")
	for _, event := range slices.Concat(d.SlowBlocks, d.SlowOperations, d.HostStalls) {
		fmt.Fprintf(table, "%.2f\t%.0f\t%s\n", event.At, event.DurationMS, event.Description)
	}
	fmt.Fprintln(table)
}

// writeMessages writes the first messages of each kind, and names the subjects of the remaining ones.
func writeMessages(output io.Writer, label string, messages []string) {
	const maxMessagesPerKind = 10
	var kinds []string
	messagesByKind := map[string][]string{}
	for _, message := range messages {
		kind := result.ParseTopic(message).Kind
		if messagesByKind[kind] == nil {
			kinds = append(kinds, kind)
		}
		messagesByKind[kind] = append(messagesByKind[kind], message)
	}
	for _, kind := range kinds {
		var subjects []string
		for index, message := range messagesByKind[kind] {
			if index < maxMessagesPerKind {
				fmt.Fprintf(output, "%s: %s\n", label, message)
			} else {
				subjects = append(subjects, result.ParseTopic(message).Subject)
			}
		}
		if subjects != nil {
			slices.Sort(subjects)
			fmt.Fprintf(output, "%s: %d more of this kind: %s\n",
				label, len(subjects), strings.Join(slices.Compact(slices.Clone(subjects)), ", "))
		}
	}
}

// describeSettings names whatever makes the run differ from the plain workload.
func describeSettings(settings result.Settings) string {
	changes := slices.Concat(settings.NodeConfig, settings.GenesisSettings)
	if settings.Running != "" {
		changes = append(changes, "running "+settings.Running)
	}
	if settings.RateScale != 1 {
		changes = append(changes, fmt.Sprintf("rates x %v", settings.RateScale))
	}
	if settings.TimeScale != 1 {
		changes = append(changes, fmt.Sprintf("times x %v", settings.TimeScale))
	}
	if len(changes) == 0 {
		return ""
	}
	return " (" + strings.Join(changes, ", ") + ")"
}
