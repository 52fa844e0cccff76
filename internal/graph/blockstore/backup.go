package blockstore

import (
	"context"
	"errors"
	"fmt"
)

// Backup passes the blocks that are durable at the call to writeFile, while the
// store keeps running. The files, put into an empty directory, are a store of
// their own, which needs the same archive below its floor. Every record is verified on the way, and a corrupt one fails the
// backup with ErrCorrupt.
func (s *Store) Backup(ctx context.Context, writeFile func(name string, data []byte) error) error {
	current := s.holdFloor()
	defer s.releaseFloor()
	if current != nil {
		if err := writeFile(floorName, s.files.encodeFloor(current)); err != nil {
			return err
		}
	}
	b := backup{store: s, writeFile: writeFile, startedAt: s.rewrites.count.Load()}
	s.mu.RLock()
	end := s.ends[durableLevel]
	s.mu.RUnlock()
	lastSegment := end.segment
	if end.offset == fileHeaderBytes {
		lastSegment--
	}
	for number := current.getFirstSegment(); number <= lastSegment; number++ {
		err := ctx.Err()
		if err == nil {
			err = b.copySegment(number, end)
		}
		if err != nil {
			return fmt.Errorf("back up segment %d: %w", number, err)
		}
	}
	return nil
}

func (s *Store) holdFloor() *floor {
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	s.backupCount++
	return s.files.floor.Load()
}

func (s *Store) releaseFloor() {
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	s.backupCount--
}

// backup is one call of Backup.
type backup struct {
	store     *Store
	writeFile func(name string, data []byte) error
	// startedAt is rewriteLog.count at the call.
	startedAt uint64
}

// maxBackupAttemptCount covers a merge and a repair of one segment while it is read.
const maxBackupAttemptCount = 3

// backupFile is a file of a segment, as it was read.
type backupFile struct {
	kind fileKind
	data []byte
}

func (b *backup) copySegment(number uint32, end position) error {
	files, err := b.readSegment(number, end)
	for count := 1; errors.Is(err, errRewritten) && count < maxBackupAttemptCount; count++ {
		files, err = b.readSegment(number, end)
	}
	for i := 0; err == nil && i < len(files); i++ {
		err = b.writeFile(fileID{number, files[i].kind}.String(), files[i].data)
	}
	return err
}

// readSegment returns files that belong together, or errRewritten.
func (b *backup) readSegment(number uint32, end position) ([]backupFile, error) {
	isSealed := b.store.isSealed(number)
	if isSealed {
		if _, err := b.store.scrubMetadata(number, true); err != nil {
			return nil, err
		}
	}
	loadedAt := b.store.rewrites.count.Load()
	if b.store.rewrites.check(end.segment, b.startedAt) != nil {
		end = position{end.segment + 1, fileHeaderBytes} // the offset has lost its meaning, so take the whole segment
	}
	logBytes, _, err := b.store.getDurableLength(number, end)
	if err != nil {
		return nil, err
	}
	logData := make([]byte, logBytes)
	if err := b.store.readLog(logData, position{segment: number}, sequentialAccess); err != nil {
		return nil, err
	}
	b.store.files.appendHeader(logData[:0], logFile)
	last, err := b.verifyLog(number, logData, loadedAt)
	files := []backupFile{{logFile, logData}}
	// Open derives the other files of an unsealed segment from its log.
	if err != nil || !isSealed || last.flags&flagSegmentEnd == 0 {
		return files, err
	}
	for _, kind := range []fileKind{manifestFile, indexFile} {
		data, err := b.store.files.readAll(fileID{number, kind})
		if err != nil {
			return nil, err
		}
		files = append(files, backupFile{kind, data})
	}
	return files, b.store.rewrites.check(number, loadedAt)
}

// verifyLog checks all records of a log that was read after rewriteLog.count was loadedAt, and returns the last.
func (b *backup) verifyLog(number uint32, logData []byte, loadedAt uint64) (last record, err error) {
	if err := b.store.rewrites.check(number, loadedAt); err != nil {
		return last, err
	}
	for at := (position{number, fileHeaderBytes}); int(at.offset) < len(logData); at.offset += last.length {
		if !last.decode(logData[at.offset:], at) {
			return last, b.store.reportCorruptRecord(at)
		}
	}
	return last, nil
}
