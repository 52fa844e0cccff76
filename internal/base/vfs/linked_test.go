package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestCheckLinkedFailsOnlyOnceThePathHasLostItsFile(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"nothing":     func(string) error { return nil },
		"a hard link": func(path string) error { return os.Link(path, path+".copy") },
		"deletion":    os.Remove,
		"replacement": func(path string) error {
			return errors.Join(os.WriteFile(path+".new", nil, fileMode), os.Rename(path+".new", path))
		},
	} {
		path := filepath.Join(t.TempDir(), "log")
		file, err := Default.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		opened, err := file.Stat()
		if err = errors.Join(err, change(path)); err != nil {
			t.Fatal(err)
		}
		isLost := name == "deletion" || name == "replacement"
		if err := errors.Join(CheckLinked(Default, path, file, opened), file.Close()); (err != nil) != isLost {
			t.Errorf("after %s the error is %v", name, err)
		}
	}
}
