package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

const survivorRisk = "The surviving node can lack the last acknowledged records, or all since it was stopped or cut off. " +
	"With mesh.sites, it lacks none unless its site was away. The blocks of missing records return as lost " +
	"if a peer holds them. Otherwise their sequences are signed again, so that their receipts " +
	"can convict the organization, and their erasures must be repeated. The lost disks can never return as members"

type recoverReport struct {
	NodeIndex    int    `json:"node_index"`
	KeptSequence uint64 `json:"kept_sequence"`
	IsComplete   bool   `json:"complete"`
}

func newRecoverCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --accept-risk",
		Short: "Continue from the only surviving node, after the other two have lost their data",
		Long: "Continue from the only surviving node, after the other two have lost their data. " +
			"Start those with empty data directories first.\n\n" + survivorRisk + ".",
		Args: cobra.NoArgs,
	}
	isRiskAccepted := command.Flags().Bool("accept-risk", false, "confirm that neither lost disk can be brought back")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		if !*isRiskAccepted {
			return withHint(errors.New("nothing was changed. "+survivorRisk), "repeat the command with --accept-risk")
		}
		// Only the survivor accepts the call, or each node whose restored log contradicts the published chain.
		responses, errs := callNodes(command.Context(), api,
			func(ctx context.Context, node lacev1.LaceServiceClient) (*lacev1.OverrideRecoveryResponse, error) {
				return node.OverrideRecovery(ctx, &lacev1.OverrideRecoveryRequest{
					Scope: lacev1.RecoveryScope_RECOVERY_SCOPE_SURVIVOR,
				})
			})
		nodeIndex := slices.IndexFunc(responses, func(each *lacev1.OverrideRecoveryResponse) bool { return each != nil })
		if nodeIndex < 0 {
			return withHint(joinNodeErrors(errs), "lace status shows what the nodes wait for")
		}
		report := recoverReport{nodeIndex, responses[nodeIndex].GetKeptSequence(), responses[nodeIndex].GetComplete()}
		return env.printResult(report, report.print)
	})
	return command
}

func (r recoverReport) print(w io.Writer) {
	fmt.Fprintf(w, "the organization continues from node %d once every peer has reported\n", r.NodeIndex)
	if r.IsComplete {
		fmt.Fprintln(w, "that node took part in every commit, so no acknowledged record is lost")
	} else {
		fmt.Fprintf(w, "acknowledged records after sequence %d may be lost; read each later receipt's content, "+
			"and append again what is missing\n", r.KeptSequence)
	}
}
