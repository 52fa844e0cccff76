package raftlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// CreateFunc returns the writer for the next file of a backup.
type CreateFunc func(name string, size int64) (io.Writer, error)

// FilterFunc verifies the content of an entry, whose command is at commandOffset, and clears what a backup must omit.
type FilterFunc func(commandOffset int64, command, content []byte) error

// WriteBackup copies the log up to endOffset, which is committed and durable,
// and a state file that matches. Opening the copy rebuilds the entry index. It
// fails with ErrChecksum at a corrupt entry, where the copy would end when it is
// opened. It is safe for concurrent use.
func (l *Log) WriteBackup(endOffset int64, create CreateFunc, filter FilterFunc) error {
	initial := state{generation: 1, protectedOffset: endOffset, finalized: l.durableFinalized.Get()}
	stateData := stateLayout.EncodeFile(initial.generation, 1+initial.generation%2, initial.encode(l.identity))
	writer, err := create(stateFileName, int64(len(stateData)))
	if err == nil {
		_, err = writer.Write(stateData)
	}
	if err == nil {
		writer, err = create(logFileName, endOffset)
	}
	if err == nil {
		err = l.copyFrames(writer, endOffset, filter)
	}
	if err != nil {
		return fmt.Errorf("back up the own chain: %w", err)
	}
	return nil
}

func (l *Log) copyFrames(writer io.Writer, endOffset int64, filter FilterFunc) error {
	buffered := bufio.NewWriterSize(writer, scanBufferBytes)
	scanner := newScanner(l.file, 0, 0, endOffset, endOffset)
	for scanner.scanFrame() {
		command, content, _ := SplitData(getFrameData(scanner.frame)) // The scanner has split it once.
		if err := filter(getCommandOffset(scanner.location.prefix.Offset), command, content); err != nil {
			return fmt.Errorf("entry %d: %w", scanner.index, err)
		}
		if _, err := buffered.Write(scanner.frame); err != nil {
			return err
		}
	}
	if scanner.err == nil && scanner.offset < endOffset {
		return fmt.Errorf("%w: entry %d at offset %d", ErrChecksum, scanner.index+1, scanner.offset)
	}
	return errors.Join(scanner.err, buffered.Flush())
}

// OpenReadOnly is Open for a check. It changes no file, reads a missing file as an empty one, and describes what
// Open would have discarded. The caller must not write to the Log. createIndex, unless it is nil, replaces the
// index by a temporary one; checkpointIndex must then be 0.
func OpenReadOnly(
	fs vfs.FS, directory string, identity Identity, checkpointIndex uint64, createIndex slotfile.OpenFunc,
) (_ *Log, problems []string, err error) {
	log, open := &Log{identity: identity}, slotfile.OpenOrEmpty(fs)
	defer func() {
		if err != nil {
			err = errors.Join(err, log.Close())
		}
	}()
	intactCount, err := log.openState(open, directory)
	if err != nil {
		return nil, nil, err
	}
	openIndex, afterEntry := open, func() error { return nil }
	if createIndex != nil {
		openIndex, afterEntry = createIndex, func() error { return log.flushScannedLocations(0) }
	}
	if err := log.openAtCheckpoint(open, openIndex, directory, checkpointIndex); err != nil {
		return nil, nil, err
	}
	if err := log.scanTail(afterEntry); err != nil {
		return nil, nil, err
	}
	// The first write to the log follows the first state, and the second state fills the other slot.
	if log.fileBytes > 0 && intactCount == 0 || log.state.generation > 1 && intactCount == 1 {
		problems = append(problems, stateFileName+" is corrupt or missing")
	}
	nonzeroEnd, err := newZeroScanner(log.file).findNonzeroEnd(log.endOffset, log.fileBytes)
	if err != nil {
		return nil, nil, err
	}
	entry := fmt.Sprintf("entry %d at offset %d of the log", log.last.Index+1, log.endOffset)
	if log.endOffset < log.state.protectedOffset {
		problems = append(problems, entry+" is corrupt or missing")
	} else if nonzeroEnd != 0 {
		problems = append(problems, entry+" is torn or corrupt; the node discards it and what follows when it starts")
	}
	return log, problems, nil
}
