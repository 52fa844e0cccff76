package history

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/salvora/blocklace/block"
)

// RecordKind is the kind in the metadata of every generated record.
const RecordKind = "history"

// purpose separates the random streams that derive from one seed.
type purpose uint64

const (
	purposeRecord purpose = iota + 1
	purposeCommitment
	purposeArrivals
	purposeTips
)

// newSource returns the stream for one purpose, organization and index.
func (h *History) newSource(use purpose, organization int, index uint64) rand.PCG {
	// A first generator decorrelates the streams of adjacent arguments.
	mixer := rand.NewPCG(h.options.Seed^uint64(use)<<56^uint64(organization)<<32, index)
	return *rand.NewPCG(mixer.Uint64(), mixer.Uint64())
}

func fillRandom(dst []byte, source *rand.PCG) {
	for ; len(dst) >= 8; dst = dst[8:] {
		binary.LittleEndian.PutUint64(dst, source.Uint64())
	}
	for i := range dst {
		dst[i] = byte(source.Uint64())
	}
}

// GetRecord returns the record of a block of an organization with HasContent, as
// it was before any erasure, and whether it is erased. The sequence must be from 1
// to the organization's last.
func (h *History) GetRecord(organization int, sequence uint64) (record *block.Record, isErased bool) {
	index := h.findSegment(organization, sequence)
	segment, before, last := &h.options.Segments[index], h.heads[index][organization], h.heads[index+1][organization]
	source := h.newSource(purposeRecord, organization, sequence)
	random := rand.New(&source)

	elapsed := time.Duration(float64(segment.Span) * float64(sequence-before) / float64(last-before))
	metadata := block.Metadata{Kind: RecordKind, RecordedAt: h.starts[index].Add(elapsed)}
	record = &block.Record{Metadata: block.Opening{Content: metadata.AppendEncoding(nil)}}
	if segment.DrawPayloadSize != nil {
		record.Payload.Content = make([]byte, segment.DrawPayloadSize(random))
	}
	for _, field := range [][]byte{
		record.Metadata.Salt[:], record.Terms.Salt[:], record.Payload.Salt[:], record.Payload.Content,
	} {
		fillRandom(field, &source)
	}
	return record, random.Float64() < segment.ErasedFraction
}

// GetPayload is GetRecord for the payload alone.
func (h *History) GetPayload(organization int, sequence uint64) (payload []byte, isErased bool) {
	record, isErased := h.GetRecord(organization, sequence)
	return record.Payload.Content, isErased
}
