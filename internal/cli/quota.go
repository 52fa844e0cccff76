package cli

import (
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/roster"
)

const (
	bytesPerGiB   = 1 << 30
	bytesPerGB    = 1e9
	secondsPerDay = 86_400

	// notableQuotaPercent is half of the use at which an organization refuses its own appends.
	notableQuotaPercent = 25
)

func newRaiseQuotaCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "raise-quota [MEMBER]",
		Short: "Let one member, or all, make each node store more",
		Args:  cobra.MaximumNArgs(1),
	}
	baseGiB := command.Flags().Uint32("base-gib", 0, "the `GiB` that a member may add at once")
	dailyGB := command.Flags().Uint32("gb-per-day", 0, "the `GB` that a member may add each day")
	command.MarkFlagsOneRequired("base-gib", "gb-per-day")
	bindProposal(env, command, func(members *roster.Roster, arguments []string) (roster.Change, error) {
		increase := &roster.QuotaIncrease{Quota: roster.Quota{
			BaseBytes:      uint64(*baseGiB) * bytesPerGiB,
			BytesPerSecond: uint64(math.Floor(float64(*dailyGB) * bytesPerGB / secondsPerDay)),
		}}
		current := members.GetCommonQuota()
		if len(arguments) > 0 {
			member, err := members.FindMember(arguments[0])
			if err != nil {
				return roster.Change{}, err
			}
			increase.Member, current = &member.ID, member.Quota
		}
		increase.Quota = increase.RaiseTo(current)
		if increase.Quota == current {
			return roster.Change{}, fmt.Errorf("the quota is already %s, and no amendment lowers it", formatQuota(current))
		}
		return roster.Change{RaiseQuota: increase}, nil
	})
	return command
}

func formatQuota(quota roster.Quota) string {
	return fmt.Sprintf("%.6g GiB plus %.5g GB a day",
		float64(quota.BaseBytes)/bytesPerGiB, float64(quota.BytesPerSecond)*secondsPerDay/bytesPerGB)
}

func computeQuotaPercent(quota *lacev1.QuotaStatus) uint64 {
	return uint64(100 * float64(quota.GetUsedBytes()) / float64(max(quota.GetBaseBytes(), 1)))
}
