package accesslog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// maxScannedBytes bounds the work of one page.
const maxScannedBytes = 256 << 20

// ActionDamaged is the action of the entry that Read returns in place of an unreadable line.
const ActionDamaged = "damaged"

// Position is a byte offset in a segment. The zero value is the start of the log.
type Position struct {
	Segment int
	Offset  int64
}

// String returns the position in the form that ParsePosition reads.
func (p Position) String() string { return fmt.Sprintf("%d-%d", p.Segment, p.Offset) }

// ParsePosition parses the result of Position.String. The empty string is the start of the log.
func ParsePosition(text string) (Position, error) {
	var p Position
	if text == "" {
		return p, nil
	}
	if _, err := fmt.Sscanf(text, "%d-%d", &p.Segment, &p.Offset); err != nil || p.Offset < 0 || p.String() != text {
		return Position{}, fmt.Errorf("access log cursor %.64q is not of the form SEGMENT-OFFSET", text)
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

	scannedBytes int
}

// Query selects a page.
type Query struct {
	Start Position
	// ID selects the entries that name this block, unless it is empty.
	ID string
	// Limit and MaxBytes bound the entries and their ByteCount. A page holds its first entry at any size.
	Limit, MaxBytes int
}

// Read returns the page that query selects.
func (l *Log) Read(query Query) (*Page, error) {
	segments, err := l.listSegments()
	if err != nil {
		return nil, err
	}
	page := &Page{Next: query.Start}
	for _, segment := range segments {
		if segment < page.Next.Segment || page.HasMore {
			continue
		}
		if segment > page.Next.Segment {
			page.Next = Position{Segment: segment}
		}
		if err := page.readSegment(l.getSegmentPath(segment), query); err != nil {
			return nil, fmt.Errorf("read access log: %w", err)
		}
	}
	return page, nil
}

func (p *Page) readSegment(path string, query Query) error {
	id := []byte(query.ID)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	if _, err := file.Seek(p.Next.Offset, io.SeekStart); err != nil {
		return err
	}
	for reader := bufio.NewReaderSize(file, 64<<10); ; {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil // an unterminated line is still being written
		}
		if err != nil {
			return err
		}
		isFull := len(p.Entries) > 0 && p.ByteCount+len(line) > query.MaxBytes
		if isFull || len(p.Entries) == query.Limit || p.scannedBytes > maxScannedBytes {
			p.HasMore = true
			return nil
		}
		if bytes.Contains(line, id) {
			var entry Entry
			if json.Unmarshal(line, &entry) != nil {
				entry = Entry{Time: time.Unix(0, 0), Action: ActionDamaged, Detail: "unreadable line at " + p.Next.String()}
			}
			p.Entries = append(p.Entries, entry)
			p.ByteCount += len(line)
		}
		p.scannedBytes += len(line)
		p.Next.Offset += int64(len(line))
	}
}
