package transport

// frameQueue is a first-in, first-out queue that does not allocate in a steady state.
type frameQueue struct {
	frames [][]byte
	head   int
}

func (q *frameQueue) isEmpty() bool { return q.head == len(q.frames) }

func (q *frameQueue) push(frame []byte) {
	if len(q.frames) == cap(q.frames) && q.head >= len(q.frames)/2 {
		count := copy(q.frames, q.frames[q.head:])
		clear(q.frames[count:])
		q.frames, q.head = q.frames[:count], 0
	}
	q.frames = append(q.frames, frame)
}

// front returns the oldest frame, which the caller may shorten.
func (q *frameQueue) front() *[]byte { return &q.frames[q.head] }

func (q *frameQueue) pop() []byte {
	frame := q.frames[q.head]
	q.frames[q.head] = nil
	q.head++
	return frame
}
