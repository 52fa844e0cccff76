package client

import (
	"context"
	"slices"
	"strconv"
	"unicode/utf8"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

// Append adds one record and returns its receipt once it is durable on two nodes. Concurrent calls
// share batches on one stream. After the error "unavailable" or the end of ctx, the record may
// or may not exist; set IdempotencyKey to repeat such a call safely.
//
// The client may read request until a successful return, and for a moment after a failed one.
func (c *Client) Append(ctx context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	results, err := c.appendRecords(ctx, []*lacev1.AppendRequest{request})
	if err != nil {
		return nil, err
	}
	if err := results[0].GetError().Err(); err != nil {
		return nil, err
	}
	return results[0].GetReceipt(), nil
}

// BatchAppend adds several records, as Append does. Each result has a receipt or an error.
// The records keep their order in the chain unless some of them have to be repeated.
func (c *Client) BatchAppend(ctx context.Context, request *lacev1.BatchAppendRequest) (*lacev1.BatchAppendResponse, error) {
	results, err := c.appendRecords(ctx, request.GetRecords())
	if err != nil {
		return nil, err
	}
	return &lacev1.BatchAppendResponse{Results: results}, nil
}

func (c *Client) appendRecords(ctx context.Context, requests []*lacev1.AppendRequest) ([]*lacev1.AppendResult, error) {
	records := make([]*lacev1.AppendRequest, len(requests))
	size := 0
	for i, request := range requests {
		// Encoding fails on such a string, which would fail the other calls on the stream.
		if !hasValidStrings(request) {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "kind, idempotency_key or a reference of record %d is not UTF-8", i)
		}
		records[i] = c.withIdempotencyKey(request)
		size += proto.Size(records[i]) + recordFramingBytes
	}
	// A message that the node refuses as a whole would fail the other calls on the stream too.
	if len(records) > lacev1.MaxBatchRecords || size > lacev1.MaxRequestBytes {
		return nil, connect.Errorf(connect.CodeResourceExhausted, "request of %d records and %d bytes exceeds the limit of %d records or %d bytes",
			len(records), size, lacev1.MaxBatchRecords, lacev1.MaxRequestBytes)
	}
	for retry := c.newRetrier(); ; {
		// Repeating the whole batch is safe: the records that succeeded return their receipts again.
		results, err := c.getAppendStream(retry.node()).submit(ctx, records, size)
		if err == nil {
			if err = findRetryableError(results); err == nil {
				return results, nil
			}
		}
		if err := retry.advance(ctx, err); err != nil {
			return nil, err
		}
	}
}

func (c *Client) withIdempotencyKey(request *lacev1.AppendRequest) *lacev1.AppendRequest {
	if request.GetIdempotencyKey() != "" {
		return request
	}
	return &lacev1.AppendRequest{
		Kind:           request.GetKind(),
		EffectiveAt:    request.GetEffectiveAt(),
		Terms:          request.GetTerms(),
		Payload:        request.GetPayload(),
		References:     request.GetReferences(),
		IdempotencyKey: c.keyPrefix + strconv.FormatUint(c.keyCount.Add(1), 36),
	}
}

func hasValidStrings(request *lacev1.AppendRequest) bool {
	return utf8.ValidString(request.GetKind()) && utf8.ValidString(request.GetIdempotencyKey()) &&
		!slices.ContainsFunc(request.GetReferences(), func(reference string) bool { return !utf8.ValidString(reference) })
}

func findRetryableError(results []*lacev1.AppendResult) error {
	for _, result := range results {
		if err := result.GetError().Err(); err != nil && connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
	}
	return nil
}
