package apiserver

import (
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// callRecord is what a call has logged and stored so far. It belongs to the call's goroutine.
type callRecord struct {
	// principal is the name that the token had, and subject that of its holder, at the last logAccess.
	principal, subject string
	// storedID is the block that the call has created, or zero.
	storedID block.ID
	// isSubmitted is set once the write of a call that lacev1.ReportsSubmission selects may have been stored.
	isSubmitted bool
}

type callRecordKey struct{}

func getCallRecord(ctx context.Context) *callRecord {
	record, _ := ctx.Value(callRecordKey{}).(*callRecord)
	return record
}

func markSubmitted(ctx context.Context) { getCallRecord(ctx).isSubmitted = true }

// reportNotSubmitted tells a client that its next attempt has no predecessor that could still be stored.
func (r *callRecord) reportNotSubmitted(failure *connect.Error) *connect.Error {
	if r.isSubmitted || failure.Code() != connect.CodeUnavailable ||
		strings.HasSuffix(failure.Message(), lacev1.NotSubmittedSuffix) {
		return failure
	}
	return connect.NewError(connect.CodeUnavailable, failure.Message()+lacev1.NotSubmittedSuffix)
}

// reportStored returns the error of a call that has failed with failure. Any code but "unavailable" would
// tell the client that nothing is stored.
func (r *callRecord) reportStored(failure *connect.Error) *connect.Error {
	if r.storedID.Sequence == 0 {
		return failure
	}
	return connect.Errorf(connect.CodeUnavailable,
		"block %s is stored, but the response failed: %s", r.storedID, failure.Message())
}

// logAccess records an access by the caller. The access must not happen if it fails.
// It fails while the disk has space only for the entries of logEssentialAccess.
func (s *backend) logAccess(ctx context.Context, action, detail string, ids ...block.ID) error {
	const entryBytes, idBytes = 256, 128
	if !s.Space.TrySpend(diskspace.Reads, int64(entryBytes+len(detail)+idBytes*len(ids))) {
		return connect.Errorf(connect.CodeUnavailable, "the call needs an access log entry: %v", diskspace.ErrExhausted)
	}
	return s.logEssentialAccess(ctx, action, detail, ids...)
}

// logEssentialAccess is logAccess for erasures and administration, which may use all of a full disk's reserve.
func (s *backend) logEssentialAccess(ctx context.Context, action, detail string, ids ...block.ID) error {
	token, err := s.authenticate(ctx)
	if err != nil {
		return err
	}
	getCallRecord(ctx).principal, getCallRecord(ctx).subject = token.Name, getSession(ctx).GetSubject()
	return s.logOutcome(ctx, action, detail, ids...)
}

// logOutcome adds an entry to that of logAccess. It does not authenticate, since the write has already been submitted.
func (s *backend) logOutcome(ctx context.Context, action, detail string, ids ...block.ID) error {
	info, _ := connect.CallInfoForServerContext(ctx)
	return s.accessLog.Append(accesslog.Entry{
		Time: time.Now().UTC(), Principal: getCallRecord(ctx).principal, RemoteAddress: info.PeerAddr,
		Action: action, IDs: formatAll(ids), Detail: detail, Subject: getCallRecord(ctx).subject,
	})
}

// logIntent durably names the caller before its block can be signed, so that no crash separates the two.
// Subjects identify an import, and tags a proposal or a verdict.
func (s *backend) logIntent(ctx context.Context, action string, tags []block.Tag, subjects ...block.ID) error {
	detail := "unconfirmed"
	if len(tags) > 0 {
		detail += ", tag " + tags[0].String()
	}
	if err := s.logAccess(ctx, action, detail, subjects...); err != nil {
		return err
	}
	return s.accessLog.Sync()
}

// logAppend records the outcome of a call after logIntent, and returns failure. A call whose block
// may yet commit has no outcome.
func (s *backend) logAppend(
	ctx context.Context,
	action string,
	result sequencer.AppendResult,
	failure error,
	subjects ...block.ID,
) error {
	switch {
	case failure == nil && result.IsDuplicate:
		return s.logOutcome(ctx, action, "repeated", append(subjects, result.ID)...)
	case failure == nil:
		getCallRecord(ctx).storedID = result.ID
		return s.logOutcome(ctx, action, "", append(subjects, result.ID)...)
	}
	translated := s.translateError(failure)
	mayCommit := []connect.Code{connect.CodeUnavailable, connect.CodeCanceled, connect.CodeDeadlineExceeded}
	if !slices.Contains(mayCommit, translated.Code()) {
		_ = s.logOutcome(ctx, action+"_failed", translated.Code().String(), subjects...) // failure is the more useful error
	}
	return translated
}
