package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/roster"
)

func newGenesisCommand(env *environment) *cobra.Command {
	show := &cobra.Command{
		Use:   "show FILE",
		Short: "Check a genesis file and print its network ID, members and governors",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			members, err := (&rosterFlags{genesisPath: arguments[0]}).loadRoster()
			if err != nil {
				return err
			}
			return printRoster(env, members)
		},
	}
	return newParentCommand("genesis", "Found a network", newGenesisCreateCommand(env), show)
}

func newGenesisCreateCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "create JOIN_FILE...",
		Short: "Assemble a genesis file from the founders' join files",
		Long: "Assemble a genesis file from the founders' join files.\n\n" +
			"Without --governor, every founder's root key governs.",
		Args: cobra.MinimumNArgs(1),
	}
	settings, flags := roster.DefaultSettings(), command.Flags()
	name := flags.String("name", "", "the network's name")
	flags.IntVar(
		&settings.MaxBlocksPerSignature,
		"max-blocks-per-signature",
		settings.MaxBlocksPerSignature,
		"the most blocks that one signature covers",
	)
	flags.IntVar(
		&settings.MaxGroupBytes,
		"max-group-bytes",
		settings.MaxGroupBytes,
		"the most bytes that a node commits atomically",
	)
	flags.TextVar(
		&settings.SignatureRule,
		"signature-rule",
		settings.SignatureRule,
		"Ed25519 verification `rule`: zip215, or cofactorless for FIPS 140-3",
	)
	governors := addGovernorFlags(command)
	outputPath := addOutputFlag(command, "genesis `file` to create")
	requireFlags(command, "name")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		descriptions := make([]roster.Description, len(paths))
		for i, path := range paths {
			var err error
			if descriptions[i], err = jsonfile.ReadFile(path, roster.ParseJoinFile); err != nil {
				return err
			}
		}
		genesis := roster.NewGenesis(*name, descriptions)
		genesis.Settings = settings
		founders, err := roster.New(genesis)
		if err != nil {
			return err
		}
		if genesis.Governance, err = governors.buildGovernance(founders); err != nil {
			return err
		}
		members, err := roster.New(genesis)
		if err != nil {
			return err
		}
		if err := createDocument(*outputPath, genesis.Encode); err != nil {
			return err
		}
		hasEndpoints := func(member *roster.Member) bool { return !member.IsOutboundOnly() }
		if len(paths) > 1 && !slices.ContainsFunc(members.Members(), hasEndpoints) {
			env.printNote("warning: no founder has endpoints, so none can dial another without an address in mesh.peers")
		}
		return printRoster(env, members)
	}
	return command
}

type governorFlags struct {
	governors []string
	threshold int
}

func addGovernorFlags(command *cobra.Command) *governorFlags {
	flags := &governorFlags{}
	command.Flags().StringArrayVar(
		&flags.governors,
		"governor",
		nil,
		"a `member` whose root key governs, or NAME=PUBLIC_KEY_FILE for a separate key (repeatable)",
	)
	command.Flags().IntVar(
		&flags.threshold,
		"threshold",
		0,
		"signatures that an amendment needs (default: the smallest majority)",
	)
	return flags
}

// buildGovernance keeps the roster's governors if the flags name none.
func (f *governorFlags) buildGovernance(members *roster.Roster) (roster.Governance, error) {
	var governors []roster.Governor
	for _, value := range f.governors {
		member, err := members.FindMember(value)
		if err == nil {
			governors = append(governors, roster.Governor{Name: member.Name, Key: roster.Key(member.CurrentRootKey())})
		} else if name, keyOrPath, ok := strings.Cut(value, "="); ok {
			governor := roster.Governor{Name: name}
			governor.Key, err = readEd25519PublicKey(keyOrPath)
			governors = append(governors, governor)
		}
		if err != nil {
			return roster.Governance{}, fmt.Errorf("--governor: %w", err)
		}
	}
	if governors == nil {
		governors = members.Governance().Governors
	}
	governance := roster.NewGovernance(governors)
	if f.threshold != 0 {
		governance.Threshold = f.threshold
	}
	return governance, nil
}
