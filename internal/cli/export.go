package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/durable"
)

type exportFlags struct {
	request                                     lacev1.ExportRequest
	options                                     client.AuditOptions
	partNames                                   []string
	disclosurePath, commitPath, outputDirectory string
	from, before                                *timestamppb.Timestamp
}

func newExportCommand(env *environment) *cobra.Command {
	f := new(exportFlags)
	command := &cobra.Command{
		Use:   "export [ID]",
		Short: "Write a proof of a decision, or of the own chain between two sequences or times",
		Long: `Write a bundle, or for a period a directory, that 'lace verify' checks with only the genesis file. It holds
no private part unless --parts or --disclosure asks for one, except that a period opens the metadata of its
two adjacent records, and of any between them with a time outside the period. Verdicts are
readable only if the terms are opened, so not those on proposals that were kept before the interval or period.`,
		Args: cobra.MaximumNArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			return f.export(command.Context(), env, api, strings.Join(arguments, ""))
		}),
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.partNames, "parts", nil, "`parts` of own records to open: metadata, terms, payload")
	flags.StringVar(&f.disclosurePath, "disclosure", "", "disclosure `file` of another member's decision, to include")
	flags.StringVar(&f.commitPath, "commit-disclosure", "", "disclosure `file` of its commit, which names the approvals")
	flags.Uint64Var(&f.request.FirstSequence, "first", 0, "first own `sequence` of the interval")
	flags.Uint64Var(&f.request.LastSequence, "last", 0, "last own `sequence` of the interval")
	flags.Var(timestampFlag{&f.from}, "from", "date or time at which the period starts")
	flags.Var(timestampFlag{&f.before}, "before", "date or time at which the period ends")
	flags.StringVarP(&f.outputDirectory, "output", "o", "", "new `directory` for the period")
	flags.StringVar(&f.options.Kind, "kind", "", "open only the records of this `kind` in an interval or a period")
	flags.BoolVar(&f.options.OpensOtherMetadata, "other-metadata", false,
		"with --kind, open the kind and times of the other records, which proves that none of that kind is withheld")
	flags.BoolVar(&f.options.AllowUnreplicated, "allow-unreplicated", false,
		"also export own blocks that no peer holds, which can convict the organization after a restore")
	flags.BoolVar(
		&f.request.Dated,
		"dated",
		false,
		"add the notaries' stamps that prove a date of the block or the interval",
	)
	flags.StringSliceVar(&f.request.Notaries, "notaries", nil, "with --dated, only the stamps of these `members`")
	command.MarkFlagsRequiredTogether("first", "last")
	command.MarkFlagsRequiredTogether("from", "before", "output")
	return command
}

func (f *exportFlags) export(ctx context.Context, env *environment, api *client.Client, id string) (err error) {
	request := &f.request
	if f.options.Parts, err = parsePartNames(f.partNames); err != nil {
		return err
	}
	if f.options.OpensOtherMetadata && f.options.Kind == "" {
		return errors.New("--other-metadata needs --kind")
	}
	f.options.ApplyTo(request)
	disclosure, err := env.readText(f.disclosurePath, maxDisclosureBytes)
	if err != nil {
		return err
	}
	if request.CommitDisclosure, err = env.readText(f.commitPath, maxDisclosureBytes); err != nil {
		return err
	}
	isDecision := id != "" || f.disclosurePath != ""
	isInterval := request.GetLastSequence() != 0
	isPeriod := f.from != nil
	switch {
	case isDecision && !isInterval && !isPeriod:
		request.Proposal = &lacev1.Proposal{Id: id, Disclosure: disclosure}
	case isDecision || isInterval == isPeriod || f.commitPath != "":
		return errors.New("give either a block ID, or --first and --last, or --from and --before")
	case isPeriod && (request.GetDated() || len(request.GetNotaries()) > 0):
		return errors.New(
			"--dated needs a block ID or --first and --last; the date of a period's last block covers all of it",
		)
	case isPeriod:
		return f.exportPeriod(ctx, env, api)
	}
	return env.printBundle(ctx, api, request)
}

func (f *exportFlags) exportPeriod(ctx context.Context, env *environment, api *client.Client) error {
	if err := os.Mkdir(f.outputDirectory, 0o700); err != nil {
		return err
	}
	fileCount := 0
	err := api.ExportAuditWithOptions(ctx, f.from.AsTime(), f.before.AsTime(), f.options,
		func(name string, content []byte) error {
			fileCount++
			return durable.CreateFile(filepath.Join(f.outputDirectory, name), content, durable.PrivateMode)
		})
	if err != nil {
		return errors.Join(err, os.RemoveAll(f.outputDirectory))
	}
	result := map[string]any{"directory": f.outputDirectory, "file_count": fileCount}
	return env.printResult(
		result,
		func(w io.Writer) { fmt.Fprintf(w, "wrote %d files to %s\n", fileCount, f.outputDirectory) },
	)
}
