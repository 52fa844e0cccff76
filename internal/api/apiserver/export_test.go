package apiserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const fakePageRecords = 4

func (s *fakeSequencer) ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error)) {
	if proposals := s.proposals.Load(); proposals != nil {
		done(selectRecords(*proposals, filter), nil)
		return
	}
	if read := s.readSelected.Load(); read != nil && len(filter.Sequences) > 0 {
		(*read)(filter, done)
		return
	}
	// The chain keeps no decision, so their lookups and their tracker see an empty one.
	// The tracker runs while a test appends to records, so its filters must match before the last comparison.
	if filter.IdempotencyKey != "" || filter.Limit == decisions.MaxReadRecords ||
		filter.FirstSequence == block.MaxSequence || filter.FirstSequence > uint64(len(s.records)) {
		if run := s.beforeDecisionRead.Load(); run != nil {
			(*run)()
		}
		done(sequencer.RecordPage{}, nil)
		return
	}
	if s.onList != nil {
		s.onList(filter)
	}
	if s.listError != nil && filter.FirstSequence > 1 {
		done(sequencer.RecordPage{}, s.listError)
		return
	}
	last := min(filter.FirstSequence+fakePageRecords-1, filter.LastSequence)
	done(
		sequencer.RecordPage{
			Records:      s.records[filter.FirstSequence-1 : last],
			NextSequence: last + 1,
			HasMore:      last < filter.LastSequence,
			LastSequence: filter.LastSequence,
		},
		nil,
	)
}

// exposeRecords exposes count own records, each in its own range, and returns the request that discloses them.
func (f *fixture) exposeRecords(count, payloadBytes int) *lacev1.ExportRequest {
	for range count {
		record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, nil, make([]byte, payloadBytes)))
		header := f.chains[0].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[0].ID)})
		f.expose(f.chains[0].Publish())
		f.sequencer.records = append(f.sequencer.records, sequencer.Content{
			ID: header.ID(), State: sequencer.ContentAvailable, Record: *record, Digests: record.Disclose(header.ID()).Digests,
		})
	}
	return &lacev1.ExportRequest{FirstSequence: 1, LastSequence: uint64(count), Parts: &lacev1.Parts{Payload: true}}
}

func (f *fixture) eraseRecord(sequence uint64) {
	erased := &f.sequencer.records[sequence-1]
	f.chains[0].AppendHeader(
		block.Header{Empty: true, Tags: []block.Tag{block.ErasureTag(erased.Record.Metadata.Salt, sequence)}},
	)
	f.expose(f.chains[0].Publish())
	erased.State, erased.ErasureSequence = sequencer.ContentErased, f.chains[0].Head().Sequence
}

func receiveExport(
	ctx context.Context,
	api lacev1.LaceServiceClient,
	request *lacev1.ExportRequest,
) (file []byte, err error) {
	stream, err := api.Export(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for {
		response, err := stream.Receive()
		switch size := len(response.GetChunk()); {
		case errors.Is(err, io.EOF):
			return file, nil
		case err != nil:
			return nil, err
		case size > 64<<10:
			return nil, fmt.Errorf("chunk has %d bytes, expected at most 64 KiB", size)
		}
		file = append(file, response.GetChunk()...)
	}
}

func (f *fixture) verifyExport(request *lacev1.ExportRequest) (*bundle.Report, error) {
	file, err := receiveExport(f.Context(), f.api, request)
	if err != nil {
		return nil, err
	}
	return testnetwork.Must(bundle.Parse(file)).Verify(f.network.Roster)
}

// Neither export gets a page until the other asks for one, and any reservation counts as stalled.
func TestSlowExportsRunSideBySide(t *testing.T) {
	f := newSerialFixture(t)
	useBudget(&f.server.admission.Responses, 4<<20, time.Hour, 0)
	request := f.exposeRecords(10*fakePageRecords, 100<<10)
	rendezvous := make(chan struct{})
	f.sequencer.onList = func(sequencer.RecordFilter) {
		select {
		case rendezvous <- struct{}{}:
		case <-rendezvous:
		case <-time.After(time.Minute):
			t.Error("only one export is reading records")
		}
	}
	var exports sync.WaitGroup
	for range 2 {
		exports.Go(func() {
			report, err := f.verifyExport(request)
			if err != nil || report.Interval.Counts[bundle.StatusDisclosed] != 10*fakePageRecords {
				t.Errorf("export failed or lacks disclosures: %v", err)
			}
		})
	}
	exports.Wait()
}

func TestStalledExportHoldsOnePageAndHasLoggedIt(t *testing.T) {
	f := newSerialFixture(t)
	useBudget(&f.server.admission.Responses, 1<<20, time.Hour, time.Millisecond)
	request := f.exposeRecords(10*fakePageRecords, 150<<10)
	var pageCount atomic.Int64
	f.sequencer.onList = func(sequencer.RecordFilter) { pageCount.Add(1) }
	f.startStalledStream(lacev1.LaceServiceExportProcedure, bytes.NewReader(newEnvelope(request)), 0)
	entries := testnetwork.Must(f.server.backend.accessLog.Read(accesslog.Query{Limit: 100, MaxBytes: 1 << 20})).Entries
	if pageCount.Load() != 1 || len(entries) != 1 || len(entries[0].IDs) != fakePageRecords {
		t.Errorf("export read %d pages and logged %v, expected one page and its IDs", pageCount.Load(), entries)
	}
	_, err := f.verifyExport(request) // needs the stalled export's reservation
	f.check(err)
	loggedCount := 0
	logPage := testnetwork.Must(f.server.backend.accessLog.Read(accesslog.Query{Limit: 100, MaxBytes: 1 << 20}))
	for _, entry := range logPage.Entries[1:] {
		loggedCount += len(entry.IDs)
	}
	if loggedCount != 10*fakePageRecords {
		t.Errorf("access log names %d records, expected %d", loggedCount, 10*fakePageRecords)
	}
}

func TestDecisionExportDoesNotWaitBehindACallThatNeedsItsMemory(t *testing.T) {
	const largeBytes = 5 << 20
	f := newSerialFixture(t)
	useBudget(&f.server.admission.Responses, largeBytes, time.Hour, time.Hour)
	responses := f.server.admission.Responses
	f.exposeRecords(1, 4<<20)
	record := f.sequencer.records[0]
	disclosure := testnetwork.Must(jsonfile.Encode(record.Record.Disclose(record.ID, block.PartPayload)))
	var waiters sync.WaitGroup
	f.sequencer.afterRead = func() {
		waiters.Go(func() { f.holdResponseMemory(largeBytes, func() {}) })
		for !responses.HasWaitingCalls() {
			time.Sleep(time.Millisecond)
		}
	}
	for _, request := range []*lacev1.ExportRequest{
		{Proposal: &lacev1.Proposal{Id: record.ID.String()}},
		{Proposal: &lacev1.Proposal{Id: record.ID.String()}, Parts: &lacev1.Parts{Payload: true}},
		{Proposal: &lacev1.Proposal{Disclosure: disclosure}},
	} {
		if _, err := receiveExport(t.Context(), f.api, request); err != nil {
			t.Errorf(
				"with parts %v and a disclosure of %d bytes: %v",
				request.GetParts(),
				len(request.GetProposal().GetDisclosure()),
				err,
			)
		}
		waiters.Wait()
	}
}

// A client takes io.EOF for the end of a complete stream.
// runInSlot serves a call that only calls run in a slot of source.
func (f *fixture) runInSlot(source admission.Source, run func()) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_ = admission.GetCall(request.Context()).RunInSlot(request.Context(), source, func() error {
			run()
			return nil
		})
	})
	request := httptest.NewRequest(http.MethodPost, lacev1.LaceServiceExportProcedure, nil)
	f.server.admission.Serve(httptest.NewRecorder(), request, admission.ReadStream, handler)
}

// holdSlots keeps slotCount slots of source until the test ends.
func (f *fixture) holdSlots(source admission.Source, slotCount int) {
	var holders, started sync.WaitGroup
	f.Cleanup(holders.Wait)
	started.Add(slotCount)
	for range slotCount {
		holders.Go(func() {
			f.runInSlot(source, func() {
				started.Done()
				<-f.Context().Done()
			})
		})
	}
	started.Wait()
}

func (f *fixture) expectLookupOfTermsToComplete() {
	f.Helper()
	proposal := &lacev1.Proposal{Id: f.chains[1].Extend(1).LastID().String()}
	_, err := f.api.GetDecision(f.Context(), &lacev1.GetDecisionRequest{Proposal: proposal})
	if err == nil || !strings.Contains(err.Error(), "does not keep the terms") {
		f.Errorf("error is %v, expected the result of the lookup", err)
	}
}

func TestExportsThatWaitForMemoryDoNotDelayALookupOfTerms(t *testing.T) {
	f := newFixture(t)
	f.holdSlots(admission.RecordBatch, 4) // as exports do while they wait for their pages' memory
	f.expectLookupOfTermsToComplete()
}

func TestLookupOfTermsWaitsForTheDecisionStatesWithoutASlot(t *testing.T) {
	f := newFixture(t)
	f.holdSlots(admission.Record, 31)
	// The states advance only while the last slot is free for a read of content.
	f.sequencer.beforeDecisionRead.Store(new(func() { f.runInSlot(admission.Record, func() {}) }))
	f.expectLookupOfTermsToComplete()
}

func TestExportThatFailsWithEOFEndsWithAnError(t *testing.T) {
	f := newFixture(t)
	f.sequencer.listError = fmt.Errorf("read entry: %w", io.EOF)
	if file, err := receiveExport(t.Context(), f.api, f.exposeRecords(2*fakePageRecords, 100<<10)); err == nil {
		t.Errorf("export ended without an error after %d bytes", len(file))
	}
}

func TestIntervalProvesErasuresOnEveryPage(t *testing.T) {
	f := newFixture(t)
	request := f.exposeRecords(5*fakePageRecords, 10)
	for _, sequence := range []uint64{19, 2, 11} {
		f.eraseRecord(sequence)
	}
	for _, request.Parts = range []*lacev1.Parts{nil, {Metadata: true}, {Payload: true}} {
		report, err := f.verifyExport(request)
		f.check(err)
		if report.Interval.Counts[bundle.StatusErased] != 3 {
			t.Errorf("with parts %v the counts are %v, expected 3 erased records", request.GetParts(), report.Interval.Counts)
		}
	}
}

func TestRecordErasedAfterItsDisclosureIsNotAlsoShownAsErased(t *testing.T) {
	f := newFixture(t)
	request := f.exposeRecords(3, 10)
	f.eraseRecord(1)
	f.eraseRecord(3)
	f.sequencer.onList = func(filter sequencer.RecordFilter) {
		if !filter.IncludesContent { // the second pass
			f.eraseRecord(2)
		}
	}
	report, err := f.verifyExport(request)
	f.check(err)
	if report.Interval.Counts[bundle.StatusErased] != 2 || report.Interval.Counts[bundle.StatusDisclosed] != 1 {
		t.Errorf("the counts are %v, expected 2 erased records and 1 disclosed", report.Interval.Counts)
	}
}

func TestBadExportsGetClearErrors(t *testing.T) {
	f := newFixture(t)
	for _, c := range []struct {
		request *lacev1.ExportRequest
		code    connect.Code
		message string
	}{
		{
			&lacev1.ExportRequest{FirstSequence: 1, LastSequence: math.MaxUint64}, connect.CodeResourceExhausted,
			"limit of 100000",
		},
		{&lacev1.ExportRequest{Offender: "member-1"}, connect.CodeNotFound, "no proof"},
		{&lacev1.ExportRequest{Offender: "member-1", LastSequence: 1}, connect.CodeInvalidArgument, "exactly one"},
	} {
		if _, err := f.verifyExport(c.request); connect.CodeOf(err) != c.code || !strings.Contains(err.Error(), c.message) {
			t.Errorf("%v: error is %v, expected %v and %q", c.request, err, c.code, c.message)
		}
	}
	_, err := (&chunkWriter{byteCount: lacev1.MaxBundleBytes}).Write([]byte{0})
	f.expectCode("bundle beyond the limit", err, connect.CodeResourceExhausted)
}
