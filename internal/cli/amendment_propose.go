package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/roster"
)

func newAmendmentProposeCommand(env *environment) *cobra.Command {
	admit := &cobra.Command{Use: "admit JOIN_FILE", Short: "Add a member", Args: cobra.ExactArgs(1)}
	predecessor := admit.Flags().String(
		"predecessor",
		"",
		"the `member` that this organization was before a conviction or revocation",
	)
	bindProposal(env, admit, func(members *roster.Roster, arguments []string) (roster.Change, error) {
		admission, err := buildAdmission(members, arguments[0], *predecessor)
		return roster.Change{Admit: admission}, err
	})

	revoke := &cobra.Command{Use: "revoke MEMBER", Short: "End a membership", Args: cobra.ExactArgs(1)}
	lastGoodBlock := revoke.Flags().String("last-good-block", "", "`ID` of the member's last trusted block, or 'none'")
	requireFlags(revoke, "last-good-block")
	bindProposal(env, revoke, func(members *roster.Roster, arguments []string) (roster.Change, error) {
		revocation, err := buildRevocation(members, arguments[0], *lastGoodBlock)
		return roster.Change{Revoke: revocation}, err
	})

	replace := &cobra.Command{
		Use:   "replace-root-key MEMBER JOIN_FILE",
		Short: "Give a member the root key and endpoints of a new join file",
		Args:  cobra.ExactArgs(2),
	}
	bindProposal(env, replace, func(members *roster.Roster, arguments []string) (roster.Change, error) {
		change, err := buildRootKeyChange(members, arguments[0], arguments[1])
		return roster.Change{ReplaceRootKey: change}, err
	})

	changeGovernors := &cobra.Command{
		Use:   "change-governors",
		Short: "Replace the governors or the threshold",
		Args:  cobra.NoArgs,
	}
	governors := addGovernorFlags(changeGovernors)
	changeGovernors.MarkFlagsOneRequired("governor", "threshold")
	bindProposal(env, changeGovernors, func(members *roster.Roster, _ []string) (roster.Change, error) {
		governance, err := governors.buildGovernance(members)
		return roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}}, err
	})

	activate := &cobra.Command{
		Use:   "activate-format VERSION",
		Short: "Allow signed data of a later format version",
		Args:  cobra.ExactArgs(1),
	}
	bindProposal(env, activate, func(_ *roster.Roster, arguments []string) (roster.Change, error) {
		version, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return roster.Change{}, fmt.Errorf("version %q is not a decimal number", arguments[0])
		}
		if version > roster.LatestFormat {
			env.printNote("warning: this build reads only up to format version %d", roster.LatestFormat)
		}
		return roster.Change{ActivateFormat: &roster.FormatActivation{Version: version}}, nil
	})
	return newParentCommand("propose", "Write an unsigned amendment",
		admit, revoke, replace, changeGovernors, newRaiseQuotaCommand(env), newAssignRegionsCommand(env), activate)
}

// bindProposal makes command write the amendment for the change that build returns.
func bindProposal(
	env *environment,
	command *cobra.Command,
	build func(members *roster.Roster, arguments []string) (roster.Change, error),
) {
	source := addRosterFlags(command)
	outputPath := addOutputFlag(command, "amendment `file` to create")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		members, err := source.loadCurrentRoster(command.Context(), env)
		if err != nil {
			return err
		}
		change, err := build(members, arguments)
		if err != nil {
			return hintMissingAmendments(err)
		}
		amendment, err := members.Propose(change)
		if errors.Is(err, roster.ErrNameInUse) {
			return withHint(err, "pass --predecessor if this is the same organization under a new key")
		}
		if errors.Is(err, roster.ErrFormatInactive) {
			return withHint(err, "pass an activate-format amendment first, once all members have upgraded")
		}
		if err != nil {
			return err
		}
		return createAmendment(env, members, amendment, *outputPath)
	}
}

// readNewJoinFile reads a join file whose root key no member has or had.
func readNewJoinFile(members *roster.Roster, path string) (roster.Description, error) {
	description, err := jsonfile.ReadFile(path, roster.ParseJoinFile)
	for _, member := range members.Members() {
		if err == nil && slices.Contains(member.RootKeys, block.PublicKey(description.RootKey)) {
			err = fmt.Errorf("%s has a root key of member %q (%s), expected a new key", path, member.Name, member.ID)
		}
	}
	return description, err
}

func buildAdmission(members *roster.Roster, joinPath, predecessor string) (*roster.Admission, error) {
	description, err := readNewJoinFile(members, joinPath)
	if err != nil {
		return nil, err
	}
	admission := &roster.Admission{Member: description}
	if predecessor != "" {
		member, err := members.FindMember(predecessor)
		if err != nil {
			return nil, fmt.Errorf("--predecessor: %w", err)
		}
		admission.Predecessor = &member.ID
	}
	return admission, nil
}

func buildRevocation(members *roster.Roster, nameOrID, lastGoodBlock string) (*roster.Revocation, error) {
	member, err := members.FindMember(nameOrID)
	if err != nil {
		return nil, err
	}
	if lastGoodBlock == "none" {
		return &roster.Revocation{LastGood: block.ID{Creator: member.ID, Hash: members.NetworkID()}}, nil
	}
	id, err := block.ParseID(lastGoodBlock)
	if err != nil {
		return nil, fmt.Errorf("--last-good-block: %w", err)
	}
	if id.Creator != member.ID {
		return nil, fmt.Errorf(
			"--last-good-block is a block of member %s, expected one of %q (%s)",
			id.Creator,
			member.Name,
			member.ID,
		)
	}
	return &roster.Revocation{LastGood: id}, nil
}

func buildRootKeyChange(members *roster.Roster, nameOrID, joinPath string) (*roster.RootKeyChange, error) {
	member, err := members.FindMember(nameOrID)
	if err != nil {
		return nil, err
	}
	description, err := readNewJoinFile(members, joinPath)
	if err != nil {
		return nil, err
	}
	if description.Name != member.Name {
		return nil, fmt.Errorf("%s is the join file of %q, expected %q", joinPath, description.Name, member.Name)
	}
	return &roster.RootKeyChange{
		RootState: roster.RootState{Member: member.ID, RootKey: description.RootKey, Endpoints: description.Endpoints},
	}, nil
}
