package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestBackupHasASegmentThatIsCompressedMeanwhile(t *testing.T) {
	const name, lines = accessLogDirectory + "/access-00000001.jsonl", "lines of the segment"
	source := Source{DataDirectory: t.TempDir()}
	path := filepath.Join(source.DataDirectory, name)
	if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(lines), 0o600) != nil {
		t.Fatal("cannot write the segment")
	}
	source.FS = hookfs.Wrap(vfs.Default, func(_ hookfs.Operation, opened string) error {
		if opened == path {
			return os.Rename(path, path+accesslog.CompressedSuffix)
		}
		return nil
	})
	var buffer bytes.Buffer
	err := source.copyFiles(testnetwork.Must(newArchiveWriter(&buffer, Manifest{})), accessLogDirectory+"/*")
	for _, expected := range []string{name + accesslog.CompressedSuffix, lines} {
		if err != nil || !bytes.Contains(buffer.Bytes(), []byte(expected)) {
			t.Errorf("copyFiles gave the error %v, and the archive lacks %q", err, expected)
		}
	}
}

func TestBackupSkipsADirectoryBesideTheAccessLog(t *testing.T) {
	const name = accessLogDirectory + "/access-00000002.jsonl"
	source := Source{DataDirectory: t.TempDir(), FS: vfs.Default}
	path := filepath.Join(source.DataDirectory, name)
	if os.MkdirAll(filepath.Join(filepath.Dir(path), "shipped"), 0o700) != nil || os.WriteFile(path, nil, 0o600) != nil {
		t.Fatal("cannot write the segment")
	}
	var buffer bytes.Buffer
	err := source.copyFiles(testnetwork.Must(newArchiveWriter(&buffer, Manifest{})), accessLogDirectory+"/*")
	if err != nil || !bytes.Contains(buffer.Bytes(), []byte(name)) {
		t.Errorf("copyFiles gave the error %v, expected an archive with %s", err, name)
	}
}
