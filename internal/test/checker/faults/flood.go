package faults

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
)

const (
	smallQuotaBytes          = 24 << 20
	smallQuotaBytesPerSecond = 100_000
	// floodTime allows for one flood up to the member's own limit, and for the wait until it may be referenced.
	floodTime = 30 * time.Second
	// floodRoundCount rounds of half a quota each exceed the quota.
	floodRoundCount = 6
)

// refoundWithSmallQuota turns the stopped devnet into a new network with the same members and keys.
func (d *Devnet) refoundWithSmallQuota(ctx context.Context) error {
	data, err := os.ReadFile(d.Genesis)
	var genesis map[string]any
	if err := errors.Join(err, json.Unmarshal(data, &genesis)); err != nil {
		return err
	}
	delete(genesis, "network_id")
	genesis["settings"].(map[string]any)["quota"] = map[string]int{
		"base_bytes": smallQuotaBytes, "bytes_per_second": smallQuotaBytesPerSecond,
	}
	data, err = json.Marshal(genesis)
	err = errors.Join(err, os.WriteFile(d.Genesis, data, 0o600))
	for _, node := range d.listNodes() {
		p := d.getProcess(node)
		keyPaths, _ := filepath.Glob(filepath.Join(p.getKeyDirectory(), "*.key")) // The pattern is valid.
		for _, path := range keyPaths {
			err = errors.Join(err, d.certifyKey(ctx, node.Organization, path, strings.TrimSuffix(path, "key")+"credential"))
		}
		err = errors.Join(err, d.bootstrap(ctx, p))
	}
	return err
}

// bootstrap empties the data directory of the stopped p, and permits its first start.
func (d *Devnet) bootstrap(ctx context.Context, p *process) error {
	return errors.Join(os.RemoveAll(p.DataDirectory), d.runOffline(ctx, p, "bootstrap"))
}

// flood has the dishonest member append large headers until its nodes refuse them. They then lose their record of that
// limit, and continue. An honest node restarts in each round.
func (s *scenario) flood(ctx context.Context, offense *load.Offense) {
	honest := s.workload.Client.ListNodes()
	s.expectHonestAppends(func() {
		for range floodRoundCount {
			isExposed := offense.Flood(ctx)
			restarted := honest[s.random.IntN(len(honest)):][:1]
			s.stop(slices.Concat(s.nodes, restarted), syscall.SIGKILL)
			s.start(restarted)
			s.waitUntilReady(restarted)
			for _, node := range s.nodes {
				if p := s.devnet.getProcess(node); isExposed { // The nodes adopt the whole chain from the peers.
					s.runStep(func() error { return s.devnet.bootstrap(ctx, p) })
				} else {
					s.runStep(func() error { return os.RemoveAll(filepath.Join(p.DataDirectory, "membership")) })
				}
			}
			s.start(s.nodes)
		}
		s.sleepPastVisibilityBound()
	})
}
