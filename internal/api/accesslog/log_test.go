package accesslog

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

func openLog(t *testing.T, directory string) *Log {
	t.Helper()
	log, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return log
}

func readActions(t *testing.T, log *Log, id string) []string {
	t.Helper()
	var actions []string
	for cursor, hasMore := "", true; hasMore; {
		start, err := ParsePosition(cursor)
		if err != nil {
			t.Fatal(err)
		}
		page, err := log.Read(Query{Start: start, ID: id, Limit: 3, MaxBytes: 1 << 20})
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range page.Entries {
			actions = append(actions, entry.Action)
		}
		cursor, hasMore = page.Next.String(), page.HasMore
	}
	return actions
}

func TestPagesSpanSegments(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.segmentBytes = 300
	var expected []string
	for i := range 20 {
		action := fmt.Sprintf("line\nbreak %d", i)
		expected = append(expected, action)
		if err := log.Append(Entry{Action: action, IDs: []string{fmt.Sprintf("block-%02d", i)}}); err != nil {
			t.Fatal(err)
		}
	}
	if segments, _ := log.listSegments(); len(segments) < 2 {
		t.Fatalf("segments = %v, expected several", segments)
	}
	if actions := readActions(t, log, ""); !slices.Equal(actions, expected) {
		t.Errorf("actions = %q, expected %q", actions, expected)
	}
	if actions := readActions(t, log, "block-07"); !slices.Equal(actions, expected[7:8]) {
		t.Errorf("actions for one block = %q, expected %q", actions, expected[7:8])
	}
}

func TestTornLineIsReportedAndLaterEntriesSurvive(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory)
	for _, action := range []string{"first", "torn"} {
		if err := log.Append(Entry{Action: action}); err != nil {
			t.Fatal(err)
		}
	}
	log.Close()
	if err := os.Truncate(log.getSegmentPath(1), log.end.Offset-5); err != nil {
		t.Fatal(err)
	}
	log = openLog(t, directory)
	if err := log.Append(Entry{Action: "last"}); err != nil {
		t.Fatal(err)
	}
	expected := []string{"first", ActionDamaged, "last"}
	if actions := readActions(t, log, ""); !slices.Equal(actions, expected) {
		t.Errorf("actions = %q, expected %q", actions, expected)
	}
}
