//go:build ignore

// Measures the delay of a live link's frames beyond the path's own, by congestion control, round trip and loss. As root:
//
//	go run journal/experiments/congestion-control/main.go
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/test/proxy"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// Each connection carries 150 kB/s, which is a primary link's share of 45,000 blocks/s.
const (
	connectionCount, meanFrameBytes = 4, 1500
	interval, warmUp, duration      = 10 * time.Millisecond, 5 * time.Second, 45 * time.Second
)

func main() {
	testnetwork.Must(0, proxy.EnterNamespace())
	router, start := testnetwork.Must(proxy.StartRouter()), time.Now()
	var group sync.WaitGroup
	var rows []string
	var mutex sync.Mutex
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 200 * time.Millisecond} {
		for _, lossRate := range []float64{0, 0.001, 0.01} {
			for _, algorithm := range []string{"cubic", "bbr"} {
				group.Go(func() {
					delays := measureDelays(router, start, algorithm, proxy.Conditions{Delay: roundTrip / 2, LossRate: lossRate})
					getPercentile := func(share float64) int64 { return delays[int(share*float64(len(delays)-1))].Milliseconds() }
					mutex.Lock()
					defer mutex.Unlock()
					rows = append(
						rows,
						fmt.Sprintf("| %3d | %.1f%% | %5s | %d | %d | %d | %d |", roundTrip.Milliseconds(), 100*lossRate,
							algorithm, getPercentile(0.5), getPercentile(0.9), getPercentile(0.99), getPercentile(0.999)),
					)
				})
			}
		}
	}
	group.Wait()
	fmt.Println("| Round trip | Loss | Algorithm | p50 | p90 | p99 | p99.9 |")
	for _, row := range slices.Sorted(slices.Values(rows)) {
		fmt.Println(row)
	}
}

func measureDelays(
	router *proxy.Router,
	start time.Time,
	algorithm string,
	conditions proxy.Conditions,
) (delays []time.Duration) {
	listener := testnetwork.Must(net.Listen("tcp", "127.0.0.1:0"))
	link := &proxy.Link{Target: listener.Addr().String()}
	link.Forward.GetConditions = func() proxy.Conditions { return conditions }
	link.Backward.GetConditions = link.Forward.GetConditions
	address := testnetwork.Must(router.AddLink(link))
	var group sync.WaitGroup
	var mutex sync.Mutex
	for range connectionCount {
		sender := testnetwork.Must(net.Dial("tcp", address)).(*net.TCPConn)
		testnetwork.Must(0, testnetwork.Must(sender.SyscallConn()).Control(func(descriptor uintptr) {
			testnetwork.Must(0, unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm))
		}))
		go sendFrames(sender, start)
		receiver := testnetwork.Must(listener.Accept())
		_ = receiver.SetReadDeadline(start.Add(duration))
		group.Go(func() {
			for header := make([]byte, 12); ; {
				if _, err := io.ReadFull(receiver, header); err != nil {
					return
				}
				_, _ = io.CopyN(io.Discard, receiver, int64(binary.BigEndian.Uint32(header[8:])))
				if sentAt := time.Duration(binary.BigEndian.Uint64(header)); sentAt > warmUp {
					mutex.Lock()
					delays = append(delays, time.Since(start)-sentAt-conditions.Delay)
					mutex.Unlock()
				}
			}
		})
	}
	group.Wait()
	return slices.Sorted(slices.Values(append(delays, 0)))
}

// sendFrames stamps each frame with its scheduled time, so that a blocked write counts.
func sendFrames(connection net.Conn, start time.Time) {
	for dueAt := time.Since(start); dueAt < duration; dueAt += interval {
		time.Sleep(dueAt - time.Since(start))
		bodyBytes := int(rand.ExpFloat64() * meanFrameBytes)
		frame := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(dueAt)), uint32(bodyBytes))
		_, _ = connection.Write(append(frame, make([]byte, bodyBytes)...))
	}
}
