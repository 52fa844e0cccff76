package apiserver

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/base/kindset"
)

// A token that is limited to kinds learns of another record only what every member does: its header. So a refusal is the
// same whatever that record's kind and state, a copy of another member's proposal counts as not kept, and lists leave
// such records out before they form pages. See journal/access-control.md.

// kindRule is what a procedure does about a token that is limited to kinds.
type kindRule int

const (
	// kindsUnstated refuses such a token.
	kindsUnstated kindRule = iota
	// kindsIrrelevant means that neither the effect nor the response depends on any application's record.
	kindsIrrelevant
	// kindsChecked means that the handler applies getKinds to every record that it touches.
	kindsChecked
)

// getKinds returns the caller's kinds. They hold for the whole call, which ends if a reload changes them.
func getKinds(ctx context.Context) kindset.Set { return getSession(ctx).GetKinds() }

// checkKind refuses a kind that the request names in field.
func checkKind(allowed kindset.Set, field, kind string) error {
	if allowed.Allows(kind) {
		return nil
	}
	return connect.Errorf(
		connect.CodePermissionDenied,
		"%s is %.255q, but the token is limited to %q",
		field,
		kind,
		allowed,
	)
}

// selectKinds returns the kinds of a filter whose field has kind, which may be empty.
func selectKinds(ctx context.Context, field, kind string) (kindset.Set, error) {
	if kind == "" {
		return getKinds(ctx), nil
	}
	return kindset.Set{kind}, checkKind(getKinds(ctx), field, kind)
}

func newHiddenRecordError(allowed kindset.Set, id block.ID) error {
	return connect.Errorf(connect.CodePermissionDenied,
		"the token is limited to the kinds %q, and block %s has no such record", allowed, id)
}

// authorizeRecords refuses own blocks unless the caller may erase them all.
func (s *recordService) authorizeRecords(ctx context.Context, ids []block.ID) error {
	allowed := getKinds(ctx)
	if !allowed.IsLimited() {
		return nil
	}
	hidden, err := s.decisions.FindHidden(ctx, ids, allowed)
	if hidden.Sequence != 0 {
		return newHiddenRecordError(allowed, hidden)
	}
	return err
}

// findKind is decisions.Service.FindKind within the call's limits.
func (s *decisionService) findKind(ctx context.Context, disclosure *block.Disclosure) (kind string, _ error) {
	err := admission.GetCall(ctx).RunInSlot(ctx, admission.Record, func() (err error) {
		kind, err = s.decisions.FindKind(ctx, disclosure)
		return err
	})
	return kind, err
}

// authorizeDisclosure refuses a verified disclosure from the request unless its decision has one of the caller's kinds.
// It returns that kind, or nil for a caller without a limit.
func (s *decisionService) authorizeDisclosure(ctx context.Context, disclosure *block.Disclosure) (*string, error) {
	allowed := getKinds(ctx)
	if !allowed.IsLimited() {
		return nil, nil //nolint:nilnil // No kind is looked up.
	}
	kind, err := s.findKind(ctx, disclosure)
	if err == nil && !allowed.Allows(kind) {
		err = connect.Errorf(connect.CodePermissionDenied,
			"the token is limited to the kinds %q, and block %s is not known to have one; another member's proposal "+
				"needs a disclosure that also opens the metadata, or an import with its kind by a token without the limit",
			allowed, disclosure.Block)
	}
	return &kind, err
}

// selectVerdictKind lets a verdict without a kind inherit that of its decision where the default would hide it: from the
// caller's own token or, for a supersession, from all who follow that kind. A node of the previous release would not
// recognize the retry of such a supersession, and accepts no limited token.
func (s *decisionService) selectVerdictKind(
	ctx context.Context,
	verdict *decisions.VerdictRequest,
	proposal *openedProposal,
) (err error) {
	allowed := getKinds(ctx)
	switch isSupersession := verdict.Verdict == block.VerdictSupersede; {
	case verdict.Record.Kind != "", !allowed.IsLimited() && (!isSupersession || !s.isUpgradeFinalized()):
	case proposal.record.Kind != nil:
		verdict.InheritedKind = *proposal.record.Kind
	default:
		verdict.InheritedKind, err = s.findKind(ctx, proposal.disclosure)
	}
	return cmp.Or(err, checkKind(allowed, "record.kind", cmp.Or(verdict.Record.Kind, verdict.InheritedKind)))
}
