package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/test/bench/relay"
	"github.com/salvora/blocklace/roster"
)

func newRelayCommand() *cobra.Command {
	options := relay.Options{Settings: roster.DefaultSettings()}
	command := &cobra.Command{
		Use:   "relay",
		Short: "Measure one real organization under the load of 299 simulated ones",
		Long: "Run three real nodes, each pinned to a core, with 20 simulated peers that deliver the blocks of 299\n" +
			"other members and take the relayed ones. Print the cost and the latencies as JSON. " +
			"The lace binary must be beside lacebench.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			options.LacePath = filepath.Join(filepath.Dir(executable), "lace")
			if options.Directory, err = os.MkdirTemp(options.Directory, "lacebench-"); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
			report, err := relay.Run(command.Context(), options)
			if report == nil {
				return err
			}
			return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
		},
	}
	flags, settings := command.Flags(), &options.Settings
	flags.Float64Var(&options.Rate, "rate", 45_000, "`blocks` per second from the simulated members")
	flags.Float64Var(&options.AppendRate, "append-rate", 150, "`appends` per second at the real organization")
	flags.Float64Var(
		&options.BurstRate,
		"burst-rate",
		0,
		"`blocks` per second that replace --rate at the start of the measured time",
	)
	flags.DurationVar(&options.BurstDuration, "burst-duration", 10*time.Second, "length of the burst")
	flags.DurationVar(
		&options.SampleInterval,
		"sample-interval",
		0,
		"period of samples of lag, CPU, memory, goroutines and open files",
	)
	flags.DurationVar(&options.Duration, "duration", 15*time.Second, "measured time, after a warm-up")
	flags.DurationVar(
		&options.PublishInterval,
		"publish-interval",
		100*time.Millisecond,
		"time between a member's signed ranges",
	)
	flags.DurationVar(
		&options.FlushInterval,
		"flush-interval",
		replica.DefaultFlushInterval,
		"time between a link's frames",
	)
	flags.IntVar(
		&settings.MaxBlocksPerSignature,
		"max-blocks-per-signature",
		settings.MaxBlocksPerSignature,
		"genesis setting",
	)
	flags.TextVar(&settings.SignatureRule, "signature-rule", settings.SignatureRule, "genesis setting")
	flags.StringVar(&options.ProfilePath, "profile", "", "write the leader's CPU profile to this `file`")
	flags.StringVar(&options.Directory, "data-directory", os.TempDir(), "`directory` below which the nodes' files go")
	return command
}
