package sequencer_test

import (
	"bytes"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// newRequest returns a request whose payload occurs nowhere else.
func (c *cluster) newRequest() sequencer.AppendRequest {
	return sequencer.AppendRequest{
		Kind:           "test",
		Terms:          fmt.Appendf(nil, "terms-%016x", c.random.Uint64()),
		Payload:        fmt.Appendf(nil, "payload-%016x", c.random.Uint64()),
		IdempotencyKey: fmt.Sprintf("key-%016x", c.random.Uint64()),
	}
}

// startAppend returns the results, which are nil until the append completes.
func (n *node) startAppend(requests ...sequencer.AppendRequest) *[]sequencer.AppendResult {
	results := new([]sequencer.AppendResult)
	n.Append(requests, func(completed []sequencer.AppendResult) {
		if *results != nil {
			n.cluster.Fatal("an append has completed twice")
		}
		*results = completed
		for i, result := range completed {
			if _, isKnown := n.cluster.acknowledged[result.ID]; result.Err == nil && !isKnown {
				n.cluster.acknowledged[result.ID] = requests[i].Payload
			}
		}
	})
	return results
}

func (c *cluster) waitForResults(results *[]sequencer.AppendResult) []sequencer.AppendResult {
	c.Helper()
	c.waitUntil("the result of an append", func() bool { return *results != nil })
	return *results
}

func (n *node) tryAppend(request sequencer.AppendRequest) sequencer.AppendResult {
	n.cluster.Helper()
	return n.cluster.waitForResults(n.startAppend(request))[0]
}

// appendRecords appends count new records in batches of at most 50.
func (n *node) appendRecords(count int) (ids []block.ID) {
	n.cluster.Helper()
	for len(ids) < count {
		requests := make([]sequencer.AppendRequest, min(count-len(ids), 50))
		for i := range requests {
			requests[i] = n.cluster.newRequest()
		}
		for _, result := range n.cluster.waitForResults(n.startAppend(requests...)) {
			if result.Err != nil {
				n.cluster.Fatalf("append at node %d: %v", n.peer.NodeIndex, result.Err)
			}
			ids = append(ids, result.ID)
		}
	}
	return ids
}

// waitForValue runs an operation to its end.
func waitForValue[Value any](c *cluster, start func(done func(Value, error))) (value Value, err error) {
	c.Helper()
	isDone := false
	start(func(result Value, resultErr error) { value, err, isDone = result, resultErr, true })
	c.waitUntil("the result of an operation", func() bool { return isDone })
	return value, err
}

func (c *cluster) waitForError(start func(done func(error))) error {
	c.Helper()
	_, err := waitForValue(c, func(done func(bool, error)) { start(func(err error) { done(true, err) }) })
	return err
}

func (n *node) readContent(id block.ID) (sequencer.Content, error) {
	n.cluster.Helper()
	return waitForValue(n.cluster, func(done func(sequencer.Content, error)) { n.ReadContent(id, done) })
}

func (n *node) startErase(ids []block.ID, done func(error)) {
	n.EraseRecords(ids, func(_ int, err error) { done(err) })
}

func (n *node) eraseRecords(ids ...block.ID) {
	n.cluster.Helper()
	if err := n.cluster.waitForError(func(done func(error)) { n.startErase(ids, done) }); err != nil {
		n.cluster.Fatalf("erase at node %d: %v", n.peer.NodeIndex, err)
	}
	for _, id := range ids {
		n.cluster.acknowledged[id] = nil
	}
}

func (n *node) listRecords(filter sequencer.RecordFilter) (records []sequencer.Content, err error) {
	n.cluster.Helper()
	for hasMore := true; hasMore; {
		page, err := waitForValue(n.cluster, func(done func(sequencer.RecordPage, error)) { n.ListRecords(filter, done) })
		if err != nil {
			return nil, err
		}
		records, filter.FirstSequence, hasMore = append(records, page.Records...), page.NextSequence, page.HasMore
	}
	return records, nil
}

// checkAcknowledged checks that each node serves every acknowledged append and erasure, and that all is published.
func (c *cluster) checkAcknowledged() {
	c.Helper()
	for _, member := range c.nodes {
		// A node that finds a corrupt index restarts once.
		c.waitUntilReady()
		records, err := member.listRecords(sequencer.RecordFilter{IncludesContent: true})
		if err != nil && !member.isRunning {
			c.waitUntilReady()
			records, err = member.listRecords(sequencer.RecordFilter{IncludesContent: true})
		}
		if err != nil {
			c.Fatalf("list at node %d: %v", member.peer.NodeIndex, err)
		}
		for id, expected := range c.acknowledged {
			if id.Sequence > uint64(len(records)) || records[id.Sequence-1].ID != id {
				c.Fatalf("node %d has lost acknowledged block %s", member.peer.NodeIndex, id)
			}
			content := records[id.Sequence-1]
			if !bytes.Equal(content.Record.Payload.Content, expected) ||
				(content.State == sequencer.ContentErased) != (expected == nil) {
				c.Fatalf(
					"node %d: block %s has state %d and payload %.40q, expected %.40q",
					member.peer.NodeIndex,
					id,
					content.State,
					content.Record.Payload.Content,
					expected,
				)
			}
		}
		c.waitUntil("publication", func() bool { return c.getPublishedSequence() >= uint64(len(records)) })
	}
}

// checkAbsent checks that no disk holds any of patterns.
func (c *cluster) checkAbsent(patterns ...[]byte) {
	c.Helper()
	for _, member := range c.nodes {
		for _, pattern := range patterns {
			if paths := member.disk.FindBytes(pattern); len(paths) > 0 {
				c.Fatalf("node %d holds %q in %v", member.peer.NodeIndex, pattern, paths)
			}
		}
	}
}
