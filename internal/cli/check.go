package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/api/apiserver"
	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
)

func newCheckCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "check --config FILE",
		Short: "Verify the whole data directory of a stopped node",
		Long: `Verify the whole data directory of a stopped node: every checksum, hash, credential and
signature of the graph, the presence of every predecessor, each own record against its commitment,
the lines of the access log, and the checksums of the indexes. It then verifies the organization's archive
and continuous backup. It writes nothing, so the directory can be a read-only snapshot.`,
		Args: cobra.NoArgs,
	}
	skipsArchive := command.Flags().Bool("skip-archive", false, "do not read the whole archive")
	return runWithConfig(command, func(settings *config.Config, _ []string) error {
		setup, err := node.LoadSetup(settings)
		if err != nil {
			return err
		}
		directory := settings.DataDirectory
		if _, err := os.Stat(filepath.Join(directory, datadir.Own)); err != nil {
			return fmt.Errorf("%s holds no node's data: %w", directory, err)
		}
		unlock, err := datadir.LockForReading(directory)
		if errors.Is(err, datadir.ErrLocked) {
			return withHint(err, "stop the node first, or check a snapshot of its volume")
		}
		if err != nil {
			return err
		}
		defer unlock()
		archive := node.LocateArchive(&settings.Graph, setup.Self)
		// The page cache would hide damage of the device. The check reports a file that it cannot read.
		_ = pagecache.EvictFiles(directory)
		if archive != "" {
			_ = pagecache.EvictFiles(archive)
		}
		objects, err := setup.OpenArchive(command.Context())
		if err != nil {
			return err
		}
		bar := env.newProgressBar("opening", 1)
		report, err := core.Check(command.Context(), core.CheckOptions{
			ArchiveDirectory: archive, Archive: objects, SkipsArchive: *skipsArchive,
			CreateTemporary: vfs.CreateTemporary,
			FS:              vfs.Default, Directory: directory, Roster: setup.Roster, Member: setup.Self.Member,
			Logger: slog.New(slog.NewTextHandler(env.stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
			OnProgress: func(stage string, done, total int64) {
				if bar.State().Description != stage {
					_ = bar.Finish()
					bar = env.newProgressBar(stage, max(total, 1))
				}
				_ = bar.Set64(done)
			},
		})
		_ = bar.Finish()
		if err != nil {
			return err
		}
		apiProblems, err := apiserver.CheckDirectory(filepath.Join(directory, datadir.API))
		if err != nil {
			return err
		}
		report.Problems = append(report.Problems, apiProblems...)
		var backupErr error
		if !*skipsArchive {
			report.BackupObjectCount, backupErr = setup.VerifyBackup(command.Context())
		}
		localProblemCount := len(report.Problems)
		if backupErr != nil {
			report.Problems = append(report.Problems, "continuous backup: "+backupErr.Error())
		}
		err = env.printResult(report, func(w io.Writer) {
			fmt.Fprintf(w, "roster\t%d updates, %d equivocation proofs\n", report.UpdateCount, report.ProofCount)
			fmt.Fprintf(w, "graph\t%d blocks under %d signatures\n", report.BlockCount, report.SignatureCount)
			if report.ArchivedSegmentCount > 0 {
				fmt.Fprintf(w, "archive\t%d blocks in %d segments\n", report.ArchivedBlockCount, report.ArchivedSegmentCount)
			}
			if report.BackupObjectCount > 0 {
				fmt.Fprintf(w, "backup\t%d objects\n", report.BackupObjectCount)
			}
			fmt.Fprintf(w, "own chain\t%d records, %d erased\n", report.RecordCount, report.ErasedCount)
			for _, problem := range report.Problems {
				fmt.Fprintf(w, "problem\t%s\n", problem)
			}
		})
		if err == nil && localProblemCount > 0 {
			return withHint(fmt.Errorf("%s has %d problems", directory, localProblemCount),
				"start the node, which repairs all but the access log from its siblings and peers")
		}
		return cmp.Or(err, backupErr)
	})
}
