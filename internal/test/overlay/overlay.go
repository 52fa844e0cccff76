// Package overlay plants bugs in a build of the product, for the tests of the test tools.
// The source tree is not changed.
package overlay

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// Edit replaces the only occurrence of Original in a package's source.
type Edit struct {
	// Directory is the package's, relative to the working directory.
	Directory             string
	Original, Replacement string
	// AddedFile, if not empty, is the source of a further file of the package.
	AddedFile string
}

// Write returns the path of a file for the -overlay flag of the go command. No two edits may change the same file.
func Write(t *testing.T, edits ...Edit) (overlayPath string) {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for index, edit := range edits {
		path, source := edit.apply(t)
		replacements[path] = writeFile("edited"+strconv.Itoa(index), source)
		if edit.AddedFile != "" {
			name := "added" + strconv.Itoa(index) + ".go"
			replacements[filepath.Join(filepath.Dir(path), name)] = writeFile(name, edit.AddedFile)
		}
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile("overlay.json", string(overlay))
}

// apply returns the absolute path of the file that the edit changes, and its new source.
func (e *Edit) apply(t *testing.T) (path, source string) {
	t.Helper()
	directory, err := filepath.Abs(e.Directory)
	if err != nil {
		t.Fatal(err)
	}
	candidates, _ := filepath.Glob(filepath.Join(directory, "*.go")) // a bad pattern matches nothing
	matchCount := 0
	for _, candidate := range candidates {
		data, err := os.ReadFile(candidate)
		if err != nil {
			t.Fatal(err)
		}
		count := strings.Count(string(data), e.Original)
		if count > 0 && !strings.HasSuffix(candidate, "_test.go") {
			matchCount += count
			path, source = candidate, strings.Replace(string(data), e.Original, e.Replacement, 1)
		}
	}
	if matchCount != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1; update the planted bug", e.Directory, matchCount, e.Original)
	}
	return path, source
}
