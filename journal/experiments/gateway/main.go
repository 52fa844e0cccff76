//go:build ignore

// Gateway times "lace gateway" beside direct calls, and through a pause and a kill of each node.
//
//	go run journal/experiments/gateway/main.go bin/lace DIRECTORY
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/devnet"
)

var ctx = context.Background()

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func require[T any](value T, err error) T {
	check(err)
	return value
}

// connectPlain returns a client without failover. JSON goes over HTTP/1.1.
func connectPlain(url string, profile client.Profile, isJSON bool) lacev1.LaceServiceClient {
	transport := &http.Transport{
		Protocols: new(http.Protocols), TLSClientConfig: require(profile.LoadTLSConfig()), MaxIdleConnsPerHost: 256,
	}
	transport.Protocols.SetHTTP1(isJSON)
	transport.Protocols.SetHTTP2(!isJSON)
	transport.Protocols.SetUnencryptedHTTP2(!isJSON)
	options := []connecthttp.Option{connecthttp.WithCompressors(), connecthttp.WithGRPC()}
	if isJSON {
		options[1] = connecthttp.WithSendCodec(connectproto.NewJSONCodec().Name())
	}
	token := require(profile.LoadToken())
	return lacev1.NewLaceServiceClient(connect.NewClient(
		connecthttp.NewTransport(&http.Client{Transport: transport}, url, options...),
		func(next connect.ClientFunc) connect.ClientFunc {
			return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
				info, _ := connect.CallInfoForClientContext(ctx)
				info.RequestHeader().Set("Authorization", "Bearer "+token)
				return next(ctx, spec)
			}
		}))
}

// compareMedians alternates between the clients.
func compareMedians(name string, count int, clients []lacev1.LaceServiceClient, call func(lacev1.LaceServiceClient)) {
	durations := make([][]time.Duration, len(clients))
	for range count {
		for index, api := range clients {
			time.Sleep(time.Millisecond)
			start := time.Now()
			call(api)
			durations[index] = append(durations[index], time.Since(start))
		}
	}
	fmt.Printf("%-28s", name)
	for _, series := range durations {
		slices.Sort(series)
		fmt.Printf(" %8.2f", series[count/2].Seconds()*1000)
	}
	fmt.Println()
}

// measureLongest appends 200 records/s for 3 s, and calls fault after the first 0.5 s.
func measureLongest(api lacev1.LaceServiceClient, fault func()) time.Duration {
	durations := make([]time.Duration, 600)
	var calls sync.WaitGroup
	start := time.Now()
	for index := range durations {
		dueAt := start.Add(time.Duration(index) * 5 * time.Millisecond)
		time.Sleep(time.Until(dueAt))
		if index == 100 {
			fault()
		}
		calls.Go(func() {
			require(api.Append(ctx, &lacev1.AppendRequest{Payload: make([]byte, 1000)}))
			durations[index] = time.Since(dueAt)
		})
	}
	calls.Wait()
	return slices.Max(durations).Round(time.Millisecond)
}

func measureRate(api lacev1.LaceServiceClient) int {
	var workers sync.WaitGroup
	start := time.Now()
	for range 200 {
		workers.Go(func() {
			for range 100 {
				require(api.Append(ctx, &lacev1.AppendRequest{Payload: make([]byte, 200)}))
			}
		})
	}
	workers.Wait()
	return int(20_000 / time.Since(start).Seconds())
}

func main() {
	executable := os.Args[1]
	own := require(devnet.Create(os.Args[2], devnet.Options{Organizations: devnet.ListOrganizations(1)})).Organizations[0]
	var nodes [3]*devnet.Process
	for index := range nodes {
		nodes[index] = require(devnet.StartProcess(executable, own.Nodes[index]))
		defer func() { nodes[index].Kill() }()
	}
	profile := require(client.LoadProfile(own.Profile))
	direct := require(client.New(profile, client.Options{}))
	findLeader := func() int {
		for _, node := range nodes {
			check(node.WaitUntilReady(ctx))
		}
		for index := 0; ; index = (index + 1) % 3 {
			if status, _ := direct.Node(
				index,
			).GetStatus(
				ctx,
				&lacev1.GetStatusRequest{},
			); status.GetCluster().GetRole() == "leader" {
				return index
			}
		}
	}
	command := exec.Command(executable, "gateway", "--json", "--profile", own.Profile, "--listen", "127.0.0.1:0")
	output := require(command.StdoutPipe())
	check(command.Start())
	defer command.Process.Kill()
	var gateway struct{ URL string }
	check(json.NewDecoder(output).Decode(&gateway))

	leaderURL := profile.Endpoints[findLeader()]
	clients := []lacev1.LaceServiceClient{
		connectPlain(leaderURL, profile, false), connectPlain(gateway.URL, profile, false),
		connectPlain(leaderURL, profile, true), connectPlain(gateway.URL, profile, true),
	}
	fmt.Println("median ms: gRPC at the leader, at the gateway; JSON at the leader, at the gateway")
	for _, size := range []int{200, 64 << 10, 1 << 20} {
		record, count := &lacev1.AppendRequest{Payload: make([]byte, size)}, min(400, 20<<20/size)
		var id string
		compareMedians(fmt.Sprint("Append ", size), count, clients, func(api lacev1.LaceServiceClient) {
			id = require(api.Append(ctx, record)).GetId()
		})
		compareMedians(fmt.Sprint("GetContent ", size), count, clients, func(api lacev1.LaceServiceClient) {
			require(api.GetContent(ctx, &lacev1.GetContentRequest{Id: id}))
		})
	}
	for _, limit := range []uint32{10, 1000} {
		compareMedians(fmt.Sprint("ListBlocks ", limit), 100, clients, func(api lacev1.LaceServiceClient) {
			require(api.ListBlocks(ctx, &lacev1.ListBlocksRequest{Limit: limit}))
		})
	}
	fmt.Print("appends/s of 200 callers    ")
	for _, api := range clients {
		fmt.Printf(" %8d", measureRate(api))
	}
	fmt.Println()

	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for offset := range 3 {
			index := (findLeader() + offset) % 3
			longest := measureLongest(clients[1], func() { nodes[index].Signal(signal) })
			fmt.Printf("node %d after the leader, %s: longest append %s\n", offset, signal, longest)
			nodes[index].Kill()
			nodes[index] = require(devnet.StartProcess(executable, own.Nodes[index]))
			findLeader()
			time.Sleep(3 * time.Second)
		}
	}
}
