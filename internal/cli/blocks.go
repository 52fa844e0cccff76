package cli

import (
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

func newGetCommand(env *environment) *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "get ID|MEMBER:SEQUENCE",
		Short: "Show a verified header",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			response, err := api.GetBlock(
				command.Context(),
				&lacev1.GetBlockRequest{Id: arguments[0], Wait: durationpb.New(wait)},
			)
			if connect.CodeOf(err) == connect.CodeNotFound && wait == 0 {
				return withHint(err, "a new block takes a moment to arrive; pass --wait 10s")
			} else if err != nil {
				return err
			}
			return env.printResult(response.GetBlock(), func(w io.Writer) { writeHeader(w, response.GetBlock()) })
		}),
	}
	command.Flags().DurationVar(&wait, "wait", 0, "how long to wait for the block")
	return command
}

func writeHeader(w io.Writer, header *lacev1.Block) {
	fmt.Fprintf(
		w,
		"id\t%s\ncreator\t%s\n",
		header.GetId(),
		formatMemberName(header.GetCreatorName(), header.GetCreatorConvicted(), header.GetRevoked()),
	)
	fmt.Fprintf(w, "sequence\t%d\nprevious hash\t%s\n", header.GetSequence(), header.GetPreviousHash())
	if header.GetEmpty() {
		fmt.Fprintln(w, "commitment\tnone: the block is empty")
	} else {
		fmt.Fprintf(w, "commitment\t%s\n", header.GetCommitment())
	}
	for _, pointer := range header.GetPointers() {
		fmt.Fprintf(w, "%s\t%s\n", formatEnum(pointer.GetKind(), "POINTER_KIND_"), pointer.GetId())
	}
	for _, tag := range header.GetTags() {
		fmt.Fprintf(w, "tag\t%s\n", tag)
	}
	if len(header.GetCredential()) > 0 {
		fmt.Fprintln(w, "credential\ta signing key takes effect in this block")
	}
	fmt.Fprintf(w, "exposed at\t%s\n", formatTimestamp(header.GetExposedAt()))
}

func formatMemberName(name string, isConvicted, isRevoked bool) string {
	if isConvicted {
		name += " (convicted)"
	}
	if isRevoked {
		name += " (after its revocation)"
	}
	return name
}

func newWitnessesCommand(env *environment) *cobra.Command {
	var request lacev1.GetWitnessesRequest
	var wait time.Duration
	command := &cobra.Command{
		Use:   "witnesses ID",
		Short: "List the members whose signed chains contain a block",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			request.Id, request.Wait = arguments[0], durationpb.New(wait)
			response, err := api.GetWitnesses(command.Context(), &request)
			if err != nil {
				return err
			}
			count := len(response.GetWitnesses())
			err = env.printResult(response, func(w io.Writer) {
				fmt.Fprintf(w, "%d of %d members witness the block\n", count, response.GetEligibleCount())
				for _, witness := range response.GetWitnesses() {
					fmt.Fprintf(w, "%s\t%s\n", witness.GetMemberName(), witness.GetBlockId())
				}
			})
			if response.GetTruncated() {
				env.printNote("the node stopped at its work limit; more witnesses may exist")
			}
			if count < int(request.GetMinCount()) {
				return fmt.Errorf("block has %d witnesses, fewer than --min-count %d", count, request.GetMinCount())
			}
			return err
		}),
	}
	command.Flags().Uint32Var(&request.MinCount, "min-count", 0, "wait for this many witnesses, and fail without them")
	command.Flags().DurationVar(&wait, "wait", blockWait, "how long to wait for the block and for --min-count")
	return command
}
