// Package historybench measures whole nodes beside a generated history of a given size: the catch-up of a dense
// backlog, a restart, and reads of old blocks through the API, each with a cold page cache. It runs two organizations
// of three nodes, which share the history's segments as hard links.
package historybench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"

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

// Options configures a run. CoreCount is per node; with 0 the nodes share all cores.
type Options struct {
	Testbed                          testbed.Options
	BlockCount, BacklogCount         uint64
	CoreCount, RoundCount, ReadCount int
}

// Run generates the history and calls report after each round.
func Run(ctx context.Context, o Options, report func(RoundResult) error) (err error) {
	if o.BlockCount <= o.BacklogCount || o.ReadCount < 1 {
		return fmt.Errorf(
			"--blocks is %d and --reads is %d, expected more than --backlog %d and at least 1",
			o.BlockCount,
			o.ReadCount,
			o.BacklogCount,
		)
	}
	resources := "null"
	if o.CoreCount > 0 {
		resources = fmt.Sprintf(`{"cores": %d, "memory_gib": 4}`, o.CoreCount)
	}
	t := &trial.Trial{}
	t.Workload, err = workload.Parse(
		fmt.Appendf(nil, workloadFormat, resources, o.BlockCount-o.BacklogCount, o.BacklogCount),
	)
	if err != nil {
		return err
	}
	if o.Testbed.Directory, err = os.MkdirTemp(o.Testbed.Directory, "historybench"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.Testbed.Directory)) }()
	// A random loopback address keeps concurrent runs apart.
	host := fmt.Sprintf("127.%d.%d.1", 128+rand.N(127), rand.N(256))
	o.Testbed.Placement, o.Testbed.SkipsInspection = testbed.Placement{Hosts: []string{host}, BasePort: basePort}, true
	network, err := testbed.New(ctx, t, result.Settings{}, o.Testbed, slog.Default())
	if err != nil {
		return err
	}
	defer network.Close()
	if len(t.Findings.Invalid) > 0 {
		return errors.New(t.Findings.Invalid[0])
	}
	b, err := newBenchmark(o, t, network)
	for round := 0; round < o.RoundCount && err == nil; round++ {
		var measured RoundResult
		if measured, err = b.measureRound(ctx); err == nil {
			err = report(measured)
		}
	}
	return err
}
