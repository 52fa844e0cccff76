package accesslog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/salvora/blocklace/internal/base/checksum"
)

// checksumKey starts the last member of a line, whose value is the CRC-32C of the bytes before checksumKey. In JSON,
// no string can contain its quotes. The lines of data format 3 and earlier lack the member.
const checksumKey = `,"crc32c":"`

// encodeLine returns entry as a JSON object with its checksum, and a newline.
func encodeLine(entry Entry) ([]byte, error) {
	object, err := json.Marshal(entry)
	if err != nil {
		return nil, err
	}
	members := object[:len(object)-1]
	return append(append(members, formatEnding(members)...), '\n'), nil
}

// formatEnding returns the rest of the object that starts with members.
func formatEnding(members []byte) []byte {
	return fmt.Appendf(nil, `%s%08x"}`, checksumKey, checksum.Compute(members))
}

// padLine extends a line to at least minBytes, with spaces before its newline.
func padLine(text []byte, minBytes int) []byte {
	return append(append(text[:len(text)-1], bytes.Repeat([]byte{' '}, max(minBytes-len(text), 0))...), '\n')
}

var (
	// errTornLine reports the start of a line, as a crash or a full disk leaves it.
	errTornLine    = errors.New("line is incomplete")
	errCorruptLine = errors.New("line differs from what was written")
)

// maxUnwrittenBytes is the block size of ext4. After a power loss, a file's size can cover bytes of its last block that
// were not written, and that read as zeros.
const maxUnwrittenBytes = 4096

// countUnwrittenBytes returns the length of such a tail of file. It is 0 for more zeros, and for a file of nothing else.
func countUnwrittenBytes(file io.ReaderAt, size int64) (int, error) {
	tail := make([]byte, min(size, maxUnwrittenBytes+1))
	if count, err := file.ReadAt(tail, size-int64(len(tail))); count < len(tail) {
		return 0, err
	}
	written := bytes.TrimRight(tail, "\x00")
	if len(written) == 0 {
		return 0, nil
	}
	return len(tail) - len(written), nil
}

// checkLine returns the error of decodeLine. It does not decode a line whose checksum matches.
func checkLine(text []byte) error {
	if end := bytes.LastIndex(
		text,
		[]byte(checksumKey),
	); end >= 0 &&
		bytes.Equal(trimLine(text[end:]), formatEnding(text[:end])) {
		return nil
	}
	_, err := decodeLine(text)
	return err
}

func trimLine(text []byte) []byte {
	return bytes.TrimRight(bytes.TrimSuffix(text, []byte{'\n'}), " ")
}

// decodeLine fails with errTornLine or errCorruptLine. The newline of text is optional.
func decodeLine(text []byte) (entry Entry, _ error) {
	text = trimLine(text)
	if end := bytes.LastIndex(text, []byte(checksumKey)); end >= 0 {
		switch expected := formatEnding(text[:end]); {
		case bytes.Equal(text[end:], expected) && json.Unmarshal(text, &entry) == nil:
			return entry, nil
		case bytes.HasPrefix(expected, text[end:]):
			return Entry{}, errTornLine
		}
		return Entry{}, errCorruptLine
	}
	// Damage to checksumKey leaves an unknown member, or no valid JSON.
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&entry); {
	case err == nil && decoder.InputOffset() == int64(len(text)):
		return entry, nil
	case errors.Is(err, io.ErrUnexpectedEOF), len(text) == 0:
		return Entry{}, errTornLine
	}
	return Entry{}, errCorruptLine
}
