package apiserver

import (
	"crypto/rand"
	"maps"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var longWait = durationpb.New(time.Minute)

func TestOnlyDurableBlocksOfARecoveredNodeAreExposed(t *testing.T) {
	f := newFixture(t)
	f.check(f.store.Append([]*block.HashedRange{f.chains[1].Extend(3)}, time.Now()))
	f.check(f.store.Flush())
	request := &lacev1.GetBlockRequest{Id: f.chains[1].Head().String()}
	_, err := f.api.GetBlock(t.Context(), request)
	f.expectCode("GetBlock before fsync", err, connect.CodeNotFound)
	if page, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{}); err != nil || len(page.GetBlocks()) > 0 {
		t.Errorf("ListBlocks before fsync = %v, %v", page, err)
	}

	synced := make(chan error)
	time.AfterFunc(20*time.Millisecond, func() { synced <- f.store.Sync() })
	_, err = f.api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: request.GetId(), Wait: longWait})
	f.check(err)
	f.check(<-synced)

	f.replica.isRecovering.Store(true)
	_, err = f.api.GetBlock(t.Context(), request)
	f.check(err)
	_, err = f.api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: "member-3:1"})
	f.expectCode("GetBlock of an absent block during recovery", err, connect.CodeUnavailable)
	status, err := f.api.GetStatus(t.Context(), &lacev1.GetStatusRequest{})
	if err != nil || status.GetReady() || len(status.GetWaitingFor()) == 0 {
		t.Errorf("GetStatus during recovery = %v, %v", status, err)
	}
}

func TestAttestationsVerifyEveryListedBlockAcrossKeyRotation(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[1].Extend(5))
	f.chains[1].RotateKey()
	f.expose(f.chains[2].Extend(4, f.chains[1].Head()), f.chains[1].Extend(5, f.chains[2].Head()))
	blockCount := 0
	for request, hasMore := (&lacev1.ListBlocksRequest{Limit: 3, IncludeAttestations: true}), true; hasMore; {
		page, err := f.api.ListBlocks(t.Context(), request)
		f.check(err)
		attested := map[string]block.Header{}
		for _, described := range page.GetAttestations() {
			attestation, _, err := block.DecodeAttestation(described.GetEncoding())
			f.check(err)
			for _, header := range testnetwork.Must(f.network.Roster.VerifyAttestation(&attestation)).ParseHeaders() {
				attested[header.ID().String()] = header
			}
		}
		for _, listed := range page.GetBlocks() {
			header := attested[listed.GetId()]
			if listed.GetCommitment() != header.Commitment.String() ||
				listed.GetPreviousHash() != header.PreviousHash.String() ||
				len(listed.GetPointers()) != len(header.Pointers) {
				t.Errorf("listed block %v differs from the attested %+v", listed, header)
			}
			blockCount++
		}
		request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
	}
	if blockCount != 14 {
		t.Errorf("listed %d blocks, expected 14", blockCount)
	}
}

func TestFrontierStreamSendsOnlyChangedCreators(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[1].Extend(1), f.chains[2].Extend(1))
	stream, err := f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{Packed: true})
	f.check(err)
	defer stream.Close()
	expectHeads := func(expected ...block.ID) {
		heads, _, err := block.DecodeFrontier(testnetwork.Must(stream.Receive()).GetPackedHeads())
		if err != nil || !slices.Equal(heads, block.NewFrontier(expected)) {
			t.Fatalf("heads = %v, %v, expected %v", heads, err, expected)
		}
	}
	expectHeads(f.chains[1].Head(), f.chains[2].Head())
	f.expose(f.chains[2].Extend(7))
	expectHeads(f.chains[2].Head())
}

func TestWaitForWitnessesCountsNoMemberThatIsBarredMeanwhile(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[3].Extend(1))
	target := f.chains[3].Head()
	f.expose(f.chains[1].Extend(1, target))
	responses := make(chan *lacev1.GetWitnessesResponse, 1)
	go func() {
		request := &lacev1.GetWitnessesRequest{Id: target.String(), MinCount: 2, Wait: durationpb.New(lacev1.MaxWait)}
		response, err := f.api.GetWitnesses(t.Context(), request)
		if err != nil {
			t.Error(err)
		}
		responses <- response
	}()
	f.waitUntil("the call has found member-1 eligible", func() bool {
		_, isQueried := f.replica.queriedMembers.Load(f.network.Members[1].ID)
		return isQueried
	})
	fork := f.chains[1].Fork(0)
	fork.Extend(1)
	f.replica.proof.Store(&block.EquivocationProof{First: f.chains[1].Attest(1, 1), Second: fork.Attest(1, 1)})
	f.expose(f.chains[2].Extend(1, target))
	f.exposeReference(0, target)

	response := <-responses
	isBarred := func(listed *lacev1.Witness) bool { return listed.GetMemberName() == "member-1" }
	witnesses := response.GetWitnesses()
	if len(witnesses) != 2 || response.GetEligibleCount() != 2 || slices.ContainsFunc(witnesses, isBarred) {
		t.Errorf("response is {%v}, expected the two members in good standing", response)
	}
}

func TestConvictionReachesWatchEvidenceAndWitnesses(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[3].Extend(1))
	target := f.chains[3].Head()
	f.expose(f.chains[1].Extend(1, target), f.chains[2].Extend(1, f.chains[1].Head()))
	ownReference := f.exposeReference(0, f.chains[1].Head())
	countWitnesses := func() int {
		response := testnetwork.Must(f.api.GetWitnesses(t.Context(), &lacev1.GetWitnessesRequest{Id: target.String()}))
		return len(response.GetWitnesses())
	}
	if count := countWitnesses(); count != 3 {
		t.Errorf("block has %d witnesses, expected 3", count)
	}
	stream, err := f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{FromNow: true})
	f.check(err)
	defer stream.Close()
	testnetwork.Must(stream.Receive())

	fork := f.chains[1].Fork(0)
	fork.Extend(1)
	f.replica.proof.Store(&block.EquivocationProof{First: f.chains[1].Attest(1, 1), Second: fork.Attest(1, 1)})
	if response := testnetwork.Must(stream.Receive()); len(response.GetBlocks()) > 0 || len(response.GetEvidence()) != 1 {
		t.Errorf("watch sent %v, expected only evidence", response)
	}
	response := testnetwork.Must(f.api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: "member-1:1"}))
	if !response.GetBlock().GetCreatorConvicted() {
		t.Error("the offender's block is not marked")
	}
	listed := testnetwork.Must(f.api.ListEvidence(t.Context(), &lacev1.ListEvidenceRequest{IncludeOwnReferences: true}))
	references := listed.GetEvidence()[0].GetOwnReferences()
	if !slices.Equal(references, []string{ownReference.String()}) {
		t.Errorf("own references = %v, expected %s", references, ownReference)
	}
	report, err := f.verifyExport(&lacev1.ExportRequest{Offender: "member-1"})
	if err != nil || report.Equivocation.OffenderName != "member-1" {
		t.Errorf("exported proof gives %+v, %v", report, err)
	}
	if count := countWitnesses(); count != 0 {
		t.Errorf("block has %d witnesses through a convicted member", count)
	}
}

// exposeProposal exposes a block of member-1 with terms, and returns its disclosure and the tag of each verdict on it.
func (f *fixture) exposeProposal() (
	proposal *lacev1.Proposal, id block.ID, getTag func(member int, verdict block.Verdict) block.Tag,
) {
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, []byte("terms"), nil))
	header := f.chains[1].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[1].ID)})
	f.expose(f.chains[1].Publish())
	id = header.ID()
	return &lacev1.Proposal{Disclosure: testnetwork.Must(jsonfile.Encode(record.Disclose(id, block.PartTerms)))}, id,
		func(member int, verdict block.Verdict) block.Tag {
			return block.VerdictTag(record.Terms.Salt, id, f.network.Members[member].ID, verdict)
		}
}

func TestExportWithForkedVerdictsVerifies(t *testing.T) {
	f := newFixture(t)
	proposal, id, getTag := f.exposeProposal()
	f.expose(f.chains[2].Extend(1))
	fork := f.chains[2].Fork(1)
	first := f.exposeReference(2, id, getTag(2, block.VerdictApprove))
	f.chains[2] = fork
	f.exposeReference(2, id, getTag(2, block.VerdictReject))
	honest := f.exposeReference(3, id, getTag(3, block.VerdictReject))

	report, err := f.verifyExport(&lacev1.ExportRequest{Proposal: proposal})
	f.check(err)
	verdicts := map[block.ID]block.Verdict{}
	for _, answer := range report.Decision.Answers {
		verdicts[answer.ID] = answer.Verdict
	}
	expected := map[block.ID]block.Verdict{first: block.VerdictApprove, honest: block.VerdictReject}
	if !maps.Equal(verdicts, expected) {
		t.Errorf("bundle has the verdicts %v, expected %v", verdicts, expected)
	}
}

func TestBlocksAndVerdictsAfterARevocationAreMarked(t *testing.T) {
	f := newFixture(t)
	proposal, id, getTag := f.exposeProposal()
	lastGood := f.chains[2].Append()
	forged := f.exposeReference(2, id, getTag(2, block.VerdictApprove))
	f.exposeReference(3, id, getTag(3, block.VerdictApprove))
	revocation := f.network.Amend(f.network.Roster, roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}})
	f.replica.roster.Store(testnetwork.Must(f.network.Roster.Apply(revocation)))

	blocks := testnetwork.Must(f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{})).GetBlocks()
	request := &lacev1.ListVerdictsRequest{Proposal: proposal}
	verdicts := testnetwork.Must(f.api.ListVerdicts(t.Context(), request)).GetVerdicts()
	if len(blocks) != 4 || len(verdicts) != 2 {
		t.Fatalf("node lists %d blocks and %d verdicts, expected 4 and 2", len(blocks), len(verdicts))
	}
	for _, listed := range blocks {
		if listed.GetRevoked() != (listed.GetId() == forged.String()) {
			t.Errorf("block %s has revoked %t, expected true only for %s", listed.GetId(), listed.GetRevoked(), forged)
		}
	}
	if !verdicts[0].GetRevoked() || verdicts[1].GetRevoked() {
		t.Errorf("verdicts = %v, expected only the first to be revoked", verdicts)
	}
}

func TestOnlyAMembersFirstValidVerdictCounts(t *testing.T) {
	f := newFixture(t)
	proposal, id, getTag := f.exposeProposal()
	f.exposeReference(3, id, getTag(2, block.VerdictApprove)) // copied from another member
	f.exposeReference(3, id, getTag(3, block.VerdictCommit))  // reserved for the proposer
	first := f.exposeReference(2, id, getTag(2, block.VerdictReject))
	f.exposeReference(2, id, getTag(2, block.VerdictApprove))

	request := &lacev1.ListVerdictsRequest{Proposal: proposal, Members: []string{"member-2", "member-3"}}
	response := testnetwork.Must(f.api.ListVerdicts(t.Context(), request))
	if verdicts := response.GetVerdicts(); len(verdicts) != 1 || verdicts[0].GetBlockId() != first.String() ||
		verdicts[0].GetVerdict() != lacev1.Verdict_VERDICT_REJECT ||
		!slices.Equal(response.GetPendingMembers(), []string{"member-3"}) {
		t.Errorf("ListVerdicts = %v, expected one rejection and member-3 pending", response)
	}

	var disclosure block.Disclosure
	f.check(jsonfile.Decode(proposal.GetDisclosure(), &disclosure))
	disclosure.Terms.Content = []byte("other terms")
	_, err := f.api.RecordVerdict(t.Context(), &lacev1.RecordVerdictRequest{
		Proposal: &lacev1.Proposal{
			Disclosure: testnetwork.Must(jsonfile.Encode(disclosure)),
		},
		Verdict: lacev1.Verdict_VERDICT_APPROVE,
	})
	f.expectCode("approving altered terms", err, connect.CodeInvalidArgument)
}
