package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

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
		newVerdictCommand(
			env,
			lacev1.Verdict_VERDICT_APPROVE,
			"approve DISCLOSURE",
			"Approve another member's proposal, given its disclosure file",
		),
		newVerdictCommand(
			env,
			lacev1.Verdict_VERDICT_REJECT,
			"reject DISCLOSURE",
			"Reject another member's proposal, given its disclosure file",
		),
		newVerdictsCommand(env),
		newVerdictCommand(env, lacev1.Verdict_VERDICT_COMMIT, "commit ID", "Record that an own proposal takes effect"),
		newVerdictCommand(env, lacev1.Verdict_VERDICT_CANCEL, "cancel ID", "Withdraw an own proposal"),
		newSupersedeCommand(env),
	}
}

// proposeFunc appends a proposal. arguments are those of the command, without the terms file.
type proposeFunc func(ctx context.Context, api *client.Client, arguments []string, record *lacev1.AppendRequest) (*lacev1.Proposal, error)

// setUpProposal completes a command whose last argument is the file with the terms of a new proposal.
func setUpProposal(env *environment, command *cobra.Command, propose proposeFunc) *recordFlags {
	flags := addRecordFlags(command)
	flags.addPayloadFlag(command)
	outputPath := command.Flags().String("disclosure", "", "write the disclosure for the counterparties to this `file`")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
		if err := checkReplaceable(*outputPath, readDisclosure); err != nil {
			return err
		}
		flags.termsPath = arguments[len(arguments)-1]
		record, err := flags.load(env)
		if err != nil {
			return err
		}
		proposal, err := propose(command.Context(), api, arguments[:len(arguments)-1], record)
		if err != nil {
			return err
		}
		result := map[string]any{"id": proposal.GetId(), "disclosure": json.RawMessage(proposal.GetDisclosure())}
		if err := env.printResult(
			result,
			func(w io.Writer) { fmt.Fprintln(w, proposal.GetId()) },
		); err != nil ||
			*outputPath == "" {
			return err
		}
		if err := durable.WriteFile(*outputPath, proposal.GetDisclosure(), durable.PrivateMode); err != nil {
			return withHint(err, "the proposal exists; run 'lace disclose "+proposal.GetId()+"'")
		}
		return nil
	})
	return flags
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
	flags := setUpProposal(
		env,
		command,
		func(ctx context.Context, api *client.Client, _ []string, record *lacev1.AppendRequest) (*lacev1.Proposal, error) {
			return api.Propose(ctx, record)
		},
	)
	flags.addKeyFlag(command)
	return command
}

func newSupersedeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "supersede ID TERMS",
		Short: "Replace an own proposal by one with new terms",
		Args:  cobra.ExactArgs(2),
	}
	setUpProposal(
		env,
		command,
		func(ctx context.Context, api *client.Client, arguments []string, record *lacev1.AppendRequest) (*lacev1.Proposal, error) {
			return api.Supersede(ctx, arguments[0], record)
		},
	)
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
			if err == nil {
				_, err = env.stdout.Write(response.GetDisclosure())
			}
			return err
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
		Short: "List the verdicts on an own proposal, or on one whose disclosure file you hold",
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
				for _, verdict := range response.GetVerdicts() {
					name := formatMemberName(verdict.GetMemberName(), verdict.GetMemberConvicted(), verdict.GetRevoked())
					fmt.Fprintf(w, "%s\t%s\t%s\n", name, formatEnum(verdict.GetVerdict(), "VERDICT_"), verdict.GetBlockId())
				}
			})
			if pending := response.GetPendingMembers(); len(pending) > 0 {
				return fmt.Errorf("no verdict of %s within %v", strings.Join(pending, ", "), wait)
			}
			return err
		}),
	}
	command.Flags().StringSliceVar(
		&request.Members,
		"wait-for",
		nil,
		"`members` whose verdicts to wait for; fails without them",
	)
	command.Flags().DurationVar(&wait, "wait", blockWait, "how long to wait")
	return command
}
