package raftlog

import (
	"errors"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// The first byte of the state covers every file of the own chain's directory, and a program refuses one that it does
// not know. Up to unfinalizedFormat it is a format whose log is valid as it is; from protocol.V5 it is the version
// that the organization has finalized.
const (
	oldestFormat      = 1
	unfinalizedFormat = 3
)

// ErrLaterFormat reports a directory that a later release has finalized.
var ErrLaterFormat = errors.New("own chain needs a later release")

func (s state) getFormat() byte {
	if s.finalized > protocol.V4 {
		return byte(s.finalized)
	}
	return unfinalizedFormat
}

// Finalize makes the next write store version ahead of its entries, which keeps out every program below it.
func (l *Log) Finalize(version protocol.Version) {
	if requested, _ := l.GetFinalized(); version > requested {
		l.state.finalized, l.isStateChanged = version, true
	}
}

// GetFinalized returns the highest argument of Finalize, and the highest that is durable. Both are at least protocol.V4.
func (l *Log) GetFinalized() (requested, durable protocol.Version) {
	return max(l.state.finalized, protocol.V4), l.durableFinalized.Get()
}

// ReadFinalized returns the durable version of GetFinalized without opening the log. It changes no file.
func ReadFinalized(fs vfs.FS, directory string, identity Identity) (protocol.Version, error) {
	log := &Log{identity: identity}
	_, err := log.openState(slotfile.OpenOrEmpty(fs), directory)
	return log.durableFinalized.Get(), errors.Join(err, log.Close())
}
