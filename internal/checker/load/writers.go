package load

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/internal/checker/spec"
	"github.com/salvora/blocklace/internal/checker/trace"
)

// One operation in four is a batch of 2 to 8 records.
const meanRecordsPerOperation = 2

var allParts = &trace.Parts{Metadata: true, Terms: true, Payload: true}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = cryptorand.Read(data) // Never fails.
	return data
}

func (a *actor) newRecord() trace.Record {
	a.recordCount++
	payloadSize := 32 + a.random.IntN(300)
	if a.random.IntN(200) == 0 {
		payloadSize += a.random.IntN(100_000)
	}
	record := trace.Record{
		Kind: a.setup.Kind, Terms: generateBytes(32 + a.random.IntN(32)), Payload: generateBytes(payloadSize),
		IdempotencyKey: fmt.Sprintf("%s/%s/%d", a.setup.Kind, a.name, a.recordCount),
	}
	for a.random.IntN(5) == 0 {
		if id, ok := a.selectID(a.observed, a.organization); ok && !slices.Contains(record.References, id) {
			record.References = append(record.References, id)
		}
	}
	return record
}

func (a *actor) addReceipt(record trace.Record, receipt *trace.Receipt) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.acknowledged[a.organization] = append(a.acknowledged[a.organization], receipt.ID)
	a.secrets[spec.Hash(record.Terms)], a.secrets[spec.Hash(record.Payload)] = receipt.ID, receipt.ID
}

// appendRecords appends one record or a batch, and then sometimes repeats or misuses the idempotency key.
func (a *actor) appendRecords(ctx context.Context) {
	if a.random.IntN(4) == 0 {
		a.appendBatch(ctx)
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
		a.writers.Go(func() { a.client.call(ctx, event, record, nil) })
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

func (a *actor) appendBatch(ctx context.Context) {
	var batch trace.Batch
	for range 2 + a.random.IntN(7) {
		batch.Records = append(batch.Records, a.newRecord())
	}
	for len(batch.Records) > 0 {
		var response trace.BatchResults
		if a.callWithFailover(ctx, "BatchAppend", batch, &response) != "" || len(response.Results) != len(batch.Records) {
			return
		}
		var remaining []trace.Record
		for index, result := range response.Results {
			if result.Receipt != nil {
				a.addReceipt(batch.Records[index], result.Receipt)
			} else if result.Error != nil && trace.IsRetryable(result.Error.Code) {
				remaining = append(remaining, batch.Records[index])
			}
		}
		if batch.Records = remaining; len(remaining) > 0 && !Sleep(ctx, retryInterval) {
			return
		}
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
	if foreign, _ := a.selectID(a.observed, a.organization); a.random.IntN(8) == 0 && foreign.Sequence > 0 && foreign.Creator != a.setup.Members[a.organization] {
		erasure.IDs = append(erasure.IDs, foreign) // The node must erase none of them.
		a.callOnce(ctx, "Erase", erasure, nil)
		return
	}
	a.sendErasure(ctx, erasure)
	a.callOnce(ctx, "GetContent", trace.Lookup{ID: erasure.IDs[0]}, nil)
	a.callOnce(ctx, "Disclose", trace.Lookup{ID: erasure.IDs[0], Parts: allParts}, nil)
}

func (a *actor) sendErasure(ctx context.Context, erasure trace.Erasure) {
	a.mutex.Lock()
	for _, id := range erasure.IDs {
		a.erased[id] = true
	}
	a.mutex.Unlock()
	a.callWithFailover(ctx, "Erase", erasure, nil)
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
	proposal := trace.Proposal(response)
	verdicts := slices.Sorted(maps.Keys(trace.VerdictValues))
	if a.random.IntN(2) == 0 {
		slices.Reverse(verdicts)
	}
	for _, verdict := range verdicts {
		record := a.newRecord()
		record.IdempotencyKey, record.References = "", nil
		request := trace.VerdictRequest{Proposal: proposal, Verdict: verdict, Record: &record}
		var result trace.Result
		// A node answers not_found until it exposes the proposal.
		for a.callWithFailover(ctx, "RecordVerdict", request, &result) == "not_found" && Sleep(ctx, retryInterval) {
			continue
		}
		if result.Receipt != nil {
			a.addReceipt(record, result.Receipt)
		}
	}
	a.callOnce(ctx, "ListVerdicts", trace.VerdictRequest{Proposal: proposal}, nil)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.proposals = append(a.proposals, proposal)
}
