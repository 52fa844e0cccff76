package load

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const (
	auditCallsPerNode = 4
	auditSampleSize   = 20
)

// Audit ends the writes, waits for the network to converge, and reads everything back from every node.
// Each stage may take timeout. What a stage omits after that is missing from the trace, which the check reports.
func (w *Workload) Audit(ctx context.Context, timeout time.Duration) {
	defer w.Stop()
	w.stopWriting()
	w.waitOrStop(&w.writers, timeout)
	w.finishTrades(ctx, timeout)
	w.Client.Trace.Add(trace.Event{Method: trace.MethodLoadEnd})
	heads := w.waitForConvergence(ctx, timeout)
	w.mutex.Lock()
	w.finalHeads = heads
	w.mutex.Unlock()
	w.waitOrStop(&w.followers, timeout)
	w.Stop()
	w.openTradeProposals(ctx, timeout)

	var group sync.WaitGroup
	for _, node := range w.Client.ListNodes() {
		group.Go(func() { w.auditNode(ctx, node, timeout) })
	}
	group.Wait()
}

func (w *Workload) waitOrStop(group *sync.WaitGroup, timeout time.Duration) {
	timer := time.AfterFunc(timeout, w.stopReading)
	defer timer.Stop()
	group.Wait()
}

// getHeads returns the highest sequence of each honest creator at node. It is empty if the node does not answer.
func (w *Workload) getHeads(ctx context.Context, node trace.Node) map[spec.Member]uint64 {
	var frontier trace.Frontier
	w.Client.call(ctx, trace.Event{Method: "GetFrontier", Node: node}, struct{}{}, &frontier)
	heads := map[spec.Member]uint64{}
	for _, head := range frontier.Heads {
		if !w.isDishonest(head.Creator) {
			heads[head.Creator] = head.Sequence
		}
	}
	return heads
}

// waitForConvergence returns the highest sequence of each creator, once every node exposes it or after timeout.
func (w *Workload) waitForConvergence(ctx context.Context, timeout time.Duration) map[spec.Member]uint64 {
	target := map[spec.Member]uint64{}
	deadline := time.Now().Add(timeout)
	for _, node := range w.Client.ListNodes() {
		status, _ := w.Client.WaitUntilReady(ctx, node, time.Until(deadline)) // A failure is in the trace.
		target[status.Member] = max(target[status.Member], status.Cluster.CommittedSequence)
		for creator, sequence := range w.getHeads(ctx, node) {
			target[creator] = max(target[creator], sequence)
		}
	}
	for _, node := range w.Client.ListNodes() {
		for isBehind := true; isBehind && time.Now().Before(deadline) && Sleep(ctx, time.Millisecond); {
			heads := w.getHeads(ctx, node)
			isBehind = false
			for creator, sequence := range target {
				isBehind = isBehind || heads[creator] < sequence
			}
			if isBehind {
				Sleep(ctx, frontierInterval)
			}
		}
	}
	return target
}

func (w *Workload) auditNode(ctx context.Context, node trace.Node, timeout time.Duration) {
	// The audit of a node ends once no call has been answered for timeout.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	call := func(method, session string, request, response any) bool {
		if ctx.Err() != nil {
			return false
		}
		code := w.Client.callUntilAnswered(ctx, trace.Event{Method: method, Node: node, Session: session}, request, response)
		timer.Reset(timeout)
		return code == ""
	}
	listBlocks := func(name string, filter trace.Filter) {
		query := trace.Query{Filter: filter, IncludeAttestations: true}
		for page := (trace.Page{HasMore: true}); page.HasMore; query.Cursor = page.Cursor {
			page = trace.Page{}
			call("ListBlocks", fmt.Sprintf("audit/%s/%s", node, name), query, &page)
		}
	}
	listBlocks("all", trace.Filter{})
	listBlocks("kind", trace.Filter{Kind: w.setup.Kind})
	observed := w.observed[node.Organization]
	for index := 0; index < len(observed); index += len(observed)/auditSampleSize + 1 {
		listBlocks(fmt.Sprintf("references-%d", index), trace.Filter{References: &observed[index]})
	}
	for index := 0; index < len(w.proposals); index += len(w.proposals)/auditSampleSize + 1 {
		call("ListVerdicts", "audit", trace.VerdictRequest{Proposal: w.proposals[index]}, nil)
	}
	listDecisions := func(name string, states ...string) {
		query := trace.DecisionQuery{Filter: trace.DecisionFilter{States: states}, Limit: 100}
		for page := (trace.DecisionPage{HasMore: true}); page.HasMore; query.Cursor = page.Cursor {
			page = trace.DecisionPage{}
			call("ListDecisions", fmt.Sprintf("audit/%s/%s", node, name), query, &page)
		}
	}
	listDecisions("decisions")
	listDecisions("open", trace.DecisionPending, trace.DecisionApproved, trace.DecisionRejected)
	inboxQuery := trace.DecisionQuery{Filter: trace.DecisionFilter{Kind: w.setup.GetTradeKind()}, Limit: 10}
	for page := (trace.InboxPage{HasMore: len(w.tradeLog.trades) > 0}); page.HasMore; inboxQuery.Cursor = page.Cursor {
		page = trace.InboxPage{}
		call("ListInbox", "audit", inboxQuery, &page)
	}
	var group errgroup.Group
	group.SetLimit(auditCallsPerNode)
	for _, d := range w.decisions {
		group.Go(func() error {
			call("GetDecision", "audit", trace.VerdictRequest{Proposal: d.Proposal}, nil)
			return nil
		})
	}
	for index, id := range slices.Concat(w.acknowledged[node.Organization], w.decisionRecords[node.Organization]) {
		group.Go(func() error {
			if w.erased[id] > 0 || index%trace.NodesPerOrganization == node.Index {
				call("GetContent", "", trace.Lookup{ID: id}, nil)
			}
			parts := allParts
			if w.erased[id] > 0 {
				parts = &trace.Parts{Metadata: true}
			}
			var response trace.Disclosed
			call("Disclose", "", trace.Lookup{ID: id, Parts: parts}, &response)
			w.addSalts(response)
			return nil
		})
	}
	for _, record := range w.replays[node.Organization] {
		group.Go(func() error { call("Append", "", record, nil); return nil })
	}
	_ = group.Wait() // The functions return no error.
	if last := w.finalHeads[w.setup.Members[node.Organization]]; last > 0 {
		export := trace.Export{FirstSequence: last - min(last, maxExportedBlocks) + 1, LastSequence: last, Parts: *allParts}
		for trace.IsRetryable(w.Client.export(ctx, node, export)) && Sleep(ctx, retryInterval) {
			continue
		}
	}
	call("GetRoster", "audit", struct{}{}, nil)
	call("ListEvidence", "", struct{}{}, nil)
	call("GetStatus", "", struct{}{}, nil)
}

// GetSecrets returns the known salts and content prefixes, each with whether it must leave the disks of organization.
func (w *Workload) GetSecrets(organization int) map[spec.Hash]bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	secrets := make(map[spec.Hash]bool, len(w.secrets))
	for secret, id := range w.secrets {
		secrets[secret] = w.erased[id] > 0 && id.Creator == w.setup.Members[organization]
	}
	// The organization keeps the terms that it has answered, and a verdict's terms can hold a copy of its own.
	for _, proposal := range w.answered[organization] {
		var disclosure spec.Disclosure
		if json.Unmarshal(proposal.Disclosure, &disclosure) != nil || disclosure.Terms == nil {
			continue
		}
		for content := disclosure.Terms.Content; len(content) >= len(spec.Hash{}); content = content[1:] {
			if secrets[spec.Hash(content)] {
				secrets[spec.Hash(content)] = false
			}
		}
	}
	return secrets
}
