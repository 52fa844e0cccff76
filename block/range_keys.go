package block

// VisitReferencesAndTags passes over the bodies of a validated range once, and also reports whether one of them has a
// credential. A tag aliases r.Bodies.
func (r *Range) VisitReferencesAndTags(
	visitReference func(sequence uint64, target ID), visitTag func(sequence uint64, tag *Tag),
) (hasCredential bool) {
	sequence := r.First
	visitPointer := func(data []byte) bool {
		if PointerKind(data[len(MemberID{})]&1) == PointerReference { // The varint starts with its lowest bits.
			pointer, _ := parsePointer(data)
			visitReference(sequence, pointer.ID)
		}
		return true
	}
	for data := r.Bodies; len(data) > 0; sequence++ {
		hasCredential = hasCredential || data[0]&flagCredential != 0
		var tags []byte
		for tags, data, _ = cutBody(data, visitPointer); len(tags) > 0; tags = tags[len(Tag{}):] {
			visitTag(sequence, (*Tag)(tags))
		}
	}
	return hasCredential
}
