package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
)

func formatSince(since *timestamppb.Timestamp) string {
	age := max(0, time.Since(since.AsTime())).Round(time.Second)
	return fmt.Sprintf("%s (%s ago)", since.AsTime().Format(time.RFC3339), age)
}

// formatLag returns the total lag behind members. It never shows a lower bound as if it were exact.
func formatLag(members ...*lacev1.MemberStatus) string {
	var lagBlocks uint64
	isKnown := true
	for _, member := range members {
		lagBlocks += member.GetLagBlocks()
		isKnown = isKnown && (member.GetLagKnown() || member.GetBarred())
	}
	return formatLagBlocks(lagBlocks, isKnown)
}

func formatLagBlocks(lagBlocks uint64, isExact bool) string {
	switch {
	case isExact:
		return strconv.FormatUint(lagBlocks, 10)
	case lagBlocks > 0:
		return fmt.Sprintf("at least %d", lagBlocks)
	}
	return "unknown"
}

func (c *clusterStatus) writeDownLinks(w io.Writer) {
	header := "\nNODE\tLINK TO\tDOWN SINCE\n"
	for _, node := range c.Nodes {
		for _, link := range node.getResponse().GetDownLinks() {
			fmt.Fprintf(w, "%s%d\t%s/%d\t%s\n",
				header, node.NodeIndex, link.GetMemberName(), link.GetNodeIndex(), formatSince(link.GetSince()))
			header = ""
		}
	}
}

// writeMembers has a row for each member and node, or without showsAll only for the members that
// are unreachable or near their quota.
func (c *clusterStatus) writeMembers(w io.Writer, showsAll bool) {
	header := "\nMEMBER\tNODE\tHEAD\tQUOTA\tLAG\tSTATE\n"
	for _, listed := range c.findFirstResponse().GetMembers() {
		for _, node := range c.Nodes {
			members := node.getResponse().GetMembers()
			index := slices.IndexFunc(members, func(m *lacev1.MemberStatus) bool { return m.GetId() == listed.GetId() })
			if index < 0 {
				continue
			}
			member := members[index]
			// With no peer at all, the node's own row says so once instead of 300 times.
			isNotable := member.GetUnreachableSince() != nil && node.getResponse().GetPeersLostAt() == nil
			usedPercent := computeQuotaPercent(member.GetQuota())
			if showsAll || isNotable || usedPercent >= notableQuotaPercent && !member.GetBarred() {
				fmt.Fprintf(w, "%s%s\t%d\t%d\t%d%%\t%s\n",
					header, member.GetName(), node.NodeIndex, member.GetHeadSequence(), usedPercent, describeMemberLag(member))
				header = ""
			}
		}
	}
}

// describeMemberLag returns the cells LAG and STATE.
func describeMemberLag(member *lacev1.MemberStatus) string {
	switch {
	case member.GetBarred():
		return "-\tconvicted or revoked"
	case member.GetQuota().GetExhausted():
		return formatLag(member) + "\tdeferred: its quota is exhausted"
	case member.GetUnreachableSince() != nil:
		return formatLag(member) + "\tunreachable since " + formatSince(member.GetUnreachableSince())
	}
	return formatLag(member) + "\treachable"
}
