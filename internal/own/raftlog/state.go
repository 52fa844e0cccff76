package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const stateSlotBytes = 512

// stateLayout has no seed, so that a node can read the version and the identity of any state file.
var stateLayout = slotfile.Layout{SlotBytes: stateSlotBytes}

// Identity distinguishes the logs of different members and networks.
type Identity [32]byte

// GetSeed returns the checksum seed of the file called name.
func (i Identity) GetSeed(name string) uint32 { return checksum.Compute(append(i[:], name...)) }

// state is what the state file holds. Writes alternate between two slots, so a
// torn write leaves the previous state.
type state struct {
	generation uint64
	term       uint64
	vote       uint64
	// protectedOffset ends a prefix of the log that is committed and durable.
	// Only content before it is ever overwritten, so only content after it can
	// tell a torn write by its checksum.
	protectedOffset int64
	// finalized is the argument of Log.Finalize, or 0.
	finalized protocol.Version
}

func (s state) encode(identity Identity) []byte {
	slot := append(make([]byte, 0, stateSlotBytes), s.getFormat())
	slot = append(slot, identity[:]...)
	for _, field := range []uint64{s.generation, s.term, s.vote, uint64(s.protectedOffset)} {
		slot = binary.LittleEndian.AppendUint64(slot, field)
	}
	return slot[:stateSlotBytes]
}

func writeState(file *slotfile.File, identity Identity, value state) error {
	if err := file.Write(1+value.generation%2, value.encode(identity)); err != nil {
		return err
	}
	return file.Sync(value.generation)
}

// readState returns the latest intact state and the number of intact ones. A lost state is the zero state, which the
// recovery protocol treats like any other rollback.
func readState(file *slotfile.File, identity Identity) (latest state, intactCount uint64, _ error) {
	slot := make([]byte, stateSlotBytes)
	for index := uint64(1); index <= 2; index++ {
		err := file.Read(index, slot)
		if errors.Is(err, slotfile.ErrCorrupt) {
			continue
		}
		if err != nil {
			return state{}, 0, err
		}
		candidate, err := decodeState(slot, identity)
		if err != nil {
			return state{}, 0, err
		}
		intactCount++
		if candidate.generation > latest.generation {
			latest = candidate
		}
	}
	return latest, intactCount, nil
}

func decodeState(slot []byte, identity Identity) (state, error) {
	var finalized protocol.Version
	switch version := protocol.Version(slot[0]); {
	case version >= protocol.V5 && version <= protocol.Current:
		finalized = version
	case version < oldestFormat || version > unfinalizedFormat:
		return state{}, fmt.Errorf(
			"%w: it has format version %d, and this release %d",
			ErrLaterFormat,
			version,
			protocol.Current,
		)
	}
	if Identity(slot[1:]) != identity {
		return state{}, errors.New("own chain belongs to another member or network")
	}
	order, fields := binary.LittleEndian, slot[1+len(identity):]
	return state{
		generation:      order.Uint64(fields),
		term:            order.Uint64(fields[8:]),
		vote:            order.Uint64(fields[16:]),
		protectedOffset: int64(order.Uint64(fields[24:])),
		finalized:       finalized,
	}, nil
}
