package binenc

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/salvora/blocklace/internal/base/protocol"
)

// Codec appends fields to a buffer or, when decoding, reads them. A message
// format that is written against it states each layout once, so its encoder and
// decoder cannot disagree. Encoding never writes to a field.
type Codec struct {
	// Output is the encoding so far.
	Output []byte
	// Input has the unread bytes and the first error of decoding.
	Input      Reader
	IsDecoding bool
	// Version is that of the link. A layout codes a later field only from the version that has added it, so the field's
	// zero value must mean the earlier behavior.
	Version protocol.Version
}

// CodeInteger codes a varint.
func (c *Codec) CodeInteger(value *uint64) { c.CodeBounded(value, math.MaxUint64, "integer") }

// CodeBounded codes a varint of at most limit. name describes it in errors.
func (c *Codec) CodeBounded(value *uint64, limit uint64, name string) {
	CodeNumber(c, value, limit, name)
}

// CodeNumber is CodeBounded for any integer type whose value is not negative.
func CodeNumber[T ~int | ~int64 | ~uint32 | ~uint64](c *Codec, value *T, limit T, name string) {
	if c.IsDecoding {
		*value = T(c.Input.ReadUvarint(name, 0, uint64(limit)))
	} else {
		c.Output = binary.AppendUvarint(c.Output, uint64(*value))
	}
}

// CodeBool codes a flag as one byte.
func (c *Codec) CodeBool(flag *bool) {
	var value uint64
	if *flag {
		value = 1
	}
	c.CodeBounded(&value, 1, "flag")
	if c.IsDecoding {
		*flag = value == 1
	}
}

// CodeSlice codes bytes without a length prefix. length applies to decoding only.
func (c *Codec) CodeSlice(slice *[]byte, length int) {
	if c.IsDecoding {
		*slice = c.Input.ReadBytes("bytes", length)
	} else {
		c.Output = append(c.Output, *slice...)
	}
}

// CodePrefixed codes at most limit bytes after their length. name describes the length in errors.
func (c *Codec) CodePrefixed(slice *[]byte, limit int, name string) {
	length := len(*slice)
	CodeNumber(c, &length, limit, name)
	c.CodeSlice(slice, length)
}

// CodeArray codes a field of fixed size.
func (c *Codec) CodeArray(array []byte) {
	if c.IsDecoding {
		c.Input.ReadInto("array", array)
	} else {
		c.Output = append(c.Output, array...)
	}
}

// CodeNested codes a value whose encoding another package defines.
func CodeNested[T any](c *Codec, value *T, encode func(*T, []byte) []byte, decode func([]byte) (T, []byte, error)) {
	if !c.IsDecoding {
		c.Output = encode(value, c.Output)
		return
	}
	decoded, rest, err := decode(c.Input.Rest())
	if err != nil {
		c.Input.Failf("%v", err)
		return
	}
	*value = decoded
	c.Input.ReadBytes("nested value", len(c.Input.Rest())-len(rest))
}

// maxReservedElements covers one element per member of a full-size network.
const maxReservedElements = 512

// CodeList codes a count and that many elements. A decoded list reserves no more elements
// than bytes remain, and at most maxReservedElements, so a false count allocates little.
func CodeList[T any](c *Codec, list *[]T, limit uint64, codeElement func(*T)) {
	count := uint64(len(*list))
	c.CodeBounded(&count, limit, "element count")
	if c.IsDecoding {
		*list = slices.Grow(*list, int(min(count, uint64(len(c.Input.Rest())), maxReservedElements)))
	}
	for index := uint64(0); index < count && c.Input.Err() == nil; index++ {
		if c.IsDecoding {
			*list = append(*list, *new(T))
		}
		codeElement(&(*list)[index])
	}
}
