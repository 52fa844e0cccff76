package apiserver

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// defaultReceiveBytes is the largest message that gRPC clients accept by default.
const defaultReceiveBytes = 4 << 20

func TestPagesOfTheLargestBlocksFitADefaultClient(t *testing.T) {
	const rangeCount, rangeBlocks = 150, 8
	f := newSerialFixture(t)
	var header block.Header
	for range block.MaxPointers {
		f.expose(f.chains[2].Extend(1))
		header.Pointers = append(header.Pointers, block.Pointer{ID: f.chains[2].Head(), Kind: block.PointerReference})
	}
	for range rangeCount {
		for range rangeBlocks {
			f.chains[1].AppendHeader(header)
		}
		f.expose(f.chains[1].Publish())
	}
	const expectedCount = block.MaxPointers + rangeCount*rangeBlocks
	checkPage := func(page blockPage) int {
		var text bytes.Buffer
		f.check(newJSONCodec().MarshalWrite(t.Context(), &text, page))
		if size := proto.Size(page); size > admission.MaxPageBytes || text.Len() > defaultReceiveBytes {
			t.Fatalf("page has %d bytes, and %d as JSON", size, text.Len())
		}
		return len(page.GetBlocks())
	}
	for _, includesAttestations := range []bool{false, true} {
		listedCount := 0
		request := &lacev1.ListBlocksRequest{Limit: lacev1.MaxPageSize, IncludeAttestations: includesAttestations}
		for hasMore := true; hasMore; {
			page := testnetwork.Must(f.api.ListBlocks(t.Context(), request))
			listedCount += checkPage(page)
			request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
		}
		if listedCount != expectedCount {
			t.Errorf("list returned %d blocks, expected %d", listedCount, expectedCount)
		}
		watch := testnetwork.Must(
			f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{IncludeAttestations: includesAttestations}))
		for watchedCount := 0; watchedCount < expectedCount; {
			watchedCount += checkPage(testnetwork.Must(watch.Receive()))
		}
		f.check(watch.Close())
	}
}

// Each watch has a backlog and is blocked in a write, as a slow one is most of the time.
func TestSlowWatchesAreNotEndedForOtherCalls(t *testing.T) {
	const watchCount, blockCount = 60, 16 * 256
	f := newSerialFixture(t)
	useBudget(&f.server.admission.Responses, 4<<20, time.Nanosecond, 0)
	for range blockCount / 256 {
		f.expose(f.chains[1].Extend(256))
	}
	for range watchCount {
		request := bytes.NewReader(newEnvelope(&lacev1.WatchBlocksRequest{}))
		f.startStalledStream(lacev1.LaceServiceWatchBlocksProcedure, request, 1)
	}
	watch := testnetwork.Must(f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{}))
	defer watch.Close()
	for receivedCount := 0; receivedCount < blockCount; {
		receivedCount += len(testnetwork.Must(watch.Receive()).GetBlocks())
	}
	_, err := f.api.GetContent(t.Context(), &lacev1.GetContentRequest{Id: f.chains[0].Extend(1).LastID().String()})
	f.check(err)
	if usage := f.server.admission.GetUsage(); usage.CallCount < watchCount+1 {
		t.Errorf("%d calls remain, expected all %d watches", usage.CallCount, watchCount+1)
	}
}

func TestAppendSucceedsBesideAllWaits(t *testing.T) {
	f := newSerialFixture(t)
	request := &lacev1.GetBlockRequest{Id: "member-1:1", Wait: durationpb.New(lacev1.MaxWait)}
	encoding := testnetwork.Must(proto.Marshal(request))
	for range admission.MaxWaits {
		go f.post(lacev1.LaceServiceGetBlockProcedure, http.Header{"Content-Type": {"application/proto"}}, encoding)
	}
	f.waitUntil("all calls wait", func() bool { return f.server.admission.GetUsage().WaitCount == admission.MaxWaits })
	_, err := f.api.Append(t.Context(), &lacev1.AppendRequest{})
	f.check(err)
	_, err = f.api.GetStatus(t.Context(), &lacev1.GetStatusRequest{})
	f.check(err)
}

// post serves one call without a connection.
func (f *fixture) post(procedure string, header http.Header, body []byte) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, procedure, bytes.NewReader(body))
	request.ProtoMajor, request.Header = 2, header
	header.Set("Authorization", "Bearer "+f.profile.Token)
	recorder := httptest.NewRecorder()
	f.server.ServeHTTP(recorder, request)
	return recorder
}

func TestGRPCClientAppendsOnlyWhatItCanDisclose(t *testing.T) {
	f := newSerialFixture(t)
	metadata := block.Metadata{Kind: strings.Repeat("k", block.MaxKindBytes)}
	terms, payload := make([]byte, 1), make([]byte, lacev1.MaxGRPCContentBytes-1)
	record := testnetwork.Must(block.NewRecord(rand.Reader, metadata, terms, payload))
	disclosure := record.Disclose(
		block.ID{Sequence: block.MaxSequence},
		block.PartMetadata,
		block.PartTerms,
		block.PartPayload,
	)
	response := &lacev1.DiscloseResponse{Disclosure: testnetwork.Must(jsonfile.Encode(disclosure))}
	if size := proto.Size(response); size > defaultReceiveBytes {
		t.Errorf("the disclosure of the largest record has %d bytes", size)
	}
	for _, scenario := range []struct {
		size                        int
		headerValue, expectedStatus string
	}{
		{lacev1.MaxGRPCContentBytes, "", "0"},
		{lacev1.MaxGRPCContentBytes + 1, "", "8"},
		{lacev1.MaxPayloadBytes, "true", "0"},
	} {
		header := http.Header{"Content-Type": {"application/grpc"}}
		header.Set(lacev1.LargeRecordsHeader, scenario.headerValue)
		body := newEnvelope(&lacev1.AppendRequest{Payload: make([]byte, scenario.size)})
		result := f.post(lacev1.LaceServiceAppendProcedure, header, body).Result()
		f.check(result.Body.Close())
		status := result.Header.Get("Grpc-Status") + result.Trailer.Get("Grpc-Status")
		if status != scenario.expectedStatus {
			t.Errorf("%+v: status is %q", scenario, status)
		}
	}
}

func TestFrontierOfManyForksFitsADefaultClient(t *testing.T) {
	heads := block.Frontier{{Creator: block.MemberID{1}, Sequence: 1}}
	for index := range uint64(maxFrontierHeads - 1) {
		heads = append(heads, block.ID{Creator: block.MemberID{2}, Sequence: block.MaxSequence - index})
	}
	kept, isTruncated := limitHeads(heads)
	if size := proto.Size(&lacev1.GetFrontierResponse{Heads: formatAll(kept)}); isTruncated || size > defaultReceiveBytes {
		t.Errorf("the largest frontier has %d bytes, and truncated is %t", size, isTruncated)
	}
	kept, isTruncated = limitHeads(append(heads, block.ID{Creator: block.MemberID{2}, Sequence: 1}))
	if !isTruncated || !slices.Equal(kept, heads[:2]) {
		t.Errorf("%d heads are kept, and truncated is %t; expected the highest of two creators", len(kept), isTruncated)
	}
}
