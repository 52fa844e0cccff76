package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

// addEndpointFlags requires either endpoints or --outbound-only, so that no omission makes a member outbound-only.
func addEndpointFlags(command *cobra.Command) *[]string {
	endpoints := command.Flags().StringSlice("endpoint", nil,
		"mesh `host:port` of a node; give three, in the order of node index")
	isOutboundOnly := command.Flags().Bool("outbound-only", false,
		"publish no endpoints, as behind NAT: the nodes dial all their peers, and need mesh.siblings")
	command.MarkFlagsMutuallyExclusive("endpoint", "outbound-only")
	command.PreRunE = func(*cobra.Command, []string) error {
		if len(*endpoints) == 0 && !*isOutboundOnly {
			return errors.New("--endpoint with three addresses, or --outbound-only, is required")
		}
		return nil
	}
	return endpoints
}

func formatEndpoints(endpoints []string) string {
	return cmp.Or(strings.Join(endpoints, " "), "none (outbound-only)")
}

func newMemberCommand(env *environment) *cobra.Command {
	return newParentCommand("member", "Describe a member, list the roster and change endpoints",
		newJoinFileCommand(env), newMemberListCommand(env), newUpdateEndpointsCommand(env))
}

func newJoinFileCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "join-file",
		Short: "Write the public file that founders or governors need to add a member",
		Args:  cobra.NoArgs,
	}
	var description roster.Description
	command.Flags().StringVar(&description.Name, "name", "", "the organization's name")
	command.Flags().StringVar(&description.Role, "role", "", "its role, such as bank, insurer or regulator")
	endpoints := addEndpointFlags(command)
	keyPath := command.Flags().String("root-key", "", "root key `file` from 'lace key generate'")
	outputPath := addOutputFlag(command, "join `file` to create")
	requireFlags(command, "name", "role", "root-key")
	command.RunE = func(*cobra.Command, []string) error {
		root, key, err := readEd25519Key(*keyPath)
		if err != nil {
			return err
		}
		description.RootKey, description.Endpoints = roster.Key(key), *endpoints
		err = createDocument(*outputPath, func() ([]byte, error) { return roster.EncodeJoinFile(description, root) })
		if err != nil {
			return err
		}
		return env.printResult(map[string]any{"id": description.ID(), "root_key": description.RootKey}, func(w io.Writer) {
			fmt.Fprintf(w, "member ID\t%s\nroot key\t%s\n", description.ID(), description.RootKey)
		})
	}
	return command
}

func newMemberListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Print the roster, with the cluster's updates if a profile is set",
		Args:  cobra.NoArgs,
	}
	source := addRosterFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		members, err := source.loadCurrentRoster(command.Context(), env)
		if err != nil {
			return err
		}
		return printRoster(env, members)
	}
	return command
}

func newUpdateEndpointsCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "update-endpoints",
		Short: "Sign new mesh addresses, for 'lace amendment submit'",
		Args:  cobra.NoArgs,
	}
	rootKey := addRootKeyFlags(command)
	endpoints := addEndpointFlags(command)
	outputPath := addOutputFlag(command, "update `file` to create")
	command.RunE = func(*cobra.Command, []string) error {
		root, err := rootKey.loadRootKey()
		if err != nil {
			return err
		}
		// With the time as its serial, the update supersedes earlier ones that this offline host has not seen.
		update, err := root.roster.Propose(roster.Change{UpdateEndpoints: &roster.EndpointUpdate{
			RootState: roster.RootState{Member: root.member, Endpoints: *endpoints}, Serial: uint64(time.Now().UnixMilli()),
		}})
		if err != nil {
			return hintMissingAmendments(err)
		}
		if err := update.Sign(root.signer); err != nil {
			return err
		}
		return createAmendment(env, root.roster, update, *outputPath)
	}
	return command
}

type memberSummary struct {
	ID            block.MemberID  `json:"id"`
	Name          string          `json:"name"`
	Role          string          `json:"role"`
	RootKey       roster.Key      `json:"root_key"`
	Endpoints     []string        `json:"endpoints"`
	LastGoodBlock *block.ID       `json:"last_good_block,omitempty"`
	Predecessor   *block.MemberID `json:"predecessor,omitempty"`
	Quota         roster.Quota    `json:"quota"`
	Region        string          `json:"region,omitempty"`
}

func printRoster(env *environment, members *roster.Roster) error {
	var summaries []memberSummary
	for _, m := range members.Members() {
		summaries = append(summaries, memberSummary{
			m.ID, m.Name, m.Role, roster.Key(m.CurrentRootKey()), m.Endpoints, m.Revocation, m.Predecessor, m.Quota,
			members.GetRegion(m.ID),
		})
	}
	settings, governance := members.Settings(), members.Governance()
	return env.printResult(map[string]any{
		"name":           members.Name(),
		"network_id":     members.NetworkID(),
		"settings":       settings,
		"format_version": members.FormatVersion(),
		"members":        summaries,
		"governance":     governance,
	}, func(w io.Writer) {
		fmt.Fprintf(w, "network\t%s\nnetwork ID\t%s\n", members.Name(), members.NetworkID())
		fmt.Fprintf(w, "settings\tformat version %d, %s signatures, at most %d blocks per signature and %d bytes per group\n",
			members.FormatVersion(), settings.SignatureRule, settings.MaxBlocksPerSignature, settings.MaxGroupBytes)
		fmt.Fprintln(w, "\nMEMBER\tNAME\tROLE\tSTATUS\tENDPOINTS")
		for _, member := range summaries {
			status := "active"
			if member.Region != "" {
				status += " in " + member.Region
			}
			if member.LastGoodBlock != nil {
				status = fmt.Sprintf("revoked after block %d", member.LastGoodBlock.Sequence)
			}
			fmt.Fprintf(
				w,
				"%s\t%s\t%s\t%s\t%s\n",
				member.ID,
				member.Name,
				member.Role,
				status,
				formatEndpoints(member.Endpoints),
			)
		}
		fmt.Fprintf(w, "\nGOVERNOR (%d of %d must sign)\tKEY\n", governance.Threshold, len(governance.Governors))
		for _, governor := range governance.Governors {
			fmt.Fprintf(w, "%s\t%s\n", governor.Name, governor.Key)
		}
	})
}
