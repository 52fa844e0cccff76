package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/protocol"
)

func newFinalizeUpgradeCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Enable this release's storage formats, which ends the possibility of a downgrade",
		Long: `Enable this release's storage formats. All three nodes must run the release and be linked.
Afterwards the previous release opens neither their data directories nor new backups.
Other organizations are not affected.`,
		Args: cobra.NoArgs,
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
			response, err := api.FinalizeUpgrade(command.Context(), &lacev1.FinalizeUpgradeRequest{})
			if connect.CodeOf(err) == connect.CodeUnimplemented {
				return withHint(err, "a node still runs the previous release; lace status shows which")
			} else if err != nil {
				return err
			}
			version := response.GetFinalizedVersion()
			return env.printResult(map[string]uint32{"finalized_version": version}, func(w io.Writer) {
				fmt.Fprintf(w, "all three nodes have finalized protocol version %d\n", version)
			})
		}),
	}
}

// getProtocolVersion returns the version in a node's or a link's status. The release of protocol.V4 reports none.
func getProtocolVersion(status interface{ GetProtocolVersion() uint32 }) uint32 {
	return max(status.GetProtocolVersion(), uint32(protocol.V4))
}

// writeUpgrade says what remains of an upgrade, in the organization and at its peers.
func (c *clusterStatus) writeUpgrade(w io.Writer) {
	var highest, finalized uint32
	laggingPeers := map[string]bool{}
	for _, node := range c.Nodes {
		status := node.getResponse()
		highest, finalized = max(highest, status.GetProtocolVersion()), max(finalized, status.GetFinalizedVersion())
		for _, link := range status.GetLinks() {
			if link.GetMember() != status.GetMember() && link.GetProtocolVersion() < status.GetProtocolVersion() {
				laggingPeers[link.GetMemberName()] = true
			}
		}
	}
	if finalized < highest {
		fmt.Fprintf(w, "\nVersion %d is not finalized. Once all three nodes run it for good, run lace finalize-upgrade.\n",
			highest)
	}
	if len(laggingPeers) > 0 {
		names := strings.Join(slices.Sorted(maps.Keys(laggingPeers)), ", ")
		fmt.Fprintf(w, "\nPeers with a node below version %d: %s\n", highest, names)
	}
}
