// Package freelist recycles the objects that a loop needs for each item, since new memory misses every cache. Unlike
// sync.Pool it is deterministic. See journal/cold-caches.md.
package freelist

// maxLength exceeds the ranges of a tick at the peak load.
const maxLength = 256

// List holds unused objects. Its zero value is empty. It is not safe for concurrent use.
type List[T any] struct{ unused []*T }

// Take returns an object as it was released, or a new one.
func (l *List[T]) Take() *T {
	count := len(l.unused)
	if count == 0 {
		return new(T)
	}
	taken := l.unused[count-1]
	l.unused[count-1], l.unused = nil, l.unused[:count-1]
	return taken
}

// Release adds an object that nothing will use after the next call of Take.
func (l *List[T]) Release(object *T) {
	if len(l.unused) < maxLength {
		l.unused = append(l.unused, object)
	}
}
