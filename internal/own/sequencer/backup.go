package sequencer

import (
	"errors"
	"fmt"
	"io"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// Backup is a consistent state of the own chain that can be copied while the node runs.
type Backup struct {
	// Snapshot fails if the Sequencer is closed meanwhile. Pass its errors to RepairDamage.
	Snapshot  *ownchain.Snapshot
	ClusterID clusterid.ID
	// LeaderTerm is 0 unless the node leads. No later leader existed at the call of Sequencer.Backup.
	LeaderTerm uint64
	onDamage   func()
}

// pendingBackup waits until the entry at index is durable.
type pendingBackup struct {
	operation *operation
	index     uint64
	backup    *Backup
	done      func(*Backup, error)
}

// Backup returns a Backup with every append and erasure that was acknowledged before the call.
func (s *Sequencer) Backup(done func(*Backup, error)) {
	s.startOperation(0, func(err error) { done(nil, err) }, func(request *operation) error {
		s.node.AwaitBarrier(request, func() error {
			backup := &Backup{Snapshot: s.chain.TakeSnapshot(), ClusterID: s.node.ClusterID()}
			if s.node.IsLeader() {
				backup.LeaderTerm = s.node.Term()
			}
			backup.onDamage = func() { s.executor.Post(s.maintainer.requestPass) }
			s.maintainer.backups = append(s.maintainer.backups, pendingBackup{request, s.chain.AppliedIndex(), backup, done})
			s.executor.Wake()
			return nil
		})
		return nil
	})
}

// WriteFiles writes each file of the backup to the writer that create returns for it. It runs on the caller's
// goroutine. A directory with only these files restores the own chain.
func (b *Backup) WriteFiles(create func(name string, size int64) (io.Writer, error)) error {
	err := b.Snapshot.WriteFiles(create)
	if err == nil {
		err = clusterid.WriteBackupFile(b.ClusterID, create)
	}
	if b.RepairDamage(err) {
		return fmt.Errorf("%w; the node now repairs it, so repeat the backup", err)
	}
	return err
}

// RepairDamage reports whether err is of a corrupt file, and then starts the search for what to repair.
func (b *Backup) RepairDamage(err error) bool {
	isDamage := errors.Is(err, raftlog.ErrChecksum) || errors.Is(err, slotfile.ErrCorrupt)
	if isDamage {
		b.onDamage()
	}
	return isDamage
}
