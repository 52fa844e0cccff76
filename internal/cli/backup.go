package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/backup"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/logbackup"
)

func newBackupCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Download and verify a backup of a running node",
		Long: `Download and verify a backup of a running node. FILE appears only once it is complete.
With - it goes to standard output, and is complete only if the command succeeds. It holds the
organization's content, unencrypted, and no key. The token needs the rights administer and read_content.`,
		Args: cobra.ExactArgs(1),
	}
	nodeIndex := command.Flags().Int(
		"node",
		0,
		"`index` of the node to back up; the default is the first that can serve it",
	)
	omitsGraph := command.Flags().Bool(
		"without-graph",
		false,
		"leave out the shared graph, which a restored node takes from the archive or from peers",
	)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
		if err := checkNodeIndex(*nodeIndex, api.NodeCount()); err != nil {
			return err
		}
		nodeIndexes := []int{*nodeIndex}
		for index := 1; index < api.NodeCount() && !command.Flags().Changed("node"); index++ {
			nodeIndexes = append(nodeIndexes, index)
		}
		var manifest backup.Manifest
		download := func(file io.Writer) (err error) {
			manifest, err = downloadBackup(command.Context(), env, api, nodeIndexes, !*omitsGraph, file)
			return err
		}
		report, name := env, arguments[0]
		if name == "-" {
			if file, isFile := env.stdout.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
				return errors.New("standard output is a terminal; redirect it, or name a file")
			}
			report, name = &environment{stdout: env.stderr, isJSON: env.isJSON}, "standard output"
			if err := download(env.stdout); err != nil {
				return err
			}
		} else if err := checkReplaceable(name, backup.ReadManifest); err != nil {
			return err
		} else if err := durable.StreamFile(name, durable.PrivateMode, download); err != nil {
			return err
		}
		return report.printResult(manifest, func(w io.Writer) {
			fmt.Fprintf(w, "wrote %s: %s\n", name, describeBackup(manifest))
			if *omitsGraph && manifest.HasGraph {
				fmt.Fprintln(w, "it includes the graph despite --without-graph, because no peer could return it")
			} else if !*omitsGraph && !manifest.HasGraph {
				fmt.Fprintln(w, "it lacks the graph, as the node does; keep an earlier backup that has it")
			}
		})
	})
	return command
}

// downloadBackup writes to output the backup of the first of nodeIndexes that begins one.
func downloadBackup(
	ctx context.Context,
	env *environment,
	api *client.Client,
	nodeIndexes []int,
	includesGraph bool,
	output io.Writer,
) (backup.Manifest, error) {
	stream, err := api.OpenBackup(ctx, nodeIndexes[0], includesGraph)
	refusals := []error{err}
	for _, nodeIndex := range nodeIndexes[1:] {
		if err != nil && ctx.Err() == nil {
			stream, err = api.OpenBackup(ctx, nodeIndex, includesGraph)
			refusals = append(refusals, err)
		}
	}
	if err != nil {
		return backup.Manifest{}, errors.Join(refusals...)
	}
	defer stream.Close()
	bar := env.newProgressBar("downloading", -1, progressbar.OptionShowBytes(true))
	defer func() { _ = bar.Finish() }()
	saved := io.TeeReader(stream, io.MultiWriter(output, bar))
	manifest, err := backup.Verify(saved)
	if err == nil {
		_, err = io.Copy(io.Discard, saved)
	}
	return manifest, err
}

func describeBackup(manifest backup.Manifest) string {
	return fmt.Sprintf(
		"node %d of member %s at %s",
		manifest.NodeIndex,
		manifest.Member,
		manifest.CreatedAt.Format(time.RFC3339),
	)
}

func newRestoreCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE|--from-archive --config FILE",
		Short: "Fill a stopped node's empty data directory from a backup",
		Long: `Fill a stopped node's empty data directory from a backup of any node of its organization, with -
from standard input, or from the continuous backup. This is needed only when all three nodes have
lost their data: one empty node recovers from its siblings.`,
	}
	isBarred := command.Flags().Bool("barred", false,
		"keep every own block, because the member was convicted or revoked after the backup")
	isContinuous := command.Flags().Bool("from-archive", false, "restore the continuous backup in place of a file")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *isContinuous && len(arguments) > 0 {
			return errors.New("FILE and --from-archive exclude each other")
		} else if *isContinuous {
			return nil
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	return runOffline(command, func(directory *datadir.Directory, setup *node.Setup, arguments []string) error {
		file, size, err := openBackupSource(command.Context(), env, setup, arguments)
		if err != nil {
			return err
		}
		defer file.Close()
		bar := env.newProgressBar("restoring", size, progressbar.OptionShowBytes(true))
		prepare := func(staging, secondStaging string) error {
			if *isBarred {
				return nil
			}
			return core.RemoveUnwitnessedBlocks(staging, secondStaging, setup.Roster, setup.Self.Member)
		}
		source, second := io.TeeReader(file, bar), setup.GetSecondDirectory()
		manifest, err := backup.Restore(source, directory, second, setup.Roster.NetworkID(), setup.Self, prepare)
		_ = bar.Finish()
		if err != nil {
			return err
		}
		description := describeBackup(manifest)
		if *isContinuous {
			description = "the continuous backup, complete until " + manifest.CreatedAt.Format(time.RFC3339)
		}
		if manifest.CreatedAt.IsZero() {
			description = "the continuous backup, whose first upload was unfinished, so it has only the earliest records"
		}
		return env.printResult(manifest, func(w io.Writer) {
			fmt.Fprintf(w, "restored %s from %s\n", directory.Path, description)
		})
	})
}

// openBackupSource opens the file that arguments name, or without one the continuous backup. size is -1 if unknown.
func openBackupSource(
	ctx context.Context, env *environment, setup *node.Setup, arguments []string,
) (_ io.ReadCloser, size int64, _ error) {
	if len(arguments) == 0 {
		location, err := setup.LocateBackup(ctx)
		if location == nil || err != nil {
			return nil, 0, cmp.Or(err, errors.New("--from-archive needs archive.key_file in the configuration"))
		}
		source, err := logbackup.Open(ctx, *location)
		if err != nil {
			return nil, 0, err
		}
		return backup.ConvertContinuous(ctx, source, setup.Roster.NetworkID(), setup.Self), -1, nil
	}
	if arguments[0] == "-" {
		return io.NopCloser(env.stdin), -1, nil
	}
	info, err := os.Stat(arguments[0])
	if err != nil {
		return nil, 0, err
	}
	file, err := os.Open(arguments[0])
	return file, max(info.Size(), 1), err
}

func newMarkRestoredCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "mark-restored --config FILE",
		Short: "Tell a stopped node that all three nodes have lost their latest data",
		Long: `Tell a stopped node that all three nodes have lost their latest data. Run it on each of them after
restoring volume snapshots, or after lace bootstrap in place of a lost backup. The nodes then wait for every peer
before they sign. They cannot tell such a start from a restart or a first start, and could fork their chain.`,
		Args: cobra.NoArgs,
	}
	return runOffline(command, func(directory *datadir.Directory, _ *node.Setup, _ []string) error {
		if err := directory.BeginRestore(rand.Uint64()); err != nil {
			return err
		}
		return env.printResult(map[string]string{"data_directory": directory.Path}, func(w io.Writer) {
			fmt.Fprintf(w, "%s is marked as restored\n", directory.Path)
		})
	})
}

// runOffline is runWithConfig for a command that needs the data directory of a stopped node.
func runOffline(
	command *cobra.Command,
	run func(directory *datadir.Directory, setup *node.Setup, arguments []string) error,
) *cobra.Command {
	return runWithConfig(command, func(settings *config.Config, arguments []string) error {
		setup, err := node.LoadSetup(settings)
		if err != nil {
			return err
		}
		directory, err := datadir.Lock(settings.DataDirectory)
		if errors.Is(err, datadir.ErrLocked) {
			return withHint(err, "stop the node first")
		} else if err != nil {
			return err
		}
		defer directory.Unlock()
		return run(directory, setup, arguments)
	})
}
