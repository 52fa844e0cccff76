//go:build ignore

// Append-transport compares the ways to send appends to organization 0 of a running devnet.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var (
	directory = flag.String("directory", "", "devnet directory")
	mode      = flag.String(
		"mode",
		"stream",
		"stream, unary, grpc, json (HTTP/1.1) or batch (coalesced unary BatchAppend)",
	)
	callerCount = flag.Int("callers", 256, "closed-loop callers")
	rate        = flag.Float64("rate", 0, "open-loop Poisson arrivals per second, instead of -callers")
	size        = flag.Int("size", 1024, "payload bytes")
	duration    = flag.Duration("duration", 5*time.Second, "")
)

type appendFunc func(context.Context, *lacev1.AppendRequest) (*lacev1.AppendResponse, error)

func main() {
	flag.Parse()
	var manifest devnet.Manifest
	testnetwork.Must(
		0,
		jsonfile.Decode(testnetwork.Must(os.ReadFile(filepath.Join(*directory, devnet.ManifestName))), &manifest),
	)
	organization := manifest.Organizations[0]
	profile := testnetwork.Must(client.LoadProfile(organization.Profile))
	api := testnetwork.Must(client.New(profile, client.Options{}))
	ctx, payload := context.Background(), make([]byte, *size)
	rand.Read(payload)
	testnetwork.Must(api.Append(ctx, &lacev1.AppendRequest{}))
	leader := int(testnetwork.Must(api.GetStatus(ctx, &lacev1.GetStatusRequest{})).GetCluster().GetLeaderIndex())
	send := map[string]func() appendFunc{
		"stream": func() appendFunc { return api.Append },
		"unary":  func() appendFunc { return api.Node(leader).Append },
		"grpc":   func() appendFunc { return dial(profile, leader, true, connecthttp.WithGRPC()) },
		"json":   func() appendFunc { return dial(profile, leader, false, connecthttp.WithProtoJSON()) },
		"batch":  func() appendFunc { return coalesce(api.Node(leader)) },
	}[*mode]()

	var mutex sync.Mutex
	var latencies []time.Duration
	appendOne := func() {
		start := time.Now()
		testnetwork.Must(send(ctx, &lacev1.AppendRequest{Payload: payload, IdempotencyKey: rand.Text()}))
		mutex.Lock()
		defer mutex.Unlock()
		latencies = append(latencies, time.Since(start))
	}
	var callers sync.WaitGroup
	leaderPID := organization.Nodes[leader].PID
	leaderBefore, ownBefore, start := readUsage(leaderPID), readUsage(os.Getpid()), time.Now()
	for next := start; *rate > 0 && time.Since(start) < *duration; time.Sleep(time.Until(next)) {
		callers.Go(appendOne)
		next = next.Add(time.Duration(mathrand.ExpFloat64() / *rate * 1e9))
	}
	for i := 0; *rate == 0 && i < *callerCount; i++ {
		callers.Go(func() {
			for time.Since(start) < *duration {
				appendOne()
			}
		})
	}
	callers.Wait()
	count, leaderAfter, ownAfter := float64(len(latencies)), readUsage(leaderPID), readUsage(os.Getpid())
	slices.Sort(latencies)
	fmt.Printf(
		"%-6s %7.0f/s  p50 %6.2f ms  p99 %6.2f ms  leader %6.1f µs %5.2f wake-ups  client %6.1f µs\n",
		*mode,
		count/time.Since(start).Seconds(),
		latencies[len(latencies)/2].Seconds()*1e3,
		latencies[len(latencies)*99/100].Seconds()*1e3,
		(leaderAfter[0]-leaderBefore[0])/1e3/count,
		(leaderAfter[2]-leaderBefore[2])/count,
		(ownAfter[0]-ownBefore[0])/1e3/count,
	)
}

// readUsage sums run time, wait time and time slices over a process's threads.
func readUsage(pid int) (total [3]float64) {
	for _, path := range testnetwork.Must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
		data, _ := os.ReadFile(path)
		var thread [3]float64
		fmt.Fscan(strings.NewReader(string(data)), &thread[0], &thread[1], &thread[2])
		total = [3]float64{total[0] + thread[0], total[1] + thread[1], total[2] + thread[2]}
	}
	return total
}

func dial(profile client.Profile, index int, usesHTTP2 bool, option connecthttp.Option) appendFunc {
	transport := &http.Transport{
		TLSClientConfig:     testnetwork.Must(profile.LoadTLSConfig()),
		ForceAttemptHTTP2:   usesHTTP2,
		MaxIdleConnsPerHost: 1024,
	}
	service := lacev1.NewLaceServiceClient(
		connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, profile.Endpoints[index], option)),
	)
	authorization := "Bearer " + testnetwork.Must(profile.LoadToken())
	return func(ctx context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
		ctx, info := connect.NewClientContext(ctx)
		info.RequestHeader().Set("Authorization", authorization)
		return service.Append(ctx, request)
	}
}

// coalesce sends the waiting appends as one BatchAppend, with up to four calls in progress.
func coalesce(service lacev1.LaceServiceClient) appendFunc {
	type call struct {
		request *lacev1.AppendRequest
		result  chan *lacev1.AppendResult
	}
	queue := make(chan call, lacev1.MaxBatchRecords)
	for range 4 {
		go func() {
			for first := range queue {
				calls, request := []call{first}, &lacev1.BatchAppendRequest{}
				for isDrained := false; !isDrained && len(calls) < 256; {
					select {
					case next := <-queue:
						calls = append(calls, next)
					default:
						isDrained = true
					}
				}
				for _, c := range calls {
					request.Records = append(request.Records, c.request)
				}
				for i, result := range testnetwork.Must(service.BatchAppend(context.Background(), request)).GetResults() {
					calls[i].result <- result
				}
			}
		}()
	}
	return func(_ context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
		c := call{request, make(chan *lacev1.AppendResult, 1)}
		queue <- c
		result := <-c.result
		return result.GetReceipt(), result.GetError().Err()
	}
}
