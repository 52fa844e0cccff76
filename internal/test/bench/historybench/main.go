//go:build linux

// Command historybench measures whole nodes beside a generated history of a given
// size: the catch-up of a dense backlog, a restart, and reads of old blocks through
// the API, each with a cold page cache. It prints one JSON object per round.
//
//	historybench -directory /var/tmp -blocks 2000000000
//
// It runs two organizations of three nodes, which share the history's segments as hard links.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// workloadFormat takes the node resources, the shared block count and the backlog's.
// Organization 0 returns, and has its share of the history as its own chain.
const workloadFormat = `{
	"name": "history", "seed": 1, "duration_s": 1, "organization_count": 300, "running": "0-1", "node_resources": %s,
	"network": {"topology": "product", "degree": 1, "sites": ["0-299"], "rtt_ms": [[40]], "internal_rtt_ms": 0},
	"history": [
		{"creators": "0,2-299", "block_count": %d, "span_s": 86400, "payload_bytes": [[1, 16, 16]], "full_ranges": true},
		{"creators": "2-299", "block_count": %d, "span_s": 289, "payload_bytes": [[1, 16, 16]], "missing_at": "0"}
	],
	"streams": [], "limits": []
}`

const basePort = 12000

type options struct {
	testbed                          testbed.Options
	blockCount, backlogCount         uint64
	coreCount, roundCount, readCount int
}

func main() {
	var o options
	flag.StringVar(
		&o.testbed.Directory,
		"directory",
		os.TempDir(),
		"directory below which the nodes' files go, 36 bytes per block",
	)
	flag.StringVar(
		&o.testbed.LacePath,
		"lace",
		"",
		"path of the lace binary (default: beside this one, or built from the current module)",
	)
	flag.Uint64Var(&o.blockCount, "blocks", 20_000_000, "stored blocks, the backlog included")
	flag.Uint64Var(&o.backlogCount, "backlog", 13_000_000, "blocks that the returning organization lacks")
	flag.IntVar(&o.coreCount, "cores", 4, "cores of each of the six nodes, or 0 to share all")
	flag.IntVar(&o.roundCount, "rounds", 3, "repetitions on the same history")
	flag.IntVar(&o.readCount, "reads", 5000, "reads of random old blocks in each round")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	encoder := json.NewEncoder(os.Stdout)
	err := run(ctx, o, func(measured roundResult) error { return encoder.Encode(measured) })
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "historybench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options, report func(roundResult) error) (err error) {
	if o.blockCount <= o.backlogCount || o.readCount < 1 {
		return fmt.Errorf(
			"-blocks is %d and -reads is %d, expected more than -backlog %d and at least 1",
			o.blockCount,
			o.readCount,
			o.backlogCount,
		)
	}
	resources := "null"
	if o.coreCount > 0 {
		resources = fmt.Sprintf(`{"cores": %d, "memory_gib": 4}`, o.coreCount)
	}
	t := &trial.Trial{}
	if t.Workload, err = workload.Parse(
		fmt.Appendf(nil, workloadFormat, resources, o.blockCount-o.backlogCount, o.backlogCount),
	); err != nil {
		return err
	}
	if o.testbed.Directory, err = os.MkdirTemp(o.testbed.Directory, "historybench"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.testbed.Directory)) }()
	// A random loopback address keeps concurrent runs apart.
	host := fmt.Sprintf("127.%d.%d.1", 128+rand.N(127), rand.N(256))
	o.testbed.Placement, o.testbed.SkipsInspection = testbed.Placement{Hosts: []string{host}, BasePort: basePort}, true
	network, err := testbed.New(ctx, t, result.Settings{}, o.testbed, slog.Default())
	if err != nil {
		return err
	}
	defer network.Close()
	if len(t.Findings.Invalid) > 0 {
		return errors.New(t.Findings.Invalid[0])
	}
	b, err := newBenchmark(o, t, network)
	for round := 0; round < o.roundCount && err == nil; round++ {
		var measured roundResult
		if measured, err = b.measureRound(ctx); err == nil {
			err = report(measured)
		}
	}
	return err
}
