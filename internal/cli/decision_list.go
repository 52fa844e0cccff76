package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

const statePrefix = "DECISION_STATE_"

func newDecisionsCommand(env *environment) *cobra.Command {
	command := newDecisionListCommand(env, "decisions")
	command.AddCommand(
		newDecisionListCommand(env, "list"),
		newDecisionShowCommand(env),
		newDecisionWatchCommand(env),
		newDecisionImportCommand(env),
	)
	return command
}

// addDecisionFilterFlags returns the function that reads the flags.
func addDecisionFilterFlags(command *cobra.Command) func() (*lacev1.DecisionFilter, error) {
	const states = "pending, approved, rejected, committed, cancelled, superseded, disputed, expired"
	names := command.Flags().StringSlice("state", nil, "only these `states`: "+states)
	party := command.Flags().String("party", "", "only decisions that this `member` has proposed or is a party of")
	isOverdue := command.Flags().Bool("overdue", false, "only open decisions whose deadline has passed")
	kind := command.Flags().String("kind", "", "only decisions of this `kind`")
	return func() (*lacev1.DecisionFilter, error) {
		filter := &lacev1.DecisionFilter{Party: *party, Overdue: *isOverdue, Kind: *kind}
		for _, name := range *names {
			state := lacev1.DecisionState_value[statePrefix+strings.ToUpper(strings.TrimSpace(name))]
			if state == 0 {
				return nil, fmt.Errorf("--state has %q, expected any of %s", name, states)
			}
			filter.States = append(filter.States, lacev1.DecisionState(state))
		}
		return filter, nil
	}
}

func newDecisionListCommand(env *environment, use string) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: "List the decisions that this member has proposed, answered or imported",
		Args:  cobra.NoArgs,
	}
	readFilter := addDecisionFilterFlags(command)
	isNewestFirst := command.Flags().Bool("newest-first", false, "start at the newest decision")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		filter, err := readFilter()
		if err != nil {
			return err
		}
		listDecisions := api.Decisions
		if *isNewestFirst {
			listDecisions = api.NewestDecisions
		}
		for listed, err := range listDecisions(command.Context(), filter) {
			if err != nil {
				return err
			}
			if err := env.printResult(
				listed,
				func(w io.Writer) { fmt.Fprintln(w, formatDecision(listed)+formatKind(listed)) },
			); err != nil {
				return err
			}
		}
		page, err := api.ListDecisions(command.Context(), &lacev1.ListDecisionsRequest{Limit: 1})
		env.warnOfLostRecords(page.GetLostRecordCount())
		return err
	})
	return command
}

func (e *environment) warnOfLostRecords(count uint64) {
	if count > 0 {
		e.printNote("warning: a restore has lost %d records of decisions; their decisions are omitted unless imported", count)
	}
}

func newDecisionWatchCommand(env *environment) *cobra.Command {
	var request lacev1.WatchDecisionsRequest
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print each change of a decision once",
		Long:  "Print each change of a decision once. With --json, a line has some changes and their cursor.",
		Args:  cobra.NoArgs,
	}
	readFilter := addDecisionFilterFlags(command)
	command.Flags().StringVar(&request.Cursor, "cursor", "", "resume after this `cursor`")
	command.Flags().BoolVar(&request.IncludeTerms, "terms", false, "print each change with the terms of its decision")
	command.Flags().BoolVar(
		&request.FromNow,
		"from-now",
		false,
		"omit the earlier changes; --json then starts with their cursor",
	)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) (err error) {
		if request.Filter, err = readFilter(); err != nil {
			return err
		}
		var lostCount uint64
		// Without the first cursor, a reader that stops before the first change could not resume.
		needsCursor := request.GetFromNow() && request.GetCursor() == ""
		for response, err := range api.FollowDecisions(command.Context(), &request) {
			if response.GetLostRecordCount() > lostCount {
				lostCount = response.GetLostRecordCount()
				env.warnOfLostRecords(lostCount)
			}
			if err == nil && (needsCursor || len(response.GetChanges()) > 0) {
				needsCursor = false
				err = env.printResult(response, func(w io.Writer) { writeChanges(w, response.GetChanges()) })
			}
			if err != nil && command.Context().Err() == nil {
				return err
			}
		}
		return nil
	})
	return command
}

func writeChanges(w io.Writer, changes []*lacev1.DecisionChange) {
	for _, change := range changes {
		event := formatEnum(change.GetKind(), "CHANGE_KIND_")
		if verdict := change.GetVerdict(); verdict != nil {
			event = formatVerdict(verdict) + " by " + verdict.GetMemberName()
		}
		switch {
		case change.GetKind() == lacev1.ChangeKind_CHANGE_KIND_LOST:
			event += " (may have been erased before the restore)"
		case change.GetMayRepeat() && change.GetKind() == lacev1.ChangeKind_CHANGE_KIND_ERASED:
			event += " (earlier changes may have been missed)"
		case change.GetMayRepeat():
			event += " (may repeat a change from before a restore)"
		}
		if state := change.GetTermsState(); state == lacev1.ContentState_CONTENT_STATE_AVAILABLE {
			event += fmt.Sprintf("  %q", change.GetTerms())
		} else if state != 0 {
			event += "  (terms " + formatEnum(state, "CONTENT_STATE_") + ")"
		}
		if change.GetDecision().GetId() == "" {
			fmt.Fprintf(w, "%s  %s\n", change.GetDecision().GetRecordId(), event)
		} else {
			fmt.Fprintf(w, "%s  %s%s\n", formatDecision(change.GetDecision()), event, formatKind(change.GetDecision()))
		}
	}
}

func newDecisionShowCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "show ID|DISCLOSURE",
		Short: "Show the state, the rule, the terms and the verdicts of a decision",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) (err error) {
			request := &lacev1.GetDecisionRequest{Wait: durationpb.New(blockWait)}
			if request.Proposal, err = env.loadProposal(arguments[0]); err != nil {
				return err
			}
			response, err := api.GetDecision(command.Context(), request)
			if err != nil {
				return err
			}
			shown := response.GetDecision()
			return env.printResult(response, func(w io.Writer) {
				fmt.Fprintf(w, "id\t%s\nproposer\t%s\nstate\t%s\n", shown.GetId(), shown.GetProposerName(), formatState(shown))
				writeSuperseded(w, shown.GetSupersedes())
				writeRule(w, shown.GetRule())
				writeTradeLabel(w, response.GetTrade())
				if awaited := shown.GetAwaitedNames(); len(awaited) > 0 {
					fmt.Fprintf(w, "awaits\t%s\n", strings.Join(awaited, ", "))
				}
				fmt.Fprintf(w, "terms\t%q\n", response.GetTerms())
				if shown.GetRecordId() != "" {
					fmt.Fprintf(w, "kept in\t%s\nkind\t%q\n", shown.GetRecordId(), shown.GetKind())
				}
				writeVerdicts(w, shown.GetVerdicts())
			})
		}),
	}
}

func newDecisionImportCommand(env *environment) *cobra.Command {
	var kind string
	command := &cobra.Command{
		Use:   "import DISCLOSURE",
		Short: "Keep and follow another member's proposal without answering it",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) (err error) {
			request := &lacev1.ImportDecisionRequest{Wait: durationpb.New(blockWait), Kind: kind}
			if request.Disclosure, err = env.readText(arguments[0], maxDisclosureBytes); err != nil {
				return err
			}
			response, err := api.ImportDecision(command.Context(), request)
			if err != nil {
				return err
			}
			return env.printResult(response, func(w io.Writer) { fmt.Fprintln(w, formatDecision(response.GetDecision())) })
		}),
	}
	command.Flags().StringVar(&kind, "kind", "", "private `name` of the decision's type at this member")
	return command
}

func formatDecision(shown *lacev1.Decision) string {
	return fmt.Sprintf("%s  %s  %s", shown.GetId(), shown.GetProposerName(), formatState(shown))
}

func formatKind(shown *lacev1.Decision) string {
	if shown.GetKind() == "" {
		return ""
	}
	return fmt.Sprintf("  kind %q", shown.GetKind())
}

func formatState(shown *lacev1.Decision) string {
	if shown.GetOverdue() {
		return formatEnum(shown.GetState(), statePrefix) + " (overdue)"
	}
	return formatEnum(shown.GetState(), statePrefix)
}

func formatVerdict(verdict *lacev1.MemberVerdict) string {
	name := formatEnum(verdict.GetVerdict(), "VERDICT_")
	switch {
	case !verdict.GetDisputed():
		return name
	case verdict.GetCounts():
		return name + " (disputed, but named by the commit)"
	}
	return name + " (disputed)"
}

func writeVerdicts(w io.Writer, verdicts []*lacev1.MemberVerdict) {
	for _, verdict := range verdicts {
		name := formatMemberName(verdict.GetMemberName(), verdict.GetMemberConvicted(), verdict.GetRevoked())
		fmt.Fprintf(w, "%s\t%s\t%s\n", name, formatVerdict(verdict), verdict.GetBlockId())
	}
}

func writeSuperseded(w io.Writer, id string) {
	if id != "" {
		fmt.Fprintf(w, "supersedes\t%s\n", id)
	}
}

func writeTradeLabel(w io.Writer, trade *lacev1.TradeLabel) {
	if trade != nil {
		fmt.Fprintf(w, "trade\t%s of kind %q\n", trade.GetReference(), trade.GetKind())
	}
}

func writeRule(w io.Writer, rule *lacev1.Rule) {
	if rule == nil {
		return
	}
	fmt.Fprintf(w, "rule\t%d of %s\n", rule.GetRequiredApprovals(), strings.Join(rule.GetPartyNames(), ", "))
	if rule.GetDeadline() != nil {
		fmt.Fprintf(w, "deadline\t%s\n", formatTimestamp(rule.GetDeadline()))
	}
	if names := rule.GetNotaryNames(); len(names) > 0 {
		fmt.Fprintf(w, "notaries\t%s\n", strings.Join(names, ", "))
	}
}
