package accesslog

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
)

// Check reads a log that is not open, and writes nothing. It describes the corrupt lines and the damaged index of
// each segment. A torn line passes, since any crash or full disk can leave one.
func Check(options Options) (problems []string, _ error) {
	l := &Log{options: options}
	segments, err := l.listSegments()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // A restore brings the log only to the node that wrote it.
	}
	for i := 0; i < len(segments) && err == nil; i++ {
		err = l.useSegment(segments[i], Position{Segment: math.MaxInt}, func(source *segmentFile) error {
			problem, err := checkLines(source)
			if problem != "" {
				problems = append(problems, l.getSegmentPath(source.number)+" "+problem)
			}
			if err := (&index{log: l}).checkFile(source); err != nil {
				problems = append(problems, err.Error())
			}
			return err
		})
	}
	return problems, err
}

func checkLines(source *segmentFile) (problem string, _ error) {
	var damagedCount int
	var firstOffset int64
	unwrittenCount, err := countUnwrittenBytes(source, source.size)
	if err != nil {
		return "", err
	}
	written := *source
	written.size -= int64(unwrittenCount)
	for next, err := range written.readLines(0, 64<<10) {
		if err != nil {
			return "", err
		}
		if errors.Is(checkLine(next.text), errCorruptLine) {
			if damagedCount++; damagedCount == 1 {
				firstOffset = next.offset
			}
		}
	}
	if damagedCount == 0 {
		return "", nil
	}
	const format = "has %d corrupt lines, the first at offset %d; only a backup can have a copy"
	return fmt.Sprintf(format, damagedCount, firstOffset), nil
}

// checkFile verifies the index file of a segment, if there is one.
func (x *index) checkFile(source *segmentFile) error {
	if source.size == 0 {
		return nil // Log rotation empties a segment, and leaves its index.
	}
	for bucket := range bucketCount {
		if _, err := x.readBucket(source, bucket); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", x.getPath(source.number), err)
		}
	}
	return nil
}
