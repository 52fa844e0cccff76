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
