package apiserver

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/healthv1"
)

// policy is what a procedure requires before its handler runs, and before each response.
type policy struct {
	right auth.Right
	// acceptsAnyToken replaces right. A call of the class admission.Anonymous needs no token at all.
	acceptsAnyToken bool
	// kinds says why a token that is limited to kinds may make the call.
	kinds kindRule
	// needs is the state without which the node refuses the call.
	needs nodeState
	// showsDocuments is set if each response depends on the roster updates and proofs.
	showsDocuments bool
	class          admission.Class
	// readsNoFile is set if the handler needs only memory and the own chain, which has timeouts of its own.
	readsNoFile bool
}

// policies lists every procedure. One that is missing is refused for everyone.
var policies = map[string]policy{
	lacev1.LaceServiceAppendProcedure: {
		right: auth.Append, kinds: kindsChecked, class: admission.Urgent, readsNoFile: true,
	},
	lacev1.LaceServiceBatchAppendProcedure: {
		right: auth.Append, kinds: kindsChecked, class: admission.Urgent, readsNoFile: true,
	},
	lacev1.LaceServiceStreamAppendProcedure: {
		right: auth.Append, kinds: kindsChecked, class: admission.AppendStream, readsNoFile: true,
	},
	// Each call of the stream has the policy of its own procedure.
	lacev1.LaceServiceStreamCallsProcedure: {
		acceptsAnyToken: true, kinds: kindsChecked, class: admission.AppendStream, readsNoFile: true,
	},
	lacev1.LaceServiceRecordProposalProcedure: {
		right: auth.Append, kinds: kindsChecked, class: admission.Decision,
	},
	lacev1.LaceServiceImportDecisionProcedure: {
		right: auth.Append, kinds: kindsChecked, needs: stateRecovered, class: admission.Decision,
	},
	lacev1.LaceServiceRecordVerdictProcedure: {
		right: auth.Decide, kinds: kindsChecked, needs: stateRecovered, class: admission.Decision,
	},
	lacev1.LaceServiceGetDecisionProcedure: {right: auth.ReadHeaders, kinds: kindsChecked, needs: stateRecovered},
	lacev1.LaceServiceListDecisionsProcedure: {
		right: auth.ReadContent, kinds: kindsChecked, needs: stateCurrent, showsDocuments: true,
	},
	lacev1.LaceServiceWatchDecisionsProcedure: {
		right: auth.ReadContent, kinds: kindsChecked, needs: stateCurrent, showsDocuments: true, class: admission.ReadStream,
	},
	lacev1.LaceServiceGetContentProcedure:    {right: auth.ReadContent, kinds: kindsChecked},
	lacev1.LaceServiceDiscloseProcedure:      {right: auth.ReadContent, kinds: kindsChecked},
	lacev1.LaceServiceEraseProcedure:         {right: auth.Erase, kinds: kindsChecked, class: admission.Urgent},
	lacev1.LaceServiceCountErasableProcedure: {right: auth.Erase, kinds: kindsChecked, class: admission.Urgent},
	lacev1.LaceServiceGetBlockProcedure: {
		right: auth.ReadHeaders, kinds: kindsIrrelevant, needs: stateMarksCurrent,
	},
	lacev1.LaceServiceListBlocksProcedure: {right: auth.ReadHeaders, kinds: kindsChecked},
	lacev1.LaceServiceWatchBlocksProcedure: {
		right: auth.ReadHeaders, kinds: kindsChecked, needs: stateMarksCurrent, class: admission.ReadStream,
	},
	lacev1.LaceServiceGetFrontierProcedure: {
		right: auth.ReadHeaders, kinds: kindsIrrelevant, needs: stateCurrent,
	},
	lacev1.LaceServiceWatchFrontierProcedure: {
		right: auth.ReadHeaders, kinds: kindsIrrelevant, needs: stateCurrent, class: admission.ReadStream,
	},
	lacev1.LaceServiceGetWitnessesProcedure: {
		right:          auth.ReadHeaders,
		kinds:          kindsIrrelevant,
		needs:          stateCurrent,
		showsDocuments: true,
		class:          admission.Traversal,
	},
	lacev1.LaceServiceCheckDisclosureProcedure: {
		right: auth.ReadHeaders, kinds: kindsChecked, needs: stateMarksCurrent,
	},
	lacev1.LaceServiceListVerdictsProcedure: {
		right: auth.ReadHeaders, kinds: kindsChecked, needs: stateRecovered,
	},
	lacev1.LaceServiceExportProcedure: {
		right:          auth.ReadHeaders,
		kinds:          kindsChecked,
		needs:          stateDocumentsCurrent,
		showsDocuments: true,
		class:          admission.ReadStream,
	},
	lacev1.LaceServiceGetStatusProcedure: {
		right: auth.ReadHeaders, kinds: kindsIrrelevant, class: admission.Urgent, readsNoFile: true,
	},
	lacev1.LaceServiceGetRosterProcedure: {
		right: auth.ReadHeaders, kinds: kindsIrrelevant, needs: stateDocumentsCurrent, showsDocuments: true,
	},
	lacev1.LaceServiceListEvidenceProcedure: {
		right: auth.ReadHeaders, kinds: kindsIrrelevant, needs: stateDocumentsCurrent, showsDocuments: true,
	},
	lacev1.LaceServiceSubmitUpdateProcedure:     {right: auth.Administer, class: admission.Urgent},
	lacev1.LaceServiceListAccessLogProcedure:    {right: auth.Administer},
	lacev1.LaceServiceOverrideRecoveryProcedure: {right: auth.Administer, class: admission.Urgent},
	lacev1.LaceServiceReloadProcedure:           {right: auth.Administer, class: admission.Urgent},
	lacev1.LaceServiceFinalizeUpgradeProcedure:  {right: auth.Administer, class: admission.Urgent},
	lacev1.LaceServiceRotateSigningKeyProcedure: {right: auth.Administer, class: admission.Urgent},

	lacev1.LaceServiceEnableInboxProcedure: {
		right: auth.Append, kinds: kindsIrrelevant, needs: stateRecovered, class: admission.Decision,
	},
	lacev1.LaceServiceSubmitTradeProcedure: {
		right: auth.Decide, kinds: kindsChecked, needs: stateRecovered, class: admission.Decision,
	},
	lacev1.LaceServiceOpenProposalProcedure: {
		right: auth.ReadContent, kinds: kindsChecked, needs: stateRecovered,
	},
	lacev1.LaceServiceListInboxProcedure: {
		right: auth.ReadContent, kinds: kindsChecked, needs: stateCurrent, showsDocuments: true,
	},
	lacev1.LaceServiceWatchInboxProcedure: {
		right: auth.ReadContent, kinds: kindsChecked, needs: stateCurrent, showsDocuments: true, class: admission.ReadStream,
	},

	lacev1.BackupPath: {right: auth.Administer}, // and auth.ReadContent

	healthv1.HealthCheckProcedure: {class: admission.Anonymous, readsNoFile: true},
	healthv1.HealthWatchProcedure: {class: admission.AnonymousStream, readsNoFile: true},
	reflectionProcedure: {
		acceptsAnyToken: true, kinds: kindsIrrelevant, class: admission.ReadStream, readsNoFile: true,
	},
	alphaReflectionProcedure: {
		acceptsAnyToken: true, kinds: kindsIrrelevant, class: admission.ReadStream, readsNoFile: true,
	},
}

type sessionKey struct{}

func getSession(ctx context.Context) *auth.Session {
	session, _ := ctx.Value(sessionKey{}).(*auth.Session)
	return session
}

// intercept enforces each procedure's policy and translates its error.
func (s *backend) intercept(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) (result error) {
		defer func() { s.recordFailure(ctx, spec.Procedure, result) }()
		record := new(callRecord)
		ctx = context.WithValue(ctx, callRecordKey{}, record)
		required := policies[spec.Procedure]
		if err := s.checkAccess(ctx, required); err != nil {
			return err
		}
		stream = admission.LimitStream(ctx, stream, required.right == auth.Append || required.class == admission.AppendStream)
		authorize := func() error { return s.checkAccess(ctx, required) }
		if required.class != admission.Urgent && required.class != admission.Decision {
			checksSends := required.class != admission.AppendStream
			stream = &authorizedStream{ServerStream: stream, authorize: authorize, checksSends: checksSends}
		}
		if required.class == admission.ReadStream {
			ctx = s.returning.markContext(ctx)
			admission.GetCall(ctx).InterruptOnError(authorize)
		}
		if required.needs != stateAny || required.showsDocuments {
			stream = &barrierStream{ServerStream: stream, ctx: ctx, backend: s, policy: required}
		}
		var err error
		if required.readsNoFile {
			err = next(ctx, spec, stream)
		} else {
			err = s.runWithDisk(ctx, func() error { return next(ctx, spec, stream) })
		}
		if err == nil {
			return nil
		}
		if refusal := admission.GetRefusal(ctx); refusal != nil {
			return refusal
		}
		if errors.Is(err, admission.ErrDetached) {
			return err // The handler still owns record.
		}
		failure := record.reportStored(s.translateError(err))
		if required.class == admission.ReadStream && connect.CodeOf(failure) == connect.CodeUnavailable {
			s.returning.recordRefusal(ctx)
		}
		if lacev1.ReportsSubmission(spec.Procedure) {
			return record.reportNotSubmitted(failure)
		}
		return failure
	}
}

// runWithDisk runs a handler that reads files. The call ends at its deadline, and when a read of any goroutine hangs.
func (s *backend) runWithDisk(ctx context.Context, handler func() error) error {
	stall := s.GetReadStall()
	if err := context.Cause(stall); err != nil {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return admission.GetCall(ctx).RunDetachable(ctx, stall, handler)
}

func (s *backend) checkAccess(ctx context.Context, required policy) (err error) {
	switch {
	case required.class.IsAnonymous():
	case required.acceptsAnyToken:
		_, err = s.authenticate(ctx)
	default:
		err = s.authorize(ctx, required.right)
	}
	if err == nil && required.kinds == kindsUnstated && !required.class.IsAnonymous() && getKinds(ctx).IsLimited() {
		return connect.NewError(connect.CodePermissionDenied, "this call needs a token that is not limited to kinds")
	}
	return err
}

// authorize returns an error unless the caller's token grants right.
func (s *backend) authorize(ctx context.Context, right auth.Right) error {
	token, err := s.authenticate(ctx)
	if err == nil && !token.Has(right) {
		return connect.Errorf(connect.CodePermissionDenied, "token %q lacks the right %q", token.Name, right)
	}
	return err
}

func (s *backend) authenticate(ctx context.Context) (*auth.Token, error) {
	token, err := getSession(ctx).GetToken()
	if err != nil {
		return nil, translateCredentialError(err)
	}
	return token, nil
}

func translateCredentialError(err error) error {
	code := connect.CodeUnauthenticated
	if errors.Is(err, auth.ErrRepeatable) {
		code = connect.CodeUnavailable
	} else if errors.Is(err, auth.ErrUnmapped) {
		code = connect.CodePermissionDenied
	}
	return connect.NewError(code, err.Error())
}

// refuseCall answers a request that has failed checkAccess with refusal, before any of it is read.
func (s *backend) refuseCall(w http.ResponseWriter, request *http.Request, refusal error) {
	session := getSession(request.Context())
	cause := session.ConfirmRefusal(request.Context())
	if cause != nil {
		refusal = translateCredentialError(cause)
	}
	// An HTTP/1 server would otherwise read the body before it answers. A renewed certificate needs a new connection.
	if request.ProtoMajor == 1 || errors.Is(cause, auth.ErrExpiredCertificate) {
		w.Header().Set("Connection", "close")
	}
	session.RecordFailure(s.Logger, request.URL.Path, request.RemoteAddr, refusal)
	admission.WriteRefusal(w, request, refusal)
}

// recordFailure counts and logs the error of a call or of a record, if it is a refusal.
func (s *backend) recordFailure(ctx context.Context, procedure string, err error) {
	if err != nil {
		info, _ := connect.CallInfoForServerContext(ctx)
		getSession(ctx).RecordFailure(s.Logger, procedure, info.PeerAddr, err)
	}
}

// authorizedStream ends a stream or a read at its next message once the token is removed or has expired.
type authorizedStream struct {
	connect.ServerStream
	authorize func() error
	// checksSends is false for the streams that owe a result for every request that they have accepted.
	checksSends bool
}

func (s *authorizedStream) Receive(message any) error {
	if err := s.ServerStream.Receive(message); err != nil {
		return err
	}
	return s.authorize()
}

func (s *authorizedStream) Send(message any) error {
	if s.checksSends {
		if err := s.authorize(); err != nil {
			return err
		}
	}
	return s.ServerStream.Send(message)
}
