package pagetree

import "slices"

type pageState byte

// All states but pageUsed are those of free pages.
const (
	// pageUnchecked has unknown contents, or lies beyond the end of the file.
	pageUnchecked pageState = iota
	// pageStale can hold deleted values.
	pageStale
	// pageZeroed holds zeros.
	pageZeroed
	pageUsed
)

// pageMap allocates the pages. It is not stored, so it cannot disagree with the tree.
type pageMap struct {
	states []pageState
	// firstFree has only used pages before it.
	firstFree int
}

// newPageMap returns the map of a file of pageCount pages, of which only the header is used.
func newPageMap(pageCount int) pageMap {
	states := make([]pageState, max(pageCount, 1))
	states[0] = pageUsed
	return pageMap{states: states}
}

func (m *pageMap) set(at pointer, state pageState) {
	first, end := int(at.page), int(at.page+at.pageCount)
	m.states = append(m.states, make([]pageState, max(end-len(m.states), 0))...)
	for page := first; page < end; page++ {
		if m.states[page] = state; state != pageUsed {
			m.firstFree = min(m.firstFree, page)
		}
	}
}

func (m *pageMap) setAll(nodes []pointer, state pageState) {
	for _, at := range nodes {
		m.set(at, state)
	}
}

// allocate marks the first pageCount consecutive free pages as used.
func (m *pageMap) allocate(pageCount int) pointer {
	for m.firstFree < len(m.states) && m.states[m.firstFree] == pageUsed {
		m.firstFree++
	}
	page := m.firstFree
	for slices.Contains(m.states[page:min(page+pageCount, len(m.states))], pageUsed) {
		page++
	}
	at := pointer{page: uint32(page), pageCount: uint32(pageCount)}
	m.set(at, pageUsed)
	return at
}
