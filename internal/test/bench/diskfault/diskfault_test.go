package diskfault

import (
	"errors"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestFlipBitsSparesOtherLinksAndCopies(t *testing.T) {
	root := t.TempDir()
	getPath := func(name string) string { return filepath.Join(root, name) }
	err := errors.Join(
		os.MkdirAll(getPath("data/graph"), 0o700),
		os.WriteFile(getPath("data/private"), make([]byte, 50_000), 0o600),
		os.WriteFile(getPath("other"), make([]byte, 50_000), 0o600),
		os.Link(getPath("other"), getPath("data/graph/shared")),
		Copy(getPath("data"), getPath("copy")),
	)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := FlipBits(getPath("data"), 20, rand.New(rand.NewPCG(1, 2))); err != nil {
		t.Fatal(err)
	}
	countSetBits := func(names ...string) (count int) {
		for _, name := range names {
			data, err := os.ReadFile(getPath(name))
			if err != nil || len(data) != 50_000 {
				t.Fatalf("%s has %d bytes with error %v, expected 50,000", name, len(data), err)
			}
			for _, value := range data {
				count += bits.OnesCount8(value)
			}
		}
		return count
	}
	shared, private := countSetBits("data/graph/shared"), countSetBits("data/private")
	if shared == 0 || private == 0 || shared+private != 20 {
		t.Errorf("flipped %d and %d bits, expected 20 spread over both files", shared, private)
	}
	if count := countSetBits("other", "copy/graph/shared", "copy/private"); count != 0 {
		t.Errorf("flipped %d bits outside the directory, expected 0", count)
	}
}
