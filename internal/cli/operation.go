package cli

import (
	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/node/config"
)

func newOperationCommands(env *environment) []*cobra.Command {
	return []*cobra.Command{
		newDemoCommand(env),
		newNodeCommand(),
		newBootstrapCommand(env),
		newDevnetCommand(env),
		newGatewayCommand(env),
		newStatusCommand(env),
		newParentCommand("config", "Work with a node's configuration file", newConfigCheckCommand(env)),
		newParentCommand("token", "Manage a node's API tokens",
			newTokenCreateCommand(env), newTokenListCommand(env), newTokenRevokeCommand(env)),
		newAPICertificateCommand(env),
		newReloadCommand(env),
		newFinalizeUpgradeCommand(env),
		newOverrideCommand(env),
		newRecoverCommand(env),
		newBackupCommand(env),
		newRestoreCommand(env),
		newMarkRestoredCommand(env),
		newCheckCommand(env),
	}
}

// runWithConfig gives command the required flag --config and makes it call run with that file's settings.
func runWithConfig(command *cobra.Command, run func(settings *config.Config, arguments []string) error) *cobra.Command {
	path := command.Flags().String("config", "", "the node's configuration `file`")
	requireFlags(command, "config")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		settings, err := config.Load(*path)
		if err != nil {
			return err
		}
		return run(settings, arguments)
	}
	return command
}
