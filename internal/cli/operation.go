package cli

import "github.com/spf13/cobra"

func newOperationCommands(*environment) []*cobra.Command {
	return nil
}
