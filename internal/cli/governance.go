package cli

import "github.com/spf13/cobra"

func newGovernanceCommands(*environment) []*cobra.Command {
	return nil
}
