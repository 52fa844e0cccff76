package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/test/bench/appendbench"
	"github.com/salvora/blocklace/internal/test/bench/historybench"
	"github.com/salvora/blocklace/internal/test/bench/storebench"
)

// printResult prints result as one line of JSON, unless there is an error.
func printResult[Result any](result Result, err error) error {
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func newAppendCommand() *cobra.Command {
	var options appendbench.Options
	command := &cobra.Command{
		Use:   "append",
		Short: "Measure the appends of one running organization, such as a devnet's",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printResult(appendbench.Run(command.Context(), options))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ProfilePath, "profile", "", "client profile `file` of the organization")
	flags.IntVar(&options.Rate, "rate", 0, "appends per second, timed from their schedule; 0 runs a closed loop")
	flags.BoolVar(&options.IsPoisson, "poisson", false, "draw the gaps of --rate from an exponential distribution")
	flags.IntVar(&options.ClientCount, "clients", 256, "concurrent callers of the closed loop")
	flags.IntVar(&options.ConnectionCount, "connections", 1, "connections that the callers share")
	flags.IntVar(&options.PayloadBytes, "payload-bytes", 1024, "payload size")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time, after a warm-up")
	flags.IntVar(&options.VerifyInterval, "verify-every", 1, "read back 1 record in `N`")
	requireFlags(command, "profile")
	return command
}

func newStoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "store", Short: "Measure the block store and the pack pipeline without a network"}
	command.AddCommand(newStoreGenerateCommand(), newStoreMeasureCommand())
	return command
}

func newStoreGenerateCommand() *cobra.Command {
	var historyCount, backlogCount uint64
	var shape string
	command := &cobra.Command{
		Use:   "generate DIRECTORY",
		Short: "Write a sender's store with a history and a backlog, and a receiver's with only the history",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return printResult(storebench.Generate(command.Context(), arguments[0], historyCount, backlogCount, shape))
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&historyCount, "history", 7_000_000, "shared `blocks`, at 256 per signature and 35 bytes each")
	flags.Uint64Var(&backlogCount, "backlog", 13_000_000, "`blocks` that the receiver lacks")
	flags.StringVar(&shape, "shape", "dense", "of the backlog: dense, sparse or deep")
	return command
}

func newStoreMeasureCommand() *cobra.Command {
	var options storebench.MeasureOptions
	var profilePath string
	command := &cobra.Command{
		Use:   "measure DIRECTORY",
		Short: "Measure a catch-up, a restart and reads on generated stores; it can be repeated",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.VerifierCount < 1 || options.ReadCount < 1 {
				return fmt.Errorf("--verifiers is %d and --reads is %d, expected at least 1",
					options.VerifierCount, options.ReadCount)
			}
			return runWithProfile(profilePath, func() error {
				return printResult(storebench.Measure(command.Context(), arguments[0], options))
			})
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.IsCold, "cold", true, "evict the stores from the page cache before each step")
	flags.IntVar(&options.PackBytes, "pack-bytes", 4<<20, "target size of a pack")
	flags.IntVar(&options.VerifierCount, "verifiers", 3, "packs verified at once")
	flags.IntVar(&options.ReadCount, "reads", 2000, "reads of random old blocks")
	flags.StringVar(&profilePath, "profile", "", "write a CPU profile to this `file`")
	return command
}

// runWithProfile writes this process's CPU profile during run to path, unless that is empty.
func runWithProfile(path string, run func() error) error {
	if path == "" {
		return run()
	}
	profile, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(profile); err == nil {
		err = run()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, profile.Close())
}

func newHistoryCommand() *cobra.Command {
	var options historybench.Options
	command := &cobra.Command{
		Use:   "history",
		Short: "Measure a catch-up, a restart and reads of whole nodes beside a large history",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report := func(round historybench.RoundResult) error { return printResult(round, nil) }
			return historybench.Run(command.Context(), options, report)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Testbed.Directory, "data-directory", os.TempDir(),
		"`directory` below which the nodes' files go, 36 bytes per block")
	flags.StringVar(&options.Testbed.LacePath, "lace", "", laceFlagUsage)
	flags.Uint64Var(&options.BlockCount, "blocks", 20_000_000, "stored blocks, the backlog included")
	flags.Uint64Var(&options.BacklogCount, "backlog", 13_000_000, "blocks that the returning organization lacks")
	flags.IntVar(&options.CoreCount, "cores", 4, "cores of each of the six nodes, or 0 to share all")
	flags.IntVar(&options.RoundCount, "rounds", 3, "repetitions on the same history")
	flags.IntVar(&options.ReadCount, "reads", 5000, "reads of random old blocks in each round")
	return command
}
