package result

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// maxMessagesPerTopic bounds a record's size when one problem repeats at one node or organization.
const maxMessagesPerTopic = 5

var subjectPattern = regexp.MustCompile(`\b(node|organization|machine)s? [0-9/]+`)

// Topic identifies the messages that report the same problem at the same node, organization or machine.
type Topic struct {
	// Kind is the message without the words that hold a number or an ID.
	Kind string
	// Subject is the first node, organization or machine that the message names, or empty.
	Subject string
}

// ParseTopic returns the topic of message.
func ParseTopic(message string) Topic {
	hasDigit := func(word string) bool { return strings.ContainsAny(word, "0123456789") }
	words := slices.DeleteFunc(strings.Fields(message), hasDigit)
	return Topic{Kind: strings.Join(words, " "), Subject: subjectPattern.FindString(message)}
}

// Findings collects messages about a run. Its methods are safe for concurrent use.
type Findings struct {
	// Violations are broken promises of the product. They fail the run.
	Violations []string `json:"violations,omitempty"`
	// Invalid lists what the tool could not apply or measure. It makes the run invalid.
	Invalid []string `json:"invalid,omitempty"`
	// Notes do not affect the verdict.
	Notes []string `json:"notes,omitempty"`

	mutex           sync.Mutex
	messagesByTopic map[Topic][]string
}

// AddViolation records a broken promise.
func (f *Findings) AddViolation(format string, arguments ...any) {
	f.add(&f.Violations, maxMessagesPerTopic, fmt.Sprintf(format, arguments...))
}

// AddInvalid records why the run is invalid.
func (f *Findings) AddInvalid(format string, arguments ...any) {
	f.add(&f.Invalid, maxMessagesPerTopic, fmt.Sprintf(format, arguments...))
}

// AddNote records an event.
func (f *Findings) AddNote(format string, arguments ...any) {
	f.add(&f.Notes, 4*maxMessagesPerTopic, fmt.Sprintf(format, arguments...))
}

// Merge adds the messages of other, which no goroutine may still change.
func (f *Findings) Merge(other *Findings) {
	for _, message := range other.Violations {
		f.AddViolation("%s", message)
	}
	for _, message := range other.Invalid {
		f.AddInvalid("%s", message)
	}
	for _, message := range other.Notes {
		f.AddNote("%s", message)
	}
}

// add appends message unless it is known or its topic has limit messages.
func (f *Findings) add(messages *[]string, limit int, message string) {
	topic := ParseTopic(message)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.messagesByTopic == nil {
		f.messagesByTopic = map[Topic][]string{}
	}
	if known := f.messagesByTopic[topic]; len(known) < limit && !slices.Contains(known, message) {
		f.messagesByTopic[topic] = append(known, message)
		*messages = append(*messages, message)
	}
}

// KeepLongest returns the count longest stalls, longest first. It reorders stalls.
func KeepLongest(stalls []Stall, count int) []Stall {
	slices.SortFunc(stalls, func(a, b Stall) int { return cmp.Compare(b.Duration, a.Duration) })
	return stalls[:min(count, len(stalls))]
}
