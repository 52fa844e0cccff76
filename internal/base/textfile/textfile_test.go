package textfile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func encodeUTF16(text string, order unicode.Endianness) string {
	encoded, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestEveryEncodingGivesTheSameTextAndLimit(t *testing.T) {
	const first, second = "Crédit\n", "a \ufeff inside a line stays\n"
	for name, content := range map[string]string{
		"plain":               first + second,
		"CR":                  strings.ReplaceAll(first+second, "\n", "\r"),
		"CRLF":                strings.ReplaceAll(first+second, "\n", "\r\n"),
		"UTF-16BE":            encodeUTF16(first+second, unicode.BigEndian),
		"concatenated UTF-8":  ByteOrderMark + first + ByteOrderMark + second,
		"concatenated UTF-16": encodeUTF16(first, unicode.LittleEndian) + encodeUTF16(second, unicode.LittleEndian),
	} {
		text, err := Read(strings.NewReader(content), len(first+ByteOrderMark+second))
		if err != nil || string(text) != first+second {
			t.Errorf("%s: Read returned %q, %v", name, text, err)
		}
		_, err = Read(strings.NewReader(content), len(first+second)-1)
		if err == nil || !strings.Contains(err.Error(), "limit") {
			t.Errorf("%s beyond the limit: error is %v", name, err)
		}
	}
}

func TestMixedEncodingsAreRefusedWithTheLine(t *testing.T) {
	_, err := Read(strings.NewReader("a\nb\n"+encodeUTF16("c\n", unicode.LittleEndian)), DefaultMaxBytes)
	if !errors.Is(err, ErrNUL) || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("error is %v, expected ErrNUL in line 3", err)
	}
}

func TestOversizedFileIsRefusedUnread(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sparse")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, 2<<30)); err != nil {
		t.Fatal(err)
	}
	_, err := ReadFile(path, 256<<20)
	if err == nil || !strings.Contains(err.Error(), "sparse: text exceeds the limit") {
		t.Errorf("error is %v, expected the path and the limit", err)
	}
}

func TestListFilesSkipsHiddenFiles(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"a.json", "B.JSON", "._a.json", ".DS_Store", "Thumbs.db", "a.json~"} {
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	paths, err := ListFiles(directory, ".json")
	expected := []string{filepath.Join(directory, "B.JSON"), filepath.Join(directory, "a.json")}
	if err != nil || !slices.Equal(paths, expected) {
		t.Errorf("ListFiles returned %v, %v, expected %v", paths, err, expected)
	}
}
