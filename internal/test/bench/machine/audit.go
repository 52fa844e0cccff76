package machine

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/bench/fingerprint"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/load"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	auditRetryInterval = 200 * time.Millisecond
	// shutdownMargin keeps a machine's nodes up until the slowest clock has ended the audit.
	shutdownMargin = 2 * time.Second
)

// audit checks the state of the honest organizations after the run.
func (r *runner) audit(ctx context.Context) {
	end := min(r.trial.Clock.Now(), r.trial.GetDeadline()) + r.options.AuditTimeout
	auditing, cancel := context.WithTimeout(ctx, end-r.trial.Clock.Now())
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for organization, generator := range r.generators {
		if !r.trial.Workload.IsHonest(organization) {
			continue
		}
		group.Go(func() {
			record := generator.Audit(auditing)
			mutex.Lock()
			defer mutex.Unlock()
			r.record.Clients = append(r.record.Clients, record)
		})
		for _, n := range r.testbed.NodesByOrganization[organization] {
			group.Go(func() { r.auditNode(auditing, n) })
		}
	}
	if r.isDistributed() {
		r.record.ProbesAfter = r.probeClocks(ctx, end)
		r.trial.Clock.SleepUntil(ctx, end+shutdownMargin)
	}
	group.Wait()
}

// auditNode checks a node's proofs, and the blocks that it exposes of forging organizations.
func (r *runner) auditNode(ctx context.Context, n *testbed.Node) {
	record := r.record.Nodes[slices.Index(r.testbed.Nodes, n)]
	record.SiblingRoundTrip, record.PeerRoundTrip = r.testbed.CheckRoundTrips(ctx, n)
	for {
		err := errors.Join(r.meters[n].observer.AuditEvidence(ctx), r.auditForgeries(ctx, n))
		if err == nil {
			return
		}
		if errors.Is(err, load.ErrUnverifiable) || !ctxtime.Sleep(ctx, auditRetryInterval) {
			for failure := range strings.SplitSeq(err.Error(), "\n") {
				r.trial.Findings.AddViolation("node %v failed the checks after the run: %s", n.ID, failure)
			}
			return
		}
	}
}

// auditForgeries verifies all blocks of the forging organizations, and the head of every other. A block that was forged
// in an honest creator's name stays the head, because none of that creator's blocks extends it.
func (r *runner) auditForgeries(ctx context.Context, n *testbed.Node) error {
	w := r.trial.Workload
	if !slices.ContainsFunc(w.Faults, func(fault workload.Fault) bool { return fault.Action == workload.Forge }) {
		return nil
	}
	checkHeader := func(header *block.Header, _ block.PublicKey) {
		if adversary.IsForged(header) {
			r.trial.Findings.AddViolation("node %v exposes the forged block %v", n.ID, header.ID())
		}
	}
	var errs []error
	for creator, head := range r.meters[n].observer.ListHighestSequences() {
		firstSequence := max(head, 1)
		if w.FindFault(workload.Forge, creator) != nil {
			firstSequence = r.trial.Sampling.GetHistoryHead(creator) + 1
		}
		// A forgery can make the node refuse one creator's list, which must not hide the forger's.
		errs = append(errs, load.ListVerifiedBlocks(ctx, r.trial, n.Service, creator, firstSequence, checkHeader))
	}
	return errors.Join(errs...)
}

// countResiduals scans the nodes' files at the end of each residual_count limit's
// window. The result has an entry for every node, by limit index.
func (r *runner) countResiduals(ctx context.Context) map[*testbed.Node]map[int]histogram.Value {
	counts := map[*testbed.Node]map[int]histogram.Value{}
	for _, n := range r.testbed.Nodes {
		counts[n] = map[int]histogram.Value{}
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for limitIndex, limit := range r.trial.Workload.Limits {
		if limit.Metric != workload.ResidualCount || r.options.Run.Settings.HasExternalNodes {
			continue
		}
		group.Go(func() {
			if !r.trial.Clock.SleepUntil(ctx, limit.From.Duration()) {
				return
			}
			erased := r.collectErasedPayloads(&limit)
			if erased == nil || !r.trial.Clock.SleepUntil(ctx, limit.To.Duration()) {
				return
			}
			for _, n := range r.testbed.Nodes {
				group.Go(func() {
					if count, isMeasured := r.scanNode(n, erased); isMeasured {
						mutex.Lock()
						defer mutex.Unlock()
						counts[n][limitIndex] = histogram.Value(count)
					}
				})
			}
		})
	}
	group.Wait()
	return counts
}

// collectErasedPayloads returns the payloads erased before the limit's window, or nil
// if the limit cannot be measured.
func (r *runner) collectErasedPayloads(limit *workload.Limit) *fingerprint.Set[int] {
	erased, count := fingerprint.NewSet[int](), 0
	for organization, generator := range r.generators {
		if !limit.Organizations.Contains(organization) || !r.trial.Workload.IsHonest(organization) {
			continue
		}
		for _, payload := range generator.ListErasedPayloads(limit.From.Duration()) {
			if len(payload) < fingerprint.FragmentBytes {
				r.trial.Findings.AddInvalid(
					"residual_count cannot recognize an erased payload of %d bytes; the minimum is %d",
					len(payload),
					fingerprint.FragmentBytes,
				)
				return nil
			}
			erased.Add(payload, count)
			count++
		}
	}
	r.trial.Findings.AddNote("residual_count searches for %d erased payloads", count)
	return erased
}

func (r *runner) scanNode(n *testbed.Node, erased *fingerprint.Set[int]) (count int, isMeasured bool) {
	paths, err := erased.ScanDirectory(n.DataDirectory)
	if err != nil {
		r.trial.Findings.AddInvalid("residual_count of node %v: %v", n.ID, err)
		return 0, false
	}
	for _, path := range paths {
		r.trial.Findings.AddNote("node %v holds %d erased payloads, one of them in %s", n.ID, len(paths), path)
		break
	}
	return len(paths), true
}
