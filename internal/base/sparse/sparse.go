// Package sparse finds the parts of a file's data that need no disk space.
package sparse

import (
	"bytes"
	"iter"
)

// BlockBytes is the unit of allocation of ext4 and XFS.
const BlockBytes = 4 << 10

var zeroBlock [BlockBytes]byte

// Run is a part of a file.
type Run struct {
	Offset int64
	Data   []byte
	// IsHole reports that the run consists of aligned blocks of zeros.
	IsHole bool
}

// SplitRuns divides data, which is at offset of a file, into holes and the runs between them.
func SplitRuns(offset int64, data []byte) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		start, isHole := 0, false
		for index := 0; index < len(data); {
			end := min(index+BlockBytes-int((offset+int64(index))%BlockBytes), len(data))
			if bytes.Equal(data[index:end], zeroBlock[:]) != isHole {
				if index > start && !yield(Run{offset + int64(start), data[start:index], isHole}) {
					return
				}
				start, isHole = index, !isHole
			}
			index = end
		}
		if start < len(data) {
			yield(Run{offset + int64(start), data[start:], isHole})
		}
	}
}
