package main

import (
	"crypto/ed25519"
	"errors"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// unitCosts are measured before the first step, on the idle machine. Times are in milliseconds.
type unitCosts struct {
	CoreCount int
	// Sign, Verify, BatchVerify and Hash are per signature or block, with warm caches.
	Sign, Verify, BatchVerify, Hash float64
	// Fsync is the median of a single writer, and MaxFsyncRate the total per second of 64 writers.
	Fsync, MaxFsyncRate float64
}

func measureUnitCosts(directory string) (unitCosts, error) {
	const batchSize, writerCount = 64, 64
	network := testnetwork.New(1, batchSize)
	var checks []block.SignatureCheck
	var signed *block.HashedRange
	for _, member := range network.Members {
		signed = member.NewChain().Extend(batchSize)
		checks = append(checks,
			block.SignatureCheck{Key: member.Credential.Key, ID: signed.LastID(), Signature: signed.Signature})
	}
	verifier := block.NewVerifier(network.ID, block.RuleZIP215)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	costs := unitCosts{
		CoreCount:   runtime.NumCPU(),
		Sign:        measureFastestCall(func() { testnetwork.Must(block.SignBlock(key, network.ID, signed.LastID())) }),
		Verify:      measureFastestCall(func() { verifier.Verify(checks[:1]) }),
		BatchVerify: measureFastestCall(func() { verifier.Verify(checks) }) / batchSize,
		Hash:        measureFastestCall(func() { testnetwork.Must(block.HashRange(signed.Range)) }) / batchSize,
	}
	single, singleErr := timeFsyncs(directory, 1)
	concurrent, concurrentErr := timeFsyncs(directory, writerCount)
	costs.Fsync, costs.MaxFsyncRate = getPercentile(single, 50), float64(len(concurrent))/fsyncProbeDuration.Seconds()
	return costs, errors.Join(singleErr, concurrentErr)
}

func measureFastestCall(call func()) float64 {
	fastest := math.Inf(1)
	for range 500 {
		start := time.Now()
		call()
		fastest = min(fastest, toMilliseconds(time.Since(start)))
	}
	return fastest
}

const fsyncProbeDuration = 2 * time.Second

// timeFsyncs times overwrites of 4 KiB with fdatasync. Each writer has its own file.
func timeFsyncs(directory string, writerCount int) ([]float64, error) {
	durations, end := make([][]float64, writerCount), time.Now().Add(fsyncProbeDuration)
	var group errgroup.Group
	for writer := range writerCount {
		group.Go(func() error {
			file, err := os.CreateTemp(directory, "fsync-probe-")
			if err != nil {
				return err
			}
			for page := make([]byte, 4096); err == nil && time.Now().Before(end); {
				start := time.Now()
				_, err = file.WriteAt(page, 0)
				err = errors.Join(err, unix.Fdatasync(int(file.Fd())))
				durations[writer] = append(durations[writer], toMilliseconds(time.Since(start)))
			}
			return errors.Join(err, file.Close(), os.Remove(file.Name()))
		})
	}
	err := group.Wait()
	return slices.Concat(durations...), err
}
