package fingerprint

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestScannerFindsFragmentsAcrossWrites(t *testing.T) {
	set := NewSet[string]()
	set.Add(generateBytes(1, 100), "present")
	set.Add(generateBytes(2, 100), "absent")
	stream := slices.Concat(generateBytes(3, 333), generateBytes(1, 100), generateBytes(4, 77))
	for chunkBytes := 1; chunkBytes <= 40; chunkBytes++ {
		var labels []string
		scanner := set.NewScanner(func(label string) { labels = append(labels, label) })
		for chunk := range slices.Chunk(stream, chunkBytes) {
			_, _ = scanner.Write(chunk)
		}
		if expected := []string{"present", "present", "present"}; !slices.Equal(labels, expected) {
			t.Errorf("writes of %d bytes matched %v, expected %v", chunkBytes, labels, expected)
		}
	}
}

func TestScanDirectoryFindsPartlyOverwrittenPayload(t *testing.T) {
	set := NewSet[int]()
	payload := generateBytes(1, 1000)
	set.Add(payload, 7)
	clear(payload[:900])
	path := filepath.Join(t.TempDir(), "segment")
	if err := os.WriteFile(path, payload, 0o600); err != nil {
		t.Fatal(err)
	}
	if found, err := set.ScanDirectory(filepath.Dir(path)); err != nil || len(found) != 1 || found[7] != path {
		t.Errorf("found %v with error %v, expected label 7 in %s", found, err, path)
	}
}
