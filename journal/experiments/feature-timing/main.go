//go:build ignore

// Feature-timing measures a running devnet of at least three organizations.
//
//	-mode features    median time of each call, per protocol, at a usual size and at ten times that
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
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/testnetwork"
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
	transport := &http.Transport{TLSClientConfig: must(profile.LoadTLSConfig()), ForceAttemptHTTP2: usesHTTP2, MaxConnsPerHost: 1}
	httpClient := &http.Client{Transport: authorizer{transport, must(profile.LoadToken())}}
	return lacev1.NewLaceServiceClient(connect.NewClient(connecthttp.NewTransport(httpClient, profile.Endpoints[0], option, connecthttp.WithReadMaxBytes(lacev1.MaxResponseBytes))))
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

func countExportBytes(ctx context.Context, s lacev1.LaceServiceClient, request *lacev1.ExportRequest) (count int, err error) {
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

type call func(lacev1.LaceServiceClient)

func timeFeatures(profile client.Profile, clients []*client.Client) {
	own, other := clients[0], clients[1]
	services := []lacev1.LaceServiceClient{dial(profile, false, connecthttp.WithProtoJSON()), dial(profile, true, connecthttp.WithGRPC()), own}
	propose := func(c *client.Client, size int) *lacev1.Proposal {
		proposal := must(c.Propose(ctx, &lacev1.AppendRequest{Terms: newPayload(size)}))
		waitForBlock(own, proposal.GetId())
		return proposal
	}
	const repeatCount = 5
	for _, feature := range []struct {
		name    string
		prepare func(scale int) call // untimed; runs before every call
	}{
		{"GetBlock", func(int) call {
			request := &lacev1.GetBlockRequest{Id: appendRecords(own, 1, 1)[0], IncludeAttestation: true}
			return func(s lacev1.LaceServiceClient) { must(s.GetBlock(ctx, request)) }
		}},
		{"GetContent 64 KiB", func(scale int) call {
			request := &lacev1.GetContentRequest{Id: appendRecords(own, 1, scale*64<<10)[0]}
			return func(s lacev1.LaceServiceClient) { must(s.GetContent(ctx, request)) }
		}},
		{"Erase 400 IDs", func(scale int) call {
			request := &lacev1.EraseRequest{Ids: appendRecords(own, scale*400, 1024)}
			return func(s lacev1.LaceServiceClient) { must(s.Erase(ctx, request)) }
		}},
		{"ListBlocks 1,000", func(scale int) call {
			return func(s lacev1.LaceServiceClient) {
				if count := len(must(s.ListBlocks(ctx, &lacev1.ListBlocksRequest{Limit: uint32(scale * 1000)})).GetBlocks()); count != scale*1000 {
					panic("ListBlocks returned " + strconv.Itoa(count) + " blocks")
				}
			}
		}},
		{"Export 1,000", func(scale int) call {
			request := &lacev1.ExportRequest{FirstSequence: 1, LastSequence: uint64(scale * 1000)}
			return func(s lacev1.LaceServiceClient) { must(countExportBytes(ctx, s, request)) }
		}},
		{"Disclose 16 KiB", func(scale int) call {
			request := &lacev1.DiscloseRequest{Id: propose(own, scale*16<<10).GetId(), Parts: &lacev1.Parts{Metadata: true, Terms: true}}
			return func(s lacev1.LaceServiceClient) { must(s.Disclose(ctx, request)) }
		}},
		{"CheckDisclosure 16 KiB", func(scale int) call {
			request := &lacev1.CheckDisclosureRequest{Disclosure: propose(other, scale*16<<10).GetDisclosure()}
			return func(s lacev1.LaceServiceClient) { must(s.CheckDisclosure(ctx, request)) }
		}},
		{"RecordVerdict 16 KiB", func(scale int) call {
			request := &lacev1.RecordVerdictRequest{Proposal: propose(other, scale*16<<10), Verdict: lacev1.Verdict_VERDICT_APPROVE}
			return func(s lacev1.LaceServiceClient) { must(s.RecordVerdict(ctx, request)) }
		}},
		{"ListVerdicts 16 KiB", func(scale int) call {
			request := &lacev1.ListVerdictsRequest{Proposal: propose(other, scale*16<<10)}
			waitForBlock(own, must(own.Approve(ctx, request.GetProposal().GetDisclosure(), nil)).GetId())
			return func(s lacev1.LaceServiceClient) { must(s.ListVerdicts(ctx, request)) }
		}},
		{"GetWitnesses", func(int) call {
			request := &lacev1.GetWitnessesRequest{Id: appendRecords(own, 1, 1)[0]}
			return func(s lacev1.LaceServiceClient) { must(s.GetWitnesses(ctx, request)) }
		}},
		{"GetFrontier", func(int) call {
			return func(s lacev1.LaceServiceClient) { must(s.GetFrontier(ctx, &lacev1.GetFrontierRequest{})) }
		}},
		{"GetStatus", func(int) call {
			return func(s lacev1.LaceServiceClient) { must(s.GetStatus(ctx, &lacev1.GetStatusRequest{})) }
		}},
	} {
		fmt.Print(feature.name)
		for _, scale := range []int{1, 10} {
			fmt.Print(" |")
			for _, service := range services {
				var times []time.Duration
				for range repeatCount {
					timed := feature.prepare(scale)
					start := time.Now()
					timed(service)
					times = append(times, time.Since(start))
				}
				slices.Sort(times)
				fmt.Printf(" %.1f", times[repeatCount/2].Seconds()*1000)
			}
		}
		fmt.Println()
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
	fmt.Println("visibility: count", len(times), "p50", times[len(times)/2], "p99", times[len(times)*99/100], "max", times[len(times)-1])
}
