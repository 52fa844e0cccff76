package raftlog

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// CreateFunc returns the writer for the next file of a backup.
type CreateFunc func(name string, size int64) (io.Writer, error)

// WriteBackup copies the log up to endOffset, which is committed and durable,
// and a state file that matches. Opening the copy rebuilds the entry index. It
// is safe for concurrent use.
func (l *Log) WriteBackup(endOffset int64, create CreateFunc) error {
	initial := state{generation: 1, protectedOffset: endOffset}
	stateData := slotfile.EncodeFile(
		stateSlotBytes,
		initial.generation,
		1+initial.generation%2,
		initial.encode(l.identity),
	)
	writer, err := create(stateFileName, int64(len(stateData)))
	if err == nil {
		_, err = writer.Write(stateData)
	}
	if err == nil {
		writer, err = create(logFileName, endOffset)
	}
	if err == nil {
		_, err = io.CopyN(writer, io.NewSectionReader(l.file, 0, endOffset), endOffset)
	}
	if err != nil {
		return fmt.Errorf("back up the own chain: %w", err)
	}
	return nil
}

// ScannedEntry is one entry of Scan. Its slices are valid during the visit only.
type ScannedEntry struct {
	Index            uint64
	Command, Content []byte
	// EndOffset and FileBytes measure the progress of the scan.
	EndOffset, FileBytes int64
}

// Scan visits the intact entries of a closed log in order without changing a
// file. It returns a description of each kind of corruption that it finds.
func Scan(fs vfs.FS, directory string, identity Identity, visit func(ScannedEntry)) (problems []string, err error) {
	stateFile, err := slotfile.OpenReadOnly(fs, filepath.Join(directory, stateFileName), stateSlotBytes)
	if err != nil {
		return nil, err
	}
	stored, err := readState(stateFile, identity)
	if err := errors.Join(err, stateFile.Close()); err != nil {
		return nil, err
	}
	file, err := fs.Open(filepath.Join(directory, logFileName))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	fileBytes, err := getFileBytes(file)
	if err != nil {
		return nil, err
	}
	scanner := newScanner(file, 0, 0, fileBytes, stored.protectedOffset)
	for scanner.scanFrame() {
		command, content, _ := SplitData(getFrameData(scanner.frame)) // scanFrame has checked it.
		visit(ScannedEntry{scanner.index, command, content, scanner.offset, fileBytes})
	}
	remainder, err := (&Log{file: file}).ReadStored(scanner.offset, uint32(min(fileBytes-scanner.offset, maxGrowthBytes)))
	if err := errors.Join(scanner.err, err); err != nil {
		return nil, err
	}
	if scanner.offset < stored.protectedOffset {
		problems = append(
			problems,
			fmt.Sprintf("entry %d at offset %d of the log is corrupt or missing", scanner.index+1, scanner.offset),
		)
	} else if !slotfile.IsZero(remainder) {
		problems = append(
			problems,
			fmt.Sprintf(
				"entry %d at offset %d of the log is torn or corrupt; the node discards it and what follows when it starts",
				scanner.index+1,
				scanner.offset,
			),
		)
	}
	return problems, nil
}

// ListSlotFiles returns the slot size of each slot file of a log, by file name.
func ListSlotFiles() map[string]int {
	return map[string]int{indexFileName: locationSlotBytes, stateFileName: stateSlotBytes}
}
