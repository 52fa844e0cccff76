package textfile

import (
	"encoding/binary"
	"errors"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/transform"
)

// ErrMalformedUTF16 reports input for which a decoder would substitute U+FFFD.
var ErrMalformedUTF16 = errors.New("UTF-16 text has an unpaired surrogate, or ends within a character")

const codeUnitBytes = 2

// utf16Validator copies its input, and validates it if it starts with a byte order mark of UTF-16. The decoders of
// x/text have no strict mode.
type utf16Validator struct {
	hasStarted bool
	// order is nil for another encoding.
	order binary.ByteOrder
}

func (v *utf16Validator) Reset() { *v = utf16Validator{} }

func (v *utf16Validator) Transform(output, input []byte, isAtEnd bool) (writtenBytes, readBytes int, err error) {
	if !v.hasStarted && len(input) < codeUnitBytes && !isAtEnd {
		return 0, 0, transform.ErrShortSrc
	}
	if !v.hasStarted {
		v.hasStarted = true
		switch string(input[:min(len(input), codeUnitBytes)]) {
		case "\xff\xfe":
			v.order = binary.LittleEndian
		case "\xfe\xff":
			v.order = binary.BigEndian
		}
	}
	if v.order == nil {
		return transform.Nop.Transform(output, input, isAtEnd)
	}
	for readBytes < len(input) {
		size, err := v.measureCharacter(input[readBytes:])
		switch {
		case err != nil && isAtEnd:
			return readBytes, readBytes, ErrMalformedUTF16
		case err != nil:
			return readBytes, readBytes, err
		case readBytes+size > len(output):
			return readBytes, readBytes, transform.ErrShortDst
		}
		readBytes += copy(output[readBytes:], input[readBytes:][:size])
	}
	return readBytes, readBytes, nil
}

// measureCharacter returns the size in bytes of the character at the start of input.
func (v *utf16Validator) measureCharacter(input []byte) (int, error) {
	if len(input) < codeUnitBytes {
		return 0, transform.ErrShortSrc
	}
	first := rune(v.order.Uint16(input))
	switch {
	case !utf16.IsSurrogate(first):
		return codeUnitBytes, nil
	case len(input) < 2*codeUnitBytes:
		return 0, transform.ErrShortSrc
	case utf16.DecodeRune(first, rune(v.order.Uint16(input[codeUnitBytes:]))) == unicode.ReplacementChar:
		return 0, ErrMalformedUTF16
	}
	return 2 * codeUnitBytes, nil
}
