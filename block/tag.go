package block

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// Verdict is a member's answer to a proposal.
type Verdict uint8

// Verdicts. Counterparties approve or reject; the proposer commits, cancels or supersedes.
const (
	VerdictApprove Verdict = iota + 1
	VerdictReject
	VerdictCommit
	VerdictCancel
	VerdictSupersede
)

var verdictNames = []string{"approve", "reject", "commit", "cancel", "supersede"}

// ParseVerdict parses the name of a verdict in any letter case.
func ParseVerdict(text string) (Verdict, error) {
	index := slices.Index(verdictNames, strings.ToLower(text))
	if index < 0 {
		return 0, fmt.Errorf("verdict is %.40q, expected one of %s", text, strings.Join(verdictNames, ", "))
	}
	return Verdict(index + 1), nil
}

func (v Verdict) String() string {
	if v < VerdictApprove || v > VerdictSupersede {
		return fmt.Sprintf("Verdict(%d)", uint8(v))
	}
	return verdictNames[v-1]
}

// MarshalText returns the verdict's name.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText parses the verdict's name.
func (v *Verdict) UnmarshalText(text []byte) (err error) {
	*v, err = ParseVerdict(string(text))
	return err
}

// IsAllowed reports whether member may give verdict v on proposal.
func (v Verdict) IsAllowed(proposal ID, member MemberID) bool {
	if member == proposal.Creator {
		return v >= VerdictCommit && v <= VerdictSupersede
	}
	return v == VerdictApprove || v == VerdictReject
}

// VerdictTag returns the tag by which member gives verdict on proposal. Only
// holders of the proposal's terms salt can compute or recognize it.
func VerdictTag(termsSalt Salt, proposal ID, member MemberID, verdict Verdict) Tag {
	return NewVerdictTagger(termsSalt, proposal)(member, verdict)
}

// NewVerdictTagger returns VerdictTag for one proposal, which is faster from its second call. It is not safe for
// concurrent use.
func NewVerdictTagger(termsSalt Salt, proposal ID) func(MemberID, Verdict) Tag {
	mac, prefix := hmac.New(sha256.New, termsSalt[:]), proposal.appendFixed([]byte(verdictDomain))
	prefix = slices.Grow(prefix, max(len(MemberID{})+1, len(Tag{})))
	isUsed := false
	return func(member MemberID, verdict Verdict) Tag {
		if isUsed {
			mac.Reset()
		}
		isUsed = true
		mac.Write(append(append(prefix, member[:]...), byte(verdict)))
		return Tag(mac.Sum(prefix)[len(prefix):])
	}
}

// FindVerdict returns the verdict that the block gives on proposal. If several
// tags match, the first counts.
func (h *Header) FindVerdict(termsSalt Salt, proposal ID) (Verdict, bool) {
	if len(h.Tags) == 0 {
		return 0, false
	}
	found, foundIndex, computeTag := Verdict(0), len(h.Tags), NewVerdictTagger(termsSalt, proposal)
	for verdict := VerdictApprove; verdict <= VerdictSupersede && foundIndex > 0; verdict++ {
		if !verdict.IsAllowed(proposal, h.Creator) {
			continue
		}
		if index := slices.Index(h.Tags[:foundIndex], computeTag(h.Creator, verdict)); index >= 0 {
			found, foundIndex = verdict, index
		}
	}
	return found, found != 0
}

// ErasureKey derives the key of a record's erasure tag. Revealing it proves an
// erasure without revealing the metadata salt.
func ErasureKey(metadataSalt Salt) Salt {
	return Salt(computeTag(metadataSalt, []byte(erasureKeyDomain)))
}

// ErasureTag returns the tag by which a creator records, in a later block of
// its chain, that it erased the record of its block at sequence.
func ErasureTag(metadataSalt Salt, sequence uint64) Tag {
	return ErasureTagFromKey(ErasureKey(metadataSalt), sequence)
}

// ErasureTagFromKey is ErasureTag for a holder of the ErasureKey.
func ErasureTagFromKey(erasureKey Salt, sequence uint64) Tag {
	return computeTag(erasureKey, binary.BigEndian.AppendUint64([]byte(erasureDomain), sequence))
}

func computeTag(key Salt, message []byte) (tag Tag) {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(message)
	mac.Sum(tag[:0])
	return tag
}
