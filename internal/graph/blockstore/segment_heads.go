package blockstore

import (
	"encoding/binary"
	"errors"
)

// loadHeads returns a directory of which only the creators and head sequences are valid. Only the log can rebuild an
// index, so while the archive is unavailable it derives them from the manifests. A lost index then fails no search
// that merely passes its segment.
func (v locator) loadHeads(segment uint32) (heads *directory, err error) {
	s := v.store
	if heads = s.derivedHeads.get(segment); heads != nil {
		return heads, nil
	}
	err = v.useIndex(segment, func(d *directory) error { heads = d; return nil })
	if !errors.Is(err, ErrArchiveUnavailable) || segment > s.files.lastArchived.Load() {
		return heads, err
	}
	if v.hasArchiveBudget {
		s.runArchiveLookup(func() { s.deriveHeads(segment) })
	} else {
		s.deriveHeads(segment)
	}
	if heads = s.derivedHeads.get(segment); heads != nil {
		return heads, nil
	}
	return nil, err
}

// deriveHeads adds a sealed segment to derivedHeads, unless its manifest is lost too.
func (s *segmentStorage) deriveHeads(segment uint32) {
	g, loadedThrough, err := s.files.loadGraph(segment)
	if err != nil || loadedThrough < segment {
		return
	}
	heads := &directory{segment: segment}
	for _, owner := range g.sorted {
		heads.rows = append(heads.rows, owner.creator[:]...)
		heads.rows = appendUint32s(binary.LittleEndian.AppendUint64(heads.rows, owner.main.heads[committedLevel].sequence), 0)
	}
	s.derivedHeads.put(heads)
}
