package client

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/salvora/blocklace/api/lacev1"
)

// writeAttempts keeps a refusal from telling the caller that nothing is stored while an earlier attempt may be.
type writeAttempts struct{ isUncertain bool }

// recordFailure takes an attempt's retryable error.
func (w *writeAttempts) recordFailure(failure error) {
	socketErr, isSocketErr := errors.AsType[*net.OpError](failure)
	_, isLookupErr := errors.AsType[*net.DNSError](failure)
	isUnreached := isSocketErr && socketErr.Op == "dial" || isLookupErr || isUntrusted(failure)
	if !isUnreached && !strings.HasSuffix(failure.Error(), lacev1.NotSubmittedSuffix) {
		w.isUncertain = true
	}
}

// recordResults takes the results of a failed attempt. Each record has its own outcome.
func (w *writeAttempts) recordResults(results []*lacev1.AppendResult) {
	for _, result := range results {
		if err := result.GetError().Err(); err == nil {
			w.isUncertain = true
		} else if connect.CodeOf(err) == connect.CodeUnavailable {
			w.recordFailure(err)
		}
	}
}

// qualifyError returns the call's error. Only a refusal of the request's key also held for the earlier attempts:
// even its validity can depend on the state, as that of a verdict by ID does.
func (w *writeAttempts) qualifyError(refusal error) error {
	if _, isKeyErased := errors.AsType[*lacev1.ErasedKeyError](refusal); !w.isUncertain || isKeyErased {
		return refusal
	}
	if strings.HasSuffix(refusal.Error(), lacev1.NotSubmittedSuffix) {
		qualified := connect.NewError(
			connect.CodeOf(refusal),
			getMessage(refusal)+", but an attempt or a record may be stored",
		)
		return qualified.WithCause(errors.Unwrap(refusal))
	}
	switch connect.CodeOf(refusal) {
	case connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeNotFound,
		connect.CodeFailedPrecondition, connect.CodeResourceExhausted, connect.CodeInvalidArgument:
		return connect.Errorf(
			connect.CodeUnavailable,
			"an earlier attempt may be stored, and the last was refused: %v",
			refusal,
		)
	default:
		return refusal
	}
}

func getMessage(err error) string {
	return strings.TrimPrefix(err.Error(), connect.CodeOf(err).String()+": ")
}

func (w *writeAttempts) qualifyResults(results []*lacev1.AppendResult) {
	for _, result := range results {
		if !w.isUncertain || result.GetError() == nil {
			continue
		}
		if qualified, ok := errors.AsType[*connect.Error](w.qualifyError(result.GetError().Err())); ok {
			result.Error.Code, result.Error.Message = qualified.Code().String(), qualified.Message()
		}
	}
}

// addErasedKeyCause returns a unary call's error, with the *lacev1.ErasedKeyError that one of its details describes.
func addErasedKeyCause(err error) error {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	if !isRefusal {
		return err
	}
	for _, detail := range refusal.Details() {
		message, _ := connectproto.UnmarshalErrorDetail(detail) // nil for an unknown type
		if item, _ := message.(*lacev1.ItemError); item.GetErasedId() != "" {
			return refusal.WithCause(&lacev1.ErasedKeyError{ID: item.GetErasedId()})
		}
	}
	return err
}

func isUntrusted(failure error) bool {
	_, isFound := errors.AsType[*tls.CertificateVerificationError](failure)
	return isFound
}
