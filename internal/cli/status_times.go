package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/latency"
)

// minShownWait omits the operations that are simply in progress.
const minShownWait = 100 * time.Millisecond

// mainStages are listed without --times, as are the slow ones.
var mainStages = []string{"append", "own_sync", "block_second_holder"}

// reportsSilentSibling is false for a node that is cut off itself, since both others may then be about to answer.
func reportsSilentSibling(status *lacev1.GetStatusResponse) bool {
	self := fmt.Sprintf("%s/%d", status.GetMemberName(), status.GetNodeIndex())
	return slices.ContainsFunc(status.GetSlowdowns(), func(slowdown *lacev1.Slowdown) bool {
		return slowdown.GetCause() == lacev1.CauseSilentNode && slowdown.GetSubject() != self
	})
}

// writeSlowdowns prints once what several nodes report.
func (c *clusterStatus) writeSlowdowns(w io.Writer) {
	separator, isWritten := "\n", map[[2]string]bool{}
	for _, node := range c.Nodes {
		for _, slowdown := range node.getResponse().GetSlowdowns() {
			if key := [2]string{slowdown.GetCause(), slowdown.GetSubject()}; !isWritten[key] {
				fmt.Fprintf(w, "%sSLOW: %s\n", separator, slowdown.GetDescription())
				separator, isWritten[key] = "", true
			}
		}
	}
}

// writeTimes has a row for each stage or call that a node has timed recently.
func (c *clusterStatus) writeTimes(w io.Writer, showsAll bool) {
	var names []string
	cells := map[string][]string{}
	for _, getTimings := range []func(*lacev1.GetStatusResponse) []*lacev1.Timing{
		(*lacev1.GetStatusResponse).GetStages, (*lacev1.GetStatusResponse).GetCalls,
	} {
		for index, node := range c.Nodes {
			for _, timing := range getTimings(node.getResponse()) {
				name := timing.GetName()
				if cells[name] == nil {
					names, cells[name] = append(names, name), make([]string, len(c.Nodes))
				}
				cells[name][index] = formatTiming(timing)
			}
		}
	}
	header := "\nMEDIAN / 99% IN 10 S\tNODE 0\tNODE 1\tNODE 2\n"
	for _, name := range names {
		isShown := showsAll || slices.Contains(mainStages, name) || c.isSlowStage(name)
		if row := cells[name]; isShown && cmp.Or(row...) != "" {
			fmt.Fprintf(w, "%s%s\t%s\t%s\t%s\n", header, name, cmp.Or(row[0], "-"), cmp.Or(row[1], "-"), cmp.Or(row[2], "-"))
			header = ""
		}
	}
}

func (c *clusterStatus) isSlowStage(name string) bool {
	return slices.ContainsFunc(c.Nodes, func(node nodeStatus) bool {
		return slices.ContainsFunc(node.getResponse().GetStages(), func(timing *lacev1.Timing) bool {
			return timing.GetName() == name && timing.GetSlow()
		})
	})
}

// formatTiming returns "" for an idle stage.
func formatTiming(timing *lacev1.Timing) (cell string) {
	if timing.GetCount() > 0 {
		cell = latency.Format(timing.GetMedian().AsDuration()) + " / " + latency.Format(timing.GetP99().AsDuration())
	}
	if wait := timing.GetLongestWait().AsDuration(); wait >= minShownWait {
		cell = cmp.Or(cell, "-") + ", waiting " + latency.Format(wait)
	}
	return cell
}

// formatRoundTrip falls back to the lowest recent round trip for a node of the previous release.
func formatRoundTrip(link *lacev1.LinkStatus) string {
	cell := latency.Format(cmp.Or(link.GetCurrentRoundTrip(), link.GetRoundTrip()).AsDuration())
	if link.GetSlow() {
		cell += ", usually " + latency.Format(link.GetUsualRoundTrip().AsDuration())
	}
	return cell
}
