package apiserver

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// receiveAll returns the error that ends a stream.
func receiveAll[T any, S interface {
	Receive() (*T, error)
	Close() error
}](stream S, isShown func(*T) bool) error {
	defer stream.Close()
	for {
		if response, err := stream.Receive(); err != nil || isShown(response) {
			return err
		}
	}
}

func TestNothingIsShownWithoutASecondHolder(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	proposal, id, getTag := f.exposeProposal()
	approval := f.exposeReference(2, id, getTag(2, block.VerdictApprove))
	f.expose(f.chains[3].Extend(1))
	fork := f.chains[3].Fork(0)
	fork.Extend(1)
	f.replica.proof.Store(&block.EquivocationProof{First: f.chains[3].Attest(1, 1), Second: fork.Attest(1, 1)})

	watchBlocks := func(request *lacev1.WatchBlocksRequest, isShown func(*lacev1.WatchBlocksResponse) bool) error {
		return receiveAll(testnetwork.Must(f.api.WatchBlocks(ctx, request)), isShown)
	}
	blockCalls := map[string]func() error{
		"block":    func() error { return getError(f.api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: approval.String()})) },
		"sequence": func() error { return getError(f.api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: "member-2:1"})) },
		"content":  func() error { return getError(f.api.GetContent(ctx, &lacev1.GetContentRequest{Id: approval.String()})) },
		"list": func() error {
			first := testnetwork.Must(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{Limit: 1}))
			return getError(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{Cursor: first.GetCursor()}))
		},
		"frontier": func() error { return getError(f.api.GetFrontier(ctx, &lacev1.GetFrontierRequest{})) },
		"witnesses": func() error {
			return getError(f.api.GetWitnesses(ctx, &lacev1.GetWitnessesRequest{Id: id.String()}))
		},
		"verdicts": func() error {
			return getError(f.api.ListVerdicts(ctx, &lacev1.ListVerdictsRequest{Proposal: proposal}))
		},
		"decision": func() error { return getError(f.api.GetDecision(ctx, &lacev1.GetDecisionRequest{Proposal: proposal})) },
		"export":   func() error { return getError(receiveExport(ctx, f.api, &lacev1.ExportRequest{Proposal: proposal})) },
		"watch": func() error {
			return watchBlocks(&lacev1.WatchBlocksRequest{}, func(response *lacev1.WatchBlocksResponse) bool {
				return slices.ContainsFunc(
					response.GetBlocks(),
					func(b *lacev1.Block) bool { return b.GetId() == approval.String() },
				)
			})
		},
		"cursor of a watch from now": func() error {
			return watchBlocks(&lacev1.WatchBlocksRequest{FromNow: true}, func(*lacev1.WatchBlocksResponse) bool { return true })
		},
		"frontier watch": func() error {
			stream := testnetwork.Must(f.api.WatchFrontier(ctx, &lacev1.WatchFrontierRequest{}))
			return receiveAll(stream, func(*lacev1.WatchFrontierResponse) bool { return true })
		},
	}
	documentCalls := map[string]func() error{
		"roster":   func() error { return getError(f.api.GetRoster(ctx, &lacev1.GetRosterRequest{})) },
		"evidence": func() error { return getError(f.api.ListEvidence(ctx, &lacev1.ListEvidenceRequest{})) },
		"mark":     func() error { return getError(f.api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: "member-3:1"})) },
		"proof": func() error {
			return getError(receiveExport(ctx, f.api, &lacev1.ExportRequest{Offender: "member-3"}))
		},
		"evidence of a watch": func() error {
			return watchBlocks(&lacev1.WatchBlocksRequest{}, func(*lacev1.WatchBlocksResponse) bool { return true })
		},
		"decision": blockCalls["decision"],
		"update": func() error {
			change := roster.Change{Admit: &roster.Admission{Member: f.network.NewApplicant(100).Description}}
			return getError(
				f.api.SubmitUpdate(ctx, &lacev1.SubmitUpdateRequest{Update: f.network.Amend(f.network.Roster, change)}),
			)
		},
	}
	f.replica.unconfirmed.Store(&approval)
	for description, call := range blockCalls {
		f.expectCode(description, call(), connect.CodeUnavailable)
	}
	f.replica.unconfirmed.Store(nil)
	f.replica.areDocumentsUnconfirmed.Store(true)
	for description, call := range documentCalls {
		f.expectCode(description, call(), connect.CodeUnavailable)
	}
	f.check(blockCalls["block"]())
	f.replica.areDocumentsUnconfirmed.Store(false)
	for _, calls := range []map[string]func() error{blockCalls, documentCalls} {
		for description, call := range calls {
			if err := call(); err != nil {
				t.Errorf("%s with a second holder: %v", description, err)
			}
		}
	}
}

// Each call finds the approval, which arrives only while the node reaches its sibling's frontier.
func TestLookupFollowsTheSiblingsFrontier(t *testing.T) {
	type call func(f *fixture, proposal *lacev1.Proposal, id, approval block.ID) (isFound bool)
	for name, isFound := range map[string]call{
		"block": func(f *fixture, _ *lacev1.Proposal, _, approval block.ID) bool {
			return getError(f.api.GetBlock(f.Context(), &lacev1.GetBlockRequest{Id: approval.String()})) == nil
		},
		"sequence": func(f *fixture, _ *lacev1.Proposal, _, _ block.ID) bool {
			return getError(f.api.GetBlock(f.Context(), &lacev1.GetBlockRequest{Id: "member-2:1"})) == nil
		},
		"content": func(f *fixture, _ *lacev1.Proposal, _, approval block.ID) bool {
			return getError(f.api.GetContent(f.Context(), &lacev1.GetContentRequest{Id: approval.String()})) == nil
		},
		"list": func(f *fixture, _ *lacev1.Proposal, _, _ block.ID) bool {
			request := &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{Creators: []string{"member-2"}}}
			return len(testnetwork.Must(f.api.ListBlocks(f.Context(), request)).GetBlocks()) == 1
		},
		"frontier": func(f *fixture, _ *lacev1.Proposal, _, approval block.ID) bool {
			response := testnetwork.Must(f.api.GetFrontier(f.Context(), &lacev1.GetFrontierRequest{}))
			return slices.Contains(response.GetHeads(), approval.String())
		},
		"witnesses": func(f *fixture, _ *lacev1.Proposal, id, _ block.ID) bool {
			response := testnetwork.Must(f.api.GetWitnesses(f.Context(), &lacev1.GetWitnessesRequest{Id: id.String()}))
			return len(response.GetWitnesses()) == 1
		},
		"decision": func(f *fixture, proposal *lacev1.Proposal, _, _ block.ID) bool {
			response := testnetwork.Must(f.api.GetDecision(f.Context(), &lacev1.GetDecisionRequest{Proposal: proposal}))
			return len(response.GetDecision().GetVerdicts()) == 1
		},
		"verdicts": func(f *fixture, proposal *lacev1.Proposal, _, _ block.ID) bool {
			response := testnetwork.Must(f.api.ListVerdicts(f.Context(), &lacev1.ListVerdictsRequest{Proposal: proposal}))
			return len(response.GetVerdicts()) == 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			proposal, id, getTag := f.exposeProposal()
			f.chains[2].AppendHeader(block.Header{
				Pointers: []block.Pointer{
					{ID: id, Kind: block.PointerReference},
				},
				Tags: []block.Tag{getTag(2, block.VerdictApprove)},
			})
			approval := f.chains[2].Publish()
			f.deliverAtFrontier(approval)
			if !isFound(f, proposal, id, approval.LastID()) {
				t.Error("the answer omits a block that the sibling held before the call")
			}
		})
	}
}

// deliverAtFrontier exposes signed once the node reaches a sibling's frontier of its creator.
func (f *fixture) deliverAtFrontier(signed *block.HashedRange) {
	deliver := sync.OnceFunc(func() { f.expose(signed) })
	f.replica.beforeFrontier.Store(new(func(selectsCreator func(block.MemberID) bool) {
		if selectsCreator != nil && selectsCreator(signed.Creator) {
			deliver()
		}
	}))
}

func TestVerdictFollowsTheSiblingsFrontier(t *testing.T) {
	f := newFixture(t)
	proposal, _, getTag := f.exposeProposal()
	f.chains[1].AppendHeader(block.Header{Tags: []block.Tag{getTag(1, block.VerdictCancel)}})
	f.deliverAtFrontier(f.chains[1].Publish())
	request := &lacev1.RecordVerdictRequest{Proposal: proposal, Verdict: lacev1.Verdict_VERDICT_APPROVE}
	_, err := f.api.RecordVerdict(t.Context(), request)
	f.expectCode("approval of a proposal whose cancellation a sibling holds", err, connect.CodeFailedPrecondition)
}

func TestExportedVerdictHasTheProposalThatASiblingHolds(t *testing.T) {
	f := newFixture(t)
	proposal := f.chains[1].Extend(1)
	envelope := decision.Envelope{Subject: new(proposal.LastID()), Verdict: block.VerdictApprove}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	header := f.chains[0].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[0].ID)})
	f.expose(f.chains[0].Publish())
	f.sequencer.records = []sequencer.Content{{
		ID: header.ID(), State: sequencer.ContentAvailable, Record: *record, Digests: record.Disclose(header.ID()).Digests,
	}}
	f.deliverAtFrontier(proposal)
	request := &lacev1.ExportRequest{FirstSequence: 1, LastSequence: 1, Parts: &lacev1.Parts{Terms: true}}
	exported := testnetwork.Must(bundle.Parse(testnetwork.Must(receiveExport(t.Context(), f.api, request))))
	if count := len(exported.Attestations); count != 2 {
		t.Errorf("the bundle has %d attestations, expected those of the verdict and its proposal", count)
	}
}

func TestUnconfirmedBlockHoldsBackOnlyWhatFollowsIt(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	f.expose(f.chains[1].Extend(2), f.chains[2].Extend(1), f.chains[1].Extend(1), f.chains[2].Extend(1))
	f.replica.unconfirmed.Store(new(f.chains[1].Head()))

	page := testnetwork.Must(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{}))
	if len(page.GetBlocks()) != 3 || !page.GetHasMore() {
		t.Errorf("page has %d blocks and has_more %t, expected 3 and true", len(page.GetBlocks()), page.GetHasMore())
	}
	var watched []*lacev1.Block
	err := receiveAll(testnetwork.Must(f.api.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{})),
		func(response *lacev1.WatchBlocksResponse) bool {
			watched = append(watched, response.GetBlocks()...)
			return len(watched) > 3
		})
	if len(watched) != 3 || connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("watch ended with %v after %d blocks, expected unavailable after 3", err, len(watched))
	}
	request := &lacev1.WatchBlocksRequest{FromNow: true, Filter: &lacev1.Filter{Creators: []string{"member-2"}}}
	f.check(receiveAll(testnetwork.Must(f.api.WatchBlocks(ctx, request)),
		func(*lacev1.WatchBlocksResponse) bool { return true }))
	f.check(receiveAll(testnetwork.Must(f.api.WatchDecisions(ctx, &lacev1.WatchDecisionsRequest{})),
		func(*lacev1.WatchDecisionsResponse) bool { return true }))

	f.replica.unconfirmed.Store(nil)
	rest := testnetwork.Must(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{Cursor: page.GetCursor()}))
	if len(rest.GetBlocks()) != 2 || rest.GetHasMore() {
		t.Errorf("last page has %d blocks and has_more %t, expected 2 and false", len(rest.GetBlocks()), rest.GetHasMore())
	}
}
