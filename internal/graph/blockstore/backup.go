package blockstore

import (
	"context"
	"fmt"
)

// Backup passes the blocks that are durable at the call to writeFile, while the
// store keeps running. The files, put into an empty directory, are a store of
// their own. Every record is verified on the way, and a corrupt one fails the
// backup with ErrCorrupt.
func (s *Store) Backup(ctx context.Context, writeFile func(name string, data []byte) error) error {
	s.mu.RLock()
	end := s.ends[durableLevel]
	s.mu.RUnlock()
	lastSegment := end.segment
	if end.offset == fileHeaderBytes {
		lastSegment--
	}
	for number := uint32(1); number <= lastSegment; number++ {
		err := ctx.Err()
		if err == nil {
			err = s.backUpSegment(writeFile, number, end)
		}
		if err != nil {
			return fmt.Errorf("back up segment %d: %w", number, err)
		}
	}
	return nil
}

func (s *Store) backUpSegment(writeFile func(name string, data []byte) error, number uint32, end position) error {
	logBytes, isSealed, err := s.getDurableLength(number, end)
	if err != nil {
		return err
	}
	logData := make([]byte, logBytes)
	if err := s.readLog(logData, position{segment: number}, sequentialAccess); err != nil {
		return err
	}
	s.files.appendHeader(logData[:0], logFile)
	var decoded record
	for at := (position{number, fileHeaderBytes}); at.offset < logBytes; at.offset += decoded.length {
		if !decoded.decode(logData[at.offset:], at) {
			return s.reportCorruptRecord(at)
		}
	}
	if err := writeFile(fileID{number, logFile}.String(), logData); err != nil {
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
			err = writeFile(fileID{number, kind}.String(), data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
