package apiserver

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// prepareReadmission returns a roster in which a member is revoked and a successor has its name.
func (f *fixture) prepareReadmission(index int) (*roster.Roster, *testnetwork.Member) {
	former, successor, current := f.network.Members[index], f.network.NewApplicant(100), f.network.Roster
	successor.Description.Name = former.Description.Name
	for _, change := range []roster.Change{
		{Admit: &roster.Admission{Member: successor.Description, Predecessor: &former.ID}},
		{Revoke: &roster.Revocation{LastGood: f.chains[index].Head()}},
	} {
		current = testnetwork.Must(current.Apply(f.network.Amend(current, change)))
	}
	return current, successor
}

// deliverRosterAtFrontier gives the node members at its next barrier.
func (f *fixture) deliverRosterAtFrontier(members *roster.Roster) {
	f.replica.beforeFrontier.Store(new(func(func(block.MemberID) bool) { f.replica.roster.Store(members) }))
}

func selectRecords(chain []sequencer.Content, filter sequencer.RecordFilter) sequencer.RecordPage {
	records := slices.DeleteFunc(slices.Clone(chain), func(content sequencer.Content) bool {
		sequence := content.ID.Sequence
		return sequence < filter.FirstSequence || filter.LastSequence != 0 && sequence > filter.LastSequence ||
			filter.IdempotencyKey != "" || len(filter.Sequences) > 0 && !slices.Contains(filter.Sequences, sequence)
	})
	return sequencer.RecordPage{Records: records, NextSequence: uint64(len(chain)) + 1, LastSequence: uint64(len(chain))}
}

// exposeOwnProposal returns the ID of a new own proposal to party.
func (f *fixture) exposeOwnProposal(party block.MemberID) string {
	return f.exposeEnvelope(
		decision.Envelope{Rule: &decision.Rule{Parties: []block.MemberID{party}, RequiredApprovals: 1}},
	)
}

// exposeEnvelope returns the ID of a new own record with envelope as its terms.
func (f *fixture) exposeEnvelope(envelope decision.Envelope) string {
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	tags := []block.Tag{{1}}
	header := f.chains[0].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[0].ID), Tags: tags})
	var chain []sequencer.Content
	if earlier := f.sequencer.proposals.Load(); earlier != nil {
		chain = slices.Clone(*earlier)
	}
	f.sequencer.proposals.Store(new(append(chain, sequencer.Content{
		ID: header.ID(), State: sequencer.ContentAvailable, Record: *record, Tags: tags,
		Digests: record.Disclose(header.ID()).Digests,
	})))
	f.expose(f.chains[0].Publish())
	return header.ID().String()
}

func (f *fixture) newWatchContext() context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	f.Cleanup(cancel)
	return ctx
}

func TestBlockFilterByNameSelectsThePredecessorAndTheSuccessor(t *testing.T) {
	for description, modify := range map[string]func(filter *lacev1.Filter, target block.ID){
		"creator":    func(*lacev1.Filter, block.ID) {},
		"interval":   func(filter *lacev1.Filter, _ block.ID) { filter.FirstSequence, filter.LastSequence = 1, 1 },
		"references": func(filter *lacev1.Filter, target block.ID) { filter.References = target.String() },
	} {
		t.Run(description, func(t *testing.T) {
			f := newFixture(t)
			f.expose(f.chains[1].Extend(1))
			target, filter := f.chains[1].Head(), &lacev1.Filter{Creators: []string{"member-2"}}
			modify(filter, target)
			expected := []string{f.exposeReference(2, target).String()}
			stream := testnetwork.Must(f.api.WatchBlocks(f.newWatchContext(), &lacev1.WatchBlocksRequest{Filter: filter}))
			defer stream.Close()
			var watched []string
			requireWatched := func() {
				for len(watched) < len(expected) {
					response, err := stream.Receive()
					f.check(err)
					for _, header := range response.GetBlocks() {
						watched = append(watched, header.GetId())
					}
				}
				if !slices.Equal(watched, expected) {
					t.Fatalf("the watch has sent %v, expected %v", watched, expected)
				}
			}
			requireWatched()

			readmitted, successor := f.prepareReadmission(2)
			f.replica.roster.Store(readmitted)
			f.chains = append(f.chains, successor.NewChain())
			f.exposeReference(3, target)
			expected = append(expected, f.exposeReference(len(f.chains)-1, target).String())
			requireWatched()

			var listed []string
			for _, header := range testnetwork.Must(f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Filter: filter})).
				GetBlocks() {
				listed = append(listed, header.GetId())
			}
			if !slices.Equal(listed, expected) {
				t.Errorf("the list has %v, expected %v", listed, expected)
			}
		})
	}
}

func TestListByNameHasTheBlocksOfASuccessorThatASiblingHolds(t *testing.T) {
	f := newFixture(t)
	readmitted, successor := f.prepareReadmission(2)
	f.deliverAtFrontier(successor.NewChain().Extend(1))
	deliverBlock := *f.replica.beforeFrontier.Load()
	f.replica.beforeFrontier.Store(new(func(selectsCreator func(block.MemberID) bool) {
		f.replica.roster.Store(readmitted)
		deliverBlock(selectsCreator)
	}))
	request := &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{Creators: []string{"member-2"}}}
	if blocks := testnetwork.Must(f.api.ListBlocks(t.Context(), request)).GetBlocks(); len(blocks) != 1 {
		t.Errorf("the list has %v, expected the successor's block", blocks)
	}
}

func TestSuccessorListsItsOwnRecordsByItsName(t *testing.T) {
	f := newFixture(t)
	f.exposeRecords(1, 1)
	readmitted, other := f.prepareReadmission(0)
	f.replica.roster.Store(readmitted)
	filter := &lacev1.Filter{Creators: []string{"member-0"}, OwnRecords: true, LastSequence: 1}
	page := testnetwork.Must(f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Filter: filter}))
	if len(page.GetBlocks()) != 1 {
		t.Errorf("the list has %v, expected the own record", page.GetBlocks())
	}
	filter.Creators = []string{other.ID.String()}
	_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Filter: filter})
	f.expectCode("own records of another ID with the own name", err, connect.CodeInvalidArgument)
}

func TestDecisionFilterByNameSelectsThePredecessorAndTheSuccessor(t *testing.T) {
	for description, isLagging := range map[string]bool{"current roster": false, "lagging roster": true} {
		t.Run(description, func(t *testing.T) {
			f := newFixture(t)
			ctx := f.newWatchContext()
			expected := []string{f.exposeOwnProposal(f.network.Members[2].ID)}
			request := &lacev1.WatchDecisionsRequest{Filter: &lacev1.DecisionFilter{Party: "member-2"}}
			stream := testnetwork.Must(f.api.WatchDecisions(ctx, request))
			defer func() { stream.Close() }()
			var added []string
			requireAdded := func() {
				for len(added) < len(expected) {
					response, err := stream.Receive()
					if err != nil && connect.CodeOf(err) == connect.CodeUnavailable {
						stream.Close()
						stream = testnetwork.Must(f.api.WatchDecisions(ctx, request))
						continue
					}
					f.check(err)
					request.Cursor = response.GetCursor()
					for _, change := range response.GetChanges() {
						if change.GetKind() == lacev1.ChangeKind_CHANGE_KIND_ADDED {
							added = append(added, change.GetDecision().GetId())
						}
					}
				}
				if !slices.Equal(added, expected) {
					t.Fatalf("the watch has added %v, expected %v", added, expected)
				}
			}
			requireAdded()

			readmitted, successor := f.prepareReadmission(2)
			if f.deliverRosterAtFrontier(readmitted); !isLagging {
				f.replica.roster.Store(readmitted)
			}
			f.exposeOwnProposal(f.network.Members[3].ID)
			expected = append(expected, f.exposeOwnProposal(successor.ID), f.exposeOwnProposal(f.network.Members[2].ID))
			requireAdded()

			var listed []string
			page := &lacev1.ListDecisionsResponse{HasMore: true}
			for page.GetHasMore() {
				next := &lacev1.ListDecisionsRequest{Filter: request.GetFilter(), Cursor: page.GetCursor(), Limit: 1}
				page = testnetwork.Must(f.api.ListDecisions(ctx, next))
				for _, current := range page.GetDecisions() {
					listed = append(listed, current.GetId())
				}
			}
			if !slices.Equal(listed, expected) {
				t.Errorf("the list has %v, expected %v", listed, expected)
			}
		})
	}
}

// exposeImportedProposal returns the ID of a new proposal of member-1 to party, which an own record imports.
func (f *fixture) exposeImportedProposal(party block.MemberID) string {
	envelope := decision.Envelope{Rule: &decision.Rule{Parties: []block.MemberID{party}, RequiredApprovals: 1}}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	f.chains[1].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[1].ID)})
	id := f.chains[1].Head()
	f.expose(f.chains[1].Publish())
	f.exposeEnvelope(decision.Envelope{Subject: &id, Copy: record.Disclose(id, block.PartTerms)})
	return id.String()
}

// watchUntilDecision returns the decision IDs of a watch's changes, up to the response that has lastID. It advances
// request.Cursor, and resumes from there after unavailable.
func (f *fixture) watchUntilDecision(request *lacev1.WatchDecisionsRequest, lastID string) (ids []string) {
	ctx := f.newWatchContext()
	for !slices.Contains(ids, lastID) {
		stream := testnetwork.Must(f.api.WatchDecisions(ctx, request))
		for !slices.Contains(ids, lastID) {
			response, err := stream.Receive()
			if err != nil && connect.CodeOf(err) == connect.CodeUnavailable {
				break
			}
			f.check(err)
			request.Cursor = response.GetCursor()
			for _, change := range response.GetChanges() {
				ids = append(ids, change.GetDecision().GetId())
			}
		}
		stream.Close()
	}
	return ids
}

func TestWatchByNameSendsAProposalImportedBeforeTheAdmission(t *testing.T) {
	isProposalSent := func(hasSiblingAdmission bool) bool {
		f := newSerialFixture(t)
		readmitted, successor := f.prepareReadmission(2)
		if hasSiblingAdmission {
			f.deliverRosterAtFrontier(readmitted)
		}
		request := &lacev1.WatchDecisionsRequest{Filter: &lacev1.DecisionFilter{Party: "member-2"}}
		importedID := f.exposeImportedProposal(successor.ID)
		ids := f.watchUntilDecision(request, f.exposeOwnProposal(f.network.Members[2].ID))
		f.replica.roster.Store(readmitted)
		ids = append(ids, f.watchUntilDecision(request, f.exposeOwnProposal(successor.ID))...)
		return slices.Contains(ids, importedID)
	}
	if !isProposalSent(true) {
		t.Fatal("control: the watch omits the proposal although a sibling has the admission")
	}
	if !isProposalSent(false) {
		t.Error("the watch has skipped the imported proposal, and does not send it after the admission")
	}
}
