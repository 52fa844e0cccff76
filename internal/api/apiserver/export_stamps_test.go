package apiserver

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const stampMinute block.Minute = 30_000_000

// exposeEarlier is expose for blocks whose stamps an export does not wait for.
func (f *fixture) exposeEarlier(signed *block.HashedRange) {
	f.check(testgraph.Store(f.store, [][]*block.HashedRange{{signed}}, time.Now().Add(-time.Hour)))
}

func (f *fixture) exportDated(id block.ID, notaries ...string) (file []byte, _ error) {
	request := &lacev1.ExportRequest{Proposal: &lacev1.Proposal{Id: id.String()}, Dated: true, Notaries: notaries}
	stream := testnetwork.Must(f.api.Export(f.Context(), request))
	defer stream.Close()
	for {
		response, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return file, nil
		} else if err != nil {
			return nil, err
		}
		file = append(file, response.GetChunk()...)
	}
}

// expectNotaries returns the size of the proof.
func (f *fixture) expectNotaries(id block.ID, selected []string, expected ...string) int {
	f.Helper()
	file, err := f.exportDated(id, selected...)
	f.check(err)
	report, err := testnetwork.Must(bundle.Parse(file)).Verify(f.network.Roster)
	f.check(err)
	var names []string
	for _, stamp := range report.Stamps {
		names = append(names, stamp.CreatorName)
	}
	if slices.Sort(names); !slices.Equal(names, expected) || len(report.Decision.Answers) > 0 {
		f.Errorf("block %d has the stamps of %v and %d answers, expected those of %v and none",
			id.Sequence, names, len(report.Decision.Answers), expected)
	}
	return len(file)
}

// appendPeakRange appends 80 ms of a member's peak, with a tag in each block.
func (f *fixture) appendPeakRange(member int) {
	tip := block.Pointer{ID: f.chains[4].Head()}
	for index := range 12 {
		header := block.Header{Commitment: block.Hash{1}, Tags: []block.Tag{{byte(index)}}}
		if index == 0 {
			header.Pointers = []block.Pointer{tip, tip}
		}
		f.chains[member].AppendHeader(header)
	}
	f.exposeEarlier(f.chains[member].Publish())
}

func TestDateProofAtThePeakOf300MembersIsSmall(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 300)
	var pointers []block.Pointer
	for _, chain := range f.chains[4 : 4+block.MaxPointers-1] {
		f.exposeEarlier(chain.Extend(1))
		pointers = append(pointers, block.Pointer{ID: chain.Head(), Kind: block.PointerReference})
	}
	// A notary's turns at one member are up to 2.4 s apart.
	for range 30 {
		f.appendPeakRange(0)
	}
	pointers = append(pointers, block.Pointer{ID: f.chains[0].Head(), Kind: block.PointerReference})
	for notary := 1; notary <= 3; notary++ {
		f.appendPeakRange(notary)
		f.chains[notary].AppendHeader(block.Header{Pointers: pointers, Tags: block.NewStampTags(stampMinute)})
		f.appendPeakRange(notary)
	}
	size := f.expectNotaries(f.chains[0].IDAt(2), nil, "member-1", "member-2", "member-3")
	if t.Logf("the proof has %d bytes", size); size > 100_000 {
		t.Error("expected at most 100,000")
	}
}

func TestDatedExportFindsOnlyStampsThatCount(t *testing.T) {
	t.Parallel()
	f, tags := startFixture(t, 6), block.NewStampTags(stampMinute)
	creator := f.chains[5]
	f.exposeEarlier(creator.Extend(3))
	target, fork := creator.IDAt(2), creator.Fork(1)
	f.exposeEarlier(fork.Extend(3))
	f.exposeReference(1, creator.IDAt(1), tags...)
	f.exposeReference(1, fork.Head(), tags...)
	f.exposeReference(1, target)
	_, err := f.exportDated(target)
	f.expectCode("no stamp", err, connect.CodeFailedPrecondition)

	f.exposeReference(2, target, tags...)
	f.exposeReference(3, creator.Head(), tags...)
	f.expectNotaries(target, nil, "member-2", "member-3")
	f.expectNotaries(target, []string{"member-3", "member-1", "Member-3"}, "member-3")
	f.expectNotaries(fork.IDAt(2), nil, "member-1")

	// A notary that starts later references only the head.
	for range 20 {
		f.exposeEarlier(creator.Extend(256))
	}
	f.exposeReference(4, creator.Head(), tags...)
	f.expectNotaries(target, nil, "member-2", "member-3")
	f.expectNotaries(target, []string{"member-2", "member-4"}, "member-2", "member-4")

	f.replica.proof.Store(&block.EquivocationProof{First: f.chains[2].Attest(1, 1)})
	f.expectNotaries(target, nil, "member-3")
	_, err = f.exportDated(target, "member-9")
	f.expectCode("unknown notary", err, connect.CodeInvalidArgument)
}

func TestRepeatedReferencesHideNoStamp(t *testing.T) {
	f := newFixture(t)
	f.exposeEarlier(f.chains[3].Extend(1))
	target := f.chains[3].Head()
	for range 20 {
		for range 256 {
			f.chains[1].AppendHeader(block.Header{Pointers: []block.Pointer{{ID: target, Kind: block.PointerReference}}})
		}
		f.expose(f.chains[1].Publish())
	}
	f.exposeReference(2, target, block.NewStampTags(stampMinute)...)
	f.expectNotaries(target, nil, "member-2")
}
