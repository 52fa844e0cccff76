package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"connectrpc.com/connect/v2"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/cli/importer"
)

type importOptions struct {
	path, name, receiptsPath string
}

func (o importOptions) getName() string { return cmp.Or(o.name, filepath.Base(o.path)) }

func newImportCommand(env *environment) *cobra.Command {
	var options importOptions
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Append the records of a JSON Lines file; running it again resumes",
		Long: `Append the records of a JSON Lines file in order. Each line is an object with the fields
kind, effective_at, terms, payload, references and idempotency_key, of which payload or terms
is required. Binary content goes in terms_base64 and payload_base64.

A file is checked completely before the first append. A record without idempotency_key is
identified by --name and its position, so running an import again duplicates nothing.
Without --name, only the unchanged file at the same path resumes an import, and another
file with its base name is refused.`,
		Args: cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			options.path = arguments[0]
			summary, err := env.importFile(command.Context(), api, options)
			if summary == nil {
				return err
			}
			return errors.Join(err, env.printImportSummary(options, summary))
		}),
	}
	command.Flags().StringVar(
		&options.name,
		"name",
		"",
		"`name` that identifies this import (default: the file's base name)",
	)
	command.Flags().StringVar(
		&options.receiptsPath,
		"receipts",
		"",
		"write each record's line number and block ID to this JSON Lines `file`",
	)
	return command
}

func (e *environment) importFile(
	ctx context.Context,
	api *client.Client,
	options importOptions,
) (summary *importer.Summary, err error) {
	input, err := e.openInput(options.path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	size := int64(-1)
	info, err := os.Stat(options.path)
	if err == nil && options.path != "-" && info.Mode().IsRegular() {
		size = info.Size()
	}
	// Receipts may also go to a pipe or a device.
	if info, err := os.Stat(options.receiptsPath); err == nil && info.Mode().IsRegular() {
		if err := checkReplaceable(options.receiptsPath, readFirstReceipt); err != nil {
			return nil, err
		}
	}
	settings := importer.Options{Name: options.getName()}
	if options.name == "" && size < 0 {
		return nil, withHint(
			fmt.Errorf("%s is not a regular file, so its name cannot identify the import", options.path),
			"pass --name",
		)
	}
	if file, isFile := input.(io.ReaderAt); isFile && size >= 0 {
		bar := e.newProgressBar("checking", size, progressbar.OptionShowBytes(true))
		failures, err := importer.Check(ctx, io.TeeReader(io.NewSectionReader(file, 0, size), bar), settings.Name)
		if err != nil || len(failures) > 0 {
			return &importer.Summary{Failures: failures}, err
		}
	}
	response, err := api.BatchAppend(ctx, &lacev1.BatchAppendRequest{})
	if err != nil {
		return nil, err
	}
	if head, err := block.ParseID(response.GetHeadId()); err == nil {
		settings.InitialHead = &head
	}
	if options.name == "" {
		if settings.KeyOwner, err = loadKeyOwner(options.path, info); err != nil {
			e.printNote("resuming this import will need --name %q: %v", settings.Name, err)
		}
	}
	if options.receiptsPath != "" {
		file, createError := os.Create(options.receiptsPath)
		if createError != nil {
			return nil, createError
		}
		receipts := bufio.NewWriter(file)
		defer func() { err = errors.Join(err, receipts.Flush(), file.Close()) }()
		encoder := json.NewEncoder(receipts)
		settings.OnReceipt = func(receipt importer.Receipt) error { return encoder.Encode(receipt) }
	}
	bar := e.newProgressBar("importing", size, progressbar.OptionShowBytes(true))
	defer bar.Finish() //nolint:errcheck // The bar is only a diagnostic.
	if summary, err = importer.Import(ctx, api, io.TeeReader(input, bar), settings); err != nil {
		err = withHint(err, "run the same command again to resume")
	}
	return summary, err
}

// readFirstReceipt ignores the other lines, because an interrupted import can leave the last one incomplete.
func readFirstReceipt(path string) (receipt importer.Receipt, err error) {
	file, err := os.Open(path)
	if err != nil {
		return receipt, err
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	lines := bufio.NewScanner(file)
	lines.Scan()
	if jsonfile.Decode(lines.Bytes(), &receipt) != nil {
		return receipt, errors.Join(fmt.Errorf("%s does not start with a receipt", path), lines.Err())
	}
	return receipt, nil
}

// printImportSummary returns an error if a line failed.
func (e *environment) printImportSummary(options importOptions, summary *importer.Summary) error {
	path := options.path
	err := e.printResult(summary, func(w io.Writer) {
		for _, failure := range summary.Failures {
			e.printNote("%s:%d: %s", path, failure.Line, failure.Message)
		}
		fmt.Fprintf(w, "appended:\t%d\nalready present:\t%d\n", summary.AppendedCount, summary.DuplicateCount)
		if summary.ErasedCount > 0 {
			fmt.Fprintf(w, "erased:\t%d\n", summary.ErasedCount)
			e.printNote(
				"the keys of %d lines belong to erased records, so these lines were neither compared nor stored; "+
					"if this is a new file, pass a new --name",
				summary.ErasedCount,
			)
		}
	})
	if err != nil || len(summary.Failures) == 0 {
		return err
	}
	hint := fmt.Sprintf("correct the lines, and resume with --name %q", options.getName())
	if summary.FirstID == "" {
		hint = "correct the lines and run the same command again"
	}
	isConflict := func(f importer.LineError) bool { return f.Code == connect.CodeAlreadyExists.String() }
	if slices.ContainsFunc(summary.Failures, isConflict) {
		hint = fmt.Sprintf(
			"if this is a new file, pass a new --name; if it continues the earlier import, pass --name %q", options.getName())
	}
	return withHint(
		fmt.Errorf("import stopped: %s:%d: %s", path, summary.Failures[0].Line, summary.Failures[0].Message),
		hint,
	)
}
