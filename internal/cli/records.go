package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
)

// maxIDListBytes admits a list of over a million block IDs.
const maxIDListBytes = 128 << 20

// recordFlags collects the flags that describe a record.
type recordFlags struct {
	record                 lacev1.AppendRequest
	termsPath, payloadPath string
}

func addRecordFlags(command *cobra.Command) *recordFlags {
	f := new(recordFlags)
	command.Flags().StringVar(&f.record.Kind, "kind", "", "private `name` of the record's type")
	command.Flags().Var(
		timestampFlag{&f.record.EffectiveAt},
		"effective-at",
		"private date or time at which the decision takes effect",
	)
	command.Flags().StringSliceVar(
		&f.record.References,
		"reference",
		nil,
		"`ID` of a block that the record refers to; repeatable",
	)
	return f
}

func (f *recordFlags) addKeyFlag(command *cobra.Command) {
	command.Flags().StringVar(
		&f.record.IdempotencyKey,
		"idempotency-key",
		"",
		"`key` that makes repeating this command safe",
	)
}

func (f *recordFlags) addPayloadFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.payloadPath, "payload", "", "`file` with the private payload")
}

// load returns the record with the content of its files.
func (f *recordFlags) load(env *environment) (record *lacev1.AppendRequest, err error) {
	if f.record.Terms, err = env.readInput(f.termsPath, lacev1.MaxTermsBytes); err != nil {
		return nil, fmt.Errorf("terms: %w", err)
	}
	if f.record.Payload, err = env.readInput(f.payloadPath, lacev1.MaxPayloadBytes); err != nil {
		return nil, fmt.Errorf("payload: %w", err)
	}
	return &f.record, nil
}

func (e *environment) printReceipt(receipt *lacev1.AppendResponse) error {
	if receipt.GetDuplicate() && !e.isJSON {
		e.printNote("an earlier request already created this block")
	}
	return e.printResult(receipt, func(w io.Writer) { fmt.Fprintln(w, receipt.GetId()) })
}

func newAppendCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "append FILE",
		Short: "Append a record whose payload is FILE (- for standard input)",
		Args:  cobra.ExactArgs(1),
	}
	flags := addRecordFlags(command)
	flags.addKeyFlag(command)
	command.Flags().StringVar(&flags.termsPath, "terms", "", "`file` with the terms that counterparties may be shown")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
		flags.payloadPath = arguments[0]
		if flags.payloadPath == "" {
			return errors.New("FILE is the empty string")
		}
		record, err := flags.load(env)
		if err != nil {
			return err
		}
		receipt, err := api.Append(command.Context(), record)
		if err != nil {
			return err
		}
		return env.printReceipt(receipt)
	})
	return command
}

var missingContentReasons = map[lacev1.ContentState]string{
	lacev1.ContentState_CONTENT_STATE_ERASED:         "is erased",
	lacev1.ContentState_CONTENT_STATE_LOST:           "is lost",
	lacev1.ContentState_CONTENT_STATE_HELD_ELSEWHERE: "is held by another organization",
	lacev1.ContentState_CONTENT_STATE_EMPTY:          "does not exist: the block is empty",
}

func newContentCommand(env *environment) *cobra.Command {
	var printsTerms bool
	command := &cobra.Command{
		Use:   "content ID",
		Short: "Write the payload of an own record to standard output",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			content, err := api.GetContent(command.Context(), &lacev1.GetContentRequest{Id: arguments[0]})
			if err != nil {
				return err
			}
			switch {
			case env.isJSON:
				err = writeJSON(env.stdout, content)
			case printsTerms:
				_, err = env.stdout.Write(content.GetTerms())
			default:
				_, err = env.stdout.Write(content.GetPayload())
			}
			if reason, isMissing := missingContentReasons[content.GetState()]; isMissing {
				return fmt.Errorf("the content of block %s %s", arguments[0], reason)
			}
			return err
		}),
	}
	command.Flags().BoolVar(&printsTerms, "terms", false, "write the terms instead of the payload")
	return command
}

func newEraseCommand(env *environment) *cobra.Command {
	var listPath string
	var abandons bool
	command := &cobra.Command{
		Use:   "erase ID...",
		Short: "Destroy the terms and payload of own records",
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			listed, err := env.readIDList(command.Context(), api, listPath)
			if err != nil {
				return err
			}
			ids := listDistinctIDs(slices.Concat(arguments, listed))
			if len(ids) == 0 {
				return withHint(errors.New("no block ID was given"), "pass IDs as arguments, or a list with --from-file")
			}
			bar := env.newProgressBar("erasing", int64(len(ids)))
			doneCount, erasedCount := 0, 0
			var lostIDs []string
			for chunk := range slices.Chunk(ids, lacev1.MaxEraseIDs) {
				response, err := eraseRecords(command.Context(), api, &lacev1.EraseRequest{Ids: chunk, Abandon: abandons})
				if err != nil {
					return fmt.Errorf("after %d of %d IDs: %w", doneCount, len(ids), err)
				}
				doneCount += len(chunk)
				erasedCount += int(response.GetErasedCount())
				lostIDs = append(lostIDs, response.GetLostIds()...)
				_ = bar.Set(doneCount) // the bar is only a diagnostic
			}
			otherCount := len(ids) - erasedCount
			err = env.printResult(map[string]int{"erased": erasedCount, "without_content": otherCount}, func(w io.Writer) {
				fmt.Fprintf(w, "records erased: %d\n", erasedCount)
				if otherCount > len(lostIDs) {
					env.printNote("%d further blocks hold no content either: they have no record, or it was erased earlier",
						otherCount-len(lostIDs))
				}
			})
			if err == nil && len(lostIDs) > 0 {
				return withHint(
					fmt.Errorf(
						"a restore has lost these records, and a backup can undo their erasure: %s",
						strings.Join(lostIDs, " "),
					),
					"no node holds their content; delete the backups that may, or erase them again after restoring one",
				)
			}
			return err
		}),
	}
	command.Flags().StringVar(&listPath, "from-file", "", "`file` with one block ID per line (- for standard input)")
	command.Flags().BoolVar(&abandons, "abandon", false,
		"also erase other members' open proposals, whose outcome is then lost, and records that the node cannot check")
	return command
}

type recordEraser interface {
	CountErasable(context.Context, *lacev1.CountErasableRequest) (*lacev1.CountErasableResponse, error)
	Erase(context.Context, *lacev1.EraseRequest) (*lacev1.EraseResponse, error)
}

// eraseRecords also counts the records that an attempt has erased before its response was lost.
func eraseRecords(ctx context.Context, api recordEraser, request *lacev1.EraseRequest) (*lacev1.EraseResponse, error) {
	before, err := api.CountErasable(ctx, &lacev1.CountErasableRequest{Ids: request.GetIds()})
	if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented { // as at a node of an earlier release
		return nil, err
	}
	response, err := api.Erase(ctx, request)
	if err == nil {
		response.ErasedCount = max(response.GetErasedCount(), before.GetCount())
	}
	return response, err
}

// listDistinctIDs returns each block ID of texts once, as nodes print it. It leaves a malformed one for them to refuse.
func listDistinctIDs(texts []string) (ids []string) {
	isListed := map[string]bool{}
	for _, text := range texts {
		if id, err := block.ParseID(strings.TrimSpace(text)); err == nil {
			text = id.String()
		}
		if !isListed[text] {
			ids, isListed[text] = append(ids, text), true
		}
	}
	return ids
}

// readIDList returns the block IDs of a file that has one per line.
func (e *environment) readIDList(ctx context.Context, api *client.Client, path string) ([]string, error) {
	data, err := e.readText(path, maxIDListBytes)
	if err != nil {
		return nil, err
	}
	var ids []string
	lineNumber := 0
	for line := range strings.Lines(string(data)) {
		lineNumber++
		// A spreadsheet quotes the cells of a column when it exports them.
		line = strings.Trim(strings.TrimSpace(line), `"`)
		if line == "" {
			continue
		}
		id, err := resolveID(ctx, api, line, positionWait)
		if err == nil {
			_, err = block.ParseID(id)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		ids = append(ids, id)
	}
	return ids, nil
}
