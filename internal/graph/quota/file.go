package quota

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// FileName is the file that keeps a restart from refilling the buckets:
//
//	for each entry: member ID (8 bytes) | value (varint)
//	CRC-32C of all that precedes (4 bytes)
//
// A member's entries are those of savedUsage, and missing ones are zero. The file has no time, so no clock can refill a
// bucket; what others admitted while this node was down needs no balance. It is derived data. Without it every bucket
// starts full.
const FileName = "quotas"

const (
	checksumBytes = 4
	// maxUnsavedShare of a base is the most that a crash changes a balance. Members within their rate cause no write.
	maxUnsavedShare = 1.0 / 64
)

// The indexes of savedUsage.
const (
	accountIndex = iota
	allowanceIndex
	directBranchIndex
	indirectBranchIndex
	ownSequenceIndex // ownState.chargedSequence, for the own member
	overheadIndex
	savedValueCount
)

type savedUsage [savedValueCount]uint64

func (u *savedUsage) getBranchCounts() blockstore.BranchCounts {
	return blockstore.BranchCounts{Direct: u[directBranchIndex], Indirect: u[indirectBranchIndex]}
}

type balanceFile struct {
	saved    map[block.MemberID]savedUsage
	isSaving bool
}

func (f *balanceFile) restoreMember(id block.MemberID) *memberState {
	saved := f.saved[id]
	return &memberState{
		id:           id,
		account:      bucket{usedBytes: float64(saved[accountIndex])},
		allowance:    bucket{usedBytes: float64(saved[allowanceIndex])},
		overhead:     bucket{usedBytes: float64(saved[overheadIndex])},
		branchCounts: saved.getBranchCounts(),
	}
}

func (f *balanceFile) isOutdated(current *memberState) bool {
	saved, maxDifference := f.saved[current.id], maxUnsavedShare*current.account.capacity
	return saved.getBranchCounts() != current.branchCounts ||
		math.Abs(float64(saved[accountIndex])-current.account.usedBytes) > maxDifference ||
		math.Abs(float64(saved[allowanceIndex])-current.allowance.usedBytes) > maxDifference ||
		math.Abs(float64(saved[overheadIndex])-current.overhead.usedBytes) > maxDifference
}

func (l *Ledger) getPath() string { return filepath.Join(l.options.Directory, FileName) }

func (l *Ledger) loadBalances() error {
	l.file.saved = map[block.MemberID]savedUsage{}
	data, err := durable.ReadFile(l.options.FS, l.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the quota balances: %w", err)
	}
	end := len(data) - checksumBytes
	if end <= 0 || checksum.Compute(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		l.options.Logger.Error("the quota balances are corrupted; every account starts full", "path", l.getPath())
		return nil
	}
	reader := binenc.NewReader(data[:end])
	entryCounts := map[block.MemberID]int{}
	for len(reader.Rest()) > 0 && reader.Err() == nil {
		var member block.MemberID
		reader.ReadInto("member", member[:])
		saved := l.file.saved[member]
		saved[entryCounts[member]%savedValueCount] = reader.ReadUvarint("value", 0, math.MaxInt64)
		l.file.saved[member] = saved
		entryCounts[member]++
	}
	self := l.options.Self
	l.own.chargedSequence = min(l.file.saved[self][ownSequenceIndex], l.options.View.Head(self).Sequence)
	return reader.Err()
}

func (l *Ledger) saveBalances() {
	l.file.isSaving = true
	var data []byte
	for _, current := range l.order {
		saved := savedUsage{
			uint64(current.account.usedBytes), uint64(current.allowance.usedBytes),
			current.branchCounts.Direct, current.branchCounts.Indirect,
		}
		saved[overheadIndex] = uint64(current.overhead.usedBytes)
		if current.id == l.options.Self {
			saved[ownSequenceIndex] = l.own.chargedSequence
		}
		l.file.saved[current.id] = saved
		for _, value := range saved {
			data = binary.AppendUvarint(append(data, current.id[:]...), value)
		}
	}
	data = binary.BigEndian.AppendUint32(data, checksum.Compute(data))
	var err error
	l.options.Loop.Offload(func() { err = durable.ReplaceFile(l.options.FS, l.getPath(), data) }, func() {
		if err != nil {
			l.options.OnFailure(fmt.Errorf("save the quota balances: %w", err))
			return
		}
		l.file.isSaving = false
	})
}
