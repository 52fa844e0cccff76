package blockstore

import (
	"bytes"
	"errors"
	"math"

	"github.com/salvora/blocklace/block"
)

// replayedSegment is the longest prefix of a segment that consists of whole
// groups, each record of which is intact or described by the journal.
type replayedSegment struct {
	*segment
	// logData and journalData are the files of that prefix.
	logData, journalData []byte
	// isDamaged is set if the prefix has a record that only the journal describes.
	isDamaged bool
	// isJournalDamaged is set if the journal has a corrupt part or one of another log. A backup has no journal.
	isJournalDamaged bool
	isHeaderDamaged  bool
	// discardedBytes counts the log bytes after the prefix, without trailing zeros.
	// wasDiscardSynced is set if the journal proves that they were durable, so not a torn write.
	discardedBytes   int
	wasDiscardSynced bool
}

// replaySegment applies a segment's records to the graph and, unless it is nil, to the ring. With usesJournal it
// continues past corrupt records, and hashes at least the last hashedBytes. It changes no file.
func (f *fileSet) replaySegment(
	number uint32, g *graph, ring *hashRing, usesJournal bool, hashedBytes int,
) (*replayedSegment, error) {
	logData, err := f.readCompatible(fileID{number, logFile})
	if err != nil {
		return nil, err
	}
	result, journal := &replayedSegment{segment: newSegment(number)}, &journalReader{}
	result.isHeaderDamaged = f.checkHeader(fileID{number, logFile}, logData) != nil
	if usesJournal {
		data, err := f.readCompatible(fileID{number, journalFile})
		if err != nil {
			return nil, err
		}
		journal = newJournalReader(data, number)
		result.journalData = f.appendHeader(make([]byte, 0, len(data)), journalFile)
		result.isJournalDamaged = len(data) > 0 && f.checkHeader(fileID{number, journalFile}, data) != nil
	}

	var group []descriptor
	logBytes := len(bytes.TrimRight(logData, "\x00"))
	for offset, isGroupDamaged := result.size, false; result.ending == nil; {
		result.wasDiscardSynced = journal.seek(offset)
		isDescribed := result.wasDiscardSynced && journal.current.offset == offset
		var listed *descriptor
		if isDescribed && logBytes-int(offset) > hashedBytes {
			listed = &journal.current
		}
		d, isIntact := describeRecord(logData, position{number, offset}, listed)
		if isIntact && isDescribed && journal.current.lastHash != d.lastHash {
			journal, result.isJournalDamaged = &journalReader{}, true
		}
		if !isIntact && !isDescribed {
			break
		}
		if !isIntact {
			d, isGroupDamaged = journal.current, true
		}
		group, offset = append(group, d), offset+d.length
		if d.flags&flagGroupEnd == 0 {
			continue
		}
		// Records that do not continue the graph are from another store.
		result.wasDiscardSynced = !g.canApplyAll(group)
		if result.wasDiscardSynced {
			break
		}
		result.applyGroup(group, g, ring)
		group, result.isDamaged = group[:0], isGroupDamaged
	}
	result.isJournalDamaged = result.isJournalDamaged || journal.sawCorruption

	size := int(result.size)
	result.discardedBytes = max(logBytes-size, 0)
	result.logData = append(logData, make([]byte, max(size-len(logData), 0))...)[:size]
	f.appendHeader(result.logData[:0], logFile)
	result.logChecksum = getLastChecksum(result.logData)
	return result, nil
}

func (r *replayedSegment) applyGroup(group []descriptor, g *graph, ring *hashRing) {
	for i := range group {
		r.apply(g, &group[i], ring)
		if r.journalData != nil {
			r.journalData = appendDescriptor(r.journalData, r.number, &group[i])
		}
	}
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

// describeRecord derives the descriptor of an intact record. If listed is not nil and has the record's signature, it
// supplies the last hash of an ordinary range, and the result has no others.
func describeRecord(logData []byte, at position, listed *descriptor) (descriptor, bool) {
	var decoded record
	if int(at.offset) >= len(logData) || !decoded.decode(logData[at.offset:], at) {
		return descriptor{}, false
	}
	if signed := &decoded.signed; listed != nil && listed.signature == signed.Signature &&
		listed.creator == signed.Creator && listed.getFirst() == signed.First && listed.last == signed.Last() &&
		len(listed.keyChanges) == 0 && decoded.flags&flagFork == 0 {
		d := *listed
		d.recordHeader, d.length, d.hashes = decoded.recordHeader, uint32(getRecordLength(&decoded.recordHeader, signed)), nil
		return d, true
	}
	hashed, err := block.HashRange(decoded.signed)
	if err != nil {
		return descriptor{}, false
	}
	return describeRange(decoded.recordHeader, at.offset, hashed), true
}

// loadGraph returns the graph at the end of segment number, or of the last segment before it whose blocks are known,
// and that segment's number. It never takes the last segment from a checkpoint, and so verifies that it continues
// the one before.
func (f *fileSet) loadGraph(number uint32) (g *graph, loadedThrough uint32, err error) {
	current := f.floor.Load()
	first := current.getFirstSegment()
	if number+1 < first {
		return nil, 0, errRewritten
	}
	for loadedThrough = max(number, first) - 1; loadedThrough >= first; loadedThrough-- {
		g, err = f.readCheckpoint(loadedThrough)
		if g != nil {
			break
		}
		if err != nil && !errors.Is(err, errIndexCorrupt) && !errors.Is(err, ErrArchiveUnavailable) {
			return nil, 0, err
		}
	}
	if g == nil {
		if g, err = f.loadBase(current); err != nil {
			return nil, 0, err
		}
	}
	for ; loadedThrough < number; loadedThrough++ {
		spans, err := f.readSpans(loadedThrough + 1)
		if err != nil {
			return nil, 0, err
		}
		if len(spans) > 0 && g.canApplyAll(spans) {
			for i := range spans {
				g.apply(&spans[i], loadedThrough+1)
			}
			continue
		}
		replayed, err := f.replaySegment(loadedThrough+1, g, nil, true, math.MaxInt)
		if err != nil {
			return nil, 0, err
		}
		if replayed.ending == nil {
			return f.loadGraph(loadedThrough)
		}
	}
	return g, number, nil
}
