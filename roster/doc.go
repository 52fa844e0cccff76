// Package roster defines who belongs to a network. The roster is the genesis
// file plus updates: amendments, which a threshold of governors signs offline,
// endpoint updates, which a member signs with its own root key, and votes, with
// which members settle competing changes of governors. The roster depends only
// on the set of updates, so no node is central and none has to be online.
//
// The package is pure. docs/format.md specifies every encoding and rule.
package roster

import "errors"

// Limits of the format.
const (
	// MaxMembers limits the members of a genesis file, and the admissions that are proposed or submitted.
	MaxMembers = 4096
	// MaxGovernors limits a governor set.
	MaxGovernors = 1024
	// MaxUpdateBytes limits an encoded update.
	MaxUpdateBytes = 256 << 10
	// EndpointCount is the number of nodes of a member.
	EndpointCount = 3

	maxTextBytes = 255
)

var (
	// ErrMissingDependency reports input that cannot be judged until an earlier
	// update arrives. The input may be valid.
	ErrMissingDependency = errors.New("missing roster update")
	// ErrUnknownMember wraps ErrMissingDependency.
	ErrUnknownMember error = dependencyError("unknown member")
	// ErrUnknownRootKey wraps ErrMissingDependency.
	ErrUnknownRootKey error = dependencyError("unknown root key")
	// ErrRetiredGovernors reports an amendment that has no effect, because its governor
	// set was replaced by an amendment that does not ratify it, or never took office.
	ErrRetiredGovernors = errors.New("amendment is signed by a retired governor set")
	// ErrVotesPending reports a submission that would compete with an earlier one until that has a vote.
	ErrVotesPending = errors.New("the previous change of governors has no vote yet; submit this amendment again")
	// ErrPinOutvoted reports a node whose configuration keeps it from the roster of the other members.
	ErrPinOutvoted = errors.New("the other members have outvoted a configured change of governors")
	// ErrNameInUse reports an admission under the name of a member that is not its predecessor.
	ErrNameInUse = errors.New("name is in use")
	// ErrTooManyMembers reports an admission beyond MaxMembers.
	ErrTooManyMembers = errors.New("too many members")
	// ErrFormatInactive reports an update of a format that the governors have not activated.
	ErrFormatInactive = errors.New("the format is not activated")
	// ErrBelowThreshold reports an amendment with too few signatures.
	ErrBelowThreshold = errors.New("too few governor signatures")
)

type dependencyError string

func (e dependencyError) Error() string { return string(e) }
func (e dependencyError) Unwrap() error { return ErrMissingDependency }

// Domain separation prefixes.
const (
	genesisDomain = "lace/1/genesis\x00"
	joinDomain    = "lace/1/join\x00"
	updateDomain  = "lace/1/update\x00"
	peerDomain    = "lace/1/peers\x00"
)
