package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A manifest names the blocks of a sealed segment in a few bytes per branch:
//
//	file header | the log's last checksum (4) | graph.digest at the segment's end (8) | spans | CRC-32C (4)
//
// A span is the descriptor that all records of one branch would have if they were one. Its last hash authenticates
// those blocks, and its signature covers the last ones, at which a neighbor's ranges need not end.
const manifestSpansOffset = fileHeaderBytes + checksumBytes + 8

var (
	errManifestCorrupt = errors.New("the manifest is corrupt, missing or from another store")
	// errNeedsManifest reports an intact segment of format 1, which has its journal in place of a manifest.
	errNeedsManifest = errors.New("the segment has format 1")
)

// applySpan applies a descriptor to the graph and to the segment's spans, and returns its branch.
func (s *segment) applySpan(g *graph, d *descriptor) *branch {
	extended := g.apply(d, s.number)
	if extended.lastSegment != s.number {
		extended.lastSegment, extended.spanIndex = s.number, uint32(len(s.spans))
		header := d.recordHeader
		header.flags &^= flagGroupEnd | flagSegmentEnd
		header.forkPointers, header.earlierTimes = nil, nil
		s.spans = append(s.spans, descriptor{recordHeader: header, creator: d.creator})
	}
	span := &s.spans[extended.spanIndex]
	span.last, span.count, span.storedAt = d.last, span.count+d.count, d.storedAt
	span.lastHash, span.signature = d.lastHash, d.signature
	span.keyChanges = append(span.keyChanges, d.keyChanges...)
	span.addForkPointers(d.forkPointers...)
	return extended
}

func (f *fileSet) encodeManifest(ended *segment) []byte {
	dst := appendUint32s(f.appendHeader(nil, manifestFile), ended.logChecksum)
	dst = binary.LittleEndian.AppendUint64(dst, ended.ending.digest)
	for i, span := range ended.spans {
		if i == len(ended.spans)-1 {
			span.flags |= flagGroupEnd | flagSegmentEnd
		}
		dst = appendDescriptor(dst, ended.number, &span)
	}
	return appendChecksum(dst, 0, ended.number)
}

// readManifest returns a manifest without its checksum, or errManifestCorrupt.
func (f *fileSet) readManifest(number uint32) ([]byte, error) {
	id := fileID{number, manifestFile}
	data, err := f.readCompatible(id)
	if err != nil {
		return nil, err
	}
	data, isIntact := stripChecksum(data, number)
	if !isIntact || len(data) <= manifestSpansOffset {
		return nil, fmt.Errorf("%s: %w", id, errManifestCorrupt)
	}
	return data, nil
}

func getEndDigest(manifest []byte) uint64 {
	return binary.LittleEndian.Uint64(manifest[manifestSpansOffset-8:])
}

// readSpans returns descriptors of all blocks of a sealed segment, from its manifest or else its journal. It returns
// nil if neither is intact.
func (f *fileSet) readSpans(number uint32) ([]descriptor, error) {
	var spans []descriptor
	data, err := f.readManifest(number)
	if err == nil {
		spans = make([]descriptor, 0, countDescriptors(data[manifestSpansOffset:]))
		for reader := (journalReader{data: data[manifestSpansOffset:], segmentNumber: number}); reader.readNext(); {
			spans = append(spans, reader.current)
		}
		return spans, nil
	}
	if errors.Is(err, errManifestCorrupt) {
		data, err = f.readCompatible(fileID{number, journalFile})
	}
	journal, offset := newJournalReader(data, number), uint32(fileHeaderBytes)
	for ; journal.readNext() && journal.current.offset == offset; offset += journal.current.length {
		spans = append(spans, journal.current)
		if journal.current.flags&flagSegmentEnd != 0 {
			return spans, nil
		}
	}
	return nil, err
}

// applyManifest advances g over a sealed segment without its log, and returns the segment's spans. If the segment has
// no manifest that continues g, it returns nil and changes nothing.
func (f *fileSet) applyManifest(number uint32, g *graph) ([]descriptor, error) {
	spans, err := f.readSpans(number)
	if len(spans) == 0 || !g.canApplyAll(spans) {
		return nil, err
	}
	applied := newSegment(number)
	for i := range spans {
		applied.applySpan(g, &spans[i])
	}
	return applied.spans, nil
}

// verifyManifest checks that a segment's manifest is intact and continues the previous one.
func (f *fileSet) verifyManifest(number uint32) error {
	data, err := f.readManifest(number)
	if errors.Is(err, errManifestCorrupt) {
		if spans, _ := f.readSpans(number); spans != nil && spans[0].flags&flagStartDigest == 0 {
			return errNeedsManifest
		}
	}
	if err != nil || number == 1 {
		return err
	}
	var first descriptor
	first.decode(data[manifestSpansOffset:], number)
	previous, err := f.readManifest(number - 1)
	if err == nil && first.flags&flagStartDigest != 0 && first.startDigest != getEndDigest(previous) {
		return fmt.Errorf("%s does not continue the previous one: %w", fileID{number, manifestFile}, errManifestCorrupt)
	}
	if errors.Is(err, errManifestCorrupt) {
		return nil // reported for its own segment
	}
	return err
}
