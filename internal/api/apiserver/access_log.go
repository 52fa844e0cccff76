package apiserver

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// logAccess records an access by the caller. The access must not happen if it fails.
func (s *backend) logAccess(ctx context.Context, action, detail string, ids ...block.ID) error {
	token, err := s.authenticate(ctx)
	if err != nil {
		return err
	}
	info, _ := connect.CallInfoForServerContext(ctx)
	return s.accessLog.Append(accesslog.Entry{
		Time: time.Now().UTC(), Principal: token.Name, RemoteAddress: info.PeerAddr,
		Action: action, IDs: formatAll(ids), Detail: detail,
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
		return s.logAccess(ctx, action, "repeated", append(subjects, result.ID)...)
	case failure == nil:
		return s.logAccess(ctx, action, "", append(subjects, result.ID)...)
	}
	translated := s.translateError(failure)
	mayCommit := []connect.Code{connect.CodeUnavailable, connect.CodeCanceled, connect.CodeDeadlineExceeded}
	if !slices.Contains(mayCommit, translated.Code()) {
		_ = s.logAccess(ctx, action+"_failed", translated.Code().String(), subjects...) // failure is the more useful error
	}
	return translated
}
