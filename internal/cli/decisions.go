package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/jsonfile"
)

// maxDisclosureBytes admits a disclosure of the largest record.
const maxDisclosureBytes = 2 * (lacev1.MaxPayloadBytes + lacev1.MaxTermsBytes)

func newDecisionCommands(env *environment) []*cobra.Command {
	return []*cobra.Command{
		newProposeCommand(env),
		newDiscloseCommand(env),
		newReviewCommand(env),
		newVerdictCommand(env, lacev1.Verdict_VERDICT_APPROVE, "approve DISCLOSURE|ID", "Approve another member's proposal"),
		newVerdictCommand(env, lacev1.Verdict_VERDICT_REJECT, "reject DISCLOSURE|ID", "Reject another member's proposal"),
		newVerdictsCommand(env),
		newVerdictCommand(env, lacev1.Verdict_VERDICT_COMMIT, "commit ID", "Record that an own proposal takes effect"),
		newVerdictCommand(env, lacev1.Verdict_VERDICT_CANCEL, "cancel ID", "Withdraw an own proposal"),
		newSupersedeCommand(env),
		newDecisionsCommand(env),
		newInboxCommand(env),
	}
}

// proposalFlags are the flags of a command whose last argument is the file with the terms of a new proposal.
type proposalFlags struct {
	*recordFlags
	rule           lacev1.Rule
	partNames      []string
	disclosurePath string
}

func addProposalFlags(command *cobra.Command) *proposalFlags {
	f := &proposalFlags{recordFlags: addRecordFlags(command)}
	f.addPayloadFlag(command)
	flags := command.Flags()
	flags.StringSliceVar(
		&f.rule.Parties,
		"parties",
		nil,
		"`members` that may answer (default: any holder of the disclosure)",
	)
	flags.Uint32Var(&f.rule.RequiredApprovals, "approvals", 0, "`number` of parties that must approve (default: all)")
	addDeadlineFlags(command, &f.rule.Deadline, &f.rule.Notaries)
	flags.StringVar(&f.disclosurePath, "disclosure", "", "write the disclosure for the counterparties to this `file`")
	flags.StringSliceVar(
		&f.partNames,
		"parts",
		nil,
		"`parts` that the disclosure opens besides the terms: metadata, payload",
	)
	return f
}

func addDeadlineFlags(command *cobra.Command, deadline **timestamppb.Timestamp, notaries *[]string) {
	command.Flags().Var(
		timestampFlag{deadline},
		"deadline",
		"date or time at which the decision is overdue or, with --notaries, expires",
	)
	command.Flags().StringSliceVar(
		notaries,
		"notaries",
		nil,
		"odd number of other `members` whose stamps decide whether the commit is in time",
	)
}

func (f *proposalFlags) loadRequest(
	env *environment,
	termsPath string,
) (request *lacev1.RecordProposalRequest, err error) {
	request = new(lacev1.RecordProposalRequest)
	if len(f.rule.GetParties()) > 0 {
		if request.Rule = &f.rule; len(f.rule.GetNotaries()) > 0 {
			f.rule.Parties, f.rule.NotarizedParties = nil, f.rule.GetParties()
		}
	} else if f.rule.GetRequiredApprovals() != 0 || f.rule.GetDeadline() != nil || len(f.rule.GetNotaries()) > 0 {
		return nil, errors.New("--approvals, --deadline and --notaries need --parties")
	}
	if request.Parts, err = parsePartNames(f.partNames); err != nil {
		return nil, err
	}
	if err := checkReplaceable(f.disclosurePath, readDisclosure); err != nil {
		return nil, err
	}
	f.termsPath = termsPath
	request.Record, err = f.load(env)
	return request, err
}

func (f *proposalFlags) printProposal(env *environment, id string, disclosure []byte) error {
	result := map[string]any{"id": id, "disclosure": json.RawMessage(disclosure)}
	err := env.printResult(result, func(w io.Writer) { fmt.Fprintln(w, id) })
	if err != nil || f.disclosurePath == "" {
		return err
	}
	if err := durable.WriteFile(f.disclosurePath, disclosure, durable.PrivateMode); err != nil {
		return withHint(err, "the proposal exists; run 'lace disclose "+id+"'")
	}
	return nil
}

func readDisclosure(path string) (block.Disclosure, error) {
	return jsonfile.ReadFile(path, func(data []byte) (disclosure block.Disclosure, err error) {
		err = jsonfile.Decode(data, &disclosure)
		return disclosure, err
	})
}

func newProposeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "propose TERMS",
		Short: "Propose the terms in a file to other members",
		Args:  cobra.ExactArgs(1),
	}
	flags := addProposalFlags(command)
	flags.addKeyFlag(command)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
		request, err := flags.loadRequest(env, arguments[0])
		if err != nil {
			return err
		}
		response, err := api.RecordProposal(command.Context(), request)
		if err != nil {
			return err
		}
		return flags.printProposal(env, response.GetReceipt().GetId(), response.GetDisclosure())
	})
	return command
}

func newSupersedeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "supersede ID TERMS",
		Short: "Replace an own proposal by one with new terms and, unless --parties is given, the same rule",
		Args:  cobra.ExactArgs(2),
	}
	flags := addProposalFlags(command)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
		request, err := flags.loadRequest(env, arguments[1])
		if err != nil {
			return err
		}
		response, err := api.RecordVerdict(command.Context(), &lacev1.RecordVerdictRequest{
			Proposal: &lacev1.Proposal{Id: arguments[0]}, Verdict: lacev1.Verdict_VERDICT_SUPERSEDE,
			Record: request.GetRecord(), Rule: request.GetRule(), Parts: request.GetParts(),
		})
		if err != nil {
			return err
		}
		return flags.printProposal(env, response.GetReceipt().GetId(), response.GetDisclosure())
	})
	return command
}

func newDiscloseCommand(env *environment) *cobra.Command {
	var partNames []string
	command := &cobra.Command{
		Use:   "disclose ID",
		Short: "Write a confidential disclosure of an own record to standard output",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			parts, err := parsePartNames(partNames)
			if err != nil {
				return err
			}
			response, err := api.Disclose(command.Context(), &lacev1.DiscloseRequest{Id: arguments[0], Parts: parts})
			if err != nil {
				return err
			}
			return env.printDocument(response.GetDisclosure())
		}),
	}
	command.Flags().StringSliceVar(&partNames, "parts", []string{"terms"}, "`parts` to open: metadata, terms, payload")
	return command
}

func newReviewCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "review DISCLOSURE",
		Short: "Check a disclosure file against its block and show what it opens",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			disclosure, err := env.readText(arguments[0], maxDisclosureBytes)
			if err != nil {
				return err
			}
			opened, err := api.CheckDisclosure(
				command.Context(),
				&lacev1.CheckDisclosureRequest{Disclosure: disclosure, Wait: durationpb.New(blockWait)},
			)
			if err != nil {
				return err
			}
			// Another organization wrote the content, so it is quoted and cannot control the terminal.
			return env.printResult(opened, func(w io.Writer) {
				fmt.Fprintf(w, "id\t%s\ncreator\t%s\n", opened.GetId(), opened.GetCreatorName())
				if metadata := opened.GetMetadata(); metadata != nil {
					fmt.Fprintf(w, "kind\t%q\nrecorded at\t%s\n", metadata.GetKind(), formatTimestamp(metadata.GetRecordedAt()))
					if metadata.GetEffectiveAt() != nil {
						fmt.Fprintf(w, "effective at\t%s\n", formatTimestamp(metadata.GetEffectiveAt()))
					}
				}
				if opened.GetErased() {
					fmt.Fprintln(w, "erased\tthe creator has erased its terms and payload")
				}
				writeSuperseded(w, opened.GetSupersedes())
				if closing := opened.GetClosing(); closing != nil {
					fmt.Fprintf(w, "closed\t%s in block %s\n", formatVerdict(closing), closing.GetBlockId())
				}
				writeRule(w, opened.GetRule())
				writeTradeLabel(w, opened.GetTrade())
				if opened.GetParts().GetTerms() {
					fmt.Fprintf(w, "terms\t%q\n", opened.GetTerms())
				}
				if opened.GetParts().GetPayload() {
					fmt.Fprintf(w, "payload\t%q\n", opened.GetPayload())
				}
			})
		}),
	}
}

// loadProposal interprets an argument as a block ID, or else as the path of a disclosure.
func (e *environment) loadProposal(argument string) (*lacev1.Proposal, error) {
	_, parseError := block.ParseID(argument)
	if parseError == nil {
		return &lacev1.Proposal{Id: argument}, nil
	}
	disclosure, err := e.readText(argument, maxDisclosureBytes)
	if errors.Is(err, fs.ErrNotExist) && strings.Contains(argument, ":") {
		return nil, parseError
	}
	return &lacev1.Proposal{Disclosure: disclosure}, err
}

func newVerdictCommand(env *environment, verdict lacev1.Verdict, use, short string) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	flags := addRecordFlags(command)
	flags.addPayloadFlag(command)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) (err error) {
		request := &lacev1.RecordVerdictRequest{Verdict: verdict, Wait: durationpb.New(blockWait)}
		if request.Proposal, err = env.loadProposal(arguments[0]); err != nil {
			return err
		}
		if request.Record, err = flags.load(env); err != nil {
			return err
		}
		response, err := api.RecordVerdict(command.Context(), request)
		if err != nil {
			return err
		}
		return env.printReceipt(response.GetReceipt())
	})
	return command
}

func newVerdictsCommand(env *environment) *cobra.Command {
	var request lacev1.ListVerdictsRequest
	var wait time.Duration
	command := &cobra.Command{
		Use:   "verdicts ID|DISCLOSURE",
		Short: "List the verdicts on a proposal, or wait for approvals",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) (err error) {
			if request.Proposal, err = env.loadProposal(arguments[0]); err != nil {
				return err
			}
			request.Wait = durationpb.New(wait)
			response, err := api.ListVerdicts(command.Context(), &request)
			if err != nil {
				return err
			}
			err = env.printResult(response, func(w io.Writer) {
				if len(response.GetVerdicts()) == 0 {
					fmt.Fprintln(w, "no verdicts")
				}
				writeVerdicts(w, response.GetVerdicts())
			})
			if refusing := response.GetRefusingMembers(); len(refusing) > 0 {
				return fmt.Errorf("%w by %s", client.ErrRefused, strings.Join(refusing, ", "))
			}
			if pending := response.GetPendingMembers(); len(pending) > 0 {
				return fmt.Errorf("no verdict of %s that counts within %v", strings.Join(pending, ", "), wait)
			}
			return err
		}),
	}
	command.Flags().StringSliceVar(
		&request.Members,
		"wait-for",
		nil,
		"`members` whose approvals to wait for; fails without them, and once the proposal is refused or withdrawn",
	)
	command.Flags().DurationVar(&wait, "wait", blockWait, "how long to wait")
	return command
}
