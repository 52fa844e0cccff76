package lacev1

import (
	"cmp"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// Validate checks the record against the limits that every node applies.
func (r *AppendRequest) Validate() error {
	if r.GetEffectiveAt() != nil && !r.GetEffectiveAt().IsValid() {
		return connect.NewError(connect.CodeInvalidArgument, "effective_at is outside the years 1 to 9999")
	}
	if decision.HasEnvelope(r.GetTerms()) || decision.HasTradeLabel(r.GetTerms()) {
		return connect.NewError(
			connect.CodeInvalidArgument,
			"terms start with the bytes of an envelope, which only a node may write",
		)
	}
	if len(r.GetKeyOwner()) > 0 && r.GetIdempotencyKey() == "" {
		return connect.NewError(connect.CodeInvalidArgument, "key_owner is set, but idempotency_key is empty")
	}
	return cmp.Or(
		CheckLimit("kind size in bytes", len(r.GetKind()), block.MaxKindBytes),
		CheckLimit("payload size in bytes", len(r.GetPayload()), MaxPayloadBytes),
		CheckLimit("terms size in bytes", len(r.GetTerms()), MaxTermsBytes),
		CheckLimit("idempotency_key size in bytes", len(r.GetIdempotencyKey()), MaxIdempotencyKeyBytes),
		CheckLimit("key_owner size in bytes", len(r.GetKeyOwner()), MaxIdempotencyKeyBytes),
		CheckLimit("number of references", len(r.GetReferences()), MaxReferences),
	)
}

// CheckBatch checks the number of a batch's records, and how many of them are independent.
func CheckBatch(recordCount, independentCount int) error {
	if err := CheckLimit("number of records", recordCount, MaxBatchRecords); err != nil {
		return err
	}
	if limit := min(recordCount, MaxIndependentRecords); independentCount > limit {
		const format = "independent_count is %d, expected at most %d"
		return connect.Errorf(connect.CodeInvalidArgument, format, independentCount, limit)
	}
	return nil
}

// CheckLimit returns the error "resource_exhausted" if value exceeds limit. name says what the value counts.
func CheckLimit(name string, value, limit int) error {
	if value > limit {
		return connect.Errorf(connect.CodeResourceExhausted, "%s is %d, which exceeds the limit of %d", name, value, limit)
	}
	return nil
}
