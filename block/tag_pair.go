package block

// tagPrefixBytes start a tag, and are all that an index keeps of it.
const tagPrefixBytes = 8

// TagSuffix is the content of the second tag of a pair. Its prefix is that of the first tag, so one entry of an index
// finds the block by either. See journal/inbox.md.
type TagSuffix [len(Tag{}) - tagPrefixBytes]byte

// NewTagPair returns first, and the tag that has its prefix and suffix.
func NewTagPair(first Tag, suffix TagSuffix) [2]Tag {
	pair := [2]Tag{first, first}
	*pair[1].GetSuffix() = suffix
	return pair
}

// GetSuffix returns the part of the tag that follows its prefix.
func (t *Tag) GetSuffix() *TagSuffix { return (*TagSuffix)(t[tagPrefixBytes:]) }
