package apiserver

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestListOfAPeriodNeverOmitsAnUnpublishedRecord(t *testing.T) {
	f := newFixture(t)
	f.exposeRecords(1, 1)
	header := f.chains[0].AppendHeader(block.Header{})
	f.sequencer.records = append(
		f.sequencer.records,
		sequencer.Content{ID: header.ID(), State: sequencer.ContentAvailable},
	)
	var listCount atomic.Int64
	f.sequencer.onList = func(sequencer.RecordFilter) { listCount.Add(1) }
	request := &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{RecordedBefore: timestamppb.Now(), LastSequence: 2}}
	_, err := f.api.ListBlocks(t.Context(), request)
	f.expectCode("a list before the publication", err, connect.CodeUnavailable)

	var caller sync.WaitGroup
	defer caller.Wait()
	caller.Go(func() {
		if response, err := f.api.ListBlocks(t.Context(), request); len(response.GetBlocks()) != 2 {
			t.Errorf("a list during the publication has %d blocks (%v), expected 2", len(response.GetBlocks()), err)
		}
	})
	f.waitUntil("the second list", func() bool { return listCount.Load() >= 2 })
	f.expose(f.chains[0].Publish())
}

func TestListOfAPeriodFailsIfABarredMemberCannotPublishItsRecord(t *testing.T) {
	f := newFixture(t)
	f.exposeRecords(1, 1)
	header := f.chains[0].AppendHeader(block.Header{})
	f.sequencer.records = append(
		f.sequencer.records,
		sequencer.Content{ID: header.ID(), State: sequencer.ContentAvailable},
	)
	attestation := f.chains[0].Attest(1, 1)
	f.replica.proof.Store(&block.EquivocationProof{First: attestation, Second: attestation})

	filter := &lacev1.Filter{RecordedBefore: timestamppb.Now(), LastSequence: 2}
	_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Filter: filter})
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), header.ID().String()) {
		t.Errorf("error is %v, expected failed_precondition with the unpublished block", err)
	}
	filter.LastSequence = 1
	if response, err := f.api.ListBlocks(
		t.Context(),
		&lacev1.ListBlocksRequest{Filter: filter},
	); len(
		response.GetBlocks(),
	) != 1 {
		t.Errorf("the list up to the last published block has %d blocks (%v), expected 1", len(response.GetBlocks()), err)
	}
}
