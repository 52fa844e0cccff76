package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/textfile"
)

// feedFlags collects the flags that list and watch share.
type feedFlags struct {
	filter     lacev1.Filter
	cursorPath string
}

func addFeedFlags(command *cobra.Command) *feedFlags {
	f, flags := new(feedFlags), command.Flags()
	flags.StringArrayVar(&f.filter.Creators, "creator", nil, "only blocks of this `member`, by name or ID; repeatable")
	flags.Uint64Var(&f.filter.FirstSequence, "first", 0, "lowest `sequence`; needs one --creator or --own")
	flags.Uint64Var(&f.filter.LastSequence, "last", 0, "highest `sequence`; needs one --creator or --own")
	flags.StringVar(&f.filter.References, "references", "", "only blocks that reference this block `ID`")
	flags.BoolVar(&f.filter.OwnRecords, "own", false, "only own records, with their metadata")
	flags.StringVar(&f.filter.Kind, "kind", "", "only own records of this `kind`")
	flags.Var(timestampFlag{&f.filter.RecordedFrom}, "from", "only own records recorded at or after this date or time")
	flags.Var(timestampFlag{&f.filter.RecordedBefore}, "before", "only own records recorded before this date or time")
	flags.StringVar(
		&f.cursorPath,
		"cursor-file",
		"",
		"resume from the cursor in this `file`, if it exists, and keep it current",
	)
	return f
}

func (f *feedFlags) loadCursor() (string, error) {
	if f.cursorPath == "" {
		return "", nil
	}
	// The node judges the content.
	if err := checkReplaceable(f.cursorPath, os.Stat); err != nil {
		return "", err
	}
	data, err := textfile.ReadFile(f.cursorPath, textfile.DefaultMaxBytes)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return strings.TrimSpace(string(data)), err
}

// printPage writes one line per block and then saves the cursor that follows them.
func (f *feedFlags) printPage(env *environment, blocks []*lacev1.Block, cursor string) error {
	output := bufio.NewWriterSize(env.stdout, 64<<10)
	for _, header := range blocks {
		if env.isJSON {
			if err := writeJSON(output, header); err != nil {
				return err
			}
			continue
		}
		fmt.Fprintf(
			output,
			"%s  %s  %s",
			formatTimestamp(header.GetExposedAt()),
			header.GetId(),
			formatMemberName(header.GetCreatorName(), header.GetCreatorConvicted(), header.GetRevoked()),
		)
		if metadata := header.GetMetadata(); metadata != nil {
			fmt.Fprintf(output, "  %q", metadata.GetKind())
		}
		if header.GetMayRepeat() {
			fmt.Fprint(output, "  (may repeat)")
		}
		fmt.Fprintln(output)
	}
	if err := output.Flush(); err != nil || f.cursorPath == "" {
		return err
	}
	return durable.WriteFile(f.cursorPath, []byte(cursor+"\n"), durable.PrivateMode)
}

func newListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List blocks in causal order, one per line", Args: cobra.NoArgs}
	flags := addFeedFlags(command)
	limit := command.Flags().Uint64("limit", 0, "stop after this many blocks; 0 lists all")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		cursor, err := flags.loadCursor()
		if err != nil {
			return err
		}
		request := &lacev1.ListBlocksRequest{Filter: &flags.filter, Cursor: cursor, Limit: lacev1.MaxPageSize}
		for blockCount := uint64(0); *limit == 0 || blockCount < *limit; {
			if *limit != 0 {
				request.Limit = uint32(min(*limit-blockCount, lacev1.MaxPageSize))
			}
			page, err := api.ListBlocks(command.Context(), request)
			if err != nil {
				return err
			}
			if err := flags.printPage(env, page.GetBlocks(), page.GetCursor()); err != nil || !page.GetHasMore() {
				return err
			}
			request.Cursor = page.GetCursor()
			blockCount += uint64(len(page.GetBlocks()))
		}
		return nil
	})
	return command
}

func newWatchCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "watch", Short: "List blocks and evidence, and keep following them", Args: cobra.NoArgs}
	flags := addFeedFlags(command)
	fromNow := command.Flags().Bool("from-now", false, "skip the blocks that are already exposed")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		cursor, err := flags.loadCursor()
		if err != nil {
			return err
		}
		ctx := command.Context()
		request := &lacev1.WatchBlocksRequest{Filter: &flags.filter, Cursor: cursor, FromNow: *fromNow}
		printer := &watchPrinter{env: env, flags: flags, announced: map[string]bool{}}
		for {
			err := printer.printResponses(ctx, api, request)
			if ctx.Err() != nil {
				return nil // an interrupt is the normal end
			}
			// A watch that never worked more likely has a wrong profile than an outage.
			if connect.CodeOf(err) != connect.CodeUnavailable || !printer.hasStarted {
				return err
			}
			fmt.Fprintf(env.stderr, "the watch is interrupted, and resumes once a node answers: %v\n", err)
		}
	})
	return command
}

type watchPrinter struct {
	env   *environment
	flags *feedFlags
	// announced has the offenders whose proofs were printed.
	announced  map[string]bool
	hasStarted bool
}

// printResponses follows a watch until it fails, and keeps the cursor of request current.
func (p *watchPrinter) printResponses(
	ctx context.Context,
	api *client.Client,
	request *lacev1.WatchBlocksRequest,
) error {
	for response, err := range api.Watch(ctx, proto.CloneOf(request)) {
		if err != nil {
			return err
		}
		for _, evidence := range response.GetEvidence() {
			if p.announced[evidence.GetOffender()] {
				continue
			}
			p.announced[evidence.GetOffender()] = true
			result := &lacev1.ListEvidenceResponse{Evidence: []*lacev1.Evidence{evidence}}
			if err := p.env.printResult(result, func(w io.Writer) { writeEvidence(w, evidence) }); err != nil {
				return err
			}
		}
		if err := p.flags.printPage(p.env, response.GetBlocks(), response.GetCursor()); err != nil {
			return err
		}
		p.hasStarted, request.Cursor = true, response.GetCursor()
	}
	return nil
}
