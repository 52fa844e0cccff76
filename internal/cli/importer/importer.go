// Package importer appends the records of a JSON Lines file in order. Every record has an
// idempotency key, so running an import again completes it and duplicates nothing.
package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

// maxFailures limits the failed lines that are reported.
const maxFailures = 100

// Appender is the part of a client that an import needs.
type Appender interface {
	StartBatchAppend(request *lacev1.BatchAppendRequest) (wait func(context.Context) (*lacev1.BatchAppendResponse, error))
}

// LineError is the failure of one line.
type LineError struct {
	Line int `json:"line"`
	// Code is the API's error code, or empty if the line was not sent.
	Code    string `json:"code,omitempty"`
	Message string `json:"message"`
}

// Receipt names the block that has the idempotency key of one line.
type Receipt struct {
	Line int    `json:"line"`
	ID   string `json:"id"`
	// IsErased means that the block's record is erased, so it may have differed from the line.
	IsErased bool `json:"erased,omitempty"`
}

// Summary is the outcome of an import.
type Summary struct {
	AppendedCount int `json:"appended"`
	// DuplicateCount counts the records that an earlier run appended.
	DuplicateCount int `json:"duplicates"`
	// ErasedCount counts the records whose key belongs to an erased record. They are not stored.
	ErasedCount int         `json:"erased"`
	FirstID     string      `json:"first_id,omitempty"`
	LastID      string      `json:"last_id,omitempty"`
	Failures    []LineError `json:"failures,omitempty"`
}

// Check parses input without appending, and returns the first lines that Import with the same name would fail on.
func Check(ctx context.Context, input io.Reader, name string) ([]LineError, error) {
	var failures []LineError
	keys := keyChecker{name: name}
	for next, err := range readBatches(ctx, input) {
		if err != nil {
			return failures, err
		}
		failures = append(failures, next.failures...)
		for i := 0; len(failures) == 0 && i < len(next.records); i++ {
			if err := keys.addRecord(next.lineNumbers[i], next.records[i]); err != nil {
				failures = append(failures, LineError{Line: next.lineNumbers[i], Message: err.Error()})
			}
		}
		if len(failures) >= maxFailures {
			break
		}
	}
	failures = append(failures, keys.listConflicts()...)
	slices.SortFunc(failures, func(a, b LineError) int { return a.Line - b.Line })
	return failures[:min(len(failures), maxFailures)], nil
}

// Options describes one import.
type Options struct {
	// Name and its position among the records give a record without an idempotency key its default key. That key
	// does not depend on content, because a key's digest outlives erasure.
	Name string
	// KeyOwner identifies the file, and is nil if the user has chosen Name. With it, only the file that began an import
	// can resume it.
	KeyOwner []byte
	// InitialHead, unless it is nil, is the chain's head before this run. It tells the client's own retries, whose
	// receipts say "duplicate" too, from the records of an earlier run.
	InitialHead *block.ID
	// OnReceipt may be nil.
	OnReceipt func(Receipt) error
}

// Import appends the records of input, and sends no further batch once a line has failed.
func Import(ctx context.Context, api Appender, input io.Reader, options Options) (*Summary, error) {
	p := &pipeline{api: api, originGuard: originGuard{Options: options}}
	var malformed []LineError
	var readError error
	for next, err := range readBatches(ctx, input) {
		if readError = err; err != nil {
			break
		}
		if malformed = next.failures; len(malformed) > 0 {
			break
		}
		p.lineNumbers, p.records = append(p.lineNumbers, next.lineNumbers...), append(p.records, next.records...)
		p.byteCount += next.byteCount
		if next.isFollowed && len(p.records) < p.window.getSize() && p.byteCount < maxWindowBytes {
			continue
		}
		if err := p.sendRecords(ctx); err != nil {
			return &p.summary, err
		}
		if len(p.summary.Failures) > 0 {
			break
		}
	}
	err := p.sendRecords(ctx)
	failures := append(p.summary.Failures, malformed...)
	p.summary.Failures = failures[:min(len(failures), maxFailures)]
	return &p.summary, cmp.Or(err, readError)
}

// pipeline has one batch in progress at a time. A node commits a batch as a whole and in order, whereas a later batch
// could overtake one that the client repeats. See journal/import-order.md.
type pipeline struct {
	originGuard
	api         Appender
	recordCount int
	window      window
	summary     Summary
	// records are parsed and unsent. Their lines have byteCount bytes.
	records     []*lacev1.AppendRequest
	lineNumbers []int
	byteCount   int
	// hasSentDefaultKey is set from the first record without a key. isFirstKeyExplicit means that the first record
	// spells out its own default key.
	hasSentDefaultKey, isFirstKeyExplicit bool
	// highestSequence is that of the blocks which this run has stored.
	highestSequence uint64
}

func lacksKey(record *lacev1.AppendRequest) bool { return record.GetIdempotencyKey() == "" }

// sendRecords sends the unsent records in batches that fit the window, until a line fails.
func (p *pipeline) sendRecords(ctx context.Context) error {
	records, lineNumbers := p.records, p.lineNumbers
	p.records, p.lineNumbers, p.byteCount = nil, nil, 0
	for len(records) > 0 && len(p.summary.Failures) == 0 {
		count := min(len(records), p.window.getSize())
		// The first record with a default key waits for all before it, and nothing follows until it is accepted.
		isGuarded := !p.hasSentDefaultKey && slices.ContainsFunc(records[:count], lacksKey)
		var firstKey string
		if isGuarded && !lacksKey(records[0]) {
			count = slices.IndexFunc(records, lacksKey)
		} else if isGuarded {
			var err error
			if firstKey, err = p.selectFirstKey(ctx); err != nil {
				return fmt.Errorf("append from line %d: %w", lineNumbers[0], err)
			}
			if p.KeyOwner != nil || p.recordCount > 0 {
				count = 1
			}
		}
		if err := p.appendBatch(ctx, lineNumbers[:count], records[:count], firstKey); err != nil {
			return err
		}
		lineNumbers, records = lineNumbers[count:], records[count:]
	}
	return nil
}

// appendBatch sends a batch and records its results. firstKey is empty unless the batch starts with the first record
// without a key.
func (p *pipeline) appendBatch(
	ctx context.Context,
	lineNumbers []int,
	records []*lacev1.AppendRequest,
	firstKey string,
) error {
	hasDefaultKey := make([]bool, len(records))
	isAfterReference := false
	for i, record := range records {
		// Only a record with references can be unavailable by itself.
		record.KeepsOrder, isAfterReference = isAfterReference, isAfterReference || len(record.GetReferences()) > 0
		record.OmitSignature = i < len(records)-1 // The last one keeps the import at the pace of the signing key.
		p.recordCount++
		if hasDefaultKey[i] = lacksKey(record); hasDefaultKey[i] {
			record.IdempotencyKey = formatDefaultKey(p.Name, p.recordCount)
		} else if p.recordCount == 1 {
			p.isFirstKeyExplicit = record.GetIdempotencyKey() == formatDefaultKey(p.Name, 1)
		}
	}
	if firstKey != "" {
		p.hasSentDefaultKey, records[0].IdempotencyKey, records[0].KeyOwner = true, firstKey, p.KeyOwner
	}
	sentAt := time.Now()
	response, err := p.api.StartBatchAppend(&lacev1.BatchAppendRequest{Records: records})(ctx)
	if err != nil {
		return fmt.Errorf("append from line %d: %w", lineNumbers[0], err)
	}
	p.window.recordBatch(response.GetResults(), time.Since(sentAt))
	for i, result := range response.GetResults() {
		if hasDefaultKey[i] {
			result = p.checkResult(result)
		}
		p.clearRetryFlag(result.GetReceipt(), hasDefaultKey[i])
		if receipt, hasBlock := p.summary.addResult(lineNumbers[i], result); hasBlock && p.OnReceipt != nil {
			if err := p.OnReceipt(receipt); err != nil {
				return err
			}
		}
	}
	return nil
}

// clearRetryFlag makes the receipt of a record that this run has stored count as appended.
func (p *pipeline) clearRetryFlag(receipt *lacev1.AppendResponse, hasDefaultKey bool) {
	id, err := block.ParseID(receipt.GetId())
	if err != nil || p.InitialHead == nil || id.Sequence <= p.InitialHead.Sequence {
		return
	}
	// A file can repeat a record that has a key of its own.
	if hasDefaultKey || id.Sequence > p.highestSequence {
		receipt.Duplicate = false
	}
	p.highestSequence = max(p.highestSequence, id.Sequence)
}

// getErasedID returns the block of the erased record that a line may repeat. It is empty if the line differs from it.
func getErasedID(result *lacev1.AppendResult) string {
	if result.GetError().GetCode() != connect.CodeFailedPrecondition.String() {
		return ""
	}
	return result.GetError().GetErasedId()
}

func (s *Summary) addResult(lineNumber int, result *lacev1.AppendResult) (receipt Receipt, hasBlock bool) {
	receipt = Receipt{Line: lineNumber, ID: result.GetReceipt().GetId()}
	switch failure := result.GetError(); {
	case getErasedID(result) != "":
		receipt.ID, receipt.IsErased = getErasedID(result), true
		s.ErasedCount++
	case failure != nil:
		s.Failures = append(s.Failures, LineError{Line: lineNumber, Code: failure.GetCode(), Message: failure.GetMessage()})
		return receipt, false
	case result.GetReceipt().GetDuplicate():
		s.DuplicateCount++
	default:
		s.AppendedCount++
	}
	s.FirstID, s.LastID = cmp.Or(s.FirstID, receipt.ID), receipt.ID
	return receipt, true
}
