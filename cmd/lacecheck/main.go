// Command lacecheck is the independent check of the promises in docs/promises.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/test/checker"
	"github.com/salvora/blocklace/internal/test/checker/faults"
	"github.com/salvora/blocklace/internal/test/checker/promises"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "lacecheck", Short: "Check a lace network against its promises", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newObserveCommand(), &cobra.Command{
		Use: "verify TRACE", Short: "Check a recorded trace", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return verifyTrace(command.OutOrStdout(), arguments[0])
		},
	}, &cobra.Command{
		Use:   "build FILE",
		Short: "Build ./cmd/lace with a clock that the fault wrong-clock can set",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return faults.BuildWithClock(command.Context(), "./cmd/lace", arguments[0])
		},
	})
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func addOptionFlags(command *cobra.Command, options *checker.Options) {
	flags := command.Flags()
	flags.StringVar(&options.Binary, "lace", "lace", "path of the lace program")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the clients' choices and of the fault schedule")
	flags.Float64Var(&options.Rate, "rate", 150, "target appends per second of an average organization")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "duration of the load")
	flags.DurationVar(
		&options.RecoveryTimeout,
		"recovery-timeout",
		time.Minute,
		"time in which nodes must be ready and converge after a fault",
	)
	command.PreRunE = func(*cobra.Command, []string) error {
		if options.Rate <= 0 {
			return fmt.Errorf("--rate is %g, expected a positive number", options.Rate)
		}
		return nil
	}
}

func newRunCommand() *cobra.Command {
	var options checker.Options
	var local checker.Local
	var directory string
	command := &cobra.Command{
		Use: "run", Short: "Start a devnet, inject faults under load, and check the trace", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if local.OrganizationCount < 2 || len(local.Faults) == 0 {
				return errors.New("a run needs at least 2 --organizations and one name in --faults")
			}
			if local.HasArchive && !command.Flags().Changed("faults") {
				local.Faults = append(local.Faults, faults.ListArchiveNames()...)
			}
			isTemporary := directory == ""
			if isTemporary {
				directory, err = os.MkdirTemp("", "lacecheck-")
			} else {
				err = os.MkdirAll(directory, 0o700)
			}
			if err != nil {
				return err
			}
			options.TracePath, local.Directory = filepath.Join(directory, "trace.jsonl.zst"), filepath.Join(directory, "devnet")
			if _, err := os.Stat(local.Directory); err == nil {
				return fmt.Errorf("--directory %s holds an earlier run", directory)
			}
			if err = checker.RecordLocal(command.Context(), options, local); err == nil {
				err = verifyTrace(command.OutOrStdout(), options.TracePath)
			}
			if err != nil {
				return fmt.Errorf("%w; the trace and the nodes' files are in %s", err, directory)
			}
			if isTemporary {
				return os.RemoveAll(directory)
			}
			return nil
		},
	}
	addOptionFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(
		&directory,
		"directory",
		"",
		"directory for the trace and the devnet (default: a temporary one, removed if the check passes)",
	)
	flags.StringVar(&local.PreviousBinary, "previous-lace", "", "path of the previous release, for the fault upgrade")
	flags.BoolVar(&local.HasArchive, "archive", false,
		"keep all but the newest MiB of the graph in an archive, and add the faults archive-* to the default ones")
	flags.BoolVar(&local.HasOneCore, "one-core", false, "run the nodes with the threading for one core")
	flags.IntVar(&local.OrganizationCount, "organizations", 4, "number of honest organizations")
	flags.IntVar(&local.FirstPort, "first-port", 0, "first of the devnet's consecutive ports (default: any free ports)")
	flags.IntVar(
		&local.BacklogSize,
		"backlog",
		100_000,
		"blocks that an organization misses in the fault kill-in-catch-up",
	)
	flags.DurationVar(
		&options.MaxAppendGap,
		"max-append-gap",
		2*time.Second,
		"longest time for which an organization with a quorum may acknowledge no new record",
	)
	flags.StringSliceVar(
		&local.Faults,
		"faults",
		faults.ListDefaultNames(),
		"faults to inject; the load lasts until each was injected",
	)
	return command
}

func newObserveCommand() *cobra.Command {
	var options checker.Options
	var network checker.External
	command := &cobra.Command{
		Use:   "observe --genesis FILE PROFILE...",
		Short: "Put load on running nodes, with one profile per organization, and check the trace",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network.ProfilePaths = arguments
			if err := checker.RecordExternal(command.Context(), options, network); err != nil {
				return err
			}
			return verifyTrace(command.OutOrStdout(), options.TracePath)
		},
	}
	addOptionFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(&network.GenesisPath, "genesis", "genesis.json", "the network's genesis file")
	flags.StringVar(&options.TracePath, "trace", "trace.jsonl.zst", "file to write")
	flags.BoolVar(
		&network.Partitioned,
		"partitioned",
		false,
		"nodes will be cut off from each other while they answer; omits the visibility check",
	)
	return command
}

func verifyTrace(output io.Writer, path string) error {
	report, err := promises.Verify(trace.Read(path))
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CHECK\tASSERTIONS\tVIOLATIONS")
	for _, check := range promises.Checks {
		fmt.Fprintf(
			table,
			"%s\t%d\t%d\n",
			check,
			report.Outcomes[check].AssertionCount,
			report.Outcomes[check].ViolationCount,
		)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, check := range promises.Checks {
		for _, example := range report.Outcomes[check].Examples {
			fmt.Fprintf(output, "%s: %s\n", check, example)
		}
	}
	fmt.Fprintf(
		output,
		"%d events, %d injected faults, %d blocks, %d acknowledged records, %d erased; longest visibility delay %.3f s\n",
		report.EventCount,
		report.FaultCount,
		report.BlockCount,
		report.RecordCount,
		report.ErasureCount,
		report.MaxVisibilityDelay.Seconds(),
	)
	fmt.Fprintf(
		output,
		"longest gap between appends %.3f s; longest stall of this host: CPU %.3f s, fsync %.3f s\n",
		report.MaxAppendGap.Seconds(),
		report.MaxHostStalls[trace.StallCPU].Seconds(),
		report.MaxHostStalls[trace.StallFsync].Seconds(),
	)
	if report.MaxAppendWait > 0 {
		fmt.Fprintf(output, "longest wait of an append during the upgrade %.3f s\n", report.MaxAppendWait.Seconds())
	}
	if report.MaxQuotaShare >= 0.01 {
		fmt.Fprintf(output, "largest chain of the dishonest member: %.0f%% of its quota\n", 100*report.MaxQuotaShare)
	}
	if count := report.CountViolations(); count > 0 {
		return fmt.Errorf("%d violations", count)
	}
	return nil
}
