//go:build linux

package main

import "testing"

func TestEachShapeIsGeneratedAndTransferred(t *testing.T) {
	for _, shape := range []string{"dense", "sparse", "deep"} {
		directory := t.TempDir()
		if _, err := generateStores(t.Context(), directory, 20_000, 3000, shape); err != nil {
			t.Fatal(err)
		}
		result, err := measureStores(
			t.Context(),
			directory,
			measureOptions{isCold: true, packBytes: 64 << 10, verifierCount: 2, readCount: 50},
		)
		if err != nil || result.StoredBlockCount != 23_000 || result.CatchUp.BlockCount != 3000 {
			t.Errorf("%s: result is %+v, %v; expected 3000 of 23000 blocks to be transferred", shape, result, err)
		}
	}
}
