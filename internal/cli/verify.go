package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/roster"
)

// contentPreviewLength limits the characters of a part in text output. JSON output has all of it.
const contentPreviewLength = 200

// notePreviewCount limits the blocks of a note in text output.
const notePreviewCount = 10

const rosterScope = "a conviction, or a revocation that neither the proof nor --amendment supplies"

var errClaimUnproved = errors.New("the proof is valid, but does not establish its claim")

func newVerifyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE|DIRECTORY",
		Short: "Check a proof bundle offline against the genesis file",
		Long: "Check a proof bundle offline against the genesis file, and print what it proves.\n\n" +
			"FILE comes from 'lace export' or 'lace evidence'; - is standard input. DIRECTORY comes from 'lace export --from'.\n\n" +
			"The exit status is 1 for an invalid proof. It is 3, after the report, if a commit is not shown to meet its rule,\n" +
			"the notaries' votes do not prove the outcome, the claim rests on a revoked member's key, a record that bounds\n" +
			"the period is days away from it, a part that --require names is withheld, or too few of --notaries have\n" +
			"stamped the block before --before.",
		Args: cobra.ExactArgs(1),
	}
	source := addRosterFlags(command)
	var required bundle.Requirement
	partNames := command.Flags().StringSlice(
		"require",
		nil,
		"`parts` that every record must open, unless it is erased: metadata, terms, payload",
	)
	command.Flags().StringVar(
		&required.Kind,
		"kind",
		"",
		"exempt the records that are shown to be of another `kind` from --require",
	)
	var date bundle.DateRequirement
	var before *timestamppb.Timestamp
	command.Flags().Var(timestampFlag{&before}, "before", "date or time before which the block must have existed")
	command.Flags().StringSliceVar(&date.Notaries, "notaries", nil, "`members` whose clocks you trust for --before")
	command.Flags().IntVar(
		&date.RequiredCount,
		"required-notaries",
		0,
		"`number` of them that must agree (default: a majority)",
	)
	command.MarkFlagsRequiredTogether("before", "notaries")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		parts, err := parsePartNames(*partNames)
		if err != nil {
			return err
		}
		if required.Parts = parts.List(); required.Kind != "" && len(required.Parts) == 0 {
			return errors.New("--kind needs --require")
		}
		members, err := source.loadRoster()
		if err != nil {
			return err
		}
		if before != nil {
			isMember := func(name string) bool { return len(members.FindMemberIDs(name)) > 0 }
			date.Before, date.Notaries, required.Date = before.AsTime(), joinNames(date.Notaries, isMember), &date
		} else if date.RequiredCount != 0 {
			return errors.New("--required-notaries needs --before and --notaries")
		}
		if info, err := os.Stat(arguments[0]); err == nil && info.IsDir() {
			report, err := bundle.VerifyAuditRequired(os.DirFS(arguments[0]), members, required)
			if err != nil {
				return fmt.Errorf("audit directory is not valid: %w", err)
			}
			err = env.printResult(report, func(w io.Writer) { describeAudit(w, members, report) })
			return cmp.Or(err, checkBlockingNotes(report.ListBlockingNotes()))
		}
		proof, err := readBundle(env, arguments[0])
		if err != nil {
			return err
		}
		report, err := proof.VerifyRequired(members, required)
		if err != nil {
			return fmt.Errorf("bundle is not valid: %w", err)
		}
		err = env.printResult(report, func(w io.Writer) { describeBundleReport(w, members, report) })
		return cmp.Or(err, checkBlockingNotes(report.ListBlockingNotes()))
	}
	return command
}

func checkBlockingNotes(codes []bundle.NoteCode) error {
	if len(codes) == 0 {
		return nil
	}
	return fmt.Errorf("%w, because of the notes %v", errClaimUnproved, codes)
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

func describeBundleReport(w io.Writer, members *roster.Roster, report *bundle.Report) {
	switch {
	case report.Decision != nil:
		describeBundleDecision(w, members, report.Decision)
	case report.Interval != nil:
		blocks := report.Interval.Blocks
		last := blocks[len(blocks)-1].Block
		fmt.Fprintf(w, "verified\tblocks %d to %d of %s in %s\n",
			blocks[0].ID.Sequence, last.ID.Sequence, formatBundleCreator(last), members.Name())
		fmt.Fprintf(w, "last block\t%s\n", last.ID)
		verdictCounts := map[block.Verdict]int{}
		for i := range blocks {
			verdictCounts[blocks[i].Verdict]++
		}
		describeCounts(w, report.Interval.Counts, verdictCounts)
	default:
		proof := report.Equivocation
		fmt.Fprintf(w, "verified\tequivocation of %s (%s) in %s\n", proof.OffenderName, proof.Offender, members.Name())
		fmt.Fprintf(w, "signed\t%s\nalso signed\t%s\n", proof.Blocks[0], proof.Blocks[1])
		return
	}
	for _, stamp := range report.Stamps {
		fmt.Fprintf(w, "existed before\t%s, if you trust the clock of %s (%s)\n",
			stamp.Before.Format(time.RFC3339), stamp.CreatorName, stamp.ID.Creator)
	}
	describeNotes(w, members, report.Notes)
}

func describeNotes(w io.Writer, members *roster.Roster, notes []bundle.Note) {
	for _, note := range notes {
		var names []string
		for _, id := range note.Blocks[:min(len(note.Blocks), notePreviewCount)] {
			names = append(names, fmt.Sprintf("%s:%d", formatParties(members, []block.MemberID{id.Creator}), id.Sequence))
		}
		if note.Count > len(names) {
			names = append(names, "...")
		}
		fmt.Fprintf(w, "note\t%s (%d: %s)\n", note.Code.Describe(), note.Count, strings.Join(names, ", "))
	}
	fmt.Fprintf(w, "never shown\t%s\n", rosterScope)
}

func describeCounts(w io.Writer, statusCounts map[bundle.Status]int, verdictCounts map[block.Verdict]int) {
	for _, status := range bundle.Statuses {
		fmt.Fprintf(w, "%s\t%d\n", status, statusCounts[status])
	}
	if count := statusCounts[bundle.StatusErasedUnproved]; count > 0 {
		fmt.Fprintf(w, "%s\t%d\n", bundle.StatusErasedUnproved, count)
	}
	for verdict := block.VerdictApprove; verdict <= block.VerdictSupersede; verdict++ {
		if count := verdictCounts[verdict]; count > 0 {
			fmt.Fprintf(w, "verdict %s\t%d\n", verdict, count)
		}
	}
}

func describeAudit(w io.Writer, members *roster.Roster, report *bundle.AuditReport) {
	fmt.Fprintf(w, "verified\tall blocks of %s in %s from %s before %s\n", formatBundleCreator(report.FollowingRecord),
		members.Name(), report.From.Format(time.RFC3339Nano), report.Before.Format(time.RFC3339Nano))
	describeAdjacent := func(name string, record *bundle.Block) {
		fmt.Fprintf(w, "%s\tblock %d at %s\n", name, record.ID.Sequence, record.Metadata.RecordedAt.Format(time.RFC3339Nano))
	}
	if report.PrecedingRecord != nil {
		describeAdjacent("preceded by", report.PrecedingRecord)
	} else {
		fmt.Fprintln(w, "preceded by\tthe start of the chain")
	}
	describeAdjacent("followed by", &report.FollowingRecord)
	describeCounts(w, report.Counts, report.Verdicts)
	describeNotes(w, members, report.Notes)
	fmt.Fprintln(w, "never shown\tthat the member's clocks were right, or the times beyond the two adjacent records")
}

func describeBundleDecision(w io.Writer, members *roster.Roster, report *bundle.DecisionReport) {
	fmt.Fprintf(w, "verified\tdecision of %s in %s\n", formatBundleCreator(report.Block), members.Name())
	describeBundleBlock(w, report.Block)
	if report.Supersedes != nil {
		fmt.Fprintf(w, "supersedes\t%s, as its terms state\n", report.Supersedes)
	}
	if trade := report.Trade; trade != nil {
		fmt.Fprintf(w, "trade\t%s of kind %q\n", trade.Reference, trade.Kind)
	}
	if rule := report.Rule; rule != nil {
		fmt.Fprintf(w, "rule\t%d of %s\n", rule.RequiredApprovals, formatParties(members, rule.Parties))
		if !rule.Deadline.IsZero() {
			fmt.Fprintf(w, "deadline\t%s\n", rule.Deadline.Format(time.RFC3339))
		}
		if len(rule.Notaries) > 0 {
			fmt.Fprintf(w, "notaries\t%s\n", formatParties(members, rule.Notaries))
		}
	}
	for _, answer := range report.Answers {
		verdict := "answer"
		if answer.Verdict != 0 {
			verdict = answer.Verdict.String()
		}
		fmt.Fprintf(w, "%s\t%s in %s\n", verdict, formatBundleCreator(answer.Block), answer.ID)
	}
	if report.State == "" {
		return
	}
	fmt.Fprintf(w, "state\t%s\n", report.State)
	describeCommit(w, report)
	if len(report.MissingParties) > 0 {
		fmt.Fprintf(w, "missing\tno verdict of %s\n", formatParties(members, report.MissingParties))
	}
}

func describeCommit(w io.Writer, report *bundle.DecisionReport) {
	commit := report.Commit
	if commit == nil || report.HasNotaries() {
		return
	}
	for _, approval := range commit.Approvals {
		fmt.Fprintf(w, "commit rests on\t%s\n", approval)
	}
	switch {
	case commit.MeetsRule != nil && *commit.MeetsRule && report.HasRevokedCommitSigner():
		fmt.Fprintln(w, "rule met\tONLY IF NOT FORGED: a revoked member's key signed the commit or one of its approvals")
	case commit.MeetsRule != nil && *commit.MeetsRule:
		fmt.Fprintln(w, "rule met\tyes, before the commit")
	case commit.MeetsRule != nil:
		fmt.Fprintln(w, "rule met\tNOT PROVED: the commit names too few of these approvals, or its terms are not opened")
	case len(commit.Approvals) == 0:
		fmt.Fprintln(w, "commit rests on\tno approval that the bundle shows, so it may precede them all")
	}
}

func formatParties(members *roster.Roster, parties []block.MemberID) string {
	names := make([]string, len(parties))
	for i, party := range parties {
		names[i] = party.String()
		if member, isKnown := members.Member(party); isKnown {
			names[i] = member.Name
		}
	}
	return strings.Join(names, ", ")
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
