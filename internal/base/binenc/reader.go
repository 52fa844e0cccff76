// Package binenc reads and writes the primitives of the canonical binary
// formats in docs/format.md: fixed-size fields, minimal varints and
// length-prefixed byte strings.
package binenc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// ErrMalformed is wrapped by every error of a Reader.
var ErrMalformed = errors.New("malformed encoding")

// Reader consumes a byte slice. After the first error every read returns a
// zero value, so a decoder checks Err or Finish once. Returned slices alias
// the input.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader over data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Rest returns the unread bytes.
func (r *Reader) Rest() []byte { return r.data }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Failf("%d trailing bytes", len(r.data))
	}
	return r.err
}

// Failf records an error unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.data = nil
}

// ReadBytes returns the next size bytes.
func (r *Reader) ReadBytes(field string, size int) []byte {
	if size > len(r.data) {
		r.Failf("%s needs %d bytes, %d remain", field, size, len(r.data))
		return nil
	}
	value := r.data[:size:size]
	r.data = r.data[size:]
	return value
}

// ReadInto fills dst.
func (r *Reader) ReadInto(field string, dst []byte) { copy(dst, r.ReadBytes(field, len(dst))) }

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8(field string) byte {
	var value [1]byte
	r.ReadInto(field, value[:])
	return value[0]
}

// ReadUint64 returns a big-endian 64-bit integer.
func (r *Reader) ReadUint64(field string) uint64 {
	var value [8]byte
	r.ReadInto(field, value[:])
	return binary.BigEndian.Uint64(value[:])
}

// ReadUvarint returns a minimally encoded varint in [minimum, maximum].
func (r *Reader) ReadUvarint(field string, minimum, maximum uint64) uint64 {
	// Most values take one byte.
	if data := r.data; len(data) > 0 && data[0] < 0x80 && minimum <= uint64(data[0]) && uint64(data[0]) <= maximum {
		r.data = data[1:]
		return uint64(data[0])
	}
	value, size := binary.Uvarint(r.data)
	if size <= 0 || size != UvarintSize(value) {
		r.Failf("%s is not a minimal varint", field)
		return 0
	}
	if value < minimum || value > maximum {
		r.Failf("%s is %d, expected %d to %d", field, value, minimum, maximum)
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadCount returns a varint element count of at most maximum. The remaining
// input must have minElementSize bytes per element, which bounds what the
// caller allocates.
func (r *Reader) ReadCount(field string, maximum, minElementSize int) int {
	return int(r.ReadUvarint(field, 0, uint64(min(maximum, len(r.data)/minElementSize))))
}

// ReadPrefixed returns a length-prefixed byte string of at most maxSize bytes.
func (r *Reader) ReadPrefixed(field string, maxSize int) []byte {
	return r.ReadBytes(field, int(r.ReadUvarint(field, 0, uint64(maxSize))))
}

// AppendPrefixed appends value with its length as a varint.
func AppendPrefixed[T string | []byte](dst []byte, value T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// UvarintSize returns the size of the minimal varint encoding of value.
func UvarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }
