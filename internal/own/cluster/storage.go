package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// raftStorage presents the log to the Raft library. The log is never compacted
// and the membership never changes, so there are no snapshots.
type raftStorage struct {
	log         *raftlog.Log
	application Application
}

// storageFailure unwinds the Executor's current callback. The library leaves
// no other way out of a failed read: it panics on every storage error.
type storageFailure struct{ err error }

// recoverStorageFailure, when deferred, turns a storageFailure back into an error.
func recoverStorageFailure(err *error) {
	switch cause := recover().(type) {
	case nil:
	case storageFailure:
		*err = cause.err
	default:
		panic(cause)
	}
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	term, vote := s.log.GetVote()
	membership := &raftpb.ConfState{AutoLeave: new(false)}
	for nodeIndex := range network.NodeCount {
		membership.Voters = append(membership.Voters, getRaftID(nodeIndex))
	}
	appliedIndex, _ := s.application.GetApplied()
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &appliedIndex}, membership, nil
}

func (s raftStorage) Entries(first, end, maxBytes uint64) (entries []*raftpb.Entry, _ error) {
	const entryOverheadBytes = 32 // At least what Raft's own accounting adds.
	appliedIndex, _ := s.application.GetApplied()
	for index, byteCount := first, uint64(0); index < end; index++ {
		readEntry := s.log.ReadEntry
		if index > appliedIndex {
			readEntry = s.log.ReadUnappliedEntry
		}
		entry, prefix, err := readEntry(index)
		if errors.Is(err, raftlog.ErrChecksum) && index <= appliedIndex {
			// Only a lagging follower needs an applied entry. Raft answers this
			// error by looking for a snapshot, and tries again later.
			if err := s.application.HandleDamage(prefix); err != nil {
				panic(storageFailure{err})
			}
			if len(entries) == 0 {
				return nil, raft.ErrCompacted
			}
			break
		}
		if err != nil {
			panic(storageFailure{err})
		}
		byteCount += uint64(len(entry.GetData())) + entryOverheadBytes
		if byteCount > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	term, err := s.log.GetTerm(index)
	if err != nil {
		panic(storageFailure{err})
	}
	return term, nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.Last().Index, nil }
func (raftStorage) FirstIndex() (uint64, error)  { return 1, nil }

func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// raftLogger passes the Raft library's messages to slog. Its informational
// messages are debug output here.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logf(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "message", fmt.Sprintf(format, values...))
	}
}

func (raftLogger) Debug(...any)                            {}
func (raftLogger) Debugf(string, ...any)                   {}
func (l raftLogger) Info(values ...any)                    { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Infof(format string, values ...any)    { l.logf(slog.LevelDebug, format, values...) }
func (l raftLogger) Warning(values ...any)                 { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) { l.logf(slog.LevelWarn, format, values...) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.logf(slog.LevelError, format, values...) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                     { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)     { panic(fmt.Sprintf(format, values...)) }
