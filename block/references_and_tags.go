package block

import "iter"

// ListReferences returns the blocks that the application has made the block point to.
func (h *Header) ListReferences() []ID {
	var references []ID
	for _, pointer := range h.Pointers {
		if pointer.Kind == PointerReference {
			references = append(references, pointer.ID)
		}
	}
	return references
}

// Tags yields each tag with the sequence of its block, without parsing the headers. The tags alias
// Bodies. It panics on Bodies that would not pass HashRange.
func (r *Range) Tags() iter.Seq2[uint64, *Tag] {
	return func(yield func(uint64, *Tag) bool) {
		for data, sequence := r.Bodies, r.First; len(data) > 0; sequence++ {
			if data[0] == plainFlags {
				data = data[plainBodySize:]
				continue
			}
			var tags []byte
			tags, data, _ = cutBody(data, func([]byte) bool { return true })
			for ; len(tags) > 0; tags = tags[len(Tag{}):] {
				if !yield(sequence, (*Tag)(tags)) {
					return
				}
			}
		}
	}
}

// RecordTagPairs yields the tags of each block that has a record and exactly two, with its sequence. It panics on Bodies
// that would not pass HashRange.
func (r *Range) RecordTagPairs() iter.Seq2[uint64, [2]Tag] {
	return func(yield func(uint64, [2]Tag) bool) {
		for data, sequence := r.Bodies, r.First; len(data) > 0; sequence++ {
			hasRecord := data[0]&flagEmpty == 0
			var tags []byte
			tags, data, _ = cutBody(data, func([]byte) bool { return true })
			if hasRecord && len(tags) == 2*len(Tag{}) && !yield(sequence, [2]Tag{Tag(tags), Tag(tags[len(Tag{}):])}) {
				return
			}
		}
	}
}
