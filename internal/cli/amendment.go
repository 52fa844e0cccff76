package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/roster"
)

func newAmendmentCommand(env *environment) *cobra.Command {
	return newParentCommand("amendment", "Change the roster: propose, sign offline, submit at any node",
		newAmendmentProposeCommand(env), newAmendmentShowCommand(env), newAmendmentSignCommand(env),
		newAmendmentMergeCommand(env), newAmendmentSubmitCommand(env), newAmendmentExportCommand(env))
}

// bindAmendment makes command run with the roster and the amendment that its first argument names.
func bindAmendment(
	command *cobra.Command,
	run func(members *roster.Roster, amendment *roster.Amendment, arguments []string) error,
) {
	source := addRosterFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		members, err := source.loadRoster()
		if err != nil {
			return err
		}
		amendment, err := jsonfile.ReadFile(arguments[0], roster.ParseAmendment)
		if err != nil {
			return err
		}
		return run(members, amendment, arguments)
	}
}

func newAmendmentShowCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "show FILE",
		Short: "Check an amendment and print what it does, who signed it and which links it changes",
		Args:  cobra.ExactArgs(1),
	}
	flags := addLinkFlags(command)
	bindAmendment(command, func(members *roster.Roster, amendment *roster.Amendment, _ []string) error {
		links, err := flags.listLinkChanges(members, amendment.Change)
		if err != nil {
			return err
		}
		return printAmendment(env, members, amendment, links, func() error { return nil })
	})
	return command
}

func newAmendmentSignCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "sign FILE",
		Short: "Add a governor's signature to an amendment file",
		Args:  cobra.ExactArgs(1),
	}
	keyPath := command.Flags().String("key", "", "the governor's key `file`")
	requireFlags(command, "key")
	bindAmendment(command, func(members *roster.Roster, amendment *roster.Amendment, arguments []string) error {
		governor, _, err := readEd25519Key(*keyPath)
		if err != nil {
			return err
		}
		if err := members.CheckRatifiedSigners(amendment); err != nil {
			return hintMissingAmendments(err)
		}
		if err := amendment.Sign(governor); err != nil {
			return err
		}
		save := func() error { return replaceAmendment(arguments[0], amendment) }
		return printAmendment(env, members, amendment, nil, save)
	})
	return command
}

func newAmendmentMergeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine copies of one amendment that governors signed separately",
		Args:  cobra.MinimumNArgs(2),
	}
	outputPath := addOutputFlag(command, "amendment `file` to create")
	bindAmendment(command, func(members *roster.Roster, merged *roster.Amendment, paths []string) error {
		for _, path := range paths[1:] {
			other, err := jsonfile.ReadFile(path, roster.ParseAmendment)
			if err != nil {
				return err
			}
			if other.Hash() != merged.Hash() {
				return fmt.Errorf("%s and %s are different amendments: %s and %s", paths[0], path, merged.Hash(), other.Hash())
			}
			for _, endorsement := range other.Signatures {
				merged.AddSignature(endorsement)
			}
		}
		return createAmendment(env, members, merged, *outputPath)
	})
	return command
}

func newAmendmentSubmitCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "submit FILE",
		Short: "Hand a fully signed amendment or endpoint update to the network",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			amendment, err := jsonfile.ReadFile(arguments[0], roster.ParseAmendment)
			if err != nil {
				return err
			}
			_, err = api.SubmitUpdate(command.Context(), &lacev1.SubmitUpdateRequest{Update: amendment.AppendEncoding(nil)})
			if err != nil {
				return err
			}
			if amendment.IsAmendment() {
				env.printNote("the amendment is in effect at this node; a concurrent one can still void it, " +
					"which 'lace status' then shows")
			}
			return env.printResult(
				map[string]any{"hash": amendment.Hash()},
				func(w io.Writer) { fmt.Fprintf(w, "submitted %s\n", amendment.Hash()) },
			)
		}),
	}
}

func newAmendmentExportCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Save the roster updates in effect as files, for offline hosts and new members",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			response, err := api.GetRoster(command.Context(), &lacev1.GetRosterRequest{})
			if err != nil {
				return err
			}
			if err := os.MkdirAll(arguments[0], 0o755); err != nil {
				return err
			}
			paths := []string{}
			for _, update := range response.GetUpdates() {
				amendment, err := roster.DecodeUpdate(update)
				if err != nil {
					return err
				}
				path := filepath.Join(arguments[0], fmt.Sprintf("%05d-%.16s.json", len(paths)+1, amendment.Hash()))
				if err := replaceAmendment(path, amendment); err != nil {
					return err
				}
				paths = append(paths, path)
			}
			if err := removeExportedFiles(arguments[0], paths); err != nil {
				return err
			}
			return env.printResult(
				map[string]any{"files": paths},
				func(w io.Writer) { fmt.Fprintf(w, "saved %d updates in %s\n", len(paths), arguments[0]) },
			)
		}),
	}
}

// exportedFileName matches the names that 'lace amendment export' gives its files.
var exportedFileName = regexp.MustCompile(`^\d{5}-[0-9a-f]{16}\.json$`)

// removeExportedFiles removes the files of an earlier export other than kept, whose amendments may have lost effect.
func removeExportedFiles(directory string, kept []string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if exportedFileName.MatchString(entry.Name()) && !slices.Contains(kept, path) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

func createAmendment(env *environment, members *roster.Roster, amendment *roster.Amendment, path string) error {
	return printAmendment(env, members, amendment, nil, func() error { return createDocument(path, amendment.Encode) })
}

func replaceAmendment(path string, amendment *roster.Amendment) error {
	data, err := amendment.Encode()
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, durable.PublicMode)
}

// printAmendment calls save and prints the amendment, unless a signature is invalid. links may be nil.
func printAmendment(
	env *environment,
	members *roster.Roster,
	amendment *roster.Amendment,
	links *linkChanges,
	save func() error,
) error {
	governance, err := members.FindSigners(amendment)
	if err == nil {
		err = members.CheckAuthority(amendment)
	}
	if err == nil {
		err = members.CheckThreshold(amendment)
	}
	isComplete := err == nil
	if isComplete || errors.Is(err, roster.ErrBelowThreshold) {
		err = save()
	}
	if err != nil {
		return hintMissingAmendments(err)
	}
	signers := []string{}
	for _, endorsement := range amendment.Signatures {
		governor, _ := governance.FindGovernor(endorsement.Key)
		signers = append(signers, governor.Name)
	}
	result := map[string]any{
		"hash":      amendment.Hash(),
		"change":    amendment.Change,
		"signers":   signers,
		"threshold": governance.Threshold,
		"complete":  isComplete,
	}
	if links != nil {
		result["links"] = links
	}
	return env.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "hash\t%s\nnetwork\t%s\n", amendment.Hash(), members.Name())
		describeChange(w, members, amendment.Change)
		fmt.Fprintf(w, "signatures\t%d of the required %d\n", len(signers), governance.Threshold)
		for _, signer := range signers {
			fmt.Fprintf(w, "signed by\t%s\n", signer)
		}
		if links != nil {
			links.printTable(w)
		}
	})
}

// describeChange prints every value that a governor's signature would cover.
func describeChange(w io.Writer, members *roster.Roster, change roster.Change) {
	formatMember := func(id block.MemberID) string {
		if member, ok := members.Member(id); ok {
			return fmt.Sprintf("%s (%s)", member.Name, id)
		}
		return id.String() + " (not in the given roster)"
	}
	describeKey := func(key roster.Key, endpoints []string) {
		fmt.Fprintf(w, "root key\t%s\nendpoints\t%s\n", key, formatEndpoints(endpoints))
	}
	switch {
	case change.Admit != nil:
		member := change.Admit.Member
		fmt.Fprintf(w, "admit\t%s (%s)\nrole\t%s\n", member.Name, member.ID(), member.Role)
		describeKey(member.RootKey, member.Endpoints)
		if predecessor := change.Admit.Predecessor; predecessor != nil {
			fmt.Fprintf(w, "predecessor\t%s\n", formatMember(*predecessor))
		}
	case change.Revoke != nil:
		fmt.Fprintf(
			w,
			"revoke\t%s\nlast good block\t%s\n",
			formatMember(change.Revoke.LastGood.Creator),
			change.Revoke.LastGood,
		)
	case change.ReplaceRootKey != nil:
		fmt.Fprintf(
			w,
			"replace root key\t%s\ngeneration\t%d\n",
			formatMember(change.ReplaceRootKey.Member),
			change.ReplaceRootKey.Generation,
		)
		describeKey(change.ReplaceRootKey.RootKey, change.ReplaceRootKey.Endpoints)
	case change.RaiseQuota != nil:
		subject := "all members"
		if change.RaiseQuota.Member != nil {
			subject = formatMember(*change.RaiseQuota.Member)
		}
		fmt.Fprintf(w, "raise quota\t%s\nquota\t%s\n", subject, formatQuota(change.RaiseQuota.Quota))
	case change.AssignRegions != nil:
		describeRegions(w, change.AssignRegions, formatMember)
	case change.ActivateFormat != nil:
		fmt.Fprintf(w, "activate format\tversion %d\n", change.ActivateFormat.Version)
	case change.UpdateEndpoints != nil:
		fmt.Fprintf(w, "update endpoints\t%s\n", formatMember(change.UpdateEndpoints.Member))
		describeKey(change.UpdateEndpoints.RootKey, change.UpdateEndpoints.Endpoints)
	}
	if change.ChangeGovernors != nil {
		describeGovernorChange(w, members, change.ChangeGovernors)
	}
}

func describeGovernorChange(w io.Writer, members *roster.Roster, change *roster.GovernorChange) {
	governance := change.Governance
	fmt.Fprintf(w, "change governors\t%d of %d must sign\n", governance.Threshold, len(governance.Governors))
	for _, governor := range governance.Governors {
		fmt.Fprintf(w, "governor\t%s %s\n", governor.Key, governor.Name)
	}
	for _, hash := range change.Ratified {
		fmt.Fprintf(w, "ratifies\t%s\n", hash)
		describeRatified(w, members, hash)
	}
}

// describeRatified prints the first line of an amendment's description: its kind and its subject.
func describeRatified(w io.Writer, members *roster.Roster, hash block.Hash) {
	for _, update := range members.Amendments() {
		if update.Hash != hash {
			continue
		}
		if ratified, err := roster.DecodeUpdate(update.Encoding); err == nil {
			var description strings.Builder
			describeChange(&description, members, ratified.Change)
			summary, _, _ := strings.Cut(description.String(), "\n")
			fmt.Fprintf(w, "\t%s\n", strings.Replace(summary, "\t", " ", 1))
		}
	}
}
