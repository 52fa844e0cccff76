//go:build ignore

package main

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

var (
	loads = flag.String(
		"loads",
		"batches",
		"the mode overload's concurrent loads: batches, streams, watches, lists, contents, waits, exports",
	)
	connectionCount = flag.Int("connections", 512, "connections per load, all to node 0")
	callerCount     = flag.Int("callers", 1, "concurrent callers per connection")
	batchRecords    = flag.Int("batch-records", 1000, "records of 1 KiB per batch of the loads batches and streams")
	usesJSON        = flag.Bool("json", false, "overload with JSON instead of gRPC")
)

type outcomes struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (o *outcomes) record(load string, err error) {
	outcome := "succeeded"
	if err != nil {
		outcome = fmt.Sprintf("%.110s", strings.Split(err.Error(), "127.0.0.1")[0])
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.counts[load+": "+outcome]++
}

// overload runs the loads while a well-behaved client appends ten records a second.
func overload(profile client.Profile, own *client.Client) {
	results, batch := &outcomes{counts: map[string]int{}}, newBatch(*batchRecords, 1024)
	var largeID string
	for range 15 {
		largeID = appendRecords(own, 1, lacev1.MaxPayloadBytes)[0]
	}
	for i := 0; i < 25 && *loads != "batches"; i++ {
		must(own.BatchAppend(ctx, newBatch(4000, 300)))
	}
	appendRecords(own, 1, 1)
	fmt.Println("node 0 is the", must(own.Node(0).GetStatus(ctx, &lacev1.GetStatusRequest{})).GetCluster().GetRole())
	end := time.Now().Add(*duration)
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(*duration, cancel)
	calls := map[string]func(lacev1.LaceServiceClient) error{
		"batches": func(s lacev1.LaceServiceClient) error {
			response, err := s.BatchAppend(ctx, batch)
			for _, result := range response.GetResults() {
				results.record("records", result.GetError().Err())
			}
			return err
		},
		"streams": func(s lacev1.LaceServiceClient) error { // sends without reading the results
			stream, err := s.StreamAppend(ctx)
			if err != nil {
				return err
			}
			defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
			defer stream.Close()
			for stream.Send(&lacev1.StreamAppendRequest{Records: batch.GetRecords()}) == nil {
			}
			for err == nil {
				_, err = stream.Receive()
			}
			return err
		},
		"watches": func(s lacev1.LaceServiceClient) error { // stops reading after the first response
			stream, err := s.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{IncludeAttestations: true})
			if err != nil {
				return err
			}
			defer stream.Close()
			if _, err = stream.Receive(); err == nil {
				<-ctx.Done()
			}
			return err
		},
		"lists": func(s lacev1.LaceServiceClient) error {
			return getError(s.ListBlocks(ctx, &lacev1.ListBlocksRequest{Limit: lacev1.MaxPageSize}))
		},
		"contents": func(s lacev1.LaceServiceClient) error {
			return getError(s.GetContent(ctx, &lacev1.GetContentRequest{Id: largeID}))
		},
		"waits": func(s lacev1.LaceServiceClient) error {
			return getError(
				s.GetBlock(ctx, &lacev1.GetBlockRequest{Id: largeID[:17] + "999999999", Wait: durationpb.New(time.Minute)}),
			)
		},
		"exports": func(s lacev1.LaceServiceClient) error { // 60 MiB of payloads
			return getError(
				countExportBytes(
					ctx,
					s,
					&lacev1.ExportRequest{FirstSequence: 1, LastSequence: 15, Parts: &lacev1.Parts{Payload: true}},
				),
			)
		},
	}
	protocol := connecthttp.WithGRPC()
	if *usesJSON {
		protocol = connecthttp.WithProtoJSON()
	}
	var callers sync.WaitGroup
	for load := range strings.SplitSeq(*loads, ",") {
		for range *connectionCount {
			service := dial(profile, true, protocol)
			for range *callerCount {
				callers.Go(func() {
					for ctx.Err() == nil {
						err := calls[load](service)
						if ctx.Err() == nil {
							results.record(load, err)
						}
						if connect.CodeOf(err) == connect.CodeUnavailable {
							time.Sleep(100 * time.Millisecond)
						}
					}
				})
			}
		}
	}
	var longest time.Duration
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		start := time.Now()
		results.record(
			"well-behaved append",
			getError(own.Append(context.Background(), &lacev1.AppendRequest{Payload: newPayload(1024)})),
		)
		longest = max(longest, time.Since(start))
	}
	callers.Wait()
	last := must(own.Append(context.Background(), &lacev1.AppendRequest{}))
	must(own.GetBlock(context.Background(), &lacev1.GetBlockRequest{Id: last.GetId(), Wait: wait}))
	for outcome, count := range results.counts {
		fmt.Printf("%8d %s\n", count, outcome)
	}
	fmt.Println(
		"longest well-behaved append",
		longest.Round(time.Millisecond),
		"; next append exposed",
		time.Since(end).Round(time.Millisecond),
		"after the load",
	)
}

func getError[T any](_ T, err error) error { return err }
