package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/test/bench/machine"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/proxy"
)

func newRunCommand(out *output) *cobra.Command {
	var flags runFlags
	var isKept bool
	command := &cobra.Command{
		Use:   "run FILE",
		Short: "Run a workload and print each limit with its measured value",
		Long: "Run a workload and print each limit with its measured value. The nodes run on this machine,\n" +
			"unless --hosts or --host-pattern names machines on which 'serve' runs them.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.resolve(arguments[0]); err != nil {
				return err
			}
			options := flags.options
			options.Run.MachineCount = 1
			if placement := &options.Testbed.Placement; placement.Hosts != nil {
				options.Run.Settings.HasExternalNodes, placement.Index = true, -1
			} else {
				// An address of its own keeps this run's ports apart from those of other runs.
				placement.Hosts = []string{fmt.Sprintf("127.%d.%d.%d", 128+rand.N(127), rand.N(256), 1+rand.N(254))}
				placement.IsSingleMachine = true
				if err := enterNamespaceIfNeeded(&options.Run); err != nil {
					return err
				}
			}
			record, err := runShare(command.Context(), options, isKept)
			if err != nil {
				return err
			}
			return out.printVerdict([]*result.Machine{record})
		},
	}
	flags.addSetupFlags(command)
	flags.addMeasurementFlags(command, 2*time.Minute)
	command.Flags().StringVar(
		&flags.options.Testbed.Directory,
		"data-directory",
		os.TempDir(),
		"`directory` below which the nodes' keys and data go",
	)
	command.Flags().BoolVar(&isKept, "keep", false, "keep the nodes' files after the run")
	command.Flags().BoolVar(
		&flags.options.Testbed.SkipsInspection,
		"no-inspection",
		false,
		"do not decrypt the traffic between organizations to search it for payloads",
	)
	return command
}

// enterNamespaceIfNeeded executes the command again in a network namespace, if the workload has packet conditions.
func enterNamespaceIfNeeded(run *result.Run) error {
	w, err := run.ParseWorkload()
	if err != nil || !w.Network.HasPacketConditions() || run.Settings.HasNetworkDelay {
		return err
	}
	return proxy.EnterNamespace()
}

func newMachineCommand() *cobra.Command {
	var flags runFlags
	var isKept bool
	command := &cobra.Command{
		Use:   "machine FILE",
		Short: "Run one machine's share of a workload and write its result file",
		Long: "Run one machine's share of a workload and write its result file. Start it on every machine with\n" +
			"the same arguments except --index, then give the files to 'merge'.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.resolve(arguments[0]); err != nil {
				return err
			}
			flags.options.Testbed.SkipsInspection, flags.options.Testbed.AbridgesLogs = true, true
			_, err := runShare(command.Context(), flags.options, isKept)
			return err
		},
	}
	flags.addSetupFlags(command)
	flags.addMeasurementFlags(command, 40*time.Second)
	flags.addMachineFlags(command)
	requireFlags(command, "start-time", "output-directory")
	command.Flags().BoolVar(&isKept, "keep", false, "keep the nodes' files after the run")
	return command
}

// runShare runs in a new directory below the data directory, and saves the
// record if there is an output directory.
func runShare(ctx context.Context, options machine.Options, isKept bool) (record *result.Machine, err error) {
	setup := &options.Testbed
	for _, directory := range []string{setup.Directory, setup.OutputDirectory} {
		if directory != "" {
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return nil, err
			}
		}
	}
	if setup.Directory, err = os.MkdirTemp(setup.Directory, "lacebench-"); err != nil {
		return nil, err
	}
	if isKept {
		options.Logger.Info("keeping the nodes' files", "directory", setup.Directory)
	} else {
		defer func() { err = errors.Join(err, os.RemoveAll(setup.Directory)) }()
	}
	if record, err = machine.Run(ctx, options); err != nil || setup.OutputDirectory == "" {
		return record, err
	}
	path, err := record.Save(setup.OutputDirectory)
	if err == nil {
		options.Logger.Info("saved the result", "path", path)
	}
	return record, err
}

func newServeCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "serve FILE",
		Short: "Run one machine's nodes of a workload, without load, until interrupted",
		Long: "Run one machine's nodes of a workload, without load, until interrupted. Started again with the\n" +
			"same arguments, it restarts them on their data. 'run --hosts' drives and checks them from another machine.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.resolve(arguments[0]); err != nil {
				return err
			}
			options := flags.options
			options.Testbed.Directory = filepath.Join(
				options.Testbed.Directory,
				fmt.Sprintf("lacebench-serve-%d", options.Testbed.Placement.Index),
			)
			t, err := machine.NewTrial(&options)
			if err != nil {
				return err
			}
			return testbed.Serve(command.Context(), t, options.Run.Settings, options.Testbed, options.Logger)
		},
	}
	flags.addSetupFlags(command)
	flags.addMachineFlags(command)
	command.Flags().StringVar(
		&flags.options.Testbed.OutputDirectory,
		"output-directory",
		"",
		"`directory` for the node logs",
	)
	return command
}
