// Package textfile reads the text files that people save with editors and shells, in UTF-8 or, after a byte order
// mark, in UTF-16. Payloads are not text and never pass through it.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ByteOrderMark is U+FEFF. Concatenating files leaves one at the start of a line.
const ByteOrderMark = "\ufeff"

// DefaultMaxBytes is far above the size of any key, configuration or signed document.
const DefaultMaxBytes = 32 << 20

const chunkBytes = 64 << 10

// NewReader returns the text of source in UTF-8, without its leading byte order mark. It fails with
// ErrMalformedUTF16 after the text that precedes the defect.
func NewReader(source io.Reader) io.Reader {
	return transform.NewReader(transform.NewReader(source, new(utf16Validator)), unicode.BOMOverride(transform.Nop))
}

// Read returns the text of source in UTF-8, with LF line endings and without byte order marks at the start of a
// line. maxBytes applies to the decoded text, so it does not depend on the encoding.
func Read(source io.Reader, maxBytes int) ([]byte, error) {
	errTooLarge := fmt.Errorf("text exceeds the limit of %d bytes", maxBytes)
	// UTF-16 takes at most twice the bytes of UTF-8, and two for its mark.
	if measureFile(source) > 2*int64(maxBytes)+2 {
		return nil, errTooLarge
	}
	// Joining chunks at the end keeps the memory for a refused input at maxBytes.
	var chunks [][]byte
	decoded := NewReader(source)
	for byteCount, lineNumber := 0, 1; ; {
		chunk, err := io.ReadAll(io.LimitReader(decoded, chunkBytes))
		if err != nil {
			return nil, err
		}
		if len(chunk) == 0 {
			break
		}
		byteCount += len(chunk)
		if byteCount > maxBytes {
			return nil, errTooLarge
		}
		beforeNUL, _, hasNUL := bytes.Cut(chunk, []byte{0})
		lineNumber += bytes.Count(beforeNUL, []byte("\n"))
		if hasNUL {
			return nil, fmt.Errorf("line %d: %w", lineNumber, ErrNUL)
		}
		chunks = append(chunks, chunk)
	}
	text := bytes.Join(chunks, nil)
	for _, lineEnd := range []string{"\r\n", "\r", "\n" + ByteOrderMark} {
		// ReplaceAll would copy even a text without a match.
		if bytes.Contains(text, []byte(lineEnd)) {
			text = bytes.ReplaceAll(text, []byte(lineEnd), []byte("\n"))
		}
	}
	return text, nil
}

// ErrNUL reports input that is not text in one supported encoding.
var ErrNUL = errors.New("NUL byte; the file is binary, mixes encodings, or is UTF-16 without a byte order mark")

// measureFile returns the size of source if it is a file, and otherwise 0.
func measureFile(source io.Reader) int64 {
	file, isFile := source.(fs.File)
	if !isFile {
		return 0
	}
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	return info.Size()
}

// ReadFile is Read for the file at path. Errors name path.
func ReadFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	text, err := Read(file, maxBytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// ParseFile passes the text of a file of up to DefaultMaxBytes to parse, and adds path to its error.
func ParseFile[T any](path string, parse func(text []byte) (T, error)) (value T, err error) {
	text, err := ReadFile(path, DefaultMaxBytes)
	if err != nil {
		return value, err
	}
	value, err = parse(text)
	if err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// ListFiles returns the sorted paths of the files in directory that have extension, in any letter case. It skips
// hidden files, such as the "._NAME" that macOS writes beside each file on a foreign volume.
func ListFiles(directory, extension string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var paths []string
	for _, entry := range entries {
		name := entry.Name()
		if strings.EqualFold(filepath.Ext(name), extension) && !strings.HasPrefix(name, ".") && !entry.IsDir() {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths, err
}
