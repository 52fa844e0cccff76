package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

func newAssignRegionsCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "assign-regions MEMBER=REGION...",
		Short: "Give members a third of their peers from their own region; an empty REGION removes one",
		Args:  cobra.MinimumNArgs(1),
	}
	bindProposal(env, command, func(members *roster.Roster, arguments []string) (roster.Change, error) {
		regions := map[block.MemberID]string{}
		for _, argument := range arguments {
			separator := strings.LastIndex(argument, "=")
			if separator < 0 {
				return roster.Change{}, fmt.Errorf("argument %q is not MEMBER=REGION", argument)
			}
			member, err := members.FindMember(strings.TrimSpace(argument[:separator]))
			if err != nil {
				return roster.Change{}, err
			}
			region := strings.ToLower(strings.TrimSpace(argument[separator+1:]))
			if previous, isListed := regions[member.ID]; isListed && previous != region {
				return roster.Change{}, fmt.Errorf("member %q has the regions %q and %q, expected one",
					member.Name, previous, region)
			}
			regions[member.ID] = region
		}
		return roster.Change{AssignRegions: &roster.RegionAssignment{Regions: regions}}, nil
	})
	return command
}

func describeRegions(w io.Writer, assignment *roster.RegionAssignment, formatMember func(block.MemberID) string) {
	fmt.Fprintf(w, "assign regions\tto %d members, with serial %d\n", len(assignment.Regions), assignment.Serial)
	for _, id := range assignment.ListMembers() {
		fmt.Fprintf(w, "region\t%s: %s\n", assignment.Regions[id], formatMember(id))
	}
}
