package decisionbench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/subprocess"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/process"
)

const (
	firstPageRepeatCount = 5
	restartTimeout       = 5 * time.Minute
	restartPollInterval  = 10 * time.Millisecond
)

// ScaleOptions configures MeasureScale.
type ScaleOptions struct {
	LacePath string
	// Directory holds the network, which a later run continues.
	Directory string
	// OpenCount and ClosedCount are the least numbers of pending and of committed decisions.
	OpenCount, ClosedCount int
	// Core is the one core of the measured node.
	Core int
	// ChangeRate is the changes per second that are sustained for Duration.
	ChangeRate float64
	Duration   time.Duration
}

// ScaleResult has the figures of one node on one core.
type ScaleResult struct {
	DecisionCount int `json:"decision_count"`
	OpenCount     int `json:"open_count"`
	// RestartSeconds passes from the start of the process to the first page of a list.
	RestartSeconds histogram.Value `json:"restart_s"`
	// FirstPageMilliseconds has the times of pages of 1,000 decisions, by filter.
	FirstPageMilliseconds map[string]histogram.Summary `json:"first_page_ms"`
	ListRate              int                          `json:"listed_decisions_per_s"`
	WatchRate             int                          `json:"watched_decisions_per_s"`
	// AnonymousMiB is the node's memory without mapped files, after the full list and watch.
	AnonymousMiB int64 `json:"anonymous_mib"`
	FileMiB      int64 `json:"states_file_mib"`
	ChangeRate   int   `json:"changes_per_s"`
	// LagMilliseconds passes from a block's receipt to its change in a watch.
	LagMilliseconds histogram.Summary `json:"watch_lag_ms"`
	// Cores is what the node uses at ChangeRate.
	Cores histogram.Value `json:"cores"`
}

// scaleRun is a network of a proposer and a party. The proposer's node 0 is measured.
type scaleRun struct {
	ScaleOptions
	proposer, party *client.Client
	// measured calls only the measured node.
	measured *client.Client
	node     *process.Process
	result   ScaleResult
}

// MeasureScale fills a network with decisions, and measures lists and watches. A wrong count is an error.
func MeasureScale(ctx context.Context, options ScaleOptions) (*ScaleResult, error) {
	if options.ChangeRate <= 0 || options.Duration <= 0 {
		return nil, errors.New("the rate and the duration must be positive")
	}
	manifest, err := devnet.Load(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		manifest, err = devnet.Create(options.Directory, devnet.Options{Organizations: devnet.ListOrganizations(2)})
	}
	if err != nil {
		return nil, err
	}
	network, err := devnet.Start(ctx, options.LacePath, manifest)
	if err != nil {
		return nil, err
	}
	defer network.Stop()
	r := &scaleRun{ScaleOptions: options}
	for _, c := range []struct {
		api                              **client.Client
		organizationIndex, endpointCount int
	}{{&r.proposer, 0, 3}, {&r.party, 1, 3}, {&r.measured, 0, 1}} {
		profile, err := client.LoadProfile(manifest.Organizations[c.organizationIndex].Profile)
		if err != nil {
			return nil, err
		}
		profile.Endpoints = profile.Endpoints[:c.endpointCount]
		if *c.api, err = client.New(profile, client.Options{FailoverTimeout: 10 * time.Second}); err != nil {
			return nil, err
		}
		defer (*c.api).Close()
	}
	if err := r.addDecisions(ctx); err != nil {
		return nil, fmt.Errorf("add decisions: %w", err)
	}
	network.Processes[0][0].Stop()
	node, start := manifest.Organizations[0].Nodes[0], time.Now()
	r.node, err = process.Start(process.Options{Cores: []int{options.Core}, Options: subprocess.Options{
		Arguments: []string{options.LacePath, "node", "--config", node.Config}, LogPath: node.Log,
	}})
	if err != nil {
		return nil, err
	}
	defer r.node.Terminate(settleTimeout)
	if err := r.waitForList(ctx); err != nil {
		return nil, fmt.Errorf("restart: %w", err)
	}
	r.result.RestartSeconds = histogram.Value(time.Since(start).Seconds())
	for _, measure := range []func(context.Context) error{r.timeFirstPages, r.timeList, r.timeWatch, r.sustainChanges} {
		if err := measure(ctx); err != nil {
			return nil, err
		}
	}
	info, err := os.Stat(filepath.Join(node.DataDirectory, "api", "decisions", "states.db"))
	if err != nil {
		return nil, err
	}
	r.result.FileMiB = info.Size() >> 20
	return &r.result, nil
}

// waitForList bypasses the client's retries, whose backoff would count as the node's time.
func (r *scaleRun) waitForList(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	for {
		_, err := r.measured.Node(0).ListDecisions(ctx, &lacev1.ListDecisionsRequest{Limit: 1})
		if err == nil || sleep(ctx, restartPollInterval) != nil {
			return err
		}
	}
}

func (r *scaleRun) timeFirstPages(ctx context.Context) error {
	selectState := func(state lacev1.DecisionState) *lacev1.DecisionFilter {
		return &lacev1.DecisionFilter{States: []lacev1.DecisionState{state}}
	}
	r.result.FirstPageMilliseconds = map[string]histogram.Summary{}
	for name, request := range map[string]*lacev1.ListDecisionsRequest{
		"oldest":        {},
		"newest":        {NewestFirst: true},
		"party":         {Filter: &lacev1.DecisionFilter{Party: partyName}},
		"pending":       {Filter: selectState(lacev1.DecisionState_DECISION_STATE_PENDING)},
		"committed":     {Filter: selectState(lacev1.DecisionState_DECISION_STATE_COMMITTED)},
		"none disputed": {Filter: selectState(lacev1.DecisionState_DECISION_STATE_DISPUTED)},
		"none overdue":  {Filter: &lacev1.DecisionFilter{Overdue: true}},
	} {
		var times histogram.Histogram
		for range firstPageRepeatCount {
			start := time.Now()
			if _, err := r.measured.ListDecisions(ctx, request); err != nil {
				return fmt.Errorf("first page of %s: %w", name, err)
			}
			times.Add(histogram.Value(time.Since(start).Seconds()*1000), 1)
		}
		r.result.FirstPageMilliseconds[name] = times.Summarize()
	}
	return nil
}

func computeRate(count int, start time.Time) int {
	return int(float64(count) / time.Since(start).Seconds())
}

func (r *scaleRun) timeList(ctx context.Context) error {
	start := time.Now()
	openCount, closedCount, err := countDecisions(ctx, r.measured)
	r.result.ListRate = computeRate(openCount+closedCount, start)
	if err == nil && (openCount != r.result.OpenCount || openCount+closedCount != r.result.DecisionCount) {
		err = fmt.Errorf("the list has %d open and %d closed decisions, expected %d open of %d",
			openCount, closedCount, r.result.OpenCount, r.result.DecisionCount)
	}
	return err
}

// timeWatch reads from the beginning until each decision is added, and each closed one is committed.
func (r *scaleRun) timeWatch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	start, addedCount, committedCount := time.Now(), 0, 0
	for response, err := range r.measured.FollowDecisions(ctx, nil) {
		if err != nil {
			return fmt.Errorf("watch after %d added and %d committed decisions: %w", addedCount, committedCount, err)
		}
		for _, change := range response.GetChanges() {
			if change.GetKind() == lacev1.ChangeKind_CHANGE_KIND_ADDED {
				addedCount++
			} else if change.GetDecision().GetState() == lacev1.DecisionState_DECISION_STATE_COMMITTED {
				committedCount++
			}
		}
		if addedCount == r.result.DecisionCount && committedCount == addedCount-r.result.OpenCount {
			break
		}
	}
	r.result.WatchRate, r.result.AnonymousMiB = computeRate(addedCount, start), r.node.GetAnonymousBytes()>>20
	return nil
}
