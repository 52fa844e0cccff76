package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func getError[T any](_ T, err error) error { return err }

func TestStaleNodeServesItsBlocksAndGivesNoNegativeAnswer(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	proposal, _, _ := f.exposeProposal()
	f.expose(f.chains[1].Extend(2))
	held, absent := f.chains[1].Head().String(), f.chains[1].Extend(1).LastID().String()
	blocks := testnetwork.Must(f.api.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{FromNow: true}))
	defer blocks.Close()
	frontier := testnetwork.Must(f.api.WatchFrontier(ctx, &lacev1.WatchFrontierRequest{}))
	defer frontier.Close()
	f.check(getError(blocks.Receive()))
	f.check(getError(frontier.Receive()))
	f.replica.isStale.Store(true)

	f.check(getError(f.api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: held})))
	page := testnetwork.Must(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{}))
	if len(page.GetBlocks()) != 3 || !page.GetHasMore() {
		t.Errorf("page has %d blocks and has_more %t, expected 3 and true", len(page.GetBlocks()), page.GetHasMore())
	}
	backlog := testnetwork.Must(f.api.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{}))
	defer backlog.Close()
	f.check(getError(backlog.Receive()))
	if count := len(testnetwork.Must(backlog.Receive()).GetBlocks()); count != 3 {
		t.Errorf("watch returned %d blocks, expected 3", count)
	}
	atEnd := testnetwork.Must(f.api.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{Cursor: page.GetCursor()}))
	defer atEnd.Close()
	fromNow := testnetwork.Must(f.api.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{FromNow: true}))
	defer fromNow.Close()
	newFrontier := testnetwork.Must(f.api.WatchFrontier(ctx, &lacev1.WatchFrontierRequest{}))
	defer newFrontier.Close()
	status := testnetwork.Must(f.api.GetStatus(ctx, &lacev1.GetStatusRequest{}))
	if status.GetReady() || status.GetStaleReason() == "" {
		t.Errorf(
			"ready is %t and stale_reason is %q, expected false and a reason",
			status.GetReady(),
			status.GetStaleReason(),
		)
	}

	longWait := durationpb.New(lacev1.MaxWait)
	for description, err := range map[string]error{
		"absent block":     getError(f.api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: absent})),
		"absent sequence":  getError(f.api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: "member-1:4", Wait: longWait})),
		"foreign content":  getError(f.api.GetContent(ctx, &lacev1.GetContentRequest{Id: absent})),
		"end of a list":    getError(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{Cursor: page.GetCursor()})),
		"frontier":         getError(f.api.GetFrontier(ctx, &lacev1.GetFrontierRequest{})),
		"witnesses":        getError(f.api.GetWitnesses(ctx, &lacev1.GetWitnessesRequest{Id: held})),
		"verdicts":         getError(f.api.ListVerdicts(ctx, &lacev1.ListVerdictsRequest{Proposal: proposal})),
		"new watch":        getError(atEnd.Receive()),
		"watch from now":   getError(fromNow.Receive()),
		"first frontier":   getError(newFrontier.Receive()),
		"end of a backlog": getError(backlog.Receive()),
		"open watch":       getError(blocks.Receive()),
		"frontier watch":   getError(frontier.Receive()),
	} {
		f.expectCode(description, err, connect.CodeUnavailable)
	}
}

func TestNodeWithoutASiblingDeniesNoDocumentAndNoMark(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	proposal, id, getTag := f.exposeProposal()
	f.exposeReference(1, id, getTag(1, block.VerdictCommit))
	f.replica.isWithoutSibling.Store(true)
	watch := testnetwork.Must(f.api.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{}))
	defer watch.Close()
	for description, err := range map[string]error{
		"unknown member": getError(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{Creators: []string{"newcomer"}}})),
		"evidence":       getError(f.api.ListEvidence(ctx, &lacev1.ListEvidenceRequest{})),
		"roster":         getError(f.api.GetRoster(ctx, &lacev1.GetRosterRequest{})),
		"export":         getError(receiveExport(ctx, f.api, &lacev1.ExportRequest{Offender: "member-1"})),
		"block":          getError(f.api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: id.String()})),
		"list":           getError(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{})),
		"watch":          getError(watch.Receive()),
		"closing":        getError(f.api.CheckDisclosure(ctx, &lacev1.CheckDisclosureRequest{Disclosure: proposal.GetDisclosure()})),
	} {
		f.expectCode(description, err, connect.CodeUnavailable)
	}
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set(lacev1.AcceptStaleMarksHeader, "true")
	page := testnetwork.Must(f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{}))
	if len(page.GetBlocks()) != 2 || !page.GetHasMore() {
		t.Errorf("page has %d blocks and has_more %t, expected 2 and true", len(page.GetBlocks()), page.GetHasMore())
	}
}

func TestIdleStreamsSendHeartbeats(t *testing.T) {
	f := newFixture(t)
	blocks := testnetwork.Must(f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{}))
	defer blocks.Close()
	frontier := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	defer frontier.Close()
	for range 2 {
		if response := testnetwork.Must(blocks.Receive()); response.GetCursor() == "" {
			t.Errorf("response %v has no cursor", response)
		}
		f.check(getError(frontier.Receive()))
	}
}
