package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/textfile"
)

const (
	// A batch is the unit of concurrent parsing.
	batchLines = 256
	batchBytes = 512 << 10
	// maxLineBytes admits the largest record in base64, or as text with many escapes.
	maxLineBytes = 32 << 20
	// maxParsedAhead bounds the batches in memory, and lets the next window be parsed while one is in progress.
	maxParsedAhead = maxWindowRecords / batchLines
)

// batch is a run of non-blank lines.
type batch struct {
	lineNumbers []int
	lines       [][]byte
	byteCount   int
	// readError ended the input after these lines.
	readError error
	// isFollowed reports that the next batch was already read when this one was yielded.
	isFollowed bool
	// Closing parsed publishes records and failures. records has an element per line unless there are failures.
	parsed   chan struct{}
	records  []*lacev1.AppendRequest
	failures []LineError
}

func (b *batch) parse() {
	defer close(b.parsed)
	for i, text := range b.lines {
		if record, err := parseLine(text); err != nil {
			b.failures = append(b.failures, LineError{Line: b.lineNumbers[i], Message: err.Error()})
		} else {
			b.records = append(b.records, record)
		}
	}
	b.lines = nil
}

// readBatches yields the batches of input in order, and parses later ones concurrently.
func readBatches(ctx context.Context, input io.Reader) iter.Seq2[*batch, error] {
	return func(yield func(*batch, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		batches := make(chan *batch, maxParsedAhead)
		// The reader is not awaited, because a read from a pipe cannot be interrupted.
		go splitBatches(input, func(next *batch) bool {
			select {
			case batches <- next:
				go next.parse()
				return true
			case <-ctx.Done():
				return false
			}
		})
		for {
			select {
			case next := <-batches:
				<-next.parsed
				next.isFollowed = len(batches) > 0
				if len(next.lineNumbers) > 0 && !yield(next, nil) || errors.Is(next.readError, io.EOF) {
					return
				}
				if next.readError != nil {
					yield(nil, next.readError)
					return
				}
			case <-ctx.Done():
				yield(nil, ctx.Err())
				return
			}
		}
	}
}

// newLineSplitter returns a split function for lines that end in LF, CRLF or CR. It searches each byte once, whereas
// bufio.ScanLines searches an incomplete line again after every read, which takes quadratic time. The rest of a line
// that a read error of scanner has cut is dropped.
func newLineSplitter(scanner *bufio.Scanner) bufio.SplitFunc {
	searchedBytes := 0
	return func(data []byte, isAtEnd bool) (advance int, line []byte, err error) {
		end := len(data)
		// Two searches for one byte are much faster than one for either.
		for _, terminator := range []byte("\r\n") {
			if index := bytes.IndexByte(data[searchedBytes:end], terminator); index >= 0 {
				end = searchedBytes + index
			}
		}
		rest := data[end:]
		isCut := len(rest) == 0 && scanner.Err() != nil
		if len(data) == 0 || isCut || !isAtEnd && (len(rest) == 0 || string(rest) == "\r") {
			searchedBytes = end
			return 0, nil, nil
		}
		searchedBytes = 0
		if bytes.HasPrefix(rest, []byte("\r\n")) {
			return end + 2, data[:end], nil
		}
		return min(end+1, len(data)), data[:end], nil
	}
}

// splitBatches calls emit until it returns false or a batch has a readError, which is io.EOF at the end.
func splitBatches(input io.Reader, emit func(*batch) bool) {
	scanner := bufio.NewScanner(textfile.NewReader(input))
	scanner.Buffer(make([]byte, batchBytes), maxLineBytes)
	scanner.Split(newLineSplitter(scanner))
	current, lineNumber := &batch{parsed: make(chan struct{})}, 1
	for ; scanner.Scan(); lineNumber++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte(textfile.ByteOrderMark)))
		if len(text) == 0 {
			continue
		}
		if len(current.lines) == batchLines || current.byteCount > batchBytes {
			if !emit(current) {
				return
			}
			current = &batch{parsed: make(chan struct{})}
		}
		current.lines = append(current.lines, bytes.Clone(text))
		current.lineNumbers = append(current.lineNumbers, lineNumber)
		current.byteCount += len(text)
	}
	switch err := scanner.Err(); {
	case err == nil:
		current.readError = io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		current.readError = fmt.Errorf("line %d exceeds the limit of %d bytes", lineNumber, maxLineBytes)
	default:
		current.readError = fmt.Errorf("read line %d: %w", lineNumber, err)
	}
	emit(current)
}
