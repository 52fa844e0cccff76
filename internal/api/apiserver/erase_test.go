package apiserver

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// EraseRecords leaves the records available.
func (s *fakeSequencer) EraseRecords(ids []block.ID, done func(int, error)) {
	s.erasureCount.Add(1)
	done(len(ids), nil)
}

func (s *fakeSequencer) PrepareErasure(_ []block.ID, done func(sequencer.PreparedErasure, error)) {
	done(s.preparedErasure, nil)
}

// exposeRecordsWithTerms exposes count own records, and serves them in pages of one. No read of content that
// isBlocked selects is answered.
func (f *fixture) exposeRecordsWithTerms(
	count int,
	isBlocked func(sequence uint64) bool,
) (records []sequencer.Content, request *lacev1.EraseRequest) {
	request = &lacev1.EraseRequest{}
	for range count {
		record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, []byte("terms"), nil))
		f.chains[0].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[0].ID)})
		id := f.chains[0].Head()
		f.expose(f.chains[0].Publish())
		records = append(records, sequencer.Content{
			ID: id, State: sequencer.ContentAvailable, Record: *record, TermsBytes: len(record.Terms.Content),
		})
		request.Ids = append(request.Ids, id.String())
	}
	f.sequencer.readSelected.Store(new(func(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error)) {
		if first := filter.FirstSequence; !filter.IncludesContent || !isBlocked(first) {
			done(sequencer.RecordPage{
				Records: records[first-1 : first], NextSequence: first + 1, HasMore: first < filter.LastSequence,
			}, nil)
		}
	}))
	return records, request
}

func (f *fixture) exposeApproval(approved *sequencer.Content) {
	tag := block.VerdictTag(approved.Record.Terms.Salt, approved.ID, f.network.Members[1].ID, block.VerdictApprove)
	f.chains[1].AppendHeader(block.Header{Tags: []block.Tag{tag}})
	f.expose(f.chains[1].Publish())
}

func TestCompletedCheckOfAnErasureKeepsNoProgress(t *testing.T) {
	f := newFixture(t)
	var isResumed atomic.Bool
	records, request := f.exposeRecordsWithTerms(
		2,
		func(sequence uint64) bool { return sequence == 2 && !isResumed.Load() },
	)
	if _, err := f.api.Erase(
		t.Context(),
		request,
	); err == nil ||
		!strings.Contains(err.Error(), lacev1.CheckContinuesHint) {
		t.Fatalf("the first attempt returns %v, expected a timeout with progress", err)
	}
	isResumed.Store(true)
	f.check(getError(f.api.Erase(t.Context(), request)))
	f.exposeApproval(&records[0])
	f.expectCode("a later request", getError(f.api.Erase(t.Context(), request)), connect.CodeFailedPrecondition)
}

func TestFullNodeErasesADisclosedRecordOnlyWithAbandon(t *testing.T) {
	f, space := newFixture(t), &diskspace.Budget{}
	f.server.backend.Space = space
	space.SetMeasurement(diskspace.Measurement{AvailableBytes: 1 << 20, ReserveBytes: 1 << 20, IsLow: true})
	records, request := f.exposeRecordsWithTerms(1, func(uint64) bool { return false })
	erase := func() error { return getError(f.api.Erase(t.Context(), request)) }
	f.sequencer.hasSiblingWithSpace.Store(true)
	f.expectCode("as current as another full node", erase(), connect.CodeUnavailable)
	f.replica.isStale.Store(true)
	f.expectCode("beside a sibling with space", erase(), connect.CodeUnavailable)
	f.sequencer.hasSiblingWithSpace.Store(false)
	f.expectCode("beside full siblings", erase(), connect.CodeUnavailable)
	request.Abandon = true
	f.check(erase())
	f.exposeApproval(&records[0])
	f.expectCode("with abandon and a known answer", erase(), connect.CodeFailedPrecondition)
	if count := f.sequencer.erasureCount.Load(); count != 1 {
		t.Errorf("%d erasures are submitted, expected 1", count)
	}
}

func TestAbandonErasesNoRecordThatTheCheckHasNotRead(t *testing.T) {
	f := newFixture(t)
	_, request := f.exposeRecordsWithTerms(1, func(uint64) bool { return true })
	request.Abandon = true
	f.expectCode("a blocked read", getError(f.api.Erase(t.Context(), request)), connect.CodeUnavailable)
	if count := f.sequencer.erasureCount.Load(); count != 0 {
		t.Errorf("%d erasures are submitted, expected 0", count)
	}
}

func TestPreparedErasureIsCheckedAfterAChangeOfLeader(t *testing.T) {
	f := newFixture(t)
	records, request := f.exposeRecordsWithTerms(1, func(uint64) bool { return false })
	f.sequencer.preparedErasure = func(done func(int, error)) { done(0, sequencer.ErrLeaderChanged) }
	f.check(getError(f.api.Erase(t.Context(), request)))
	f.exposeApproval(&records[0])
	f.expectCode("with an answer", getError(f.api.Erase(t.Context(), request)), connect.CodeFailedPrecondition)
	if count := f.sequencer.erasureCount.Load(); count != 1 {
		t.Errorf("EraseRecords was called %d times, expected once", count)
	}
}
