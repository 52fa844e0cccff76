package load

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// On average, one operation in four appends a batch of 2 to 8 records.
const meanRecordsPerOperation = 2

// backlogTimeout ends a backlog that the nodes do not accept. The check then finds records that were never
// acknowledged.
const backlogTimeout = 10 * time.Minute

var allParts = &trace.Parts{Metadata: true, Terms: true, Payload: true}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = cryptorand.Read(data) // Never fails.
	return data
}

// newPlainRecord returns a record without references.
func (a *actor) newPlainRecord(payloadSize int) trace.Record {
	a.recordCount++
	return trace.Record{
		Kind: a.setup.Kind, Terms: generateBytes(32 + a.random.IntN(32)), Payload: generateBytes(payloadSize),
		IdempotencyKey: fmt.Sprintf("%s/%s/%d", a.setup.Kind, a.name, a.recordCount),
	}
}

func (a *actor) newRecord() trace.Record {
	payloadSize := 32 + a.random.IntN(300)
	if a.random.IntN(200) == 0 {
		payloadSize += a.random.IntN(100_000)
	}
	record := a.newPlainRecord(payloadSize)
	for a.random.IntN(5) == 0 {
		if id, ok := a.selectID(a.observed, a.organization); ok && !slices.Contains(record.References, id) {
			record.References = append(record.References, id)
		}
	}
	return record
}

func (a *actor) addSecrets(record trace.Record, id spec.ID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.secrets[spec.Hash(record.Terms)], a.secrets[spec.Hash(record.Payload)] = id, id
}

func (a *actor) addReceipt(record trace.Record, receipt *trace.Receipt) {
	a.addSecrets(record, receipt.ID)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.acknowledged[a.organization] = append(a.acknowledged[a.organization], receipt.ID)
}

// appendRecords appends one record or a batch, and then sometimes repeats or misuses the idempotency key.
func (a *actor) appendRecords(ctx context.Context) {
	switch a.random.IntN(16) {
	case 0, 1:
		a.appendBatch(ctx, a.newBatch())
		return
	case 2:
		a.streamBatches(ctx, []trace.Batch{a.newBatch(), a.newBatch()})
		return
	}
	record := a.newRecord()
	if a.random.IntN(100) == 0 {
		unknown := spec.ID{Creator: a.setup.Members[0], Sequence: 1, Hash: spec.Hash(generateBytes(32))}
		record.References = append(record.References, unknown)
		a.callOnce(ctx, "Append", record, nil)
		return
	}
	if a.random.IntN(8) == 0 { // The same request races on a second node.
		event := a.newEvent("Append")
		a.writers.Go(func() { a.Client.call(ctx, event, record, nil) })
	}
	var receipt trace.Receipt
	if a.callWithFailover(ctx, "Append", record, &receipt) != "" {
		return
	}
	a.addReceipt(record, &receipt)
	switch a.random.IntN(12) {
	case 0:
		a.callOnce(ctx, "Append", record, nil)
	case 1:
		if a.random.IntN(3) == 0 {
			a.sendErasure(ctx, trace.Erasure{IDs: []spec.ID{receipt.ID}})
			a.callOnce(ctx, "Append", record, nil)
		}
		for extraSize := range 2 {
			changed := record
			changed.Payload = generateBytes(len(record.Payload) + extraSize)
			a.callOnce(ctx, "Append", changed, nil)
		}
	case 2, 3:
		a.callOnce(ctx, "GetContent", trace.Lookup{ID: receipt.ID}, nil)
	case 4:
		a.mutex.Lock()
		a.replays[a.organization] = append(a.replays[a.organization], record)
		a.mutex.Unlock()
	}
}

// appendAtNode appends a record without references, whose payload is padded with zeros to payloadSize, at the node
// with index. Unlike appendRecords, it never waits for another node's failure or for a referenced block.
func (a *actor) appendAtNode(ctx context.Context, index, payloadSize int) (spec.ID, bool) {
	event, record := a.newEvent("Append"), a.newPlainRecord(32)
	event.Session = trace.SessionPinned
	event.Node.Index, record.Payload = index, append(record.Payload, make([]byte, payloadSize-len(record.Payload))...)
	var receipt trace.Receipt
	if a.Client.callUntilAnswered(ctx, event, record, &receipt) != "" {
		return spec.ID{}, false
	}
	a.addReceipt(record, &receipt)
	return receipt.ID, true
}

// AppendBacklog appends at least recordCount records in all, at the organizations other than absent.
func (w *Workload) AppendBacklog(ctx context.Context, absent, recordCount int) {
	const batchSize = 250
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	var group sync.WaitGroup
	for organization := range w.setup.Members {
		if organization == absent {
			continue
		}
		a := w.newActor(organization)
		group.Go(func() {
			for a.recordCount*(len(w.setup.Members)-1) < recordCount && ctx.Err() == nil {
				var batch trace.Batch
				for range batchSize {
					batch.Records = append(batch.Records, a.newPlainRecord(32))
				}
				a.appendBatch(ctx, batch)
			}
		})
	}
	group.Wait()
}

func (a *actor) newBatch() (batch trace.Batch) {
	for range 2 + a.random.IntN(7) {
		batch.Records = append(batch.Records, a.newRecord())
	}
	return batch
}

// appendBatch repeats the records of batch until each has a final outcome.
func (a *actor) appendBatch(ctx context.Context, batch trace.Batch) {
	for len(batch.Records) > 0 {
		var response trace.BatchResults
		if a.callWithFailover(ctx, "BatchAppend", batch, &response) != "" {
			return
		}
		if batch.Records = a.addResults(batch, response); len(batch.Records) > 0 && !Sleep(ctx, retryInterval) {
			return
		}
	}
}

// addResults registers the receipts in response, and returns the records of batch that must be repeated.
func (a *actor) addResults(batch trace.Batch, response trace.BatchResults) (remaining []trace.Record) {
	for index, result := range response.Results[:min(len(response.Results), len(batch.Records))] {
		if result.Receipt != nil {
			a.addReceipt(batch.Records[index], result.Receipt)
		} else if result.Error != nil && trace.IsRetryable(result.Error.Code) {
			remaining = append(remaining, batch.Records[index])
		}
	}
	return remaining
}

// streamBatches pipelines batches on one StreamAppend and records each as a call. It then repeats the rest with
// BatchAppend.
func (a *actor) streamBatches(ctx context.Context, batches []trace.Batch) {
	event := a.newEvent("StreamAppend")
	event.GRPC, event.Start = true, a.Client.Trace.Now()
	var requests [][]byte
	unanswered := map[uint64]int{}
	for index, batch := range batches {
		batch.BatchID = a.random.Uint64()
		requests, unanswered[batch.BatchID] = append(requests, trace.Encode(batch)), index
	}
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := a.Client.callGRPC(callContext, event, requests, func(message []byte) error {
		var response trace.BatchResults
		err := json.Unmarshal(message, &response)
		index, ok := unanswered[response.BatchID]
		if err != nil || !ok {
			return newMalformedError("no unanswered batch matches %s", message)
		}
		delete(unanswered, response.BatchID)
		answered := event
		answered.Request, answered.Response = requests[index], message
		a.Client.Trace.Add(answered)
		batches[index].Records = a.addResults(batches[index], response)
		return nil
	})
	if err == nil && len(unanswered) > 0 {
		err = newMalformedError("the stream ended without an error, and with %d unanswered batches", len(unanswered))
	}
	for _, index := range unanswered {
		event.Request = requests[index]
		a.Client.addOutcome(callContext, event, err)
	}
	if err != nil && len(unanswered) == 0 {
		a.Client.addOutcome(callContext, event, err)
	}
	for _, batch := range batches {
		a.appendBatch(ctx, batch)
	}
}

// addSalts registers the salts of the terms and the payload in a response of Disclose as secrets.
func (w *Workload) addSalts(response trace.Disclosed) {
	var disclosure spec.Disclosure
	if json.Unmarshal(response.Disclosure, &disclosure) != nil || disclosure.Terms == nil || disclosure.Payload == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.secrets[disclosure.Terms.Salt], w.secrets[disclosure.Payload.Salt] = disclosure.Block, disclosure.Block
}

// eraseRecords learns the salts of a few records, erases them and reads one back.
func (a *actor) eraseRecords(ctx context.Context) {
	var erasure trace.Erasure
	for range 1 + a.random.IntN(3) {
		id, ok := a.selectID(a.acknowledged, a.organization)
		if !ok {
			return
		}
		var response trace.Disclosed
		a.callWithFailover(ctx, "Disclose", trace.Lookup{ID: id, Parts: allParts}, &response)
		a.addSalts(response)
		erasure.IDs = append(erasure.IDs, id)
	}
	if foreign, _ := a.selectID(
		a.observed,
		a.organization,
	); a.random.IntN(8) == 0 && foreign.Sequence > 0 &&
		foreign.Creator != a.setup.Members[a.organization] {
		erasure.IDs = append(erasure.IDs, foreign) // The node must erase none of them.
		a.callOnce(ctx, "Erase", erasure, nil)
		return
	}
	a.sendErasure(ctx, erasure)
	a.callOnce(ctx, "GetContent", trace.Lookup{ID: erasure.IDs[0]}, nil)
	a.callOnce(ctx, "Disclose", trace.Lookup{ID: erasure.IDs[0], Parts: allParts}, nil)
}

func (a *actor) sendErasure(ctx context.Context, erasure trace.Erasure) {
	countErasure := func(change int) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, id := range erasure.IDs {
			a.erased[id] += change
		}
	}
	countErasure(1)
	if a.callWithFailover(ctx, "Erase", erasure, nil) == "failed_precondition" {
		countErasure(-1) // A record is answered and open.
	}
}

// recordVerdicts obtains a disclosure from a block's creator, and sends both verdicts on it in random order.
func (a *actor) recordVerdicts(ctx context.Context) {
	proposer := *a
	proposer.organization = a.random.IntN(len(a.setup.Members))
	id, ok := a.selectID(a.acknowledged, proposer.organization)
	var response trace.Disclosed
	if !ok || proposer.organization == a.organization ||
		proposer.callOnce(ctx, "Disclose", trace.Lookup{ID: id, Parts: &trace.Parts{Terms: true}}, &response) != "" {
		return
	}
	proposal := trace.Proposal{Disclosure: response.Disclosure}
	a.sendBothVerdicts(ctx, proposal)
	a.addAnswered(proposal)
}

func (a *actor) addAnswered(proposal trace.Proposal) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.proposals = append(a.proposals, proposal)
	a.answered[a.organization] = append(a.answered[a.organization], proposal)
}

func (a *actor) sendBothVerdicts(ctx context.Context, proposal trace.Proposal) {
	verdicts := []string{trace.VerdictApprove, trace.VerdictReject}
	if a.random.IntN(2) == 0 {
		slices.Reverse(verdicts)
	}
	for _, verdict := range verdicts {
		a.sendAnswer(ctx, proposal, verdict)
	}
	a.callOnce(ctx, "ListVerdicts", trace.VerdictRequest{Proposal: proposal}, nil)
}

// sendAnswer returns the block of the verdict, unless that is refused.
func (a *actor) sendAnswer(ctx context.Context, proposal trace.Proposal, verdict string) (spec.ID, bool) {
	record := a.newRecord()
	record.IdempotencyKey, record.References = "", nil
	request := trace.VerdictRequest{Proposal: proposal, Verdict: verdict, Record: &record}
	var response trace.Recorded
	a.callWhenExposed(ctx, "RecordVerdict", request, &response)
	if response.Receipt == nil {
		return spec.ID{}, false
	}
	a.addReceipt(record, response.Receipt)
	return response.Receipt.ID, true
}
