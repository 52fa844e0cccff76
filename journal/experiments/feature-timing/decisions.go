//go:build ignore

package main

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

// recordsPerDecision is the ratio of the history's records to its decisions, all of which stay open.
const recordsPerDecision = 100

var rule = &lacev1.Rule{Parties: []string{"org-1"}}

func newProposalRequest(termsBytes int) *lacev1.RecordProposalRequest {
	return &lacev1.RecordProposalRequest{Record: &lacev1.AppendRequest{Terms: newPayload(termsBytes)}, Rule: rule}
}

func proposeDecisions(own *client.Client, count int) {
	var calls errgroup.Group
	for range count {
		calls.Go(func() error {
			_, err := own.RecordProposal(ctx, newProposalRequest(256))
			return err
		})
	}
	must(0, calls.Wait())
}

// listDecisions follows all pages.
func listDecisions(s service, filter *lacev1.DecisionFilter) {
	request := &lacev1.ListDecisionsRequest{Filter: filter}
	for hasMore := true; hasMore; {
		page := must(s.ListDecisions(ctx, request))
		request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
	}
}

func newDecisionFeatures(own, other *client.Client, writeFile func([]byte) string, directory string) []feature {
	oldest := must(own.ListDecisions(ctx, &lacev1.ListDecisionsRequest{Limit: 1})).GetDecisions()[0].GetId()
	return []feature{
		{"RecordProposal 16 KiB", func(scale int) trial {
			request := newProposalRequest(scale * 16 << 10)
			return trial{
				func(s service) { must(s.RecordProposal(ctx, request)) },
				[]any{"propose", writeFile(request.GetRecord().GetTerms()), "--parties=org-1", "--disclosure", directory + "/d"},
			}
		}},
		{"ImportDecision 16 KiB", func(scale int) trial {
			proposal := must(other.Propose(ctx, &lacev1.AppendRequest{Terms: newPayload(scale * 16 << 10)}))
			waitForBlock(own, proposal.GetId())
			request := &lacev1.ImportDecisionRequest{Disclosure: proposal.GetDisclosure()}
			return trial{
				func(s service) { must(s.ImportDecision(ctx, request)) },
				[]any{"decisions", "import", writeFile(proposal.GetDisclosure())},
			}
		}},
		{"Commit 16 KiB", func(scale int) trial {
			proposed := must(own.RecordProposal(ctx, newProposalRequest(scale*16<<10)))
			waitForBlock(own, must(other.Approve(ctx, proposed.GetDisclosure(), nil)).GetId())
			request := &lacev1.RecordVerdictRequest{
				Proposal: &lacev1.Proposal{Id: proposed.GetReceipt().GetId()},
				Verdict:  lacev1.Verdict_VERDICT_COMMIT,
			}
			return trial{func(s service) { must(s.RecordVerdict(ctx, request)) }, []any{"commit", request.GetProposal().GetId()}}
		}},
		{"GetDecision, oldest", func(int) trial {
			request := &lacev1.GetDecisionRequest{Proposal: &lacev1.Proposal{Id: oldest}}
			return trial{func(s service) { must(s.GetDecision(ctx, request)) }, []any{"decisions", "show", oldest}}
		}},
		{"ListDecisions, pending", func(int) trial {
			filter := &lacev1.DecisionFilter{States: []lacev1.DecisionState{lacev1.DecisionState_DECISION_STATE_PENDING}}
			return trial{func(s service) { listDecisions(s, filter) }, []any{"decisions", "--state=pending"}}
		}},
		{"ListDecisions, all", func(int) trial {
			return trial{func(s service) { listDecisions(s, nil) }, []any{"decisions"}}
		}},
		{"WatchDecisions, whole history", func(int) trial {
			return trial{call: func(s service) {
				stream := must(s.WatchDecisions(ctx, &lacev1.WatchDecisionsRequest{}))
				defer stream.Close()
				for count := 0; count < *historyCount/recordsPerDecision; {
					count += len(must(stream.Receive()).GetChanges())
				}
			}}
		}},
		{"Export, period of 1,000", func(scale int) trial {
			from := time.Now()
			for range scale {
				appendRecords(own, 1000, 1024)
			}
			before := time.Now()
			waitForBlock(other, appendRecords(own, 1, 1024)[0])
			output := directory + "/audit-" + before.Format(time.RFC3339Nano)
			return trial{command: []any{
				"export", "--from", from.Format(time.RFC3339Nano), "--before", before.Format(time.RFC3339Nano), "-o", output,
			}}
		}},
	}
}
