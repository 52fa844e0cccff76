package backup

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestZerosTakeNoSpaceInTheArchiveOrAfterARestore(t *testing.T) {
	const nonzeroBytes, allowedBytes = partBytes + 3<<20, partBytes + 4<<20
	log := make([]byte, 32<<20)
	random := rand.NewChaCha8([32]byte{})
	_, _ = random.Read(log[5001:][:nonzeroBytes-100])
	_, _ = random.Read(log[20<<20-7:][:100])
	for _, usesParts := range []bool{true, false} { // Earlier releases wrote no parts.
		var buffer bytes.Buffer
		archive, err := newArchiveWriter(&buffer, Manifest{Network: testNetwork, Member: testNode.Member})
		if err != nil {
			t.Fatal(err)
		}
		if usesParts {
			writer := &partWriter{archive: archive, name: "own/log", size: int64(len(log))}
			for chunk := range slices.Chunk(log, 1_000_003) {
				testnetwork.Must(writer.Write(chunk))
			}
		} else {
			err = archive.writeFile("own/log", log)
		}
		if err != nil || archive.close() != nil || usesParts && buffer.Len() > allowedBytes {
			t.Fatalf("the archive has %d bytes and error %v, expected at most %d bytes", buffer.Len(), err, allowedBytes)
		}
		directory := lockDirectory(t)
		testnetwork.Must(Restore(&buffer, directory, SecondDirectory{}, testNetwork, testNode, keepFiles))
		path := filepath.Join(directory.Path, "own/log")
		if !bytes.Equal(testnetwork.Must(os.ReadFile(path)), log) {
			t.Fatalf("usesParts=%t: the restored log differs", usesParts)
		}
		allocatedBytes := testnetwork.Must(os.Stat(path)).Sys().(*syscall.Stat_t).Blocks * 512
		if allocatedBytes > allowedBytes {
			t.Errorf("usesParts=%t: the log takes %d bytes, expected at most %d", usesParts, allocatedBytes, allowedBytes)
		}
	}
}
