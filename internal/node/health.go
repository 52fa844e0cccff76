package node

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/apiserver"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/node/metrics"
)

const loopTimeout = 5 * time.Second

// check is the result of one named health check; err is nil if it passed.
type check struct {
	name string
	err  error
}

func hasFailure(checks []check) bool {
	return slices.ContainsFunc(checks, func(c check) bool { return c.err != nil })
}

// serveChecks answers 200 or 503, with one line per check.
func serveChecks(runChecks func() []check) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		checks := runChecks()
		response.Header().Set("Content-Type", "text/plain; charset=utf-8")
		if hasFailure(checks) {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		for _, c := range checks {
			if c.err != nil {
				fmt.Fprintf(response, "failed %s: %v\n", c.name, c.err)
			} else {
				fmt.Fprintf(response, "ok %s\n", c.name)
			}
		}
	}
}

// checkLiveness fails only where a restart helps. A closed core passes, since the node reopens it.
func (n *node) checkLiveness() []check {
	opened := n.instance.Load()
	if opened != nil {
		checks := []check{
			{"replica_loop", probeLoop(opened.replicaLoop)},
			{"sequencer_loop", probeLoop(opened.sequencerLoop)},
		}
		if n.instance.Load() == opened {
			return checks
		}
	}
	return []check{{name: "process"}}
}

func probeLoop(loop eventloop.Loop) error {
	hasRun := make(chan struct{})
	loop.Post(func() { close(hasRun) })
	select {
	case <-hasRun:
		return nil
	case <-time.After(loopTimeout):
		return fmt.Errorf("no response within %s", loopTimeout)
	}
}

// checkReadiness passes when the node serves reads and appends. Lag behind its
// siblings fails it. Lag behind other organizations does not: appends continue in a partition.
func (n *node) checkReadiness() []check {
	opened, err := n.getInstance()
	if err == nil {
		err = cmp.Or(opened.api.CheckAccessLog(), n.reads.checkStall())
	}
	if err != nil {
		return []check{{"storage", err}}
	}
	ownChain, states := opened.Sequencer.Status(), opened.api.GetDecisions()
	decisionsCheck := check{
		fmt.Sprintf("decisions (lag %s)", states.GetLag().Round(time.Second)), describeWait(states.DescribeWait()),
	}
	if ownChain.IsReadOnly {
		// No node of a barred member will ever sign again, and a load balancer must let it read and erase its content.
		// It needs its siblings' blocks and its decision states all the same, since operators take the next node down on
		// this signal.
		var graphErr error
		if !opened.Replica.IsRecovered() {
			graphErr = describeWait(cmp.Or(opened.Replica.Status().WaitingFor, "the blocks of its siblings"))
		}
		return []check{{"storage", nil}, {"graph", graphErr}, {"own_chain", nil}, decisionsCheck}
	}
	signingErr := opened.checkSigning()
	if ownChain.Alarm != "" {
		signingErr = errors.New(ownChain.Alarm)
	}
	checks := []check{
		{"storage", nil},
		{"graph", describeWait(opened.Replica.Status().WaitingFor)},
		{"current", opened.Replica.CheckCurrent()},
		{"own_chain", describeWait(ownChain.WaitingFor)},
		{"signing", signingErr},
		decisionsCheck,
	}
	if err := opened.Replica.Roster().CheckFormat(); err != nil {
		checks = append(checks, check{"format", err})
	}
	// Open links outlast the certificate's replacement, so it only explains another failure.
	if hasFailure(checks) {
		checks = append(checks, check{"mesh_certificate", opened.checkMeshCertificate()})
	}
	return checks
}

func (i *instance) checkMeshCertificate() error {
	_, err := verifyCertificate(i.Replica.Roster(), i.node.setup.Load().MeshCertificate.Leaf)
	return err
}

func (i *instance) getHostStatus() apiserver.HostStatus {
	status := apiserver.HostStatus{SigningKeyError: i.checkSigning(), Neighbors: *i.neighbors.Load()}
	if err := i.node.setup.Load().Check(i.Replica.Roster()); err != nil {
		status.Problems = strings.Split(err.Error(), "\n")
	}
	if failure := i.node.reloadFailure.Load(); failure != nil {
		status.Problems = append(status.Problems, "the last reload failed, so the earlier credentials stay in use: "+
			strings.ReplaceAll((*failure).Error(), "\n", "; "))
	}
	if err := i.node.checkProvider(); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	status.Diagnosis = i.node.monitor.Diagnose(i.node.getMemberName)
	status.FinalizedVersion = i.Finalized.Get()
	status.Problems = append(status.Problems, i.listVersionProblems(i.Replica.Status().Links)...)
	status.Problems = slices.Concat(status.Problems, i.listSiteProblems(), i.listBackupProblems())
	status.BackupAge = i.getBackupAge()
	if i.node.hasDiscardedData.Load() {
		status.Problems = append(status.Problems, "destroy "+filepath.Join(i.node.directory.Path, datadir.Discarded)+
			", which holds content from before a restore that no erasure reaches")
	}
	if i.node.space.budget.IsLow() {
		status.Problems = append(status.Problems,
			"the disk is full: the node stores no blocks of other members, and appends need two nodes with space")
	}
	if problem := i.Replica.Status().Archive.Problem; problem != "" {
		status.Problems = append(status.Problems, "archive: "+problem)
	}
	if err := i.Store.ArchiveErr(); err != nil {
		status.Problems = append(status.Problems, "graph.archive_directory: "+err.Error())
	}
	status.BarredReason = i.Replica.DescribeBar(i.node.setup.Load().Self.Member)
	if i.node.reads.checkStall() != nil {
		return status // ListRetiredKeys can read the log.
	}
	for _, retired := range i.ListRetiredKeys() {
		status.RetiredKeys = append(status.RetiredKeys,
			&lacev1.RetiredKey{Key: retired.Key.String(), Removable: retired.IsRemovable})
	}
	return status
}

func (i *instance) listSiteProblems() (problems []string) {
	own := i.Sequencer.Status()
	if own.IsSiteAway && i.node.config.Mesh.RequireTwoSites {
		problems = append(problems, "the second site is away or lags, so mesh.require_two_sites refuses appends")
	} else if own.IsSiteAway {
		problems = append(problems, "the second site is away or lags, so new records are in one site only")
	}
	if own.HasSiteMismatch {
		problems = append(problems, "a sibling has other mesh.sites or mesh.require_two_sites, and the leader's apply")
	}
	return problems
}

func describeWait(waitingFor string) error {
	if waitingFor == "" {
		return nil
	}
	return errors.New("waiting for " + waitingFor)
}

func (n *node) takeSnapshot() metrics.Snapshot {
	setup := n.setup.Load()
	snapshot := metrics.Snapshot{
		HasReloadFailed: n.reloadFailure.Load() != nil,
		Refusals:        &n.tokens.Refusals, HasProviderFailed: n.checkProvider() != nil,
		HasDiscardedData: n.hasDiscardedData.Load(),
		IsDiskFull:       n.space.budget.IsLow(),
		Diagnosis:        n.monitor.Diagnose(n.getMemberName), GetMemberName: n.getMemberName,
		LongStepCount: n.watchdog.CountLongSteps(),
		Self:          setup.Self, IsReady: !hasFailure(n.checkReadiness()), Directory: n.directory, Traffic: &n.traffic,
		MeshCertificateExpiry: setup.MeshCertificate.Leaf.NotAfter, APICertificateExpiry: setup.GetAPICertificateExpiry(),
	}
	if opened := n.instance.Load(); opened != nil {
		snapshot.Core, snapshot.BackupAge = opened.Core, opened.getBackupAge()
		snapshot.DecisionLag = opened.api.GetDecisions().GetLag()
		snapshot.StampDelay = opened.api.GetStampDelay()
		snapshot.InboxKeyOverdueTime = opened.api.GetInbox().GetKeyOverdueTime()
	}
	return snapshot
}
