package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
)

type devnetFlags struct {
	directory         string
	organizationCount int
	degree            int
	notaryCount       int
	firstPort         int
}

func newDevnetCommand(env *environment) *cobra.Command {
	var flags devnetFlags
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole network on this machine",
		Long: `Run three node processes per organization until interrupted.

A directory that holds a devnet is reused with its keys, ports and data. Once every node is
ready, DIRECTORY/devnet.json lists the profiles and processes. A killed node is not restarted.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			manifest, err := flags.prepareDevnet(command.Flags().Changed("organizations"))
			if err != nil {
				return err
			}
			running, err := startDevnet(command.Context(), manifest)
			if err != nil {
				return err
			}
			defer running.Stop()
			if err := env.printResult(manifest, func(w io.Writer) { writeDevnet(w, manifest) }); err != nil {
				return err
			}
			reportExits(command.Context(), env, running)
			return nil
		},
	}
	command.Flags().StringVar(
		&flags.directory,
		"directory",
		"devnet",
		"`directory` for keys, configurations, logs and data",
	)
	command.Flags().IntVar(&flags.organizationCount, "organizations", 3, "number of organizations")
	command.Flags().IntVar(&flags.degree, "degree", config.DefaultDegree, "peers per organization in a new devnet")
	command.Flags().IntVar(
		&flags.notaryCount,
		"notaries",
		0,
		"`number` of a new devnet's last organizations that are notaries",
	)
	command.Flags().IntVar(
		&flags.firstPort,
		"first-port",
		0,
		"API `port` of a new devnet's first node; all other ports follow it (default: any free ports)",
	)
	return command
}

func (f *devnetFlags) prepareDevnet(isCountExplicit bool) (*devnet.Manifest, error) {
	if f.organizationCount < 1 || f.organizationCount > devnet.MaxOrganizations {
		return nil, fmt.Errorf("--organizations is %d, expected 1 to %d", f.organizationCount, devnet.MaxOrganizations)
	}
	if f.notaryCount < 0 || f.notaryCount > f.organizationCount {
		return nil, fmt.Errorf("--notaries is %d, expected 0 to %d", f.notaryCount, f.organizationCount)
	}
	if f.degree < 2 || f.degree > config.MaxDegree {
		return nil, fmt.Errorf("--degree is %d, expected 2 to %d", f.degree, config.MaxDegree)
	}
	manifest, err := devnet.Load(f.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return devnet.Create(f.directory, devnet.Options{
			Organizations: devnet.ListOrganizations(f.organizationCount), FirstPort: f.firstPort,
			Adjust: func(index int, settings *config.Config) {
				settings.Mesh.Degree, settings.Notary.Enabled = f.degree, index >= f.organizationCount-f.notaryCount
			},
		})
	}
	if err == nil && isCountExplicit && len(manifest.Organizations) != f.organizationCount {
		return nil, withHint(
			fmt.Errorf(
				"%s holds a devnet of %d organizations, not %d",
				f.directory,
				len(manifest.Organizations),
				f.organizationCount,
			),
			"omit --organizations or choose another --directory",
		)
	}
	return manifest, err
}

func startDevnet(ctx context.Context, manifest *devnet.Manifest) (*devnet.Devnet, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("locate the lace binary: %w", err)
	}
	return devnet.Start(ctx, executable, manifest)
}

// reportExits notes each node that ends, until ctx does.
func reportExits(ctx context.Context, env *environment, running *devnet.Devnet) {
	var watchers sync.WaitGroup
	for _, process := range running.ListProcesses() {
		watchers.Go(func() {
			select {
			case <-process.Exited():
				env.printNote("%s", process.DescribeExit())
			case <-ctx.Done():
			}
		})
	}
	<-ctx.Done()
	watchers.Wait()
}

func writeDevnet(w io.Writer, manifest *devnet.Manifest) {
	fmt.Fprintln(w, "ORGANIZATION\tAPI\tPROFILE")
	for _, organization := range manifest.Organizations {
		fmt.Fprintf(w, "%s\t%s\t%s\n", organization.Name, organization.Nodes[0].APIURL, organization.Profile)
	}
	first := manifest.Organizations[0]
	fmt.Fprintf(w, "\nThe devnet is ready; interrupt to stop it. In another terminal:\n\n")
	fmt.Fprintf(w, "  export %s=%s\n  echo hello | lace append -\n  lace status\n\n", profileVariable, first.Profile)
	fmt.Fprintf(w, "The console is at %s and its token in %s\n", first.Nodes[0].ConsoleURL, first.TokenFile)
}
