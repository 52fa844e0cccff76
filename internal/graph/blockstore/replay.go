package blockstore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
)

// replayedSegment is the longest prefix of a segment that consists of whole
// groups, each record of which is intact or described by the journal.
type replayedSegment struct {
	*segment
	// logData and journalData are the files of that prefix.
	logData, journalData []byte
	damaged              []descriptor
	// discardedBytes counts the log bytes after the prefix, without trailing zeros.
	// wasDiscardSynced is set if the journal proves that they were durable, so not a torn write.
	discardedBytes   int
	wasDiscardSynced bool
}

// replaySegment applies a segment's records to the graph and, unless it is nil,
// to the ring. It changes no file.
func (f *fileSet) replaySegment(number uint32, g *graph, ring *hashRing) (*replayedSegment, error) {
	logData, err := f.readCompatible(fileID{number, logFile})
	if err != nil {
		return nil, err
	}
	journalData, err := f.readCompatible(fileID{number, journalFile})
	if err != nil {
		return nil, err
	}
	journal := newJournalReader(journalData, number)
	result := &replayedSegment{segment: newSegment(number)}
	result.journalData = f.appendHeader(make([]byte, 0, len(journalData)), journalFile)

	var group, damaged []descriptor
	for offset := result.size; result.ending == nil; {
		d, isIntact := describeRecord(logData, position{number, offset})
		if !isIntact {
			result.wasDiscardSynced = journal.seek(offset)
			if !result.wasDiscardSynced || journal.current.offset != offset {
				break
			}
			d, result.wasDiscardSynced = journal.current, false
			damaged = append(damaged, d)
		}
		group, offset = append(group, d), offset+d.length
		if d.flags&flagGroupEnd == 0 {
			continue
		}
		if err := result.applyGroup(group, g, ring); err != nil {
			return nil, err
		}
		result.damaged = append(result.damaged, damaged...)
		group, damaged = group[:0], damaged[:0]
	}

	size := int(result.size)
	result.discardedBytes = max(len(bytes.TrimRight(logData, "\x00"))-size, 0)
	result.logData = append(logData, make([]byte, max(size-len(logData), 0))...)[:size]
	f.appendHeader(result.logData[:0], logFile)
	return result, nil
}

func (r *replayedSegment) applyGroup(group []descriptor, g *graph, ring *hashRing) error {
	for i := range group {
		d := &group[i]
		if !g.canApply(d) {
			return fmt.Errorf("%w: the record at offset %d of %s does not continue the chain of %s; "+
				"the directory mixes files of different stores", ErrIncompatible, d.offset, fileID{r.number, logFile}, d.creator)
		}
		r.apply(g, d, ring)
		r.journalData = appendDescriptor(r.journalData, r.number, d)
	}
	return nil
}

// readCompatible reads a whole file and tolerates a corrupt header, since the
// rest of the file has its own checksums.
func (f *fileSet) readCompatible(id fileID) ([]byte, error) {
	data, err := f.readAll(id)
	if err != nil {
		return nil, err
	}
	if err := f.checkHeader(id, data); errors.Is(err, ErrIncompatible) {
		return nil, err
	}
	return data, nil
}

// describeRecord derives the descriptor of an intact record.
func describeRecord(logData []byte, at position) (descriptor, bool) {
	var decoded record
	if int(at.offset) >= len(logData) || !decoded.decode(logData[at.offset:], at) {
		return descriptor{}, false
	}
	hashed, err := block.HashRange(decoded.signed)
	if err != nil {
		return descriptor{}, false
	}
	return describeRange(decoded.recordHeader, at.offset, hashed), true
}

// findCheckpoint returns the newest intact checkpoint at or before a segment, and
// its segment number, which is 0 for the empty graph.
func (f *fileSet) findCheckpoint(number uint32) (*graph, uint32, error) {
	for ; number > 0; number-- {
		if g, err := f.readCheckpoint(number); !errors.Is(err, errIndexCorrupt) {
			return g, number, err
		}
	}
	return newGraph(f.networkID), 0, nil
}
