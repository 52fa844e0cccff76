package block

import (
	"encoding/binary"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// MaxKindBytes limits Metadata.Kind.
const MaxKindBytes = 255

// Metadata is the content of a record's first part. It survives erasure. Times
// are encoded in microseconds and lie in the years 1 to 9999.
type Metadata struct {
	Kind string
	// RecordedAt is the node's clock at the append.
	RecordedAt time.Time
	// EffectiveAt is the client's; the zero time if it gave none.
	EffectiveAt time.Time
}

// Validate checks the limits of each field.
func (m *Metadata) Validate() error {
	if len(m.Kind) > MaxKindBytes || !utf8.ValidString(m.Kind) {
		return fmt.Errorf("%w: kind of %d bytes is not UTF-8 of at most %d bytes", ErrMalformed, len(m.Kind), MaxKindBytes)
	}
	for _, timestamp := range []time.Time{m.RecordedAt, m.EffectiveAt} {
		if year := timestamp.UTC().Year(); year < 1 || year > 9999 {
			return fmt.Errorf("%w: timestamp has year %d, expected 1 to 9999", ErrMalformed, year)
		}
	}
	return nil
}

// AppendEncoding appends the metadata, which must pass Validate.
func (m *Metadata) AppendEncoding(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(m.RecordedAt.UnixMicro()))
	dst = binary.BigEndian.AppendUint64(dst, uint64(m.EffectiveAt.UnixMicro()))
	return binenc.AppendPrefixed(dst, m.Kind)
}

// DecodeMetadata decodes the content of a metadata part. Times are in UTC.
func DecodeMetadata(data []byte) (Metadata, error) {
	reader := binenc.NewReader(data)
	var metadata Metadata
	metadata.RecordedAt = time.UnixMicro(int64(reader.ReadUint64("recorded_at"))).UTC()
	metadata.EffectiveAt = time.UnixMicro(int64(reader.ReadUint64("effective_at"))).UTC()
	metadata.Kind = string(reader.ReadPrefixed("kind", MaxKindBytes))
	err := reader.Finish()
	if err == nil {
		err = metadata.Validate()
	}
	if err != nil {
		return Metadata{}, fmt.Errorf("decode metadata: %w", err)
	}
	return metadata, nil
}
