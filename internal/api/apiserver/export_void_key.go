package apiserver

import (
	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
)

// checkRootKey refuses an attestation that the amendments of a bundle cannot verify.
func (e *exporter) checkRootKey(attestation *block.Attestation) error {
	if !e.members.HasVoidRootKey(&attestation.Credential) {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"the bundle needs block %d of member %s, but the amendment that admits its root key %s is void, so no verifier "+
			"would accept it; the governors must pass that key again",
		attestation.Range.Last(), attestation.Range.Creator, attestation.Credential.RootKey)
}

// isUnderVoidRootKey reports whether checkRootKey refuses the attestation of signed.
func (e *exporter) isUnderVoidRootKey(signed *block.HashedRange) (bool, error) {
	credential, err := e.view.CredentialAt(signed.LastID())
	return err == nil && e.members.HasVoidRootKey(&credential), err
}

// hasVoidAdmission reports whether a decision's bundle omits those answers of creator that do not count.
func (e *exporter) hasVoidAdmission(creator block.MemberID) bool {
	member, isKnown := e.Replica.Roster().Member(creator)
	return isKnown && member.HasVoidAdmission
}
