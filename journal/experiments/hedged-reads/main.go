//go:build ignore

// This program measures how long after its receipt at org-1 a block reaches clients of org-0, with and
// without hedging, while the nodes of org-0 are paused in turn.
//
//	lace devnet --directory /tmp/net --organizations 2 &
//	go run journal/experiments/hedged-reads/main.go /tmp/net
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getCPUSeconds(pids ...int) (seconds float64) {
	for _, pid := range pids {
		fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
		var user, system float64
		fmt.Sscan(fields[13]+" "+fields[14], &user, &system)
		seconds += (user + system) / 100
	}
	return seconds
}

func report(name string, delays []time.Duration) {
	slices.Sort(delays)
	at := func(fraction float64) int64 { return delays[int(fraction*float64(len(delays)-1))].Milliseconds() }
	fmt.Printf("  %s: %d samples; p50 %d, p90 %d, p99 %d, max %d ms\n", name, len(delays), at(.5), at(.9), at(.99), at(1))
}

func measure(directory string, pids []int, isHedged, isPausing bool) {
	const duration, appendInterval, readEvery = 18 * time.Second, 5 * time.Millisecond, 4
	writer := must(client.Open(directory + "/org-1/profile.toml"))
	defer writer.Close()
	profile := must(client.LoadProfile(directory + "/org-0/profile.toml"))
	reader := must(client.New(profile, client.Options{DisableHedging: !isHedged}))
	defer reader.Close()
	ctx, cancel := context.WithCancel(context.Background())
	var mutex sync.Mutex
	acknowledgedAt, watchedAt := map[string]time.Time{}, map[string]time.Time{}
	var pauses []time.Time
	var readDelays []time.Duration
	var calls, watcher sync.WaitGroup
	watcher.Go(func() {
		for response, err := range reader.Watch(ctx, &lacev1.WatchBlocksRequest{FromNow: true}) {
			if err != nil && ctx.Err() == nil {
				panic(err)
			}
			for _, header := range response.GetBlocks() {
				if !watchedAt[header.GetId()].IsZero() {
					panic("repeated block " + header.GetId())
				}
				watchedAt[header.GetId()] = time.Now()
			}
		}
	})
	time.Sleep(time.Second)
	start, nodeSeconds, ownSeconds := time.Now(), getCPUSeconds(pids...), getCPUSeconds(os.Getpid())
	calls.Go(func() {
		for round := 0; isPausing && time.Since(start) < duration-time.Second; round++ {
			time.Sleep(2500 * time.Millisecond)
			syscall.Kill(pids[round%3], syscall.SIGSTOP)
			pauses = append(pauses, time.Now())
			time.Sleep(500 * time.Millisecond)
			syscall.Kill(pids[round%3], syscall.SIGCONT)
		}
	})
	for index, ticks := 0, time.Tick(appendInterval); time.Since(start) < duration; index++ {
		<-ticks
		calls.Go(func() {
			id := must(writer.Append(ctx, &lacev1.AppendRequest{})).GetId()
			now := time.Now()
			if index%readEvery == 0 {
				must(reader.GetBlock(ctx, &lacev1.GetBlockRequest{Id: id, Wait: durationpb.New(time.Minute)}))
			}
			mutex.Lock()
			defer mutex.Unlock()
			acknowledgedAt[id] = now
			if index%readEvery == 0 {
				readDelays = append(readDelays, time.Since(now))
			}
		})
	}
	calls.Wait()
	elapsed := time.Since(start).Seconds()
	fmt.Printf("hedged %t, pauses %t: three nodes %.3f core, this program %.3f\n", isHedged, isPausing,
		(getCPUSeconds(pids...)-nodeSeconds)/elapsed, (getCPUSeconds(os.Getpid())-ownSeconds)/elapsed)
	time.Sleep(time.Second)
	cancel()
	watcher.Wait()
	var watchDelays []time.Duration
	var delaysByPausedNode [3][]time.Duration
	for id, at := range acknowledgedAt {
		if watchedAt[id].IsZero() {
			panic("missing block " + id)
		}
		watchDelays = append(watchDelays, watchedAt[id].Sub(at))
		for round, pausedAt := range pauses {
			if at.After(pausedAt) && at.Sub(pausedAt) < 500*time.Millisecond {
				delaysByPausedNode[round%3] = append(delaysByPausedNode[round%3], watchedAt[id].Sub(at))
			}
		}
	}
	report("watch", watchDelays)
	report("GetBlock", readDelays)
	for index, delays := range delaysByPausedNode {
		if len(delays) > 0 {
			report(fmt.Sprint("watch during pauses of node ", index), delays)
		}
	}
}

func main() {
	var manifest struct {
		Organizations []struct{ Nodes []struct{ PID int } }
	}
	must(0, json.Unmarshal(must(os.ReadFile(os.Args[1]+"/devnet.json")), &manifest))
	var pids []int
	for _, node := range manifest.Organizations[0].Nodes {
		pids = append(pids, node.PID)
	}
	if slices.Contains(pids, 0) {
		panic("devnet.json lacks a process ID")
	}
	for _, isPausing := range []bool{true, true, true, false} {
		measure(os.Args[1], pids, false, isPausing)
		measure(os.Args[1], pids, true, isPausing)
	}
}
