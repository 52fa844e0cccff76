//go:build ignore

package main

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

func newNotaryFeatures(own *client.Client, oldestID string, writeFile func([]byte) string, genesis string) []feature {
	newRequest := func(id string) *lacev1.ExportRequest {
		return &lacev1.ExportRequest{Proposal: &lacev1.Proposal{Id: id}, Dated: true, Notaries: []string{"org-2"}}
	}
	export := func(id string) trial {
		return trial{
			func(s service) { must(countExportBytes(ctx, s, newRequest(id))) },
			[]any{"export", id, "--dated", "--notaries=org-2"},
		}
	}
	// The stamp of a batch's first record references its last.
	proveBatch := func(scale int) (id string, file []byte) {
		id = appendRecords(own, scale*400, 16)[0]
		return id, must(own.ExportBundle(ctx, newRequest(id)))
	}
	return []feature{
		{"Notary: Export, oldest", func(int) trial { return export(oldestID) }},
		{"Notary: Export, just appended", func(int) trial { return export(appendRecords(own, 1, 16)[0]) }},
		{"Notary: Export, 400 to the stamp", func(scale int) trial {
			id, _ := proveBatch(scale)
			return export(id)
		}},
		{"Notary: Verify, 400 to the stamp", func(scale int) trial {
			_, file := proveBatch(scale)
			return trial{
				command: []any{"verify", writeFile(file), "--genesis", genesis, "--before=2100-01-01", "--notaries=org-2"},
			}
		}},
	}
}

func newExpiryFeatures(own, other *client.Client, writeFile func([]byte) string, directory string) []feature {
	deadline := time.Now().Add(time.Hour).Truncate(time.Minute)
	newRequest := func(scale int) *lacev1.RecordProposalRequest {
		request := newProposalRequest(scale * 16 << 10)
		request.Rule = &lacev1.Rule{
			NotarizedParties: []string{"org-1"}, Notaries: []string{"org-2"}, Deadline: timestamppb.New(deadline),
		}
		return request
	}
	approve := func(scale int) *lacev1.Proposal {
		proposed := must(own.RecordProposal(ctx, newRequest(scale)))
		waitForBlock(own, must(other.Approve(ctx, proposed.GetDisclosure(), nil)).GetId())
		return &lacev1.Proposal{Id: proposed.GetReceipt().GetId()}
	}
	commit := func(scale int) *lacev1.Proposal {
		proposal := approve(scale)
		must(own.Commit(ctx, proposal.GetId(), nil))
		return proposal
	}
	book := func(scale int) *lacev1.Proposal {
		proposal := commit(scale)
		must(own.WaitForVerdicts(ctx, proposal, "org-0"))
		return proposal
	}
	return []feature{
		{"Notary: RecordProposal 16 KiB", func(scale int) trial {
			request := newRequest(scale)
			return trial{func(s service) { must(s.RecordProposal(ctx, request)) }, []any{
				"propose", writeFile(request.GetRecord().GetTerms()), "--parties=org-1", "--notaries=org-2",
				"--deadline", deadline.Format(time.RFC3339), "--disclosure", directory + "/d",
			}}
		}},
		{"Notary: Commit 16 KiB", func(scale int) trial {
			request := &lacev1.RecordVerdictRequest{Proposal: approve(scale), Verdict: lacev1.Verdict_VERDICT_COMMIT}
			return trial{func(s service) { must(s.RecordVerdict(ctx, request)) }, []any{"commit", request.GetProposal().GetId()}}
		}},
		{"Notary: from commit to vote", func(scale int) trial {
			request := &lacev1.ListVerdictsRequest{Proposal: commit(scale), Members: []string{"org-0"}, Wait: durationpb.New(time.Minute)}
			return trial{
				func(s service) { must(s.ListVerdicts(ctx, request)) },
				[]any{"verdicts", request.GetProposal().GetId(), "--wait-for=org-0"},
			}
		}},
		{"Notary: GetDecision 16 KiB", func(scale int) trial {
			request := &lacev1.GetDecisionRequest{Proposal: book(scale)}
			return trial{func(s service) { must(s.GetDecision(ctx, request)) }, []any{"decisions", "show", request.GetProposal().GetId()}}
		}},
		{"Notary: Export with votes 16 KiB", func(scale int) trial {
			request := &lacev1.ExportRequest{Proposal: book(scale), Parts: &lacev1.Parts{Terms: true}}
			return trial{
				func(s service) { must(countExportBytes(ctx, s, request)) },
				[]any{"export", request.GetProposal().GetId(), "--parts=terms"},
			}
		}},
	}
}
