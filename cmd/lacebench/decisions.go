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
			if err := setDefaultLacePath(&options.LacePath); err != nil {
				return err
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

func setDefaultLacePath(path *string) error {
	if *path != "" {
		return nil
	}
	executable, err := os.Executable()
	*path = filepath.Join(filepath.Dir(executable), "lace")
	return err
}

func newDecisionScaleCommand() *cobra.Command {
	var options decisionbench.ScaleOptions
	command := &cobra.Command{
		Use:   "decision-scale DIRECTORY",
		Short: "Fill the network in DIRECTORY with decisions, and time restart, lists and watches of a node on one core",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := setDefaultLacePath(&options.LacePath); err != nil {
				return err
			}
			options.Directory = arguments[0]
			return printResult(decisionbench.MeasureScale(command.Context(), options))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.LacePath, "lace", "", "`path` of the lace binary (default: beside lacebench)")
	flags.IntVar(&options.OpenCount, "open", 10_000, "least number of pending decisions")
	flags.IntVar(&options.ClosedCount, "closed", 90_000, "least number of committed decisions")
	flags.IntVar(&options.Core, "core", 0, "`index` of the measured node's core")
	flags.Float64Var(&options.ChangeRate, "rate", 1500, "changes per second while the watch lag is measured")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "how long that rate is sustained")
	return command
}
