package result

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// maxMessagesPerFormat bounds a record's size when one problem repeats.
const maxMessagesPerFormat = 5

// Findings collects messages about a run. Its methods are safe for concurrent use.
type Findings struct {
	// Violations are broken promises of the product. They fail the run.
	Violations []string `json:"violations,omitempty"`
	// Invalid lists what the tool could not apply or measure. It makes the run invalid.
	Invalid []string `json:"invalid,omitempty"`
	// Notes do not affect the verdict.
	Notes []string `json:"notes,omitempty"`

	mutex          sync.Mutex
	countsByFormat map[string]int
}

// AddViolation records a broken promise.
func (f *Findings) AddViolation(format string, arguments ...any) {
	f.add(&f.Violations, maxMessagesPerFormat, format, arguments)
}

// AddInvalid records why the run is invalid.
func (f *Findings) AddInvalid(format string, arguments ...any) {
	f.add(&f.Invalid, maxMessagesPerFormat, format, arguments)
}

// AddNote records an event.
func (f *Findings) AddNote(format string, arguments ...any) {
	f.add(&f.Notes, 4*maxMessagesPerFormat, format, arguments)
}

func (f *Findings) add(messages *[]string, limit int, format string, arguments []any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.countsByFormat == nil {
		f.countsByFormat = map[string]int{}
	}
	f.countsByFormat[format]++
	switch count := f.countsByFormat[format]; {
	case count < limit:
		*messages = append(*messages, fmt.Sprintf(format, arguments...))
	case count == limit:
		*messages = append(*messages, fmt.Sprintf(format, arguments...)+" (further messages of this kind are omitted)")
	}
}

// KeepLongest returns the count longest stalls, longest first. It reorders stalls.
func KeepLongest(stalls []Stall, count int) []Stall {
	slices.SortFunc(stalls, func(a, b Stall) int { return cmp.Compare(b.Duration, a.Duration) })
	return stalls[:min(count, len(stalls))]
}
