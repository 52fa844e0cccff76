package fingerprint

import (
	"bytes"
	"compress/gzip"
	"math/rand/v2"
	"slices"
	"testing"
)

func countMarkedPieces(writes ...[]byte) (count int) {
	scanner := NewMarkScanner(func() { count++ })
	for _, data := range writes {
		_, _ = scanner.Write(data)
	}
	return count
}

func TestEveryPieceOfMarkedDataIsFoundAndNothingElse(t *testing.T) {
	data, noise := GenerateMarked(7, 300), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for offset := range len(data) - MarkedPieceBytes + 1 {
		piece, split := data[offset:offset+MarkedPieceBytes], offset%MarkedPieceBytes
		if count := countMarkedPieces(noise[:50], piece[:split], piece[split:], noise[50:100]); count != 1 {
			t.Errorf("the piece at offset %d gave %d matches, expected 1", offset, count)
		}
	}
	for value := range 256 {
		copy(noise[100*value:], slices.Repeat([]byte{byte(value)}, 100))
	}
	if count := countMarkedPieces(noise); count != 0 {
		t.Errorf("random bytes and runs gave %d matches, expected none", count)
	}
}

func TestMarkedDataIsIncompressible(t *testing.T) {
	const size = 1 << 16
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(GenerateMarked(7, size))
	if err := writer.Close(); err != nil || compressed.Len() < size {
		t.Errorf("%d bytes compress to %d, error %v", size, compressed.Len(), err)
	}
}
