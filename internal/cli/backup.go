package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/backup"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
)

func newBackupCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Download and verify a backup of a running node",
		Long: `Download and verify a backup of a running node. FILE appears only once it is complete.
It holds the organization's content, unencrypted, and no key. The token needs the rights
administer and read_content.`,
		Args: cobra.ExactArgs(1),
	}
	nodeIndex := command.Flags().Int("node", 0, "`index` of the node to back up")
	omitsGraph := command.Flags().Bool(
		"without-graph",
		false,
		"leave out the shared graph, which a restored node fetches from peers",
	)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
		if err := checkNodeIndex(*nodeIndex, api.NodeCount()); err != nil {
			return err
		}
		if err := checkReplaceable(arguments[0], backup.ReadManifest); err != nil {
			return err
		}
		manifest, err := downloadBackup(command.Context(), env, api, *nodeIndex, !*omitsGraph, arguments[0])
		if err != nil {
			return err
		}
		return env.printResult(manifest, func(w io.Writer) {
			fmt.Fprintf(w, "wrote %s: %s\n", arguments[0], describeBackup(manifest))
			if *omitsGraph && manifest.HasGraph {
				fmt.Fprintln(w, "it includes the graph despite --without-graph, because no peer could return it")
			} else if !*omitsGraph && !manifest.HasGraph {
				fmt.Fprintln(w, "it lacks the graph, as the node does; keep an earlier backup that has it")
			}
		})
	})
	return command
}

func downloadBackup(
	ctx context.Context,
	env *environment,
	api *client.Client,
	nodeIndex int,
	includesGraph bool,
	path string,
) (manifest backup.Manifest, err error) {
	err = durable.StreamFile(path, durable.PrivateMode, func(file io.Writer) error {
		stream, err := api.OpenBackup(ctx, nodeIndex, includesGraph)
		if err != nil {
			return err
		}
		defer stream.Close()
		bar := env.newProgressBar("downloading", -1, progressbar.OptionShowBytes(true))
		defer func() { _ = bar.Finish() }()
		saved := io.TeeReader(stream, io.MultiWriter(file, bar))
		if manifest, err = backup.Verify(saved); err == nil {
			_, err = io.Copy(io.Discard, saved)
		}
		return err
	})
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
		Use:   "restore FILE --config FILE",
		Short: "Fill a stopped node's empty data directory from a backup",
		Long: `Fill a stopped node's empty data directory from a backup of any node of its organization.
This is needed only when all three nodes have lost their data: one empty node recovers from its siblings.`,
		Args: cobra.ExactArgs(1),
	}
	isBarred := command.Flags().Bool("barred", false,
		"keep every own block, because the member was convicted or revoked after the backup")
	return runOffline(command, func(directory *datadir.Directory, setup *node.Setup, arguments []string) error {
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close() //nolint:errcheck // The file is only read.
		info, err := file.Stat()
		if err != nil {
			return err
		}
		bar := env.newProgressBar("restoring", max(info.Size(), 1), progressbar.OptionShowBytes(true))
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
		return env.printResult(
			manifest,
			func(w io.Writer) { fmt.Fprintf(w, "restored %s from %s\n", directory.Path, describeBackup(manifest)) },
		)
	})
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
