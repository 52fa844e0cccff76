// Package importer appends the records of a JSON Lines file in order. Every record has an
// idempotency key, so running an import again completes it and duplicates nothing.
package importer

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/salvora/blocklace/api/lacev1"
)

// maxFailures is the number of failed lines after which Check stops.
const maxFailures = 100

// Appender is the part of a client that an import needs.
type Appender interface {
	BatchAppend(ctx context.Context, request *lacev1.BatchAppendRequest) (*lacev1.BatchAppendResponse, error)
}

// LineError is the failure of one line.
type LineError struct {
	Line int `json:"line"`
	// Code is the API's error code, or empty if the line was not sent.
	Code    string `json:"code,omitempty"`
	Message string `json:"message"`
}

// Summary is the outcome of an import.
type Summary struct {
	AppendedCount int `json:"appended"`
	// DuplicateCount counts the records that an earlier run appended.
	DuplicateCount int         `json:"duplicates"`
	FirstID        string      `json:"first_id,omitempty"`
	LastID         string      `json:"last_id,omitempty"`
	Failures       []LineError `json:"failures,omitempty"`
}

// Check parses input without appending, and returns its first malformed lines.
func Check(ctx context.Context, input io.Reader) ([]LineError, error) {
	var failures []LineError
	for next, err := range readBatches(ctx, input) {
		if err != nil {
			return failures, err
		}
		if failures = append(failures, next.failures...); len(failures) >= maxFailures {
			return failures[:maxFailures], nil
		}
	}
	return failures, nil
}

// Import appends the records of input. It stops after the first batch in which a line fails.
//
// A record without an idempotency key gets one from name and its position among the records. The
// key does not depend on content, because a key's digest outlives erasure. onReceipt may be nil.
func Import(ctx context.Context, api Appender, input io.Reader, name string, onReceipt func(lineNumber int, id string) error) (*Summary, error) {
	summary, recordCount := &Summary{}, 0
	for next, err := range readBatches(ctx, input) {
		if err != nil {
			return summary, err
		}
		if summary.Failures = next.failures; len(summary.Failures) > 0 {
			break
		}
		for _, record := range next.records {
			if recordCount++; record.GetIdempotencyKey() == "" {
				record.IdempotencyKey = "import/" + name + "/" + strconv.Itoa(recordCount)
			}
		}
		response, err := api.BatchAppend(ctx, &lacev1.BatchAppendRequest{Records: next.records})
		if err != nil {
			return summary, fmt.Errorf("append from line %d: %w", next.lineNumbers[0], err)
		}
		for i, result := range response.GetResults() {
			summary.addResult(next.lineNumbers[i], result)
			if onReceipt != nil && result.GetError() == nil {
				if err := onReceipt(next.lineNumbers[i], result.GetReceipt().GetId()); err != nil {
					return summary, err
				}
			}
		}
		if len(summary.Failures) > 0 {
			break
		}
	}
	summary.Failures = summary.Failures[:min(len(summary.Failures), maxFailures)]
	return summary, nil
}

func (s *Summary) addResult(lineNumber int, result *lacev1.AppendResult) {
	if failure := result.GetError(); failure != nil {
		s.Failures = append(s.Failures, LineError{Line: lineNumber, Code: failure.GetCode(), Message: failure.GetMessage()})
		return
	}
	if result.GetReceipt().GetDuplicate() {
		s.DuplicateCount++
	} else {
		s.AppendedCount++
	}
	if s.LastID = result.GetReceipt().GetId(); s.FirstID == "" {
		s.FirstID = s.LastID
	}
}
