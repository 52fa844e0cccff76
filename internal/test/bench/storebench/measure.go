package storebench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// MeasureOptions configures Measure. IsCold evicts the stores from the page cache before each step.
type MeasureOptions struct {
	IsCold                              bool
	PackBytes, VerifierCount, ReadCount int
}

// MeasureResult holds the figures of one measurement.
type MeasureResult struct {
	StoredBlockCount uint64 `json:"stored_blocks"`
	StoredBytes      int64  `json:"stored_bytes"`
	// BacklogBytesPerBlock is the sender's disk use for the backlog, all files included.
	BacklogBytesPerBlock float64       `json:"backlog_disk_bytes_per_block"`
	CatchUp              catchUpResult `json:"catch_up"`
	// RestartSeconds is the worst case: a full segment and the active one are replayed.
	RestartSeconds float64 `json:"restart_s"`
	// Reads are of uniformly random blocks, and include hashing the block's range.
	ReadP50MS float64 `json:"read_p50_ms"`
	ReadP99MS float64 `json:"read_p99_ms"`
	// PeakMemoryMiB is the resident size of the process, which runs both sides.
	PeakMemoryMiB int64 `json:"peak_memory_mib"`
}

// Measure transfers the backlog into a copy of the receiver that Generate wrote, restarts it and reads from it.
func Measure(ctx context.Context, directory string, options MeasureOptions) (result MeasureResult, err error) {
	senderPath := filepath.Join(directory, senderName)
	receiverPath, err := os.MkdirTemp(directory, "run")
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(receiverPath)) }()
	if err := linkFiles(filepath.Join(directory, receiverName), receiverPath); err != nil {
		return result, err
	}
	historyBytes, historyErr := sumFileSizes(receiverPath)
	if result.StoredBytes, err = sumFileSizes(senderPath); err != nil || historyErr != nil {
		return result, errors.Join(err, historyErr)
	}
	evict := func(path string) error {
		if !options.IsCold {
			return nil
		}
		return pagecache.EvictFiles(path)
	}

	if err := evict(senderPath); err != nil {
		return result, err
	}
	if result.CatchUp, err = measureCatchUp(ctx, senderPath, receiverPath, options); err != nil {
		return result, err
	}
	result.BacklogBytesPerBlock = roundFigure(
		float64(result.StoredBytes-historyBytes) / float64(result.CatchUp.BlockCount),
	)

	if err := errors.Join(removeLastIndex(receiverPath), evict(receiverPath)); err != nil {
		return result, err
	}
	start := time.Now()
	store, err := openStore(receiverPath)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	result.RestartSeconds = roundFigure(time.Since(start).Seconds())

	for _, head := range store.Durable().Frontier() {
		result.StoredBlockCount += head.Sequence
	}
	latencies, err := measureReads(store.Durable(), result.StoredBlockCount, options.ReadCount)
	if err != nil {
		return result, err
	}
	getPercentile := func(percent int) float64 {
		return roundFigure(1000 * latencies[(len(latencies)*percent+99)/100-1].Seconds())
	}
	result.ReadP50MS = getPercentile(50)
	result.ReadP99MS = getPercentile(99)
	result.PeakMemoryMiB = getUsage().peakMemoryBytes >> 20
	return result, nil
}

// removeLastIndex imitates a crash just before a segment was sealed.
func removeLastIndex(directory string) error {
	indexes, err := filepath.Glob(filepath.Join(directory, "*.index"))
	if err != nil || len(indexes) == 0 {
		return err
	}
	return os.Remove(slices.Max(indexes))
}

// measureReads returns the sorted latencies of reading random blocks.
func measureReads(view blockstore.View, blockCount uint64, readCount int) ([]time.Duration, error) {
	frontier, latencies := view.Frontier(), make([]time.Duration, readCount)
	for i := range latencies {
		heads, sequence := frontier, rand.Uint64N(blockCount)+1
		for ; sequence > heads[0].Sequence; heads = heads[1:] {
			sequence -= heads[0].Sequence
		}
		start := time.Now()
		stored, err := view.ReadRangeAt(heads[0].Creator, sequence)
		if err == nil {
			_, err = block.HashRange(stored.Range)
		}
		latencies[i] = time.Since(start)
		if err != nil || stored.First > sequence || stored.Last() < sequence {
			return nil, errors.Join(fmt.Errorf("cannot read block %d of %s", sequence, heads[0].Creator), err)
		}
	}
	slices.Sort(latencies)
	return latencies, nil
}
