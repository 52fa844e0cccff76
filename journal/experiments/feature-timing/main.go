//go:build ignore

// Feature-timing measures a running devnet of at least three organizations.
//
//	-mode features    median time of each call over JSON, gRPC, the Go client and the CLI, at two sizes
//	-mode visibility  time from an append at organization 1 until all nodes expose it
//	-mode overload    outcomes of more concurrent calls than organization 0 can take
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var (
	mode     = flag.String("mode", "features", "features, visibility or overload")
	duration = flag.Duration("duration", 10*time.Second, "length of the modes visibility and overload")
	ctx      = context.Background()
	wait     = durationpb.New(30 * time.Second)
)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

func main() {
	flag.Parse()
	var profiles []client.Profile
	var clients []*client.Client
	for _, path := range flag.Args() {
		profiles = append(profiles, must(client.LoadProfile(filepath.Clean(path))))
		clients = append(clients, must(client.Open(path)))
	}
	switch *mode {
	case "features":
		timeFeatures(profiles[0], clients)
	case "visibility":
		timeVisibility(clients)
	case "overload":
		overload(profiles[0], clients[0])
	}
}

type authorizer struct {
	http.RoundTripper
	token string
}

func (a authorizer) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+a.token)
	return a.RoundTripper.RoundTrip(request)
}

func dial(profile client.Profile, usesHTTP2 bool, option connecthttp.Option) lacev1.LaceServiceClient {
	transport := &http.Transport{
		TLSClientConfig:   must(profile.LoadTLSConfig()),
		ForceAttemptHTTP2: usesHTTP2,
		MaxConnsPerHost:   1,
	}
	httpClient := &http.Client{Transport: authorizer{transport, must(profile.LoadToken())}}
	return lacev1.NewLaceServiceClient(
		connect.NewClient(
			connecthttp.NewTransport(
				httpClient,
				profile.Endpoints[0],
				option,
				connecthttp.WithReadMaxBytes(lacev1.MaxResponseBytes),
			),
		),
	)
}

func newPayload(size int) []byte {
	payload := make([]byte, size)
	rand.Read(payload)
	return payload
}

func newBatch(count, size int) *lacev1.BatchAppendRequest {
	request := &lacev1.BatchAppendRequest{}
	for range count {
		request.Records = append(request.Records, &lacev1.AppendRequest{Payload: newPayload(size)})
	}
	return request
}

// appendRecords returns the IDs of count new records, once every node exposes them.
func appendRecords(c *client.Client, count, size int) (ids []string) {
	for _, result := range must(c.BatchAppend(ctx, newBatch(count, size))).GetResults() {
		ids = append(ids, result.GetReceipt().GetId())
	}
	waitForBlock(c, ids[count-1])
	return ids
}

func waitForBlock(c *client.Client, id string) {
	for index := range c.NodeCount() {
		must(c.Node(index).GetBlock(ctx, &lacev1.GetBlockRequest{Id: id, Wait: wait}))
	}
}

func countExportBytes(
	ctx context.Context,
	s lacev1.LaceServiceClient,
	request *lacev1.ExportRequest,
) (count int, err error) {
	stream, err := s.Export(ctx, request)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	for {
		response, err := stream.Receive()
		if err == io.EOF {
			return count, nil
		} else if err != nil {
			return count, err
		}
		count += len(response.GetChunk())
	}
}

func timeVisibility(clients []*client.Client) {
	var mutex sync.Mutex
	var times []time.Duration
	var appends sync.WaitGroup
	for end := time.Now().Add(*duration); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		appends.Go(func() {
			start := time.Now()
			id := must(clients[1].Append(ctx, &lacev1.AppendRequest{Payload: newPayload(1024)})).GetId()
			for _, c := range clients {
				waitForBlock(c, id)
			}
			mutex.Lock()
			defer mutex.Unlock()
			times = append(times, time.Since(start).Round(time.Millisecond))
		})
	}
	appends.Wait()
	slices.Sort(times)
	fmt.Println(
		"visibility: count",
		len(times),
		"p50",
		times[len(times)/2],
		"p99",
		times[len(times)*99/100],
		"max",
		times[len(times)-1],
	)
}
