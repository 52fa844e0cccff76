package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

// minShownDecisionLag is the lag from which a node answers lists of decisions with "unavailable".
const minShownDecisionLag = 2 * time.Second

func (s nodeStatus) describeState() string {
	status := s.getResponse()
	if status == nil {
		return "no answer: " + s.Error
	}
	var parts []string
	if status.GetReady() {
		parts = append(parts, "ready")
	}
	if alarm := status.GetCluster().GetAlarm(); alarm != "" {
		parts = append(parts, "ALARM: "+alarm)
	}
	if reason := status.GetBarredReason(); reason != "" {
		parts = append(parts, "BARRED: "+reason)
	}
	if status.GetCluster().GetPaired() {
		parts = append(parts, "paired with one sibling")
	}
	if age := status.GetBackupAge(); age != nil && status.GetCluster().GetRole() == "leader" {
		parts = append(parts, "backup "+age.AsDuration().Round(time.Second).String()+" old")
	}
	if delay := status.GetStampDelay(); delay != nil {
		parts = append(parts, "notary, stamps "+delay.AsDuration().Truncate(time.Second).String()+" late")
	}
	for _, problem := range status.GetProblems() {
		parts = append(parts, "PROBLEM: "+problem)
	}
	if lostAt := status.GetPeersLostAt(); lostAt != nil {
		parts = append(parts, "NO PEERS since "+formatSince(lostAt))
	}
	if reason := status.GetStallReason(); reason != "" {
		parts = append(parts, "STALLED "+reason)
	}
	if reason := status.GetStaleReason(); reason != "" && len(status.GetWaitingFor()) == 0 {
		parts = append(parts, reason)
	}
	for _, reason := range status.GetWaitingFor() {
		parts = append(parts, "waiting for "+reason)
	}
	if lag := status.GetDecisionLag().AsDuration(); lag > minShownDecisionLag && status.GetReady() {
		parts = append(parts, "decisions lag by "+lag.Round(time.Second).String())
	}
	if status.GetCatchUp().GetActive() {
		parts = append(parts, describeCatchUp(status))
	}
	if catchUp := status.GetCatchUp(); catchUp != nil && catchUp.TailedNodeIndex != nil {
		parts = append(parts, fmt.Sprintf("short of CPU time, tailing node %d", catchUp.GetTailedNodeIndex()))
	}
	if isPublishingKey(status.GetCluster()) {
		parts = append(parts, "publishing a new signing key")
	}
	parts = append(parts, describeRetiredKeys(status)...)
	if count := status.GetDamagedRangeCount() + status.GetCluster().GetPendingRepairs(); count > 0 {
		parts = append(parts, fmt.Sprintf("repairing %d corrupted regions", count))
	}
	return strings.Join(parts, "; ")
}

func describeRetiredKeys(status *lacev1.GetStatusResponse) (parts []string) {
	for _, retired := range status.GetRetiredKeys() {
		format := "keep retired key %.16s until all three nodes and a peer store the rotation"
		if retired.GetRemovable() {
			format = "REMOVE retired key %.16s"
		}
		parts = append(parts, fmt.Sprintf(format, retired.GetKey()))
	}
	return parts
}

func (c *clusterStatus) writeVoidAmendments(w io.Writer) {
	header := "\nAMENDMENTS WITHOUT EFFECT\n"
	for _, hash := range c.findFirstResponse().GetVoidAmendments() {
		fmt.Fprintf(w, "%s%s\n", header, hash)
		header = ""
	}
}

func describeCatchUp(status *lacev1.GetStatusResponse) string {
	held, remaining := float64(status.GetBlockCount()), float64(status.GetCatchUp().GetRemainingBlocks())
	description := fmt.Sprintf("catching up: %d%% held, %.0f blocks left", int(100*held/max(held+remaining, 1)), remaining)
	if rate := status.GetCatchUp().GetBlocksPerSecond(); rate >= 1 {
		description += fmt.Sprintf(", about %s at %.0f blocks/s", time.Duration(remaining/rate+1)*time.Second, rate)
	}
	return description
}

func (c *clusterStatus) writeNodes(w io.Writer) {
	first := c.findFirstResponse()
	fmt.Fprintf(w, "%s (%s) in network %.16s: %d members, %d convicted\n\n",
		first.GetMemberName(), first.GetMember(), first.GetNetworkId(), first.GetMemberCount(), first.GetEvidenceCount())
	fmt.Fprintln(w, "NODE\tROLE\tVERSION\tOWN BLOCKS\tALL BLOCKS\tLINKS\tLAG\tSTATE")
	for _, node := range c.Nodes {
		status := node.getResponse()
		if status == nil {
			fmt.Fprintf(w, "%d\t-\t-\t-\t-\t-\t-\t%s\n", node.NodeIndex, node.describeState())
			continue
		}
		fmt.Fprintf(
			w,
			"%d\t%s\t%d\t%d\t%d\t%d of %d\t%s\t%s\n",
			node.NodeIndex,
			status.GetCluster().GetRole(),
			getProtocolVersion(status),
			status.GetCluster().GetCommittedSequence(),
			status.GetBlockCount(),
			len(status.GetLinks()),
			len(status.GetLinks())+len(status.GetDownLinks()),
			formatLag(status.GetMembers()...),
			node.describeState(),
		)
	}
}

func (c *clusterStatus) writeLinks(w io.Writer) {
	fmt.Fprintln(w, "\nNODE\tNEIGHBOR\tKIND\tVERSION\tROUND TRIP\tLAG\tSUBSCRIPTIONS")
	for _, node := range c.Nodes {
		for _, link := range node.getResponse().GetLinks() {
			isExact := node.getResponse().GetStaleReason() == "" && node.getResponse().GetStallReason() == ""
			kind, lag := "primary", formatLagBlocks(link.GetLagBlocks(), isExact)
			if link.GetMember() == node.getResponse().GetMember() {
				kind = "sibling"
			} else if link.GetStandby() {
				kind = "standby"
			}
			fmt.Fprintf(w, "%d\t%s/%d\t%s\t%d\t%s\t%s\t%d\n",
				node.NodeIndex, link.GetMemberName(), link.GetNodeIndex(), kind, getProtocolVersion(link),
				formatRoundTrip(link), lag, link.GetSubscriptionCount())
		}
	}
}
