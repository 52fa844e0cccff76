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

// Frame is an entry as the file stores it. Command and Content are parts of Data.
type Frame struct {
	Prefix                 Extent
	Data, Command, Content []byte
}

// GetCommandOffset returns the offset of Command in the log.
func (f *Frame) GetCommandOffset() int64 { return getCommandOffset(f.Prefix.Offset) }

// VisitFrames visits the entries after the one at index, which ends at offset, until visit returns false or they reach
// endOffset, which is committed and durable. Their content is unverified. It fails with ErrChecksum at a corrupt entry,
// where a copy would end when it is opened. It is safe for concurrent use.
func (l *Log) VisitFrames(index uint64, offset, endOffset int64, visit func(Frame) (continues bool, _ error)) error {
	scanner := newScanner(l.file, index, offset, endOffset, endOffset)
	for scanner.scanFrame() {
		command, content, _ := SplitData(getFrameData(scanner.frame)) // The scanner has split it once.
		continues, err := visit(Frame{scanner.location.prefix, scanner.frame, command, content})
		if err != nil {
			return fmt.Errorf("entry %d: %w", scanner.index, err)
		} else if !continues {
			return nil
		}
	}
	if scanner.err == nil && scanner.offset < endOffset {
		return fmt.Errorf("%w: entry %d at offset %d", ErrChecksum, scanner.index+1, scanner.offset)
	}
	return scanner.err
}

// VisitStoredEntries visits the entries of a closed log, committed or not, up to the first that is torn or corrupt. It
// changes no file.
func VisitStoredEntries(fs vfs.FS, directory string, identity Identity, visit func(command, content []byte)) error {
	log, open := &Log{identity: identity}, slotfile.OpenOrEmpty(fs)
	_, err := log.openState(open, directory)
	if err == nil {
		err = log.openAtCheckpoint(open, open, directory, 0)
	}
	if err == nil {
		scanner := newScanner(log.file, 0, 0, log.fileBytes, log.state.protectedOffset)
		for scanner.scanFrame() {
			command, content, _ := SplitData(getFrameData(scanner.frame)) // The scanner has split it once.
			visit(command, content)
		}
		err = scanner.err
	}
	return errors.Join(err, log.Close())
}

// EncodeBackupState returns the state file of a copy of the log up to endOffset. It is safe for concurrent use.
func (l *Log) EncodeBackupState(endOffset int64) []byte {
	initial := state{generation: 1, protectedOffset: endOffset, finalized: l.durableFinalized.Get()}
	return stateLayout.EncodeFile(initial.generation, 1+initial.generation%2, initial.encode(l.identity))
}

// WriteBackupFiles writes the files of a copy: a result of EncodeBackupState, and the logBytes of frames that writeLog
// supplies. Opening the copy rebuilds the entry index.
func WriteBackupFiles(stateData []byte, logBytes int64, create CreateFunc, writeLog func(io.Writer) error) error {
	writer, err := create(stateFileName, int64(len(stateData)))
	if err == nil {
		_, err = writer.Write(stateData)
	}
	if err == nil {
		writer, err = create(logFileName, logBytes)
	}
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(writer, scanBufferBytes)
	if err := writeLog(buffered); err != nil {
		return err
	}
	return buffered.Flush()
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
