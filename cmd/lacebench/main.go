// Command lacebench runs a workload against real lace nodes, on one machine or
// on many, and checks its limits and every answer. See docs/development/benchmarking.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/base/timerslack"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/testnode"
	"github.com/salvora/blocklace/internal/test/bench/verdict"
)

// Exit codes other than 0, which means that the command succeeded and the run passed.
const (
	exitFailed = 1
	// exitError covers an invalid run, bad input and an interruption.
	exitError = 2
)

var errRunFailed = errors.New("the run failed")

// output holds the global flags.
type output struct{ isJSON, isVerbose bool }

func main() {
	timerslack.Apply() // On a small machine, the nodes wait for whatever CPU time this process takes.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE) // a closed output must not prevent the cleanup
	out := &output{}
	err := newRootCommand(out).ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	if out.isJSON {
		_ = json.NewEncoder(os.Stderr).Encode(map[string]string{"error": err.Error()}) // nothing can report this failure
	} else {
		fmt.Fprintln(os.Stderr, "lacebench:", err)
	}
	if errors.Is(err, errRunFailed) {
		os.Exit(exitFailed)
	}
	os.Exit(exitError)
}

func newRootCommand(out *output) *cobra.Command {
	root := &cobra.Command{
		Use:           "lacebench",
		Short:         "Run workloads against real lace nodes",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().BoolVar(&out.isJSON, "json", false, "print the report and errors as JSON")
	root.PersistentFlags().BoolVarP(
		&out.isVerbose,
		"verbose",
		"v",
		false,
		"add the slowest windows, nodes and blocks to the text report",
	)
	root.AddCommand(
		newRunCommand(out),
		newMachineCommand(),
		newMergeCommand(out),
		newServeCommand(),
		newAppendCommand(),
		newStoreCommand(),
		newHistoryCommand(),
		newDecisionsCommand(),
		newDecisionScaleCommand(),
		newTestNodeCommand(),
	)
	return root
}

func newMergeCommand(out *output) *cobra.Command {
	return &cobra.Command{
		Use:   "merge PATH...",
		Short: "Give the verdict on the result files that 'machine' wrote at or below the paths",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			machines, err := result.LoadAll(paths)
			if err != nil {
				return err
			}
			return out.printVerdict(machines)
		},
	}
}

func newTestNodeCommand() *cobra.Command {
	var options testnode.Options
	command := &cobra.Command{
		Use:    "test-node",
		Short:  "Run a node that can lose power or misbehave; lacebench starts it by itself",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(command *cobra.Command, _ []string) error { return testnode.Run(command.Context(), options) },
	}
	command.Flags().StringVar(&options.ConfigPath, "config", "", "node configuration `file`")
	command.Flags().BoolVar(&options.CanLosePower, "power-loss", false, "discard unsynced writes and stop on SIGUSR1")
	command.Flags().StringVar(&options.PlanPath, "plan", "", "`file` that schedules the dishonest actions")
	return command
}

// printVerdict prints the report, and returns an error unless the run passed.
func (out *output) printVerdict(machines []*result.Machine) error {
	report, err := verdict.Merge(machines)
	if err != nil {
		return err
	}
	if out.isJSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(report)
	} else {
		err = report.WriteText(os.Stdout, out.isVerbose)
	}
	switch {
	case err != nil:
		return fmt.Errorf("print report: %w", err)
	case report.Verdict == verdict.Invalid:
		return fmt.Errorf("the run is invalid: %s", report.Invalid[0])
	case report.Verdict == verdict.Failed:
		return errRunFailed
	}
	return nil
}
