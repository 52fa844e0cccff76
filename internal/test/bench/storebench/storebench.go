// Package storebench measures the block store and the pack pipeline on generated histories, without a network.
package storebench

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/bench/history"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const (
	seed         = 1
	creatorCount = 300
	peakRate     = 45_000 // blocks per second

	senderName   = "sender"
	receiverName = "receiver"
)

var getNetwork = sync.OnceValue(func() *testnetwork.Network { return testnetwork.New(seed, creatorCount) })

// GenerateResult describes the stores that Generate wrote.
type GenerateResult struct {
	BlockCount uint64  `json:"block_count"`
	Seconds    float64 `json:"generate_s"`
}

// Generate writes a sender that holds a history and a backlog, and a receiver that holds only the history.
func Generate(
	ctx context.Context,
	directory string,
	historyCount, backlogCount uint64,
	shape string,
) (GenerateResult, error) {
	everyone := make([]int, creatorCount)
	for i := range everyone {
		everyone[i] = i
	}
	atPeak := func(blockCount uint64) time.Duration { return time.Duration(blockCount) * (time.Second / peakRate) }
	backlog := history.Segment{
		Creators:   everyone[1:],
		BlockCount: backlogCount,
		Span:       atPeak(backlogCount),
		MissingAt:  []int{0},
	}
	switch shape {
	case "dense":
	case "sparse":
		backlog.Span *= creatorCount
	case "deep":
		backlog.Creators, backlog.Span = []int{2}, backlog.Span*creatorCount
	default:
		return GenerateResult{}, fmt.Errorf("--shape is %q, expected dense, sparse or deep", shape)
	}
	start := time.Now()
	generated, err := history.New(history.Options{
		Seed:          seed,
		Roster:        getNetwork().Roster,
		Organizations: history.ListTestOrganizations(getNetwork()),
		End:           start,
		Segments: []history.Segment{
			{Creators: everyone, BlockCount: historyCount, Span: atPeak(historyCount), HasFullRanges: true},
			backlog,
		},
	})
	if err == nil {
		err = generated.Write(ctx, vfs.Default, []history.Node{
			{Organization: 0, GraphDirectory: filepath.Join(directory, receiverName)},
			{Organization: 1, GraphDirectory: filepath.Join(directory, senderName)},
		})
	}
	return GenerateResult{historyCount + backlogCount, roundFigure(time.Since(start).Seconds())}, err
}

func openStore(directory string) (*blockstore.Store, error) {
	return blockstore.Open(blockstore.Options{FS: vfs.Default, Directory: directory, NetworkID: getNetwork().ID})
}
