package main

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/test/bench/decisionbench"
)

func newDecisionsCommand() *cobra.Command {
	var options decisionbench.Options
	command := &cobra.Command{
		Use:   "decisions",
		Short: "Run decisions among three organizations with node faults, time them and check every state",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.LacePath == "" {
				executable, err := os.Executable()
				if err != nil {
					return err
				}
				options.LacePath = filepath.Join(filepath.Dir(executable), "lace")
			}
			return printResult(decisionbench.Run(command.Context(), options))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.LacePath, "lace", "", "`path` of the lace binary (default: beside lacebench)")
	flags.StringVar(&options.Directory, "data-directory", os.TempDir(), "`directory` below which the nodes' files go")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "how long decisions are proposed")
	flags.Float64Var(&options.BlockRate, "rate", 150, "blocks per second of each organization")
	flags.DurationVar(&options.FaultInterval, "fault-interval", 10*time.Second,
		"time between two faults, which kill or pause a node for half of it; 0 for none")
	flags.Uint64Var(&options.Seed, "seed", 1, "selects the schedule, the plans and the faulty nodes")
	return command
}
