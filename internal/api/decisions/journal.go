package decisions

import (
	"slices"
	"sync"
	"time"
)

const (
	// markInterval and maxMarks let a stream that resumes within ten minutes reevaluate only the
	// decisions that have changed since. An older cursor starts from a checkpoint.
	markInterval = time.Second
	maxMarks     = 600
	// noOffset stands for a position that did not come from this journal.
	noOffset = -1
)

// journal lists the own sequences of the decisions that recent steps may have changed. It is safe for concurrent use.
type journal struct {
	mutex sync.Mutex
	head  journalHead
	// sequences ends at head.offset, and starts at the first of marks.
	sequences []uint64
	marks     []journalHead
	markedAt  time.Time
	// advanced is closed by the next step.
	advanced chan struct{}
}

// journalHead is the end of a step. Its position is nil before the first.
type journalHead struct {
	position *Position
	offset   int64
}

// advance ends a step. The changes of the first step, which has no predecessor, are not listed.
func (j *journal) advance(position *Position, changed []uint64, hasPredecessor bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if hasPredecessor {
		j.sequences = append(j.sequences, changed...)
		j.head.offset += int64(len(changed))
	}
	j.head.position = position
	if !hasPredecessor || j.head.offset > j.marks[len(j.marks)-1].offset && time.Since(j.markedAt) >= markInterval {
		j.marks, j.markedAt = append(j.marks, j.head), time.Now()
	}
	if len(j.marks) > maxMarks {
		j.sequences = j.sequences[j.marks[1].offset-j.marks[0].offset:]
		j.marks = slices.Delete(j.marks, 0, 1)
	}
	close(j.advanced)
	j.advanced = make(chan struct{})
}

func (j *journal) getHead() (journalHead, <-chan struct{}) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.head, j.advanced
}

// list returns, in ascending order, the sequences that were added between from and endOffset, or
// more. It reports false if the journal does not reach back to from.
func (j *journal) list(from *Position, fromOffset, endOffset int64) ([]uint64, bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for i := len(j.marks) - 1; i >= 0 && fromOffset == noOffset; i-- {
		if j.marks[i].offset <= endOffset && from.covers(j.marks[i].position) {
			fromOffset = j.marks[i].offset
		}
	}
	start := j.marks[0].offset
	if fromOffset < start {
		return nil, false
	}
	listed := slices.Clone(j.sequences[fromOffset-start : endOffset-start])
	slices.Sort(listed)
	return slices.Compact(listed), true
}
