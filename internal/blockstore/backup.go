package blockstore

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Backup copies the blocks that are durable at the call into an empty or missing
// directory, while the store keeps running. The copy is a store of its own, which
// shares no file with this one. Every record is verified on the way, and a corrupt
// one fails the backup with ErrCorrupt. onProgress, unless nil, receives the number
// of segments copied and their total.
func (s *Store) Backup(ctx context.Context, fileSystem vfs.FS, directory string, onProgress func(copiedCount, totalCount int)) error {
	s.mu.RLock()
	end := s.ends[durableLevel]
	s.mu.RUnlock()
	lastSegment := end.segment
	if end.offset == fileHeaderBytes {
		lastSegment--
	}
	target := newFileSet(fileSystem, directory, s.networkID)
	if err := target.createDirectory(); err != nil {
		return err
	}
	if names, err := fileSystem.List(directory); err != nil {
		return fmt.Errorf("list backup directory %s: %w", directory, err)
	} else if len(names) > 0 {
		return fmt.Errorf("backup directory %s is not empty", directory)
	}
	for number := uint32(1); number <= lastSegment; number++ {
		err := ctx.Err()
		if err == nil {
			err = s.backUpSegment(target, number, end)
		}
		if err != nil {
			return fmt.Errorf("back up segment %d: %w", number, err)
		}
		if onProgress != nil {
			onProgress(int(number), int(lastSegment))
		}
	}
	return target.syncDirectory()
}

func (s *Store) backUpSegment(target *fileSet, number uint32, end position) error {
	logBytes, isSealed, err := s.getDurableLength(number, end)
	if err != nil {
		return err
	}
	logData := make([]byte, logBytes)
	if err := s.readLog(logData, position{segment: number}); err != nil {
		return err
	}
	s.files.appendHeader(logData[:0], logFile)
	var decoded record
	for at := (position{number, fileHeaderBytes}); at.offset < logBytes; at.offset += decoded.length {
		if !decoded.decode(logData[at.offset:], at) {
			return s.reportCorruptRecord(at)
		}
	}
	if err := target.replace(fileID{number, logFile}, logData); err != nil {
		return err
	}
	// Open derives the other files of an unsealed segment from its log.
	if !isSealed || decoded.flags&flagSegmentEnd == 0 {
		return nil
	}
	if _, err := s.scrubMetadata(number, true, logBytes); err != nil {
		return err
	}
	for _, kind := range []fileKind{journalFile, indexFile} {
		data, err := s.files.readAll(fileID{number, kind})
		if err == nil {
			err = target.replace(fileID{number, kind}, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
