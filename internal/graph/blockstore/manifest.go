package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/salvora/blocklace/internal/base/checksum"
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

// decodeSpans returns nil unless a manifest is intact or has one flipped bit. The log may be damaged too, and
// without a manifest it would be cut there.
func decodeSpans(manifest []byte, number uint32) []descriptor {
	if len(manifest) <= manifestSpansOffset+checksumBytes || !correctBit(manifest, number) {
		return nil
	}
	data := manifest[manifestSpansOffset : len(manifest)-checksumBytes]
	spans := make([]descriptor, countDescriptors(data))
	for i := range spans {
		length := spans[i].decode(data, number)
		if length == 0 {
			return nil // a span's own checksum refutes a wrong correction
		}
		data = data[length:]
	}
	return spans
}

// correctBit flips at most one bit of data so that its final checksum holds, and reports whether that is possible.
// A CRC is linear, so the difference between the checksums depends only on that bit's distance from the end.
func correctBit(data []byte, seed uint32) bool {
	end := len(data) - checksumBytes
	syndrome := getLastChecksum(data) ^ checksum.ComputeSeeded(seed, data[:end])
	if bits.OnesCount32(syndrome) <= 1 {
		return true
	}
	for bit, effect := 8*end-1, uint32(1); bit >= 0; bit-- {
		if effect = effect>>1 ^ crc32.Castagnoli*(effect&1); effect == syndrome {
			data[bit/8] ^= 1 << (bit % 8)
			return true
		}
	}
	return false
}

// readSpans returns descriptors of all blocks of a sealed segment, from its manifest or else its journal. It returns
// nil if neither is intact.
func (f *fileSet) readSpans(number uint32) ([]descriptor, error) {
	data, err := f.readCompatible(fileID{number, manifestFile})
	if spans := decodeSpans(data, number); spans != nil || err != nil {
		return spans, err
	}
	var spans []descriptor
	data, err = f.readCompatible(fileID{number, journalFile})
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
