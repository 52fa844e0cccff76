package simulator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/checker"
)

const (
	clientTimeout    = 1500 * time.Millisecond
	clientRetryDelay = 200 * time.Millisecond
)

// Record is what a client knows about one of its appends.
type Record struct {
	Request sequencer.AppendRequest
	// ID is the zero value until some node has acknowledged the append.
	ID block.ID
	// Content is the last available record that a node has returned, with its salts.
	Content *block.Record

	// acknowledgedAt and erasedAt are when a client has first learned that, or zero.
	acknowledgedAt, erasedAt time.Time

	hasDroppedReferences bool
	isErasureRequested   bool
	isErased             bool
	// A restore of all three nodes may lose the content, or the whole block.
	mayBeLost, isAbandoned bool
	// isMissingFromBackup means that it was erased while the restored backup was written, and that the restore has lost
	// that erasure.
	isMissingFromBackup bool
}

// IsAcknowledged reports whether some node has acknowledged the append.
func (r *Record) IsAcknowledged() bool { return r.ID.Sequence > 0 }

func (r *Record) noteErasure(now time.Time) {
	if !r.isErased {
		r.isErased, r.erasedAt = true, now
	}
}

// retryOperation calls attempt with random nodes until it reports success. A
// reply can be lost, or arrive after the next attempt has started.
func (o *Organization) retryOperation(attempt func(node *Node, reply func(isSuccessful bool))) {
	s, epoch := o.simulation, o.restoreCount
	o.pendingOperationCount++
	isDone, attemptCount := false, 0
	var scheduleAttempt func(delay time.Duration)
	scheduleAttempt = func(delay time.Duration) {
		expectedCount := attemptCount
		s.Clock.Schedule(delay, func() {
			if isDone || attemptCount != expectedCount || epoch != o.restoreCount {
				return
			}
			attemptCount++
			node := selectOne(s.random, o.Nodes...)
			if node.process == nil {
				scheduleAttempt(clientRetryDelay)
				return
			}
			scheduleAttempt(clientTimeout)
			attempt(node, func(isSuccessful bool) {
				switch {
				case isDone || s.random.Float64() < s.config.ReplyLossRate:
				case isSuccessful:
					isDone = true
					o.pendingOperationCount--
				default:
					scheduleAttempt(clientRetryDelay)
				}
			})
		})
	}
	scheduleAttempt(0)
}

// NewRecord returns a record with a unique payload of at least payloadBytes.
func (o *Organization) NewRecord(payloadBytes int, references ...block.ID) *Record {
	// The random part keeps a flipped bit from turning one record's bytes into another's.
	name := fmt.Sprintf("%d-%d-%08x", o.index, len(o.records), o.simulation.random.Uint32())
	payload := []byte(privateMarker + "payload-" + name)
	record := &Record{Request: sequencer.AppendRequest{
		Kind:           privateMarker + "kind",
		IdempotencyKey: privateMarker + "key-" + name,
		References:     references,
		Terms: []byte(
			privateMarker + "terms-" + name,
		),
		Payload: append(payload, make([]byte, max(payloadBytes-len(payload), 0))...),
	}}
	o.records = append(o.records, record)
	return record
}

// Append starts a client that appends records in one batch and retries until it succeeds.
func (o *Organization) Append(records ...*Record) {
	o.retryOperation(func(node *Node, reply func(bool)) { node.Append(records, reply) })
}

// AppendMany is Append for count new records, in batches.
func (o *Organization) AppendMany(count int) []*Record {
	records := make([]*Record, count)
	for index := range records {
		records[index] = o.NewRecord(0)
	}
	for batch := range slices.Chunk(records, sequencer.MaxBatchRecords/8) {
		o.Append(batch...)
	}
	return records
}

// Append makes one attempt at this node and checks the results.
func (n *Node) Append(records []*Record, reply func(isSuccessful bool)) {
	requests := make([]sequencer.AppendRequest, len(records))
	for index, record := range records {
		requests[index] = record.Request
	}
	n.Core().Sequencer.Append(requests, func(results []sequencer.AppendResult) {
		isSuccessful := true
		for index, result := range results {
			isSuccessful = n.checkAppendResult(records[index], result) && isSuccessful
		}
		if isSuccessful {
			n.checkDurability(records[len(records)-1])
		}
		reply(isSuccessful)
	})
}

func (n *Node) checkAppendResult(record *Record, result sequencer.AppendResult) (isSuccessful bool) {
	s := n.simulation
	switch err := result.Err; {
	case errors.Is(err, sequencer.ErrBarredReference), errors.Is(err, sequencer.ErrUnknownReference),
		errors.Is(err, sequencer.ErrFloodReference):
		record.Request.References, record.hasDroppedReferences = nil, true
		return false
	case errors.Is(err, sequencer.ErrKeyConflict) && record.hasDroppedReferences:
	case errors.Is(err, sequencer.ErrKeyErased) && record.isErasureRequested:
	case err != nil:
		n.checkRetryable(err)
		return false
	case result.IsDuplicate && result.Signature == block.Signature{} && len(n.organization.destroyedKeys) > 0:
	default:
		s.check(n, s.checker.CheckReceipt(result.ID, result.Signature, n.organization.listPublicKeys()))
	}
	if record.IsAcknowledged() && record.ID != result.ID {
		s.failf("P1: %v has acknowledged %v for a retry of %v", n, result.ID, record.ID)
	}
	record.ID, record.acknowledgedAt = result.ID, cmp.Or(record.acknowledgedAt, s.Clock.Now())
	return true
}

func (n *Node) checkRetryable(err error) {
	n.simulation.logf("%v refuses a request: %v", n, err)
	isRetryable := errors.Is(err, sequencer.ErrUnavailable) || errors.Is(err, sequencer.ErrOverloaded) ||
		errors.Is(err, sequencer.ErrQuotaExhausted) && n.simulation.config.Settings.Quota == smallQuota ||
		errors.Is(err, sequencer.ErrSigningStopped) &&
			(n.organization.mayDiverge || n.organization.formerMachine != nil || n.isFromBeforeRestore)
	if !isRetryable && n.organization.isHonest {
		n.simulation.failf("%v has refused a valid request for good: %v", n, err)
	}
}

// checkDurability looks for an acknowledged payload in the synced bytes of the disks.
func (n *Node) checkDurability(record *Record) {
	holderCount := 0
	for _, holder := range n.organization.Nodes {
		if holderCount < 2 &&
			(holder.hasLostData || holder.exposure.IsDiskCorrupt || holder.Disk.HoldsDurably(record.Request.Payload)) {
			holderCount++
		}
	}
	if holderCount < 2 && !record.isErasureRequested {
		n.simulation.failf("P1: %v has acknowledged %v, which is durable on %d nodes", n, record.ID, holderCount)
	}
}

// Read starts a client that reads an acknowledged record and retries until it succeeds.
func (o *Organization) Read(record *Record) {
	o.retryOperation(func(node *Node, reply func(bool)) { node.Read(record, reply) })
}

// Read makes one attempt at this node and checks the result.
func (n *Node) Read(record *Record, reply func(isSuccessful bool)) {
	wasErased := record.isErased
	n.Core().Sequencer.ReadContent(record.ID, func(content sequencer.Content, err error) {
		if err == nil {
			n.simulation.check(n, n.checkContent(record, &content, wasErased))
		} else {
			n.checkRetryable(err)
		}
		reply(err == nil)
	})
}

func (n *Node) checkContent(record *Record, content *sequencer.Content, wasErased bool) error {
	actual := &content.Record
	switch {
	case content.State == sequencer.ContentLost && (record.mayBeLost || record.isMissingFromBackup):
	case content.State == sequencer.ContentErased && record.isErasureRequested:
		if len(actual.Payload.Content)+len(actual.Terms.Content) > 0 || actual.Payload.Salt != (block.Salt{}) ||
			actual.Terms.Salt != (block.Salt{}) {
			return fmt.Errorf("P5: erased block %v has returned content or salts", record.ID)
		}
		record.noteErasure(n.simulation.Clock.Now())
	case content.State != sequencer.ContentAvailable:
		return fmt.Errorf("P1: the content of %v is in state %d", record.ID, content.State)
	case wasErased:
		return fmt.Errorf("P5: the content of %v is readable after its erasure", record.ID)
	case !bytes.Equal(actual.Payload.Content, record.Request.Payload) ||
		!bytes.Equal(actual.Terms.Content, record.Request.Terms):
		return fmt.Errorf(
			"P1: block %v has payload %q, expected %q",
			record.ID,
			actual.Payload.Content,
			record.Request.Payload,
		)
	default:
		exposed := n.simulation.checker.FindBlock(record.ID)
		if exposed != nil && exposed.Commitment != checker.ComputeCommitment(record.ID.Creator, actual) {
			return fmt.Errorf("P1: the record of %v does not open its commitment", record.ID)
		}
		record.Content = actual
	}
	return nil
}

// Erase starts a client that erases acknowledged records and retries until it succeeds.
func (o *Organization) Erase(records ...*Record) {
	ids := make([]block.ID, len(records))
	for index, record := range records {
		ids[index], record.isErasureRequested = record.ID, true
	}
	o.retryOperation(func(node *Node, reply func(bool)) {
		finish := func(_ int, err error) {
			if err != nil && !errors.Is(err, sequencer.ErrLeaderChanged) {
				node.checkRetryable(err)
			}
			for _, record := range records {
				if err == nil {
					record.noteErasure(o.simulation.Clock.Now())
				}
			}
			reply(err == nil)
		}
		chain := node.Core().Sequencer
		chain.PrepareErasure(ids, func(prepared sequencer.PreparedErasure, err error) {
			switch {
			case err != nil:
				finish(0, err)
			case prepared != nil:
				prepared(finish)
			default:
				chain.EraseRecords(ids, finish)
			}
		})
	})
}
