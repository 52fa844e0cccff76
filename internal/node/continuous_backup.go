package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/node/backup"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/logbackup"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/pki"
)

// maxBackupAge is the time within which an erasure must reach every copy.
const maxBackupAge = time.Minute

// readArchiveKey returns the seed of a key of `lace key generate`, or nil for an empty path.
func readArchiveKey(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	signer, err := pki.ReadPrivateKey(path)
	if key, isEd25519 := signer.(ed25519.PrivateKey); isEd25519 && err == nil {
		return key.Seed(), nil
	}
	return nil, fmt.Errorf("archive.key_file: %w", cmp.Or(err, errors.New("expected a file of lace key generate")))
}

// LocateBackup returns where the continuous backup is, or nil without that setting. It makes no request.
func (s *Setup) LocateBackup(ctx context.Context) (*logbackup.Location, error) {
	if s.archiveKey == nil {
		return nil, nil
	}
	objects, err := s.openStore(ctx, s.archive.URL, false)
	if err != nil {
		return nil, err
	}
	heads, err := s.openStore(ctx, cmp.Or(s.archive.HeadsURL, s.archive.URL), true)
	directory := archive.GetDirectory(s.Roster.NetworkID(), s.Self.Member)
	return &logbackup.Location{Objects: objects, Heads: heads, Directory: directory, Key: s.archiveKey}, err
}

// probeBackup tries the store of the heads, and the key on the latest one.
func (s *Setup) probeBackup(ctx context.Context) error {
	location, err := s.LocateBackup(ctx)
	if location == nil || err != nil {
		return err
	}
	if err = objectstore.Probe(ctx, location.Heads, location.GetHeadDirectory()); err == nil {
		_, err = logbackup.Open(ctx, *location)
	}
	if errors.Is(err, logbackup.ErrNoBackup) {
		return nil
	}
	return explainBackupError(err)
}

// VerifyBackup reads the whole continuous backup, if the node is set to have one.
func (s *Setup) VerifyBackup(ctx context.Context) (objectCount uint64, _ error) {
	location, err := s.LocateBackup(ctx)
	if location == nil || err != nil {
		return 0, err
	}
	return logbackup.Verify(ctx, *location)
}

func explainBackupError(err error) error {
	if errors.Is(err, objectstore.ErrVersioned) {
		return fmt.Errorf(
			"%w, so erased records would stay readable; set archive.heads_url to a bucket without versions",
			err,
		)
	}
	return err
}

func (i *instance) startBackup() error {
	ctx, cancel := context.WithCancel(context.Background())
	i.stopBackup = cancel
	location, err := i.node.setup.Load().LocateBackup(ctx)
	if location == nil || err != nil {
		return err
	}
	i.backup = logbackup.NewService(logbackup.Options{
		Location: *location, TakeSnapshot: i.takeLogSnapshot, ReadMembership: i.readMembership,
		Logger: i.node.logger.With("component", "backup"),
	})
	// Nothing waits for it, since a read of the log can hang. It changes no local file.
	go i.backup.Run(ctx)
	return nil
}

func (i *instance) takeLogSnapshot(ctx context.Context) (_ logbackup.Snapshot, isLeader bool, _ error) {
	// A leader of the previous version would pass no erasure on to the backup.
	if i.Sequencer.Status().Role != sequencer.RoleLeader || i.Finalized.Get() < protocol.V5 {
		return logbackup.Snapshot{}, false, nil
	}
	taken, err := backup.TakeOwnChain(ctx, i.Sequencer)
	if err != nil {
		return logbackup.Snapshot{}, false, err
	}
	return logbackup.Snapshot{
		Snapshot: taken.Snapshot, ClusterID: taken.ClusterID, Term: taken.LeaderTerm, RepairDamage: taken.RepairDamage,
	}, taken.LeaderTerm != 0, nil
}

// readBackupIndex returns 0 if the store does not answer, which must not prevent a recovery. That leaves the backup as it is.
func (i *instance) readBackupIndex(ctx context.Context) uint64 {
	const timeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	location, err := i.node.setup.Load().LocateBackup(ctx)
	if location == nil || err != nil {
		return 0
	}
	latest, err := logbackup.Open(ctx, *location)
	if err != nil {
		i.node.logger.Warn("the log is not compared with the continuous backup", "error", err)
		return 0
	}
	return latest.GetLastIndex(i.Sequencer.Status().ClusterID)
}

func (i *instance) readMembership() ([]byte, error) {
	path := filepath.Join(i.node.directory.Path, datadir.Membership, membership.FileName)
	data, err := durable.ReadFile(i.node.options.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// getBackupAge returns nil without a continuous backup.
func (i *instance) getBackupAge() *time.Duration {
	if i.backup == nil {
		return nil
	}
	return new(i.backup.GetStatus().Age)
}

func (i *instance) listBackupProblems() []string {
	if i.backup == nil {
		return nil
	}
	switch status := i.backup.GetStatus(); {
	case status.Err != nil:
		return []string{"the continuous backup fails: " + explainBackupError(status.Err).Error()}
	case status.Age > maxBackupAge:
		return []string{"the continuous backup lacks the latest records and erasures, because it is catching up, " +
			"or the leader is not ready or has no archive.key_file"}
	default:
		return nil
	}
}
