//go:build linux

// Command storebench measures the block store and the pack pipeline on generated
// histories, without a network.
//
//	storebench generate -directory D -history 2000000000 -backlog 13000000 -shape dense
//	storebench measure -directory D
//
// generate writes a sender that holds the history and the backlog, and a receiver
// that holds only the history. measure prints one JSON object, and can be repeated.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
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

var network = testnetwork.New(seed, creatorCount)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "storebench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, arguments []string) (err error) {
	if len(arguments) == 0 || (arguments[0] != "generate" && arguments[0] != "measure") {
		return errors.New("expected the command generate or measure; add -h to list the flags")
	}
	flags := flag.NewFlagSet(arguments[0], flag.ExitOnError)
	directory := flags.String("directory", "", "data directory (required)")
	profilePath := flags.String("cpuprofile", "", "file for a CPU profile")
	historyCount := flags.Uint64("history", 7_000_000, "generate: shared blocks, at 256 per signature and 35 bytes each")
	backlogCount := flags.Uint64("backlog", 13_000_000, "generate: blocks that the receiver lacks")
	shape := flags.String("shape", "dense", "generate: dense, sparse or deep")
	var options measureOptions
	flags.BoolVar(&options.isCold, "cold", true, "measure: evict the stores from the page cache before each step")
	flags.IntVar(&options.packBytes, "pack-bytes", 4<<20, "measure: target size of a pack")
	flags.IntVar(&options.verifierCount, "verifiers", 3, "measure: packs verified at once")
	flags.IntVar(&options.readCount, "reads", 2000, "measure: reads of random old blocks")
	if err := flags.Parse(
		arguments[1:],
	); err != nil || *directory == "" || options.verifierCount < 1 ||
		options.readCount < 1 {
		return errors.Join(errors.New("-directory is required, and -verifiers and -reads must be at least 1"), err)
	}
	if *profilePath != "" {
		profile, createErr := os.Create(*profilePath)
		if createErr != nil {
			return createErr
		}
		defer func() { pprof.StopCPUProfile(); err = errors.Join(err, profile.Close()) }()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
	}
	var result any
	if arguments[0] == "generate" {
		result, err = generateStores(ctx, *directory, *historyCount, *backlogCount, *shape)
	} else {
		result, err = measureStores(ctx, *directory, options)
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

type generateResult struct {
	BlockCount uint64  `json:"block_count"`
	Seconds    float64 `json:"generate_s"`
}

func generateStores(
	ctx context.Context,
	directory string,
	historyCount, backlogCount uint64,
	shape string,
) (generateResult, error) {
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
		return generateResult{}, fmt.Errorf("-shape is %q, expected dense, sparse or deep", shape)
	}
	start := time.Now()
	generated, err := history.New(history.Options{
		Seed:          seed,
		Roster:        network.Roster,
		Organizations: history.ListTestOrganizations(network),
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
	return generateResult{historyCount + backlogCount, roundFigure(time.Since(start).Seconds())}, err
}

func openStore(directory string) (*blockstore.Store, error) {
	return blockstore.Open(blockstore.Options{FS: vfs.Default, Directory: directory, NetworkID: network.ID})
}
