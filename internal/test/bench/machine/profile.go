package machine

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// ProfileOptions selects the nodes whose CPU and heap profiles are collected.
type ProfileOptions struct {
	Organizations workload.Selector
	// From and Duration give the window of the CPU profile. The heap profile follows it.
	From, Duration time.Duration
}

func (r *runner) collectProfiles(ctx context.Context) {
	options := r.options.Profile
	var group sync.WaitGroup
	for _, n := range r.testbed.Nodes {
		if !options.Organizations.Contains(n.ID.Organization) {
			continue
		}
		group.Go(func() {
			r.trial.Clock.SleepUntil(ctx, options.From)
			for _, profile := range []struct{ name, query string }{
				{"cpu", fmt.Sprintf("profile?seconds=%.0f", max(1, options.Duration.Seconds()))},
				{"heap", "heap"},
			} {
				path := filepath.Join(
					r.options.Testbed.OutputDirectory,
					fmt.Sprintf("%s-%d-%d.pprof", profile.name, n.ID.Organization, n.ID.Index),
				)
				data, err := testbed.Download(ctx, "http://"+n.PprofAddress+"/debug/pprof/"+profile.query)
				if err == nil {
					err = os.WriteFile(path, data, 0o600)
				}
				if err != nil {
					r.trial.Findings.AddNote("no %s profile of node %v: %v", profile.name, n.ID, err)
				}
			}
		})
	}
	group.Wait()
}
