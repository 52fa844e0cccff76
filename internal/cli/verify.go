package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/bundle"
)

// contentPreviewLength limits the characters of a part in text output. JSON output has all of it.
const contentPreviewLength = 200

func newVerifyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof bundle offline against the genesis file",
		Long: "Check a proof bundle offline against the genesis file, and print what it proves.\n\n" +
			"FILE comes from 'lace export' or 'lace evidence'; - is standard input.",
		Args: cobra.ExactArgs(1),
	}
	source := addRosterFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		members, err := source.loadRoster()
		if err != nil {
			return err
		}
		proof, err := readBundle(env, arguments[0])
		if err != nil {
			return err
		}
		report, err := proof.Verify(members)
		if err != nil {
			return fmt.Errorf("bundle is not valid: %w", err)
		}
		return env.printResult(report, func(w io.Writer) { describeBundleReport(w, members.Name(), report) })
	}
	return command
}

func readBundle(env *environment, path string) (*bundle.Bundle, error) {
	text, err := env.readText(path, lacev1.MaxBundleBytes)
	if err != nil {
		return nil, err
	}
	parsed, err := bundle.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func describeBundleReport(w io.Writer, networkName string, report *bundle.Report) {
	switch {
	case report.Decision != nil:
		decision := report.Decision
		fmt.Fprintf(w, "verified\tdecision of %s in %s\n", formatBundleCreator(decision.Block), networkName)
		describeBundleBlock(w, decision.Block)
		for _, answer := range decision.Answers {
			verdict := "answer"
			if answer.Verdict != 0 {
				verdict = answer.Verdict.String()
			}
			fmt.Fprintf(w, "%s\t%s in %s\n", verdict, formatBundleCreator(answer.Block), answer.ID)
		}
		if decision.Terms == nil && len(decision.Answers) > 0 {
			fmt.Fprintln(w, "note\tthe bundle does not open the terms, so the verdicts are unreadable")
		}
	case report.Interval != nil:
		blocks, counts := report.Interval.Blocks, report.Interval.Counts
		last := blocks[len(blocks)-1]
		fmt.Fprintf(
			w,
			"verified\tblocks %d to %d of %s in %s\n",
			blocks[0].ID.Sequence,
			last.ID.Sequence,
			formatBundleCreator(last),
			networkName,
		)
		fmt.Fprintf(w, "last block\t%s\n", last.ID)
		for _, status := range []bundle.Status{bundle.StatusDisclosed, bundle.StatusWithheld, bundle.StatusErased, bundle.StatusEmpty} {
			fmt.Fprintf(w, "%s\t%d\n", status, counts[status])
		}
	default:
		proof := report.Equivocation
		fmt.Fprintf(w, "verified\tequivocation of %s (%s) in %s\n", proof.OffenderName, proof.Offender, networkName)
		fmt.Fprintf(w, "signed\t%s\nalso signed\t%s\n", proof.Blocks[0], proof.Blocks[1])
	}
}

func formatBundleCreator(entry bundle.Block) string {
	switch {
	case entry.IsRevoked:
		return fmt.Sprintf("%s (%s, AFTER ITS REVOCATION)", entry.CreatorName, entry.ID.Creator)
	case entry.IsCreatorRevoked:
		return fmt.Sprintf("%s (%s, REVOKED)", entry.CreatorName, entry.ID.Creator)
	}
	return fmt.Sprintf("%s (%s)", entry.CreatorName, entry.ID.Creator)
}

// describeBundleBlock quotes disclosed content, which could hold terminal escape sequences.
func describeBundleBlock(w io.Writer, entry bundle.Block) {
	fmt.Fprintf(w, "block\t%s\nrecord\t%s\n", entry.ID, entry.Status)
	if metadata := entry.Metadata; metadata != nil {
		fmt.Fprintf(w, "kind\t%q\nrecorded at\t%s\n", metadata.Kind, metadata.RecordedAt.Format(time.RFC3339))
		if !metadata.EffectiveAt.IsZero() {
			fmt.Fprintf(w, "effective at\t%s\n", metadata.EffectiveAt.Format(time.RFC3339))
		}
	}
	describeContent := func(part string, content []byte) {
		if content != nil {
			fmt.Fprintf(w, "%s\t%.*q (%d bytes)\n", part, contentPreviewLength, content, len(content))
		}
	}
	describeContent("terms", entry.Terms)
	describeContent("payload", entry.Payload)
}
