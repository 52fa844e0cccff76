package block

import "testing"

func TestStampsAreMergedOnlyIntoSmallRanges(t *testing.T) {
	pointers := make([]Pointer, MaxPointers)
	for i := range pointers {
		pointers[i] = Pointer{ID: ID{Creator: MemberID{1}, Sequence: 1}, Kind: PointerReference}
	}
	stamp := Range{Count: 1, Bodies: (&Header{Pointers: pointers, Tags: NewStampTags(1)}).AppendBody(nil)}
	other := Range{Count: 1, Bodies: (&Header{Pointers: pointers, Tags: []Tag{{1}}}).AppendBody(nil)}
	if !stamp.MayExtend(4<<10) || stamp.MayExtend(8<<10) || !other.MayExtend(32<<10) || other.MayExtend(MaxRangeBytes) {
		t.Error("expected a stamp to extend a range up to 8 KiB, and another block up to MaxRangeBytes")
	}
}
