package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestFailedWritesLeaveOnlyThePreviousFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	if err := CreateFile(path, []byte("previous"), PublicMode); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(path, []byte("next"), PrivateMode); !errors.Is(err, os.ErrExist) {
		t.Errorf("CreateFile returned %v, expected %v", err, os.ErrExist)
	}
	err := StreamFile(path, PrivateMode, func(file io.Writer) error {
		_, err := io.WriteString(file, "next")
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("StreamFile returned %v, expected %v", err, io.ErrUnexpectedEOF)
	}

	data, readErr := os.ReadFile(path)
	info, statErr := os.Stat(path)
	entries, listErr := os.ReadDir(directory)
	if err := errors.Join(readErr, statErr, listErr); err != nil {
		t.Fatal(err)
	}
	if string(data) != "previous" || info.Mode() != PublicMode || len(entries) != 1 {
		t.Errorf(
			"the directory holds %v, and the file %q with mode %v; expected only the previous file",
			entries,
			data,
			info.Mode(),
		)
	}
}
