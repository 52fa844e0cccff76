package accesslog

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/base/checksum"
)

// ActionDamaged is the action of the entry that Read returns in place of an unreadable line.
const ActionDamaged = "damaged"

// Position is a byte offset in a segment. The zero value is the start of the log.
type Position struct {
	Segment int
	Offset  int64
	// fingerprint, unless it is 0, identifies the lines before Offset, which a truncation, a wipe or a rollback replaces.
	fingerprint uint32
}

// String returns the position in the form that ParsePosition reads.
func (p Position) String() string {
	if p.fingerprint == 0 {
		return fmt.Sprintf("%d-%d", p.Segment, p.Offset)
	}
	return fmt.Sprintf("%d-%d-%d", p.Segment, p.Offset, p.fingerprint)
}

// ParsePosition parses the result of Position.String. The empty string is the start of the log.
func ParsePosition(text string) (Position, error) {
	var p Position
	if text == "" {
		return p, nil
	}
	_, _ = fmt.Sscanf(text, "%d-%d-%d", &p.Segment, &p.Offset, &p.fingerprint) // The comparison finds all errors.
	if p.Offset < 0 || p.String() != text {
		return Position{}, fmt.Errorf("access log cursor %.64q is not one that ListAccessLog has returned", text)
	}
	return p, nil
}

// Page is a run of entries.
type Page struct {
	Entries []Entry
	// Next is where the following page starts.
	Next    Position
	HasMore bool
	// ByteCount is the size of the entries as JSON.
	ByteCount int
}

// Query selects a page.
type Query struct {
	Start Position
	// IDs selects the entries that name one of these blocks, and the damaged lines that may have, unless it is empty.
	IDs []string
	// Limit and MaxBytes bound the entries and their ByteCount. A page holds its first entry at any size.
	Limit, MaxBytes int
}

// Read returns the page that query selects. A search reads one bucket per segment and ID, that of
// the damaged lines, and the lines that it finds.
func (l *Log) Read(query Query) (*Page, error) {
	var end Position
	readEnd := &sharedOperation{run: func([]byte) error { end = l.getEnd(); return nil }}
	if err := l.runUnlessStalled(readEnd, nil); err != nil {
		return nil, err
	}
	segments, err := l.listSegments()
	if err != nil {
		return nil, fmt.Errorf("list access log: %w", err)
	}
	page, err := l.readPage(segments, end, query)
	if errors.Is(err, errReplaced) {
		query.Start = Position{}
		page, err = l.readPage(segments, end, query)
	}
	if err != nil {
		return nil, fmt.Errorf("read access log: %w", err)
	}
	return page, nil
}

// errReplaced reports a position in lines that the log has lost. Any earlier segment may have new lines too.
var errReplaced = errors.New("the position is not in this log")

func (l *Log) readPage(segments []int, end Position, query Query) (*Page, error) {
	if query.Start.Segment > end.Segment {
		return nil, errReplaced
	}
	page := &Page{Next: query.Start}
	for _, segment := range segments {
		if segment < query.Start.Segment || segment > end.Segment || page.HasMore {
			continue
		}
		previous := page.Next
		err := l.useSegment(segment, end, func(source *segmentFile) (err error) {
			if segment > query.Start.Segment {
				page.Next = Position{Segment: segment}
			} else if err := source.checkPosition(&page.Next); err != nil {
				return err
			}
			if err := l.readSegment(source, page, query); err != nil {
				return err
			}
			page.Next.fingerprint, err = source.computeFingerprint(page.Next.Offset)
			return err
		})
		if err != nil {
			return nil, err
		}
		if page.Next.Offset == 0 && segment > query.Start.Segment {
			page.Next = previous // The start of a segment has no fingerprint.
		}
	}
	return page, nil
}

// segmentFile is a segment that is open for reading.
type segmentFile struct {
	io.ReaderAt
	number int
	size   int64
	isLast bool
}

// useSegment skips a segment that has been moved to an archive. end is the end of the log.
func (l *Log) useSegment(number int, end Position, use func(*segmentFile) error) error {
	file, err := l.options.FS.Open(l.getSegmentPath(number))
	if errors.Is(err, fs.ErrNotExist) {
		return l.useCompressedSegment(number, use)
	} else if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	source := &segmentFile{ReaderAt: file, number: number, size: end.Offset, isLast: number == end.Segment}
	if !source.isLast {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		source.size = info.Size()
	}
	return use(source)
}

type line struct {
	offset int64
	text   []byte
}

// readLines yields the lines from offset on. The last one lacks its newline if it is torn or damaged.
func (f *segmentFile) readLines(offset int64, bufferBytes int) iter.Seq2[line, error] {
	return func(yield func(line, error) bool) {
		reader := bufio.NewReaderSize(io.NewSectionReader(f, offset, max(f.size-offset, 0)), bufferBytes)
		for {
			text, err := reader.ReadBytes('\n')
			if errors.Is(err, io.EOF) {
				if len(text) > 0 {
					yield(line{offset, text}, nil)
				}
				return
			}
			if !yield(line{offset, text}, err) || err != nil {
				return
			}
			offset += int64(len(text))
		}
	}
}

// computeFingerprint returns a checksum, which is never 0, of the bytes before offset, which end in a line's checksum.
func (f *segmentFile) computeFingerprint(offset int64) (uint32, error) {
	const fingerprintBytes = 256
	byteCount := min(fingerprintBytes, offset)
	lines, err := io.ReadAll(io.NewSectionReader(f, offset-byteCount, byteCount))
	return checksum.Compute(lines) | 1, err
}

// checkPosition returns errReplaced unless the segment still has the lines before position. It moves a position in a
// segment that log rotation has emptied to its start.
func (f *segmentFile) checkPosition(position *Position) error {
	if f.size == 0 && !f.isLast {
		position.Offset = 0
		return nil
	}
	fingerprint, err := f.computeFingerprint(position.Offset)
	if err == nil && (position.Offset > f.size || position.fingerprint != 0 && position.fingerprint != fingerprint) {
		return errReplaced
	}
	return err
}

func (l *Log) readSegment(source *segmentFile, page *Page, query Query) error {
	if len(query.IDs) == 0 {
		for next, err := range source.readLines(page.Next.Offset, 64<<10) {
			if err != nil || !page.addLine(next, query) {
				return err
			}
		}
		return nil
	}
	offsets, err := l.index.findOffsets(source, query.IDs)
	if err != nil {
		return err
	}
	for _, offset := range offsets {
		if offset < page.Next.Offset {
			continue
		}
		for next, err := range source.readLines(offset, 1<<10) {
			// The index has only a hash of each ID.
			isNamed := func(id string) bool { return bytes.Contains(next.text, []byte(id)) }
			mayNameID := slices.ContainsFunc(query.IDs, isNamed) || checkLine(next.text) != nil
			if err != nil || mayNameID && !page.addLine(next, query) {
				return err
			}
			break
		}
	}
	page.Next.Offset = max(page.Next.Offset, source.size)
	return nil
}

// addLine adds an entry, or sets HasMore and returns false if the page is full.
func (p *Page) addLine(next line, query Query) bool {
	p.Next.Offset = next.offset
	if len(p.Entries) == query.Limit || len(p.Entries) > 0 && p.ByteCount+len(next.text) > query.MaxBytes {
		p.HasMore = true
		return false
	}
	entry, err := decodeLine(next.text)
	if err != nil {
		detail := fmt.Sprintf("unreadable line at %d-%d", p.Next.Segment, p.Next.Offset)
		entry = Entry{Time: time.Unix(0, 0), Action: ActionDamaged, Detail: detail}
	}
	p.Entries = append(p.Entries, entry)
	p.ByteCount += len(next.text)
	p.Next.Offset += int64(len(next.text))
	return true
}
