package promises

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// editDecision edits the last response of GetDecision that contains text.
func editDecision(text string, edit func(*trace.Decision)) func(*fixture) {
	return func(f *fixture) {
		editResponse(f, f.findLast("GetDecision", text), func(result *trace.DecisionResult) { edit(&result.Decision) })
	}
}

// editChanges replaces each change of kind in every watch by the result of edit.
func editChanges(kind string, edit func(trace.Change) []trace.Change) func(*fixture) {
	return func(f *fixture) {
		for index, event := range f.events {
			if event.Method != "WatchDecisions" || event.Code != "" {
				continue
			}
			editResponse(f, &f.events[index], func(page *trace.DecisionPage) {
				original := page.Changes
				page.Changes = nil
				for _, change := range original {
					if change.Kind == kind {
						page.Changes = append(page.Changes, edit(change)...)
					} else {
						page.Changes = append(page.Changes, change)
					}
				}
			})
		}
	}
}

func repeatChange(change trace.Change) []trace.Change { return []trace.Change{change, change} }

func omitChange(trace.Change) []trace.Change { return nil }

func editDecisionList(edit func(*trace.DecisionPage)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("ListDecisions", "/decisions"), edit) }
}

// decisionMutations is like traceMutations.
var decisionMutations = []traceMutation{
	{
		Decisions,
		"which needs",
		editDecision(trace.DecisionCommitted, func(d *trace.Decision) { d.State = trace.DecisionApproved }),
	},
	{Decisions, "reopens", func(f *fixture) {
		f.insert(*f.findLast("GetDecision", trace.DecisionCommitted), 0)
		editDecision(trace.DecisionCommitted, func(d *trace.Decision) { d.State = trace.DecisionPending })(f)
	}},
	{Decisions, "and another node", editDecision(trace.DecisionCommitted, func(d *trace.Decision) {
		d.State, d.Verdicts = trace.DecisionPending, nil
	})},
	{Decisions, "the audit has the state", func(f *fixture) {
		f.deleteEvents(func(event trace.Event) bool { return event.Method == "GetDecision" })
	}},
	{Decisions, "has 0 of 1 approvals", removeApprovalTags},
	{Decisions, "before its approvals were sent", func(f *fixture) {
		event := f.findLast("RecordVerdict", trace.VerdictCommit)
		event.Start, event.End = 0, 1
	}},
	{Decisions, "on the open", func(f *fixture) {
		event := *f.findLast("RecordVerdict", trace.VerdictCommit)
		event.Request = bytes.Replace(event.Request, []byte(trace.VerdictCommit), []byte(trace.VerdictCancel), 1)
		event.Code, event.Response = "failed_precondition", nil
		f.insert(event, 0)
		f.events[len(f.events)-2].End = 1
	}},
	{Decisions, "on the closed", func(f *fixture) {
		event := *f.findLast("RecordVerdict", trace.VerdictCommit)
		event.Request = bytes.Replace(event.Request, []byte(trace.VerdictCommit), []byte(trace.VerdictCancel), 1)
		f.insert(event, 0)
	}},
	{Decisions, "the wait of", func(f *fixture) {
		editResponse(f, f.findLast("ListVerdicts", `"pending_members":["`), func(list *trace.Verdicts) {
			list.PendingMembers, list.RefusingMembers = nil, nil
		})
	}},
	{Decisions, "with the parties", func(f *fixture) {
		event := f.findLast("RecordProposal", "")
		event.Request = bytes.Replace(event.Request, []byte(`"required_approvals":1`), []byte(`"required_approvals":2`), 1)
	}},
	{Decisions, "keeps", func(f *fixture) {
		editResponse(
			f,
			f.findLast("ImportDecision", ""),
			func(result *trace.DecisionResult) { result.Decision.ID.Sequence++ },
		)
	}},
	{
		Decisions,
		"repeats",
		editDecisionList(func(page *trace.DecisionPage) { page.Decisions = append(page.Decisions, page.Decisions[0]) }),
	},
	{Decisions, "omits", editDecisionList(func(page *trace.DecisionPage) { page.Decisions = page.Decisions[1:] })},
	{
		Decisions,
		"lists",
		editDecisionList(func(page *trace.DecisionPage) { page.Decisions[0].State = trace.DecisionDisputed }),
	},
	{Decisions, "for the closed", editChanges(trace.ChangeVerdict, repeatChange)},
	{Changes, "whose addition it had shown: true", editChanges(trace.ChangeAdded, repeatChange)},
	{Changes, "whose addition it had shown: false", editChanges(trace.ChangeAdded, omitChange)},
	{Changes, "repeats the verdict", editChanges(trace.ChangeVerdict, repeatChange)},
	{Changes, "leaves", editChanges(trace.ChangeVerdict, omitChange)},
	{Changes, "repeats the erasure", editChanges(trace.ChangeErased, repeatChange)},
	{Changes, "omits the erasure", editChanges(trace.ChangeErased, omitChange)},
	{Changes, "but its last state was", editChanges(trace.ChangeVerdict, func(change trace.Change) []trace.Change {
		change.PreviousState = trace.DecisionRejected
		return []trace.Change{change}
	})},
	{Changes, "which needs", editChanges(trace.ChangeAdded, func(change trace.Change) []trace.Change {
		change.Decision.State = trace.DecisionApproved
		return []trace.Change{change}
	})},
	{Changes, "which is kept in", func(f *fixture) {
		editChanges(trace.ChangeAdded, omitChange)(f)
		editChanges(trace.ChangeVerdict, omitChange)(f)
	}},
}

// removeApprovalTags changes the tag of each approval in all responses, so that no valid header has one.
func removeApprovalTags(f *fixture) {
	members := decode[trace.Setup](f, f.findLast(trace.MethodSetup, "").Request).Members
	var replacements []string
	for _, event := range f.events {
		if event.Method == "RecordVerdict" {
			disclosure := decode[spec.Disclosure](f, decode[trace.VerdictRequest](f, event.Request).Proposal.Disclosure)
			tag := spec.ComputeVerdictTag(disclosure.Terms.Salt, disclosure.Block, members[event.Node.Organization], 1)
			replacements = append(replacements, string(trace.Encode(tag)), string(trace.Encode(spec.Hash{})))
		}
	}
	replacer := strings.NewReplacer(replacements...)
	for index, event := range f.events {
		if event.Response != nil {
			f.events[index].Response = []byte(replacer.Replace(string(event.Response)))
		}
	}
}

func TestStateFollowsTheTableOfTheFormat(t *testing.T) {
	d := &decision{parties: []spec.Member{{1}, {2}, {3}}, requiredApprovals: 2}
	// The letter at index 0 is the proposer's verdict, and the others are the parties'. A capital is disputed.
	names := map[rune]string{
		'a': trace.VerdictApprove, 'r': trace.VerdictReject, 'c': trace.VerdictCommit, 'x': trace.VerdictCancel,
	}
	for letters, expected := range map[string]string{
		"-a--": trace.DecisionPending, "-ara": trace.DecisionApproved, "-r-r": trace.DecisionRejected,
		"ca--": trace.DecisionPending, "caA-": trace.DecisionCommitted, "crr-": trace.DecisionDisputed,
		"-aAr": trace.DecisionDisputed, "xaa-": trace.DecisionCancelled,
	} {
		var answers []trace.MemberVerdict
		for index, letter := range strings.ToLower(letters) {
			answer := trace.MemberVerdict{
				Member:   spec.Member{byte(index)},
				Verdict:  names[letter],
				Disputed: rune(letters[index]) != letter,
			}
			answers = append(answers, answer)
		}
		answers = slices.DeleteFunc(answers, func(answer trace.MemberVerdict) bool { return answer.Verdict == "" })
		if state := d.computeState(answers, false); state != expected {
			t.Errorf("state of %s is %s, expected %s", letters, state, expected)
		}
	}
}
