package apiserver

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestWaitingReferenceDelaysNoOtherCallOfTheClient(t *testing.T) {
	const callCount = 300
	f := newFixture(t)
	f.sequencer.referencesHeld = make(chan struct{})
	api := testnetwork.Must(client.New(f.profile, client.Options{FailoverTimeout: time.Minute}))
	defer api.Close()
	references := []string{f.chains[1].Extend(1).LastID().String()}
	var waits [callCount]func(context.Context) (*lacev1.BatchAppendResponse, error)
	for i := range waits {
		records := []*lacev1.AppendRequest{{}, {}}[:1+i%7/6]
		if i%3 == 0 {
			records[0].References = references
		}
		waits[i] = api.StartBatchAppend(&lacev1.BatchAppendRequest{Records: records})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	ids := map[string]bool{}
	collectReceipts := func(hasReferences bool) {
		for i, wait := range waits {
			if (i%3 == 0) != hasReferences {
				continue
			}
			response, err := wait(ctx)
			f.check(err)
			for _, result := range response.GetResults() {
				ids[result.GetReceipt().GetId()] = true
			}
		}
	}
	collectReceipts(false)
	close(f.sequencer.referencesHeld)
	collectReceipts(true)
	if recordCount := callCount + callCount/7; len(ids) != recordCount {
		t.Errorf("%d records have %d distinct receipts", recordCount, len(ids))
	}
}

func TestStreamRefusesAnIndependentCountBeyondItsRecordsOrTheLimit(t *testing.T) {
	f := newFixture(t)
	for recordCount, independentCount := range map[int]uint32{1: 2, 100: lacev1.MaxIndependentRecords + 1} {
		request := &lacev1.StreamAppendRequest{IndependentCount: independentCount}
		for range recordCount {
			request.Records = append(request.Records, &lacev1.AppendRequest{})
		}
		stream := testnetwork.Must(f.api.StreamAppend(t.Context()))
		f.check(stream.Send(request))
		f.expectCode("StreamAppend", getError(stream.Receive()), connect.CodeInvalidArgument)
		f.check(stream.Close())
	}
}

// The fake sequencer's Status has sequence 0, like that of a stale node.
func TestEmptyBatchReturnsOnlyTheQuorumsHead(t *testing.T) {
	f := newFixture(t)
	f.sequencer.recordCount.Store(3)
	response, err := f.api.BatchAppend(t.Context(), &lacev1.BatchAppendRequest{})
	expected := block.ID{Creator: f.network.Members[0].ID, Sequence: 3}.String()
	if err != nil || response.GetHeadId() != expected {
		t.Errorf("BatchAppend = %v, %v, expected head_id %s", response, err, expected)
	}
	f.sequencer.readError = sequencer.ErrInvalid
	if response, err := f.api.BatchAppend(t.Context(), &lacev1.BatchAppendRequest{}); err == nil {
		t.Errorf("BatchAppend = %v after a failed read, expected an error", response)
	}
}
