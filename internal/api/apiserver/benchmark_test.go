package apiserver

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// The clients of these benchmarks decode nothing, so that the server has most of the process's CPU time.

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (f *fixture) openCall(procedure, contentType string, body io.Reader) io.ReadCloser {
	request := testnetwork.Must(http.NewRequestWithContext(f.Context(), http.MethodPost, f.listener.URL+procedure, body))
	request.Header = http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + f.profile.Token}}
	response, err := f.listener.Client().Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		f.Fatal(response, err)
	}
	return response.Body
}

func (f *fixture) discardMessage(stream io.Reader) {
	var prefix [5]byte
	testnetwork.Must(io.ReadFull(stream, prefix[:]))
	testnetwork.Must(io.CopyN(io.Discard, stream, int64(binary.BigEndian.Uint32(prefix[1:]))))
}

// BenchmarkWatch stores what a network of 300 members creates in 20 ms at 45,000 blocks per second, and
// measures the CPU time until a watch has sent it.
func BenchmarkWatch(b *testing.B) {
	const memberCount, rangeCount, rangeBlocks, watchCount = 300, 60, 15, 8
	f := startFixture(b, memberCount)
	var watches []io.Reader
	for range watchCount {
		request := bytes.NewReader(newEnvelope(&lacev1.WatchBlocksRequest{}))
		stream := f.openCall(lacev1.LaceServiceWatchBlocksProcedure, "application/connect+proto", request)
		defer stream.Close()
		f.discardMessage(stream)
		watches = append(watches, stream)
	}
	groups := make([][]*block.HashedRange, b.N)
	for index := range b.N * rangeCount {
		var pointers []block.ID
		if index > 0 {
			pointers = append(pointers, f.chains[(index-1)%memberCount].Head())
		}
		signed := f.chains[index%memberCount].Extend(rangeBlocks, pointers...)
		groups[index/rangeCount] = append(groups[index/rangeCount], signed)
	}
	b.ResetTimer()
	start := getCPUTime()
	for _, group := range groups {
		f.check(testgraph.Store(f.store, [][]*block.HashedRange{group}, time.Now()))
		for _, stream := range watches {
			f.discardMessage(stream)
		}
	}
	b.ReportMetric(float64(getCPUTime()-start)/float64(b.N*rangeCount*rangeBlocks*watchCount), "CPU-ns/block")
}

func BenchmarkAppend(b *testing.B) {
	record := &lacev1.AppendRequest{Kind: "note", IdempotencyKey: "0123456789abcdef", Payload: make([]byte, 600)}
	measure := func(b *testing.B, call func()) {
		b.ReportAllocs()
		start := getCPUTime()
		for b.Loop() {
			call()
		}
		b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "CPU-ns/op")
	}
	b.Run("unary", func(b *testing.B) {
		f, body := startFixture(b, 1), testnetwork.Must(proto.Marshal(record))
		measure(b, func() {
			response := f.openCall(lacev1.LaceServiceAppendProcedure, "application/proto", bytes.NewReader(body))
			testnetwork.Must(io.Copy(io.Discard, response))
			f.check(response.Close())
		})
	})
	b.Run("stream", func(b *testing.B) {
		f, message := startFixture(b, 1), newEnvelope(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{record}})
		source, requests := io.Pipe()
		body := io.MultiReader(bytes.NewReader(message), source)
		stream := f.openCall(lacev1.LaceServiceStreamAppendProcedure, "application/connect+proto", body)
		defer stream.Close()
		defer requests.Close()
		f.discardMessage(stream)
		measure(b, func() {
			testnetwork.Must(requests.Write(message))
			f.discardMessage(stream)
		})
	})
}
