package quota

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
)

// FileName is the file that keeps a restart from refilling the accounts:
//
//	for each member: ID (8 bytes) | used bytes (varint)
//	CRC-32C of all that precedes (4 bytes)
//
// It has no time, so no clock can refill an account; what others admitted while this node was
// down needs no balance. It is derived data. Without it every account starts full.
const FileName = "quotas"

const (
	checksumBytes = 4
	// maxUnsavedShare of a base is the most that a crash changes a balance. Members within their rate cause no write.
	maxUnsavedShare = 1.0 / 64
)

func (l *Ledger) getPath() string { return filepath.Join(l.options.Directory, FileName) }

func (l *Ledger) load() error {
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
	l.restoredUsage = map[block.MemberID]uint64{}
	for len(reader.Rest()) > 0 && reader.Err() == nil {
		var member block.MemberID
		reader.ReadInto("member", member[:])
		l.restoredUsage[member] = reader.ReadUvarint("used bytes", 0, math.MaxInt64)
	}
	return reader.Err()
}

func (l *Ledger) saveIfOutdated() {
	isOutdated := func(a *account) bool { return math.Abs(a.savedBalance-a.balance) > maxUnsavedShare*float64(a.base) }
	if l.isSaving || !slices.ContainsFunc(l.order, isOutdated) {
		return
	}
	l.isSaving = true
	var data []byte
	for _, current := range l.order {
		current.savedBalance = current.balance
		data = binary.AppendUvarint(append(data, current.id[:]...), uint64(float64(current.base)-current.balance))
	}
	data = binary.BigEndian.AppendUint32(data, checksum.Compute(data))
	var err error
	l.options.Loop.Offload(func() { err = durable.ReplaceFile(l.options.FS, l.getPath(), data) }, func() {
		if err != nil {
			l.options.OnFailure(fmt.Errorf("save the quota balances: %w", err))
			return
		}
		l.isSaving = false
	})
}
