package roster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

const (
	// maxCounter limits generations and serials to what JSON numbers hold exactly.
	maxCounter = 1<<53 - 1
	// maxFormatVersion is the highest version that a header's flags can express.
	maxFormatVersion = 7
)

// Change says what an amendment does. Exactly one field is set, except that
// ChangeGovernors may accompany Revoke or ReplaceRootKey.
type Change struct {
	Admit           *Admission        `json:"admit,omitempty"`
	Revoke          *Revocation       `json:"revoke,omitempty"`
	ReplaceRootKey  *RootKeyChange    `json:"replace_root_key,omitempty"`
	ChangeGovernors *GovernorChange   `json:"change_governors,omitempty"`
	ActivateFormat  *FormatActivation `json:"activate_format,omitempty"`
	UpdateEndpoints *EndpointUpdate   `json:"update_endpoints,omitempty"`
	RaiseQuota      *QuotaIncrease    `json:"raise_quota,omitempty"`
	AssignRegions   *RegionAssignment `json:"assign_regions,omitempty"`
	Vote            *Vote             `json:"vote,omitempty"`
}

// IsAmendment reports whether governors sign the change, and not one member.
func (c *Change) IsAmendment() bool { return c.UpdateEndpoints == nil && c.Vote == nil }

// action is implemented by each field of Change.
type action interface {
	Validate() error
	getKind() byte
	appendEncoding(dst []byte) []byte
}

func (c *Change) listActions() []action {
	actions := appendIfSet(nil, c.Revoke)
	actions = appendIfSet(actions, c.ReplaceRootKey)
	if len(actions) == 1 && c.ChangeGovernors != nil {
		actions[0] = governorRemoval{actions[0], c.ChangeGovernors}
	} else {
		actions = appendIfSet(actions, c.ChangeGovernors)
	}
	actions = appendIfSet(actions, c.Admit)
	actions = appendIfSet(actions, c.ActivateFormat)
	actions = appendIfSet(actions, c.UpdateEndpoints)
	actions = appendIfSet(actions, c.RaiseQuota)
	actions = appendIfSet(actions, c.AssignRegions)
	return appendIfSet(actions, c.Vote)
}

func appendIfSet[T interface {
	comparable
	action
}](actions []action, field T) []action {
	var unset T
	if field == unset {
		return actions
	}
	return append(actions, field)
}

// Admission adds a member.
type Admission struct {
	Member Description `json:"member"`
	// Predecessor is the former ID of a member that is admitted again.
	Predecessor *block.MemberID `json:"predecessor,omitempty"`
}

// Validate checks the description.
func (a *Admission) Validate() error { return a.Member.Validate() }
func (a *Admission) getKind() byte   { return kindAdmit }

func (a *Admission) appendEncoding(dst []byte) []byte {
	return appendOptionalMember(a.Member.appendEncoding(dst), a.Predecessor)
}

// Revocation ends a membership.
type Revocation struct {
	// LastGood is the member's last trusted block. Sequence 0, with the network
	// ID as its hash, trusts none.
	LastGood block.ID `json:"last_good_block"`
}

// Validate checks the sequence.
func (r *Revocation) Validate() error {
	return validateNumber("sequence", r.LastGood.Sequence, 0, block.MaxSequence)
}
func (r *Revocation) getKind() byte                    { return kindRevoke }
func (r *Revocation) appendEncoding(dst []byte) []byte { return r.LastGood.AppendEncoding(dst) }

// RootState is a member's root key and endpoints at one generation.
type RootState struct {
	Member     block.MemberID `json:"member"`
	Generation uint64         `json:"generation"`
	RootKey    Key            `json:"root_key"`
	Endpoints  []string       `json:"endpoints,omitempty"`
}

func (s *RootState) validate(minGeneration uint64) error {
	if err := validateNumber("generation", s.Generation, minGeneration, maxCounter); err != nil {
		return err
	}
	if err := block.PublicKey(s.RootKey).Validate(); err != nil {
		return err
	}
	return validateEndpoints(s.Endpoints)
}

func (s *RootState) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, s.Member[:]...), s.Generation)
	return appendEndpoints(s.RootKey.appendEncoding(dst), s.Endpoints)
}

// RootKeyChange gives a member a new root key. It restates the endpoints,
// because whoever held the old key could have changed them.
type RootKeyChange struct{ RootState }

// Validate checks every field.
func (c *RootKeyChange) Validate() error { return c.validate(1) }
func (c *RootKeyChange) getKind() byte   { return kindReplaceRootKey }

// EndpointUpdate changes a member's endpoints. Its current root key signs it.
type EndpointUpdate struct {
	RootState
	// Serial orders the updates under one root key.
	Serial uint64 `json:"serial"`
}

// Validate checks every field.
func (u *EndpointUpdate) Validate() error {
	if err := validateNumber("serial", u.Serial, 1, maxCounter); err != nil {
		return err
	}
	return u.validate(0)
}
func (u *EndpointUpdate) getKind() byte { return kindUpdateEndpoints }

func (u *EndpointUpdate) appendEncoding(dst []byte) []byte {
	return binary.AppendUvarint(u.RootState.appendEncoding(dst), u.Serial)
}

// GovernorChange replaces the governors.
type GovernorChange struct {
	Governance Governance `json:"governance"`
	// Ratified lists every amendment in effect that no earlier change has ratified.
	// Unless KeepsEpoch is set, those that it omits lose their effect.
	Ratified []block.Hash `json:"ratified,omitempty"`
	// KeepsEpoch lets an omitted or competing amendment keep its effect if enough of its
	// signers remain governors. It requires a Revocation or a RootKeyChange.
	KeepsEpoch bool `json:"keeps_epoch,omitempty"`
}

// Validate checks the new governors.
func (c *GovernorChange) Validate() error { return c.Governance.Validate() }
func (c *GovernorChange) getKind() byte   { return kindChangeGovernors }

func (c *GovernorChange) appendEncoding(dst []byte) []byte {
	ratified := slices.Compact(slices.SortedFunc(slices.Values(c.Ratified), compareHashes))
	return appendHashes(c.Governance.appendEncoding(dst), ratified)
}

func appendHashes(dst []byte, hashes []block.Hash) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(hashes)))
	for _, hash := range hashes {
		dst = append(dst, hash[:]...)
	}
	return dst
}

func readHashes(reader *binenc.Reader, countField string) (hashes []block.Hash) {
	for range reader.ReadCount(countField, math.MaxInt32, len(block.Hash{})) {
		var hash block.Hash
		reader.ReadInto("hash", hash[:])
		hashes = append(hashes, hash)
	}
	return hashes
}

// governorRemoval is a revocation or a replacement of a root key together with the change of
// governors that drops the key. The amendments of one governor set have no order, so only a new
// set can separate what the key signed before from what it signs afterwards.
type governorRemoval struct {
	cause     action
	governors *GovernorChange
}

func (r governorRemoval) Validate() error {
	return errors.Join(r.cause.Validate(), r.governors.Validate())
}

func (r governorRemoval) getKind() byte {
	if r.governors.KeepsEpoch {
		return kindRemoveInEpoch
	}
	return kindRemoveGovernor
}

func (r governorRemoval) appendEncoding(dst []byte) []byte {
	return r.governors.appendEncoding(r.cause.appendEncoding(append(dst, r.cause.getKind())))
}

// FormatActivation declares that members may sign data of a later format
// version. Governors sign it once all members run software that reads it.
type FormatActivation struct {
	Version uint64 `json:"version"`
}

// Validate checks the version.
func (a *FormatActivation) Validate() error {
	return validateNumber("version", a.Version, 1, maxFormatVersion)
}
func (a *FormatActivation) getKind() byte { return kindActivateFormat }

func (a *FormatActivation) appendEncoding(dst []byte) []byte {
	return binary.AppendUvarint(dst, a.Version)
}

func validateNumber(field string, value, minimum, maximum uint64) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}

func compareHashes(a, b block.Hash) int { return bytes.Compare(a[:], b[:]) }

// readChange leaves the limits of numbers to Validate.
func readChange(reader *binenc.Reader, kind uint64) (change Change) {
	readNumber := func(field string) uint64 { return reader.ReadUvarint(field, 0, math.MaxUint64) }
	readMember := func() (id block.MemberID) { reader.ReadInto("member", id[:]); return id }
	readHash := func() (hash block.Hash) { reader.ReadInto("hash", hash[:]); return hash }
	readRootState := func() RootState {
		return RootState{readMember(), readNumber("generation"), readKey(reader), readEndpoints(reader)}
	}
	switch kind {
	case kindAdmit:
		change.Admit = &Admission{Member: readDescription(reader)}
		if reader.ReadUvarint("predecessor flag", 0, 1) == 1 {
			change.Admit.Predecessor = new(readMember())
		}
	case kindRevoke:
		change.Revoke = &Revocation{block.ID{Creator: readMember(), Sequence: readNumber("sequence"), Hash: readHash()}}
	case kindReplaceRootKey:
		change.ReplaceRootKey = &RootKeyChange{readRootState()}
	case kindChangeGovernors:
		change.ChangeGovernors = &GovernorChange{Governance: readGovernance(reader)}
		change.ChangeGovernors.Ratified = readHashes(reader, "ratified count")
	case kindActivateFormat:
		change.ActivateFormat = &FormatActivation{readNumber("version")}
	case kindUpdateEndpoints:
		change.UpdateEndpoints = &EndpointUpdate{readRootState(), readNumber("serial")}
	case kindRemoveGovernor, kindRemoveInEpoch:
		change = readChange(reader, reader.ReadUvarint("kind of the cause", kindRevoke, kindReplaceRootKey))
		change.ChangeGovernors = readChange(reader, kindChangeGovernors).ChangeGovernors
		change.ChangeGovernors.KeepsEpoch = kind == kindRemoveInEpoch
	case kindRaiseQuota:
		change.RaiseQuota = &QuotaIncrease{Quota: Quota{readNumber("base bytes"), readNumber("bytes per second")}}
		if reader.ReadUvarint("member flag", 0, 1) == 1 {
			change.RaiseQuota.Member = new(readMember())
		}
	case kindAssignRegions:
		change.AssignRegions = readRegionAssignment(reader)
	case kindVote:
		change.Vote = &Vote{Amendment: readHash(), Serial: readNumber("serial")}
		credential, _, err := block.DecodeCredential(reader.ReadBytes("credential", block.CredentialSize))
		if err != nil {
			reader.Failf("%v", err)
		}
		change.Vote.Credential = credential
	}
	return change
}
