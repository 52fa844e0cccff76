//go:build ignore

// Ordered times an ordered StreamAppend and "lace import", directly and through the gateway of each executable, with 0 and
// 10 ms of round trip to the nodes. The nodes run the first executable.
//
//	go run journal/experiments/gateway/ordered.go DIRECTORY bin/lace [OTHER...]
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/proxy"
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

// measureStream returns the records per second. It marks a run that has lost the order with "!".
func measureStream(api lacev1.LaceServiceClient, batchCount, recordCount, payloadBytes int) string {
	var records []*lacev1.AppendRequest
	for range recordCount {
		records = append(records, &lacev1.AppendRequest{Payload: make([]byte, payloadBytes)})
	}
	start, stream := time.Now(), require(api.StreamAppend(ctx))
	defer stream.Close()
	go func() {
		for id := range batchCount {
			check(stream.Send(&lacev1.StreamAppendRequest{BatchId: uint64(id), Records: records}))
		}
	}()
	sequences, mark := make([]uint64, batchCount), ""
	for range batchCount {
		response := require(stream.Receive())
		id, _ := block.ParseID(response.GetResults()[0].GetReceipt().GetId()) // A refusal has sequence 0.
		sequences[response.GetBatchId()] = id.Sequence
	}
	for i := 1; i < batchCount; i++ {
		if sequences[i] <= sequences[i-1] {
			mark = "!"
		}
	}
	return fmt.Sprintf("%.0f%s", float64(batchCount*recordCount)/time.Since(start).Seconds(), mark)
}

func main() {
	directory, executables := os.Args[1], os.Args[2:]
	manifest := require(devnet.Create(directory, devnet.Options{Organizations: devnet.ListOrganizations(1)}))
	defer require(devnet.Start(ctx, executables[0], manifest)).Stop()
	own, links := manifest.Organizations[0], require(proxy.Start())
	var delay atomic.Int64
	getConditions := func() proxy.Conditions { return proxy.Conditions{Delay: time.Duration(delay.Load())} }
	profile := require(client.LoadProfile(own.Profile))
	profile.ServerName = "127.0.0.1"
	for index, endpoint := range profile.Endpoints {
		link := &proxy.Link{Target: strings.TrimPrefix(endpoint, "https://")}
		link.Forward.GetConditions, link.Backward.GetConditions = getConditions, getConditions
		profile.Endpoints[index] = "https://" + links.AddLink(link)
	}
	paths, settings := []string{filepath.Join(directory, "direct.toml")}, require(config.Load(own.Nodes[0].Config)).API
	check(profile.Save(paths[0]))
	for index, executable := range executables {
		command := exec.Command(executable, "gateway", "--json", "--profile", paths[0], "--listen", "127.0.0.1:0",
			"--certificate", settings.Certificate, "--key", settings.Key)
		output := require(command.StdoutPipe())
		check(command.Start())
		defer command.Process.Kill()
		var gateway struct{ URL string }
		check(json.NewDecoder(output).Decode(&gateway))
		profile.Endpoints, paths = []string{gateway.URL}, append(paths, filepath.Join(directory, fmt.Sprint(index, ".toml")))
		check(profile.Save(paths[index+1]))
	}
	const lineCount = 20_000
	file := filepath.Join(directory, "lines.jsonl")
	check(os.WriteFile(file, []byte(strings.Repeat(`{"payload": "`+strings.Repeat("x", 100)+"\"}\n", lineCount)), 0o600))
	printRow := func(name string, measure func(path string) string) {
		cells := make([][]string, len(paths))
		for range 3 {
			for index, path := range paths {
				cells[index] = append(cells[index], measure(path))
			}
		}
		fmt.Println(time.Duration(2*delay.Load()), name, cells)
	}
	fmt.Println("records/s directly, and through", executables)
	for _, oneWay := range []time.Duration{0, 5 * time.Millisecond} {
		delay.Store(int64(oneWay))
		for _, shape := range [][3]int{{200, 1, 100}, {60, 64, 100}, {30, 1, 500_000}} {
			printRow(fmt.Sprint("batches, records, bytes: ", shape), func(path string) string {
				api := require(client.Open(path))
				defer api.Close()
				require(api.Append(ctx, &lacev1.AppendRequest{})) // It finds the leader.
				return measureStream(api, shape[0], shape[1], shape[2])
			})
		}
		printRow("lace import", func(path string) string {
			start := time.Now()
			check(exec.Command(executables[0], "--profile", path, "import", file, "--name", fmt.Sprint(start.UnixNano())).Run())
			return fmt.Sprintf("%.0f", lineCount/time.Since(start).Seconds())
		})
	}
}
