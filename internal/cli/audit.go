package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/link/network"
)

func (e *environment) printBundle(ctx context.Context, api *client.Client, request *lacev1.ExportRequest) error {
	file, err := api.ExportBundle(ctx, request)
	if err != nil {
		return err
	}
	return e.printDocument(file)
}

func newEvidenceCommand(env *environment) *cobra.Command {
	list := env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		response, err := api.ListEvidence(command.Context(), &lacev1.ListEvidenceRequest{IncludeOwnReferences: true})
		if err != nil {
			return err
		}
		return env.printResult(response, func(w io.Writer) {
			if len(response.GetEvidence()) == 0 {
				fmt.Fprintln(w, "no member is convicted")
			}
			for _, evidence := range response.GetEvidence() {
				writeEvidence(w, evidence)
			}
		})
	})
	const summary = "List equivocation proofs, with the own blocks that reference each offender"
	command := &cobra.Command{Use: "evidence", Short: summary, Args: cobra.NoArgs, RunE: list}
	command.AddCommand(&cobra.Command{Use: "list", Short: summary, Args: cobra.NoArgs, RunE: list}, &cobra.Command{
		Use:   "export MEMBER",
		Short: "Write the proof against a member as a bundle for 'lace verify'",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			return env.printBundle(command.Context(), api, &lacev1.ExportRequest{Offender: arguments[0]})
		}),
	})
	return command
}

func writeEvidence(w io.Writer, evidence *lacev1.Evidence) {
	fmt.Fprintf(w, "%s (%s) is convicted of equivocation\n", evidence.GetOffenderName(), evidence.GetOffender())
	for _, id := range evidence.GetOwnReferences() {
		fmt.Fprintf(w, "  referenced by own block %s\n", id)
	}
	if evidence.GetOwnReferencesTruncated() {
		fmt.Fprintln(w, "  and by more own blocks")
	}
}

func newAccessLogCommand(env *environment) *cobra.Command {
	var id, listPath string
	command := &cobra.Command{
		Use:   "access-log",
		Short: "Show who read, disclosed or erased what, node by node",
		Args:  cobra.NoArgs,
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
			// After a node has failed, the others are still searched for the remaining IDs.
			endpointErrors := make([]error, max(api.NodeCount(), network.NodeCount))
			ids, err := env.readIDList(command.Context(), api, listPath)
			if err != nil {
				return err
			} else if listPath == "" {
				return env.printAccessLogs(command.Context(), api, &lacev1.ListAccessLogRequest{Id: id}, nil, endpointErrors)
			} else if len(ids) == 0 {
				return fmt.Errorf("%s has no block ID", listPath)
			}
			// An entry can name thousands of the IDs, and is printed with the first.
			isSearched, isDamagePrinted := map[string]bool{}, map[string]bool{}
			var firstErr error
			for chunk := range slices.Chunk(listDistinctIDs(ids), lacev1.MaxAccessLogIDs) {
				isOmitted := func(entry *lacev1.AccessLogEntry) bool {
					if entry.GetAction() == accesslog.ActionDamaged { // Every search returns it.
						line := fmt.Sprint(entry.GetNodeIndex(), entry.GetDetail())
						wasPrinted := isDamagePrinted[line]
						isDamagePrinted[line] = true
						return wasPrinted
					}
					return slices.ContainsFunc(entry.GetIds(), func(named string) bool { return isSearched[named] })
				}
				request := &lacev1.ListAccessLogRequest{Ids: chunk}
				firstErr = cmp.Or(firstErr, env.printAccessLogs(command.Context(), api, request, isOmitted, endpointErrors))
				for _, searched := range chunk {
					isSearched[searched] = true
				}
			}
			return firstErr
		}),
	}
	command.Flags().StringVar(&id, "id", "", "only the entries that name this block `ID`")
	command.Flags().StringVar(
		&listPath,
		"from-file",
		"",
		"like --id for each line of this `file`, as 'lace erase' reads it",
	)
	command.MarkFlagsMutuallyExclusive("id", "from-file")
	return command
}

// printAccessLogs prints the entries of all three nodes that query selects and isOmitted, which may be nil, does not.
// It skips the endpoints that have an error in endpointErrors, and adds theirs.
func (e *environment) printAccessLogs(
	ctx context.Context,
	api *client.Client,
	query *lacev1.ListAccessLogRequest,
	isOmitted func(*lacev1.AccessLogEntry) bool,
	endpointErrors []error,
) error {
	isPrinted := make([]bool, network.NodeCount)
	for index := range api.NodeCount() {
		if endpointErrors[index] == nil {
			endpointErrors[index] = e.printAccessLog(ctx, api.Node(index), query, isOmitted, isPrinted)
		}
	}
	var failures []error
	for index := range isPrinted {
		if !isPrinted[index] {
			err := cmp.Or(endpointErrors[index], errNodeNotReached)
			failures = append(failures, fmt.Errorf("the log of node %d is missing or incomplete: %w", index, err))
		}
	}
	return errors.Join(failures...)
}

// printAccessLog prints the log of the node behind an endpoint, unless isPrinted has that node, and then adds it.
func (e *environment) printAccessLog(
	ctx context.Context,
	node lacev1.LaceServiceClient,
	query *lacev1.ListAccessLogRequest,
	isOmitted func(*lacev1.AccessLogEntry) bool,
	isPrinted []bool,
) error {
	var nodeIndex uint32
	for request := proto.CloneOf(query); ; {
		page, err := node.ListAccessLog(ctx, request)
		if err != nil {
			return err
		}
		if request.GetCursor() != "" && page.GetNodeIndex() != nodeIndex {
			return fmt.Errorf("the endpoint led to node %d and then to node %d", nodeIndex, page.GetNodeIndex())
		}
		nodeIndex = page.GetNodeIndex()
		if nodeIndex >= network.NodeCount || isPrinted[nodeIndex] {
			return nil
		}
		for _, entry := range page.GetEntries() {
			if isOmitted != nil && isOmitted(entry) {
				continue
			}
			err := e.printResult(entry, func(w io.Writer) {
				fmt.Fprintf(
					w,
					"%s  node %d  %q  %s  %s",
					formatTimestamp(entry.GetTime()),
					entry.GetNodeIndex(),
					entry.GetPrincipal(),
					entry.GetRemoteAddress(),
					entry.GetAction(),
				)
				if entry.GetSubject() != "" {
					fmt.Fprintf(w, " by %q", entry.GetSubject())
				}
				if entry.GetDetail() != "" {
					fmt.Fprintf(w, "  %q", entry.GetDetail())
				}
				fmt.Fprintln(w, "", strings.Join(entry.GetIds(), " "))
			})
			if err != nil {
				return err
			}
		}
		request.Cursor = page.GetCursor()
		if !page.GetHasMore() {
			isPrinted[nodeIndex] = true
			return nil
		}
	}
}
