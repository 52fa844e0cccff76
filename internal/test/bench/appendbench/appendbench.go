// Package appendbench measures acknowledged appends of one running organization, in the way that write benchmarks of
// etcd do, and reads the records back.
package appendbench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
)

const warmup = 2 * time.Second

// Options configures a run.
type Options struct {
	ProfilePath string
	// Rate is in appends per second, timed from their schedule. With 0, ClientCount callers run in a closed loop.
	Rate                                       int
	IsPoisson                                  bool
	ClientCount, ConnectionCount, PayloadBytes int
	// Duration is the measured time, which follows a warm-up.
	Duration time.Duration
	// VerifyInterval is the number of records of which one is read back.
	VerifyInterval int
}

// Result is the rate and the latency of the measured appends.
type Result struct {
	AppendsPerSecond float64           `json:"appends_per_s"`
	AckMS            histogram.Summary `json:"ack_ms"`
}

type sample struct {
	serial     uint64
	id         string
	latency    time.Duration
	isMeasured bool
}

type run struct {
	Options
	connections []*client.Client
	start       time.Time
	lastSerial  atomic.Uint64
	mutex       sync.Mutex
	samples     []sample
}

// Run appends records and reads them back.
func Run(ctx context.Context, options Options) (*Result, error) {
	if options.ConnectionCount < 1 || options.VerifyInterval < 1 {
		return nil, fmt.Errorf("--connections is %d and --verify-every is %d, expected at least 1",
			options.ConnectionCount, options.VerifyInterval)
	}
	current := &run{Options: options}
	for range options.ConnectionCount {
		connection, err := client.Open(options.ProfilePath)
		if err != nil {
			return nil, err
		}
		defer connection.Close()
		current.connections = append(current.connections, connection)
	}
	current.start = time.Now()
	err := current.appendRecords(ctx)
	elapsed := time.Since(current.start) - warmup
	if err = errors.Join(err, current.verifyRecords(ctx)); err != nil {
		return nil, err
	}
	var latencies histogram.Histogram
	for _, each := range current.samples {
		if each.isMeasured {
			latencies.Add(histogram.Value(each.latency.Seconds()*1000), 1)
		}
	}
	if latencies.Count == 0 {
		return nil, fmt.Errorf("no append started within %s", options.Duration)
	}
	return &Result{AppendsPerSecond: float64(latencies.Count) / elapsed.Seconds(), AckMS: latencies.Summarize()}, nil
}

func (r *run) createPayload(serial uint64) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], serial)
	payload := make([]byte, r.PayloadBytes)
	_, _ = rand.NewChaCha8(seed).Read(payload) // It never fails.
	return payload
}

func (r *run) appendRecord(ctx context.Context, scheduled time.Time) error {
	serial := r.lastSerial.Add(1)
	receipt, err := r.connections[serial%uint64(len(r.connections))].Append(
		ctx,
		&lacev1.AppendRequest{Payload: r.createPayload(serial)},
	)
	result := sample{serial, receipt.GetId(), time.Since(scheduled), scheduled.Sub(r.start) >= warmup}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, result)
	return err
}

func (r *run) drawGap() time.Duration {
	gap := time.Second / time.Duration(r.Rate)
	if r.IsPoisson {
		return time.Duration(rand.ExpFloat64() * float64(gap))
	}
	return gap
}

func (r *run) appendRecords(ctx context.Context) error {
	var group errgroup.Group
	end := r.start.Add(warmup + r.Duration)
	if r.Rate > 0 {
		for scheduled := r.start; scheduled.Before(end) && ctx.Err() == nil; scheduled = scheduled.Add(r.drawGap()) {
			// time.Sleep can return a millisecond late, which is most of an append.
			for remaining := time.Until(scheduled); remaining > 0; remaining = time.Until(scheduled) {
				_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(remaining))), nil) // The loop resumes an interrupted sleep.
			}
			group.Go(func() error { return r.appendRecord(ctx, scheduled) })
		}
		return group.Wait()
	}
	for range r.ClientCount {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(end) {
				err = r.appendRecord(ctx, time.Now())
			}
			return err
		})
	}
	return group.Wait()
}

func (r *run) verifyRecords(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(64)
	for i := 0; i < len(r.samples); i += r.VerifyInterval {
		group.Go(func() error {
			content, err := r.connections[0].GetContent(ctx, &lacev1.GetContentRequest{Id: r.samples[i].id})
			if err == nil && !bytes.Equal(content.GetPayload(), r.createPayload(r.samples[i].serial)) {
				err = fmt.Errorf("block %s has another payload than was appended", r.samples[i].id)
			}
			return err
		})
	}
	return group.Wait()
}
