package roster

import (
	"encoding/binary"
	"errors"

	"github.com/salvora/blocklace/block"
)

// MinQuotaBaseBytes leaves a member's own half of its quota room for several full ranges.
const MinQuotaBaseBytes = 16 * block.MaxRangeBytes

// Quota limits what one member makes each node store: in any period, BaseBytes
// plus BytesPerSecond times the period's length.
type Quota struct {
	BaseBytes      uint64 `json:"base_bytes"`
	BytesPerSecond uint64 `json:"bytes_per_second"`
}

// DefaultQuota returns 8 GiB plus 30 GB a day. That is several times what a member
// needs at 1,500 blocks/s, or to import 10 million records at once.
func DefaultQuota() Quota { return Quota{BaseBytes: 8 << 30, BytesPerSecond: 30_000_000_000 / 86_400} }

// Validate checks the limits of both values.
func (q Quota) Validate() error {
	return errors.Join(
		validateNumber("base_bytes", q.BaseBytes, MinQuotaBaseBytes, maxCounter),
		validateNumber("bytes_per_second", q.BytesPerSecond, 1, maxCounter),
	)
}

func (q Quota) appendEncoding(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, q.BaseBytes), q.BytesPerSecond)
}

// RaiseTo returns the higher of each pair of values.
func (q Quota) RaiseTo(other Quota) Quota {
	return Quota{max(q.BaseBytes, other.BaseBytes), max(q.BytesPerSecond, other.BytesPerSecond)}
}

// QuotaIncrease raises a quota. No amendment lowers one, so a block that one
// node has admitted is in time admitted by all.
type QuotaIncrease struct {
	Quota
	// Member is nil for all members, later ones included.
	Member *block.MemberID `json:"member,omitempty"`
}

func (i *QuotaIncrease) getKind() byte { return kindRaiseQuota }

func (i *QuotaIncrease) appendEncoding(dst []byte) []byte {
	return appendOptionalMember(i.Quota.appendEncoding(dst), i.Member)
}

func appendOptionalMember(dst []byte, member *block.MemberID) []byte {
	if member == nil {
		return append(dst, 0)
	}
	return append(append(dst, 1), member[:]...)
}
