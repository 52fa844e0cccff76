package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

const inboxStatePrefix = "INBOX_STATE_"

func newInboxCommand(env *environment) *cobra.Command {
	command := newInboxListCommand(env, "inbox")
	command.Short = "Settle trades that both sides hold, and list the breaks"
	command.AddCommand(
		newInboxEnableCommand(env), newInboxListCommand(env, "list"), newInboxWatchCommand(env),
		newTradeSubmitCommand(env), newTradeSettleCommand(env), newTradeOpenCommand(env),
	)
	return command
}

func newInboxEnableCommand(env *environment) *cobra.Command {
	var request lacev1.EnableInboxRequest
	command := &cobra.Command{
		Use:   "enable",
		Short: "Publish the key to which other members address trades; the nodes then rotate it",
		Args:  cobra.NoArgs,
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
			response, err := api.EnableInbox(command.Context(), &request)
			if err != nil {
				return err
			}
			return env.printResult(response, func(w io.Writer) { fmt.Fprintln(w, response.GetKeyId()) })
		}),
	}
	command.Flags().BoolVar(&request.ReplaceKey, "replace-key", false, "publish a new key now, as after a leak")
	return command
}

// addInboxFilterFlags returns the function that reads the flags.
func addInboxFilterFlags(command *cobra.Command) func() (*lacev1.InboxFilter, error) {
	const states = "unmatched, mismatched, crossed, duplicate"
	filter := new(lacev1.InboxFilter)
	command.Flags().StringVar(&filter.Kind, "kind", "", "only trades of this `kind`")
	command.Flags().StringVar(&filter.Proposer, "proposer", "", "only proposals of this `member`")
	names := command.Flags().StringSlice("state", nil, "only these `states`: "+states)
	return func() (*lacev1.InboxFilter, error) {
		for _, name := range *names {
			state := lacev1.InboxState_value[inboxStatePrefix+strings.ToUpper(strings.TrimSpace(name))]
			if state == 0 {
				return nil, fmt.Errorf("--state has %q, expected any of %s", name, states)
			}
			filter.States = append(filter.States, lacev1.InboxState(state))
		}
		return filter, nil
	}
}

func newInboxListCommand(env *environment, use string) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: "List the proposals to this member that it has neither answered nor seen cancelled",
		Args:  cobra.NoArgs,
	}
	readFilter := addInboxFilterFlags(command)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		filter, err := readFilter()
		if err != nil {
			return err
		}
		var droppedCounts map[string]uint64
		for page, err := range api.InboxPages(command.Context(), filter) {
			if err := cmp.Or(err, env.printInboxEntries(page.GetEntries())); err != nil {
				return err
			}
			droppedCounts = page.GetDroppedCounts()
		}
		for _, name := range slices.Sorted(maps.Keys(droppedCounts)) {
			env.printNote("warning: the inbox was full, and has dropped %d proposals of %s", droppedCounts[name], name)
		}
		return nil
	})
	return command
}

func newInboxWatchCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "List the open proposals to this member, and then each new one",
		Long:  "List the open proposals to this member, and then each new one. A failover or a new key repeats the open ones.",
		Args:  cobra.NoArgs,
	}
	readFilter := addInboxFilterFlags(command)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		filter, err := readFilter()
		if err != nil {
			return err
		}
		for response, err := range api.FollowInbox(command.Context(), &lacev1.WatchInboxRequest{Filter: filter}) {
			if err := cmp.Or(err, env.printInboxEntries(response.GetEntries())); err != nil && command.Context().Err() == nil {
				return err
			}
		}
		return nil
	})
	return command
}

func (e *environment) printInboxEntries(entries []*lacev1.InboxEntry) error {
	for _, entry := range entries {
		err := e.printResult(entry, func(w io.Writer) {
			fmt.Fprintf(w, "%s  %s  %s  %s  %s\n", formatTimestamp(entry.GetExposedAt()), entry.GetId(), entry.GetProposerName(),
				formatEnum(entry.GetState(), inboxStatePrefix), cmp.Or(entry.GetReference(), "(unknown reference)"))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
