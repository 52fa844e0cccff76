package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/demo"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/rosterfile"
)

// demoOrganizations form a ring, in which the regulator is opposite the proposer.
var demoOrganizations = [...]devnet.OrganizationPlan{
	{Name: "alder-bank", Role: "bank"},
	{Name: "birch-bank", Role: "bank"},
	{Name: "regulator", Role: "regulator"},
	{Name: "cedar-insurance", Role: "insurer"},
}

func newDemoCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a small consortium, take one settlement through its whole life, and stop",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "lace-demo-")
			if err != nil {
				return err
			}
			narration := env.stdout
			if env.isJSON {
				narration = io.Discard
			}
			report, err := runDemo(command.Context(), directory, narration)
			if err := errors.Join(err, os.RemoveAll(directory)); err != nil {
				return err
			}
			return env.printResult(report, func(w io.Writer) {
				fmt.Fprintln(w, "\nEvery step was verified. 'lace devnet' starts a network that keeps running.")
			})
		},
	}
}

func runDemo(ctx context.Context, directory string, narration io.Writer) (*demo.Report, error) {
	plans := demoOrganizations
	fmt.Fprintf(
		narration,
		"Starting %d organizations of %d node processes each, linked in a ring:\n  ",
		len(plans),
		network.NodeCount,
	)
	for _, plan := range plans {
		fmt.Fprintf(narration, " %s --", plan.Name)
	}
	fmt.Fprintf(narration, " %s\n", plans[0].Name)
	manifest, err := devnet.Create(directory, devnet.Options{Organizations: plans[:], Adjust: linkDemoRing})
	if err != nil {
		return nil, err
	}
	genesis, err := rosterfile.Load(manifest.Genesis, nil)
	if err != nil {
		return nil, err
	}
	running, err := startDevnet(ctx, manifest)
	if err != nil {
		return nil, err
	}
	defer running.Stop()
	clients := make([]*client.Client, len(plans))
	for i, organization := range manifest.Organizations {
		if clients[i], err = client.Open(organization.Profile); err != nil {
			return nil, err
		}
		defer clients[i].Close()
	}
	return demo.Run(ctx, demo.Options{
		Proposer: clients[0], Counterparty: clients[1], Outsider: clients[3], Regulator: clients[2],
		Genesis: genesis, Output: narration,
	})
}

func linkDemoRing(index int, settings *config.Config) {
	count := len(demoOrganizations)
	previous, next := (index+count-1)%count, (index+1)%count
	settings.Mesh.Degree = 0
	settings.Mesh.Peers = []config.Peer{
		{Member: demoOrganizations[previous].Name, PrimaryNodeIndex: previous % network.NodeCount},
		{Member: demoOrganizations[next].Name, PrimaryNodeIndex: index % network.NodeCount},
	}
}
