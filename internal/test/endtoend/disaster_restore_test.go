package endtoend

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/bench/history"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var (
	graphBlockCount = flag.Uint64("graph-blocks", 20_000_000, "other members' blocks beside a measured restore")
	decisionCount   = flag.Int("decisions", 200_000, "decisions of a measured restore")
)

// restoreTimeout ends a measurement that has long missed its limit.
const restoreTimeout = 30 * time.Minute

// createOrganizationsWithHistory returns two peers among 300 members. Their nodes have blockCount blocks of the others.
func createOrganizationsWithHistory(t *testing.T, blockCount uint64) []*organization {
	const memberCount, runningCount, peakRate = 300, 2, 45_000
	manifest := testnetwork.Must(devnet.Create(t.TempDir(), devnet.Options{
		Organizations: devnet.ListOrganizations(memberCount),
		Adjust: func(index int, settings *config.Config) {
			settings.Mesh.Degree, settings.Mesh.Peers = 0, []config.Peer{{Member: fmt.Sprint("org-", 1-min(index, 1))}}
		},
	}))
	options := history.Options{Seed: 1, End: time.Now(), Segments: []history.Segment{
		{BlockCount: blockCount, Span: time.Duration(blockCount) * (time.Second / peakRate), HasFullRanges: true},
	}}
	var organizations []*organization
	var directories []history.Node
	for index, described := range manifest.Organizations {
		setup := testnetwork.Must(node.LoadSetup(testnetwork.Must(config.Load(described.Nodes[0].Config))))
		credential := setup.Keyring.Credentials()[0]
		signer, _ := setup.Keyring.Signer(credential.Key)
		options.Roster = setup.Roster
		options.Organizations = append(options.Organizations, history.Organization{Signer: signer, Credential: credential})
		if index >= runningCount {
			options.Segments[0].Creators = append(options.Segments[0].Creators, index)
			continue
		}
		setFailoverTimeout(t, described.Profile)
		organizations = append(organizations, newOrganization(t, described))
		for _, files := range described.Nodes {
			directories = append(directories, history.Node{
				Organization: index, GraphDirectory: filepath.Join(files.DataDirectory, datadir.Graph),
				ReferenceDirectory: filepath.Join(files.DataDirectory, datadir.API, refindex.ReferenceDirectoryName),
			})
		}
	}
	requireNoError(t, testnetwork.Must(history.New(options)).Write(t.Context(), vfs.Default, directories))
	return organizations
}

func (o *organization) countArchiveSegments() int {
	_, body, err := fetchText(o.t, http.DefaultClient, http.MethodGet, o.Nodes[0].MonitoringURL+"/metrics", "")
	requireNoError(o.t, err)
	return testnetwork.Must(strconv.Atoi(regexp.MustCompile(`\nlace_archive_segments (\d+)`).FindStringSubmatch(body)[1]))
}

// waitForArchive returns the archive's segment count once that has stayed the same for 15 s.
func (o *organization) waitForArchive() (segmentCount int) {
	for previous := -1; segmentCount != previous; {
		time.Sleep(15 * time.Second)
		previous, segmentCount = segmentCount, o.countArchiveSegments()
	}
	return segmentCount
}

// timeRestore restores the three stopped nodes at once, as on three machines. It logs when each of calls first succeeds,
// and returns the time until all have, and all nodes are ready.
func (o *organization) timeRestore(calls map[string]func(context.Context) error) time.Duration {
	for _, described := range o.Nodes {
		requireNoError(o.t, os.RemoveAll(described.DataDirectory))
	}
	ctx, cancel := context.WithTimeout(o.t.Context(), restoreTimeout)
	defer cancel()
	start := time.Now()
	var steps errgroup.Group
	for _, described := range o.Nodes {
		steps.Go(exec.CommandContext(ctx, executable, "restore", "--from-archive", "--config", described.Config).Run)
	}
	requireNoError(o.t, steps.Wait())
	o.t.Logf("the commands take %.1f s", time.Since(start).Seconds())
	o.startNodes(0, 1, 2)
	repeat := func(name string, call func(context.Context) error) {
		steps.Go(func() (err error) {
			for err = call(ctx); err != nil && ctx.Err() == nil; err = call(ctx) {
				time.Sleep(100 * time.Millisecond)
			}
			o.t.Logf("%s after %.1f s", name, time.Since(start).Seconds())
			return wrapError(err, "%s", name)
		})
	}
	repeat("the first append", func(ctx context.Context) error {
		_, err := o.api.Append(ctx, &lacev1.AppendRequest{})
		return err
	})
	for nodeIndex, process := range o.processes {
		repeat(fmt.Sprint("the readiness of node ", nodeIndex), process.WaitUntilReady)
	}
	for name, call := range calls {
		repeat(name, call)
	}
	requireNoError(o.t, steps.Wait())
	return time.Since(start)
}

func (o *organization) appendSmallRecords(recordCount int) {
	const batchSize = 1000
	var batches errgroup.Group
	batches.SetLimit(4)
	for range recordCount / batchSize {
		batches.Go(func() error {
			request := &lacev1.BatchAppendRequest{}
			for range batchSize {
				request.Records = append(request.Records, &lacev1.AppendRequest{Payload: make([]byte, 100)})
			}
			response, err := o.api.BatchAppend(o.t.Context(), request)
			for _, result := range response.GetResults() {
				if result.GetError() != nil {
					return fmt.Errorf("an append fails: %v", result.GetError())
				}
			}
			return err
		})
	}
	requireNoError(o.t, batches.Wait())
}

func TestDisasterWithTwoMillionRecordsEndsWithinAMinute(t *testing.T) {
	skipUnlessDisasters(t)
	organizations := createOrganizationsWithHistory(t, *graphBlockCount)
	o, peer := organizations[0], organizations[1]
	startWithRemoteBackup(t, config.DefaultLocalMiB, o, peer)
	first := o.appendRecord().String()
	o.appendSmallRecords(2_000_000)
	last := o.appendRecord().String()
	peer.waitForBlock(t, last)
	t.Logf("the archive has %d segments", o.waitForArchive())
	for range 3 {
		o.waitForBackup()
		o.killNodes(0, 1, 2)
		duration := o.timeRestore(map[string]func(context.Context) error{
			"the first read of content": func(ctx context.Context) error {
				_, err := o.api.GetContent(ctx, &lacev1.GetContentRequest{Id: last})
				return err
			},
			"the first list of the oldest blocks": func(ctx context.Context) error {
				_, err := o.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{})
				return err
			},
		})
		if duration > time.Minute {
			t.Error("expected at most a minute")
		}
		o.checkContent(map[string]string{first: "record", last: "record"})
	}
}

// With a window of 64 MiB, all but the last decisions are read from the archive.
func TestDisasterWithDecisionsReturnsEachState(t *testing.T) {
	skipUnlessDisasters(t)
	organizations := createOrganizations(t, 2)
	o, party := organizations[0], organizations[1]
	startWithRemoteBackup(t, smallWindowMiB, o, party)
	var load errgroup.Group
	var mutex sync.Mutex
	var expected []string
	load.SetLimit(512)
	for range *decisionCount {
		load.Go(func() error {
			terms, rule := &lacev1.AppendRequest{Terms: make([]byte, 100)}, &lacev1.Rule{Parties: []string{party.Name}}
			proposal, err := o.api.ProposeWithRule(t.Context(), terms, rule)
			if err == nil {
				_, err = party.api.Approve(t.Context(), proposal.GetDisclosure(), nil)
			}
			if err == nil {
				_, err = o.api.Commit(t.Context(), proposal.GetId(), nil)
			}
			mutex.Lock()
			defer mutex.Unlock()
			expected = append(expected, proposal.GetId())
			return err
		})
	}
	requireNoError(t, load.Wait())
	slices.Sort(expected)
	t.Logf("the archive has %d segments", o.waitForArchive())
	for range 3 {
		o.waitForBackup()
		o.killNodes(0, 1, 2)
		o.timeRestore(map[string]func(context.Context) error{"the first list of decisions": func(ctx context.Context) error {
			_, err := o.api.ListDecisions(ctx, &lacev1.ListDecisionsRequest{})
			return err
		}})
		var actual []string
		for listed, err := range o.api.Decisions(t.Context(), nil) {
			if requireNoError(t, err); listed.GetState() == lacev1.DecisionState_DECISION_STATE_COMMITTED {
				actual = append(actual, listed.GetId())
			}
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Fatalf("%d decisions are committed, expected the %d of the load", len(actual), len(expected))
		}
	}
}
