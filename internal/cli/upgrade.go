package cli

import (
	"fmt"
	"io"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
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
