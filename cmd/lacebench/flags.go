package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/machine"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// defaultBasePort leaves room for the ports of 900 nodes below 16384.
const defaultBasePort = 12000

const laceFlagUsage = "`path` of the lace binary (default: beside lacebench, or built from the current module)"

// runFlags holds the flags of run, machine and serve.
type runFlags struct {
	options     machine.Options
	hostPattern string
	startTime   string
	profiled    string
}

// addSetupFlags adds the flags that determine the nodes' files.
func (f *runFlags) addSetupFlags(command *cobra.Command) {
	flags, settings, testbed := command.Flags(), &f.options.Run.Settings, &f.options.Testbed
	settings.RateScale, settings.TimeScale = 1, 1
	flags.StringVar(&testbed.LacePath, "lace", "", laceFlagUsage)
	flags.StringVar(&testbed.Previous.Path, "previous-lace", "",
		"`path` of the lace binary on which the nodes of upgrade faults and of --previous-organizations start")
	flags.Func("previous-organizations", "`selector` of further organizations that start on --previous-lace",
		func(text string) error { return testbed.Previous.Organizations.UnmarshalText([]byte(text)) })
	flags.IntSliceVar(
		&testbed.Previous.NodeIndexes,
		"previous-nodes",
		nil,
		"limit --previous-organizations to these `indexes`",
	)
	flags.StringVar(&testbed.TestNodePath, "test-node", "",
		"`path` of the lacebench built with --lace, for nodes that lose power or are dishonest")
	flags.StringArrayVar(
		&settings.NodeConfig,
		"set",
		nil,
		"node configuration `key=value`, such as signing.publish_interval=100ms",
	)
	flags.StringArrayVar(
		&settings.GenesisSettings,
		"genesis",
		nil,
		"genesis setting `key=value`, such as max_blocks_per_signature=1",
	)
	flags.StringSliceVar(
		&testbed.Placement.Hosts,
		"hosts",
		nil,
		"the node machines' `names`, which take equal shares of the nodes in order",
	)
	flags.StringVar(
		&f.hostPattern,
		"host-pattern",
		"",
		"instead of --hosts, a `pattern` such as host%d for one machine per node, from 0",
	)
	flags.IntVar(
		&testbed.Placement.BasePort,
		"base-port",
		defaultBasePort,
		"first `port` on each machine; each of its nodes takes four more",
	)
	flags.BoolVar(
		&settings.HasNetworkDelay,
		"network-delay",
		false,
		"the network supplies the workload's round-trip times; check them instead of adding them",
	)
}

// addMeasurementFlags adds the flags of the clients and observers.
func (f *runFlags) addMeasurementFlags(command *cobra.Command, auditTimeout time.Duration) {
	flags, options := command.Flags(), &f.options
	flags.Float64Var(&options.Run.Settings.RateScale, "rate-scale", 1, "multiply every rate by this `factor`")
	flags.Float64Var(
		&options.Run.Settings.TimeScale,
		"time-scale",
		1,
		"multiply the duration, and every time within it, by this `factor`",
	)
	flags.StringVar(&options.Run.Settings.Running, "running", "",
		"run only these `organizations`, simulate the others and drop their faults")
	flags.Uint64Var(
		&options.SampleInterval,
		"sample-interval",
		0,
		"time the visibility of 1 block in `N` (default: all on one machine, else by result size)",
	)
	flags.DurationVar(
		&options.FrontierInterval,
		"frontier-interval",
		5*time.Millisecond,
		"shortest time between two frontier updates to an observer",
	)
	flags.DurationVar(
		&options.AuditTimeout,
		"audit-timeout",
		auditTimeout,
		"time for checking chains and contents after the run",
	)
	flags.StringVar(
		&f.profiled,
		"profile",
		"",
		"write CPU and heap profiles of these `organizations`' nodes to the output directory",
	)
	flags.DurationVar(&options.Profile.From, "profile-from", 5*time.Second, "start of the CPU profile")
	flags.DurationVar(&options.Profile.Duration, "profile-duration", 10*time.Second, "length of the CPU profile")
	flags.StringVar(
		&options.Testbed.OutputDirectory,
		"output-directory",
		"",
		"`directory` for the result file, profiles and node logs",
	)
	flags.StringVar(&f.startTime, "start-time", "", "`time` 0 of the run, in Unix seconds or RFC 3339")
}

// addMachineFlags adds the flags that differ between the machines of a run.
func (f *runFlags) addMachineFlags(command *cobra.Command) {
	command.Flags().IntVar(
		&f.options.Testbed.Placement.Index,
		"index",
		0,
		"this machine's `index` among the hosts; the next index runs the simulated members",
	)
	command.Flags().StringVar(
		&f.options.Testbed.Directory,
		"data-directory",
		"",
		"`directory` below which the nodes' keys and data go",
	)
	command.MarkFlagsOneRequired("hosts", "host-pattern")
	requireFlags(command, "index", "data-directory")
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.MarkFlagsOneRequired(name)
	}
}

// resolve reads the workload and checks the flags against it.
func (f *runFlags) resolve(workloadPath string) error {
	options := &f.options
	options.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	_, text, err := workload.Load(workloadPath)
	if err != nil {
		return err
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, text); err != nil {
		return err
	}
	options.Run.WorkloadText = compact.Bytes()
	if settings := options.Run.Settings; settings.RateScale < 0 || settings.TimeScale <= 0 {
		return fmt.Errorf(
			"--rate-scale is %v and --time-scale is %v, expected at least 0 and more than 0",
			settings.RateScale,
			settings.TimeScale,
		)
	}
	w, err := options.Run.ParseWorkload()
	if err != nil {
		return fmt.Errorf("--running: %w", err)
	}
	if f.profiled != "" {
		if options.Profile.Organizations, err = workload.ParseSelector(f.profiled); err != nil {
			return fmt.Errorf("--profile: %w", err)
		}
		if options.Testbed.OutputDirectory == "" {
			return errors.New("--profile needs --output-directory")
		}
	}
	if f.startTime != "" {
		if options.Run.Start, err = parseStartTime(f.startTime); err != nil {
			return err
		}
	}
	return f.resolveHosts(w)
}

func parseStartTime(text string) (time.Time, error) {
	start, err := time.Parse(time.RFC3339, text)
	if seconds, numberErr := strconv.ParseInt(text, 10, 64); numberErr == nil {
		start, err = time.Unix(seconds, 0), nil
	}
	if err != nil {
		return start, fmt.Errorf("--start-time is %q, expected Unix seconds or RFC 3339", text)
	}
	if time.Until(start) < 0 {
		return start, fmt.Errorf("--start-time %v passed %v ago", start, time.Since(start).Round(time.Second))
	}
	return start.UTC(), nil
}

func (f *runFlags) resolveHosts(w *workload.Workload) error {
	nodeCount := len(w.Running) * network.NodeCount
	placement := &f.options.Testbed.Placement
	if f.hostPattern != "" {
		if placement.Hosts != nil || !strings.Contains(f.hostPattern, "%d") {
			return fmt.Errorf("--host-pattern %q must contain %%d, and excludes --hosts", f.hostPattern)
		}
		for index := range nodeCount {
			placement.Hosts = append(placement.Hosts, strings.ReplaceAll(f.hostPattern, "%d", strconv.Itoa(index)))
		}
	}
	if placement.Hosts == nil {
		return nil
	}
	if nodeCount%len(placement.Hosts) != 0 {
		return fmt.Errorf("%d hosts cannot share the %d nodes equally", len(placement.Hosts), nodeCount)
	}
	f.options.Run.MachineCount = placement.CountMachines(w)
	if placement.Index < 0 || placement.Index >= f.options.Run.MachineCount {
		return fmt.Errorf("--index is %d, expected 0 to %d", placement.Index, f.options.Run.MachineCount-1)
	}
	return nil
}
