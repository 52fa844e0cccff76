package workload

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/salvora/blocklace/internal/test/bench/fingerprint"
)

// MaxPayloadBytes limits max_bytes in a size distribution.
const MaxPayloadBytes = 64 << 20

// NewSource returns the random source that the seed determines for one purpose
// and list of indexes. Sources for different arguments are independent.
func (w *Workload) NewSource(purpose string, indexes ...int) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "lacebench %d %s %v", w.Seed, purpose, indexes)))
}

// NewRandom is NewSource for drawing numbers.
func (w *Workload) NewRandom(purpose string, indexes ...int) *rand.Rand {
	return rand.New(w.NewSource(purpose, indexes...))
}

// SizeRange is one row of a size distribution.
type SizeRange struct {
	Weight   float64
	Min, Max int
}

// UnmarshalJSON accepts [weight, min_bytes, max_bytes].
func (s *SizeRange) UnmarshalJSON(data []byte) error {
	values, err := decodeTuple(data, 3, "[weight, min_bytes, max_bytes]")
	if err != nil {
		return err
	}
	minBytes, maxBytes := values[1], values[2]
	if minBytes > maxBytes || maxBytes > MaxPayloadBytes || minBytes != math.Trunc(minBytes) ||
		maxBytes != math.Trunc(maxBytes) {
		return fmt.Errorf("size range %s: expected integers with min_bytes <= max_bytes <= %d", data, MaxPayloadBytes)
	}
	*s = SizeRange{Weight: values[0], Min: int(minBytes), Max: int(maxBytes)}
	return nil
}

// SizeDistribution selects a row by weight, and then a uniform size in it.
type SizeDistribution []SizeRange

func (d SizeDistribution) sumWeights() float64 {
	total := 0.0
	for _, row := range d {
		total += row.Weight
	}
	return total
}

// Draw returns a random size.
func (d SizeDistribution) Draw(random *rand.Rand) int {
	remaining := random.Float64() * d.sumWeights()
	var row SizeRange
	for _, row = range d {
		remaining -= row.Weight
		if remaining < 0 {
			break
		}
	}
	return row.Min + random.IntN(row.Max-row.Min+1)
}

// Payload describes incompressible payload bytes, so that a client can check a
// read without storing what it appended.
type Payload struct {
	Seed uint64
	Size int
}

// Generate returns the payload's bytes.
func (p Payload) Generate() []byte {
	return fingerprint.GenerateMarked(rand.NewPCG(p.Seed, uint64(p.Size)).Uint64(), p.Size)
}
