package storebench

import "testing"

func TestEachShapeIsGeneratedAndTransferred(t *testing.T) {
	for _, shape := range []string{"dense", "sparse", "deep"} {
		directory := t.TempDir()
		if _, err := Generate(t.Context(), directory, 20_000, 3000, shape); err != nil {
			t.Fatal(err)
		}
		result, err := Measure(
			t.Context(),
			directory,
			MeasureOptions{IsCold: true, PackBytes: 64 << 10, VerifierCount: 2, ReadCount: 50},
		)
		if err != nil || result.StoredBlockCount != 23_000 || result.CatchUp.BlockCount != 3000 {
			t.Errorf("%s: result is %+v, %v; expected 3000 of 23000 blocks to be transferred", shape, result, err)
		}
	}
}
