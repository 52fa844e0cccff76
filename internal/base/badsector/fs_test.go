package badsector

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/base/vfs"
)

const fileBytes = 3*pageBytes + 100

// faultyFS fails, as the page cache does, the reads of one page and the writes of part of it.
type faultyFS struct {
	vfs.FS
	badOffset    int64 // of the page, or -1
	isDeviceAway bool
}

type faultyFile struct {
	vfs.File
	fs *faultyFS
}

func (f *faultyFS) OpenReadWrite(name string) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name)
	return faultyFile{file, f}, err
}

func (f *faultyFS) Create(name string) (vfs.File, error) {
	if f.isDeviceAway {
		return nil, syscall.EIO
	}
	return f.FS.Create(name)
}

func (f *faultyFS) touchesBadPage(offset int64, length int) bool {
	return f.badOffset >= 0 && offset < f.badOffset+pageBytes && offset+int64(length) > f.badOffset
}

func (f faultyFile) ReadAt(dst []byte, offset int64) (int, error) {
	if f.fs.touchesBadPage(offset, len(dst)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(dst, offset)
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if bad := f.fs.badOffset; f.fs.touchesBadPage(offset, len(data)) {
		if offset > bad || offset+int64(len(data)) < min(bad+pageBytes, fileBytes) {
			return 0, syscall.EIO
		}
		f.fs.badOffset = -1
	}
	return f.File.WriteAt(data, offset)
}

// openFaulty returns a file of ones, and its content with zeros for the bad page.
func openFaulty(t *testing.T, inner *faultyFS) (_ vfs.File, expected []byte) {
	path, content := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{1}, fileBytes)
	inner.FS = vfs.Default
	writeErr := os.WriteFile(path, content, 0o600)
	file, err := Wrap(inner, slog.New(slog.DiscardHandler)).OpenReadWrite(path)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if names, _ := inner.List(filepath.Dir(path)); len(names) != 1 || file.Close() != nil {
			t.Errorf("the directory holds %v, expected only the file", names)
		}
	})
	clear(content[inner.badOffset:min(inner.badOffset+pageBytes, fileBytes)])
	return file, content
}

func TestUnreadablePageReadsAsZerosAndCanBeRepairedInPlace(t *testing.T) {
	for badOffset := int64(0); badOffset < fileBytes; badOffset += pageBytes {
		inner := &faultyFS{badOffset: badOffset}
		file, expected := openFaulty(t, inner)
		if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("page at %d: Read gives %d bytes that differ, or the error %v", badOffset, len(actual), err)
		}
		actual := make([]byte, 2*fileBytes)
		count, err := file.ReadAt(actual, 10)
		if !errors.Is(err, io.EOF) || !bytes.Equal(actual[:count], expected[10:]) {
			t.Fatalf("page at %d: ReadAt gives %d bytes that differ, or the error %v", badOffset, count, err)
		}
		copy(expected[badOffset+10:], "repaired")
		_, err = file.WriteAt([]byte("repaired"), badOffset+10)
		if count, _ = file.ReadAt(actual, 0); err != nil || inner.badOffset >= 0 || !bytes.Equal(actual[:count], expected) {
			t.Fatalf("page at %d: a write gives the error %v, or other content", badOffset, err)
		}
	}
}

func TestDeviceThatIsAwayLosesNothing(t *testing.T) {
	inner := &faultyFS{badOffset: pageBytes, isDeviceAway: true}
	file, _ := openFaulty(t, inner)
	_, readErr := file.ReadAt(make([]byte, fileBytes), 0)
	_, writeErr := file.WriteAt([]byte{2}, pageBytes+1)
	inner.badOffset = -1
	content, _ := io.ReadAll(file)
	isUnchanged := bytes.Count(content, []byte{1}) == fileBytes
	if !errors.Is(readErr, syscall.EIO) || !errors.Is(writeErr, syscall.EIO) || !isUnchanged {
		t.Errorf("a read gives %v and a write %v, expected EIO and an unchanged file", readErr, writeErr)
	}
}
