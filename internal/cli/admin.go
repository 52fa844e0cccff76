package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

func newReloadCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "reload",
		Short: "Make every node read its certificates, signing keys and tokens again",
		Args:  cobra.NoArgs,
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
			_, errs := callNodes(command.Context(), api,
				func(ctx context.Context, node lacev1.LaceServiceClient) (*lacev1.ReloadResponse, error) {
					return node.Reload(ctx, &lacev1.ReloadRequest{})
				})
			if err := joinNodeErrors(errs); err != nil {
				return withHint(err, "the nodes that are not named here have reloaded")
			}
			return env.printResult(map[string]int{"node_count": len(errs)}, func(w io.Writer) {
				fmt.Fprintf(w, "reloaded %d nodes\n", len(errs))
			})
		}),
	}
}

// recoveryOverride is one wait that an operator may end.
type recoveryOverride struct {
	name    string
	scope   lacev1.RecoveryScope
	summary string
	risk    string
}

var recoveryOverrides = []recoveryOverride{
	{
		name:    "siblings",
		scope:   lacev1.RecoveryScope_RECOVERY_SCOPE_SIBLINGS,
		summary: "Make a node stop waiting for an unreachable sibling",
		risk: "If this node's disk was wiped, rolled back or corrupted, appends that only it and the unreachable sibling held " +
			"are lost, and their sequence numbers may be signed again, which convicts the organization of equivocation. " +
			"Even with an intact disk, its reads can deny blocks that its siblings have exposed, until one of them links.",
	},
	{
		name: "peers", scope: lacev1.RecoveryScope_RECOVERY_SCOPE_PEERS,
		summary: "Make the leader stop waiting for other organizations to confirm the own chain",
		risk: "If the nodes were wiped or restored from a backup, and another organization holds a later own block, " +
			"the next append forks the chain, which convicts the organization of equivocation.",
	},
}

func newOverrideCommand(env *environment) *cobra.Command {
	parent := newParentCommand("override", "End a recovery wait, at a stated risk")
	for _, override := range recoveryOverrides {
		parent.AddCommand(override.newCommand(env))
	}
	return parent
}

func (o recoveryOverride) newCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   o.name + " --node INDEX --accept-risk",
		Short: o.summary,
		Long:  o.summary + ".\n\n" + o.risk,
		Args:  cobra.NoArgs,
	}
	nodeIndex := command.Flags().Int("node", 0, "`index` of the waiting node")
	isRiskAccepted := command.Flags().Bool("accept-risk", false, "confirm that the risk does not apply or is acceptable")
	var excluded []string
	if o.scope == lacev1.RecoveryScope_RECOVERY_SCOPE_PEERS {
		command.Flags().StringArrayVar(&excluded, "exclude", nil,
			"stop waiting for this `member` only; repeat it for each. After a restore, nothing else ends the wait "+
				"for a member of which fewer than two nodes report")
	}
	requireFlags(command, "node")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		if err := checkNodeIndex(*nodeIndex, api.NodeCount()); err != nil {
			return err
		}
		if !*isRiskAccepted {
			return withHint(errors.New("nothing was changed. "+o.risk), "repeat the command with --accept-risk")
		}
		request := &lacev1.OverrideRecoveryRequest{Scope: o.scope, NodeIndex: new(uint32(*nodeIndex))}
		request.ExcludedMembers = excluded
		if _, err := api.Node(*nodeIndex).OverrideRecovery(command.Context(), request); err != nil {
			return err
		}
		return env.printResult(map[string]any{"node_index": *nodeIndex, "override": o.name}, func(w io.Writer) {
			fmt.Fprintf(w, "node %d has the override for %s; lace status shows what it still waits for\n", *nodeIndex, o.name)
		})
	})
	return command
}

func checkNodeIndex(nodeIndex, endpointCount int) error {
	if nodeIndex < 0 || nodeIndex >= endpointCount {
		return fmt.Errorf("--node is %d, but the profile has endpoints 0 to %d", nodeIndex, endpointCount-1)
	}
	return nil
}
