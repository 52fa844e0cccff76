package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	// formatVersion covers every file of the own chain's directory.
	formatVersion  = 1
	stateSlotBytes = 512
)

// Identity distinguishes the logs of different members and networks.
type Identity [32]byte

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
}

func (s state) encode(identity Identity) []byte {
	slot := append(make([]byte, 0, stateSlotBytes), formatVersion)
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

// readState returns the latest intact state. A lost state is the zero state,
// which the recovery protocol treats like any other rollback.
func readState(file *slotfile.File, identity Identity) (latest state, err error) {
	slot := make([]byte, stateSlotBytes)
	for index := uint64(1); index <= 2; index++ {
		if err := file.ReadUsed(index, slot); errors.Is(err, slotfile.ErrCorrupt) {
			continue
		} else if err != nil {
			return state{}, err
		}
		if slot[0] != formatVersion {
			return state{}, fmt.Errorf("own chain has format version %d, expected %d", slot[0], formatVersion)
		}
		if Identity(slot[1:]) != identity {
			return state{}, errors.New("own chain belongs to another member or network")
		}
		order, fields := binary.LittleEndian, slot[1+len(identity):]
		candidate := state{
			order.Uint64(fields),
			order.Uint64(fields[8:]),
			order.Uint64(fields[16:]),
			int64(order.Uint64(fields[24:])),
		}
		if candidate.generation > latest.generation {
			latest = candidate
		}
	}
	return latest, nil
}
