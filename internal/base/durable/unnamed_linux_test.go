package durable

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFileHasNoNameWhileItIsWritten(t *testing.T) {
	directory := t.TempDir()
	probe, err := os.OpenFile(directory, unix.O_TMPFILE|os.O_WRONLY, PrivateMode)
	if err != nil {
		t.Skip("the file system has no unnamed files:", err)
	}
	defer probe.Close()
	path := filepath.Join(directory, "backup")
	err = StreamFile(path, PrivateMode, func(file io.Writer) error {
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("a kill would leave %v", entries)
		}
		_, err := io.WriteString(file, "content")
		return err
	})
	if data, _ := os.ReadFile(path); err != nil || string(data) != "content" {
		t.Errorf("StreamFile returned %v, and the file holds %q", err, data)
	}
}
