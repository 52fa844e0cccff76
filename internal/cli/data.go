package cli

import "github.com/spf13/cobra"

func newDataCommands(*environment) []*cobra.Command {
	return nil
}
