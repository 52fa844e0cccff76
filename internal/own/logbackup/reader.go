package logbackup

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"time"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Reader reads the latest backup. A leader that still runs can delete objects of it meanwhile.
type Reader struct {
	head    *head
	objects objects
}

// Open reads the latest head.
func Open(ctx context.Context, location Location) (*Reader, error) {
	latest, _, err := location.getLatestHead(ctx)
	if err != nil {
		return nil, err
	}
	return &Reader{latest, location.getObjects(latest)}, nil
}

// GetCompleteTime returns a time before which the backup has every acknowledged append and erasure. It is zero if the
// first upload has not finished, so that the backup has only the start of the log.
func (r *Reader) GetCompleteTime() time.Time { return r.head.getCompleteTime() }

// GetLastIndex returns the index that a log of clusterID needs in order to be no older than the backup.
func (r *Reader) GetLastIndex(clusterID clusterid.ID) uint64 {
	switch order := r.head.clusterID.Compare(clusterID); {
	case order < 0:
		return 0
	case order > 0:
		return math.MaxUint64
	default:
		return r.head.end.Index
	}
}

// ReadMembership returns the last result of Options.ReadMembership.
func (r *Reader) ReadMembership(ctx context.Context) ([]byte, error) {
	if r.head.membership == (reference{}) {
		return nil, nil
	}
	return r.objects.get(ctx, r.head.membership)
}

// WriteFiles writes the files of the own chain, as sequencer.Backup does. Erased content is zeros.
func (r *Reader) WriteFiles(ctx context.Context, create raftlog.CreateFunc) error {
	err := raftlog.WriteBackupFiles(r.head.logState, r.head.end.Offset, create, func(output io.Writer) error {
		return r.writeLog(ctx, output)
	})
	if err != nil {
		return err
	}
	return clusterid.WriteBackupFile(r.head.clusterID, create)
}

func (r *Reader) listChunks(ctx context.Context) iter.Seq2[reference, error] {
	return func(yield func(reference, error) bool) {
		for chunk, err := range r.head.chunks.list(ctx, r.objects, 0) {
			if !yield(chunk, err) {
				return
			}
		}
		listWithoutError(r.head.recent)(yield)
	}
}

func (r *Reader) writeLog(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nextKey, stop := iter.Pull2(r.head.keys.list(ctx, r.objects, 0))
	defer stop()
	var sequence uint64
	var byteCount int64
	writeEntry := func(entry *ownchain.BackupEntry) error {
		for _, record := range entry.Records {
			var element reference
			for ; sequence < record.Sequence; sequence++ {
				var err error
				var isListed bool
				if element, err, isListed = nextKey(); err != nil {
					return err
				} else if !isListed {
					return fmt.Errorf("%w: block %d has no key", ErrDamaged, record.Sequence)
				}
			}
			if content := entry.Frame[record.Start:][:record.Length]; element.key == (key{}) {
				clear(content)
			} else {
				element.key.applyKeyStream(content)
			}
		}
		byteCount += int64(len(entry.Frame))
		_, err := output.Write(entry.Frame)
		return err
	}
	for chunk, err := range r.objects.getAll(ctx, r.listChunks(ctx), maxRequestCount) {
		if err == nil {
			err = visitEntries(chunk, writeEntry)
		}
		if err != nil {
			return fmt.Errorf("read the log after offset %d: %w", byteCount, err)
		}
	}
	if byteCount != r.head.end.Offset {
		return fmt.Errorf("%w: the log has %d bytes, expected %d", ErrDamaged, byteCount, r.head.end.Offset)
	}
	return nil
}
