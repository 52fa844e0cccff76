//go:build linux

// Command appendbench measures acknowledged appends of one running organization,
// in the way that write benchmarks of etcd do, and reads every record back.
//
//	lace devnet --organizations 1 --directory D
//	go run ./internal/test/bench/appendbench -profile PROFILE -rate 150
//	go run ./internal/test/bench/appendbench -profile PROFILE -clients 256
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

const warmup = 2 * time.Second

var (
	profilePath = flag.String("profile", "", "client profile of the organization")
	rate        = flag.Int(
		"rate",
		0,
		"appends per second, timed from their schedule; 0 runs -clients in a closed loop",
	)
	isPoisson       = flag.Bool("poisson", false, "draw the gaps of -rate from an exponential distribution")
	clientCount     = flag.Int("clients", 256, "concurrent callers of the closed loop")
	connectionCount = flag.Int("connections", 1, "connections that the callers share")
	payloadBytes    = flag.Int("payload-bytes", 1024, "payload size")
	duration        = flag.Duration("duration", 10*time.Second, "measured time after the warm-up")
	verifyEvery     = flag.Int("verify-every", 1, "read back every n-th record")
)

type sample struct {
	serial     uint64
	id         string
	latency    time.Duration
	isMeasured bool
}

type run struct {
	connections []*client.Client
	start       time.Time
	lastSerial  atomic.Uint64
	mutex       sync.Mutex
	samples     []sample
}

func main() {
	flag.Parse()
	current := &run{}
	for range *connectionCount {
		connection, err := client.Open(*profilePath)
		if err != nil {
			log.Fatal(err)
		}
		current.connections = append(current.connections, connection)
	}
	current.start = time.Now()
	err := current.appendRecords()
	elapsed := time.Since(current.start) - warmup
	if err = errors.Join(err, current.verifyRecords()); err != nil {
		log.Fatal(err)
	}
	var latencies []float64
	for _, result := range current.samples {
		if result.isMeasured {
			latencies = append(latencies, result.latency.Seconds()*1000)
		}
	}
	if len(latencies) == 0 {
		log.Fatalf("no append started within %s", *duration)
	}
	slices.Sort(latencies)
	fmt.Printf("%.0f appends/s, p50 %.2f ms, p99 %.2f ms, max %.1f ms\n", float64(len(latencies))/elapsed.Seconds(),
		latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1])
}

func createPayload(serial uint64) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], serial)
	payload := make([]byte, *payloadBytes)
	_, _ = rand.NewChaCha8(seed).Read(payload) // It never fails.
	return payload
}

func (r *run) appendRecord(scheduled time.Time) error {
	serial := r.lastSerial.Add(1)
	receipt, err := r.connections[serial%uint64(len(r.connections))].Append(
		context.Background(),
		&lacev1.AppendRequest{Payload: createPayload(serial)},
	)
	result := sample{serial, receipt.GetId(), time.Since(scheduled), scheduled.Sub(r.start) >= warmup}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, result)
	return err
}

func drawGap() time.Duration {
	gap := time.Second / time.Duration(*rate)
	if *isPoisson {
		return time.Duration(rand.ExpFloat64() * float64(gap))
	}
	return gap
}

func (r *run) appendRecords() error {
	var group errgroup.Group
	end := r.start.Add(warmup + *duration)
	if *rate > 0 {
		for scheduled := r.start; scheduled.Before(end); scheduled = scheduled.Add(drawGap()) {
			// time.Sleep can return a millisecond late, which is most of an append.
			for remaining := time.Until(scheduled); remaining > 0; remaining = time.Until(scheduled) {
				_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(remaining))), nil) // The loop resumes an interrupted sleep.
			}
			group.Go(func() error { return r.appendRecord(scheduled) })
		}
		return group.Wait()
	}
	for range *clientCount {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(end) {
				err = r.appendRecord(time.Now())
			}
			return err
		})
	}
	return group.Wait()
}

func (r *run) verifyRecords() error {
	var group errgroup.Group
	group.SetLimit(64)
	for i := 0; i < len(r.samples); i += *verifyEvery {
		group.Go(func() error {
			content, err := r.connections[0].GetContent(context.Background(), &lacev1.GetContentRequest{Id: r.samples[i].id})
			if err == nil && !bytes.Equal(content.GetPayload(), createPayload(r.samples[i].serial)) {
				err = fmt.Errorf("block %s has another payload than was appended", r.samples[i].id)
			}
			return err
		})
	}
	return group.Wait()
}
