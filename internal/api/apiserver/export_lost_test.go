package apiserver

import (
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestIntervalShowsALostRecordAsLost(t *testing.T) {
	f := newFixture(t)
	request := f.exposeRecords(3, 10)
	f.sequencer.records[1] = sequencer.Content{ID: f.sequencer.records[1].ID, State: sequencer.ContentLost}
	for _, parts := range []*lacev1.Parts{nil, {Payload: true}} {
		request.Parts = parts
		file := testnetwork.Must(receiveExport(t.Context(), f.api, request))
		report := testnetwork.Must(testnetwork.Must(bundle.Parse(file)).Verify(f.network.Roster)).Interval
		if report.Counts[bundle.StatusLost] != 1 || report.Blocks[1].Status != bundle.StatusLost {
			t.Errorf("export with the parts {%v} has the counts %v, expected block 2 alone to be lost", parts, report.Counts)
		}
	}
}

func TestIntervalShowsAnErasureWithoutABlockAsUnproved(t *testing.T) {
	f := newFixture(t)
	request := f.exposeRecords(3, 10)
	f.sequencer.records[1].State = sequencer.ContentErased
	for _, parts := range []*lacev1.Parts{nil, {Metadata: true, Terms: true, Payload: true}} {
		request.Parts = parts
		file := testnetwork.Must(receiveExport(t.Context(), f.api, request))
		report := testnetwork.Must(testnetwork.Must(bundle.Parse(file)).Verify(f.network.Roster))
		if counts := report.Interval.Counts; counts["erased_unproved"] != 1 || report.Notes[0].Code != "erased_unproved" ||
			report.Interval.Blocks[1].Status != "erased_unproved" {
			t.Errorf("export with the parts {%v} has the counts %v and the notes %v", parts, counts, report.Notes)
		}
	}
}

func TestBarredMemberExportsAnUnpublishedErasureAsUnproved(t *testing.T) {
	f := newFixture(t)
	request := f.exposeRecords(3, 10)
	attestation := f.chains[0].Attest(1, 1)
	f.replica.proof.Store(&block.EquivocationProof{First: attestation, Second: attestation})
	// Block 3 stands for one of a stolen key, which lacks the erasure tag. Block 4 is never published.
	for _, erasureSequence := range []uint64{3, 4} {
		erased := &f.sequencer.records[1]
		erased.State, erased.ErasureSequence = sequencer.ContentErased, erasureSequence
		file, err := receiveExport(t.Context(), f.api, request)
		f.check(err)
		report, err := testnetwork.Must(bundle.Parse(file)).Verify(f.network.Roster)
		f.check(err)
		if status := report.Interval.Blocks[1].Status; status != bundle.StatusErasedUnproved {
			t.Errorf("with the erasure in block %d, the status is %s, expected erased_unproved", erasureSequence, status)
		}
	}
}
