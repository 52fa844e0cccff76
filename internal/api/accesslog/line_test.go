package accesslog

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// openHostLog opens a log in the working directory, and appends an entry for each of actions.
func openHostLog(t *testing.T, actions ...string) *Log {
	t.Helper()
	log, err := Open(newOptions(vfs.Default))
	check(t, err)
	t.Cleanup(func() { log.Close() })
	appendActions(t, log, actions...)
	return log
}

func appendActions(t *testing.T, log *Log, actions ...string) {
	t.Helper()
	for _, action := range actions {
		check(t, log.Append(Entry{Time: time.Now(), Principal: `a "b"`, Action: action, IDs: []string{"id"}}))
	}
}

func listProblems(t *testing.T) []string {
	t.Helper()
	problems, err := Check(newOptions(vfs.Default))
	check(t, err)
	return problems
}

func expectActions(t *testing.T, log *Log, expected ...string) {
	t.Helper()
	if actions := readActions(t, log, ""); !slices.Equal(actions, expected) {
		t.Errorf("actions = %q, expected %q", actions, expected)
	}
	if problems := listProblems(t); len(problems) > 0 {
		t.Errorf("Check reports %q, expected no problem", problems)
	}
}

func TestCheckReportsEveryFlippedBitAndNoTornLine(t *testing.T) {
	t.Chdir(t.TempDir())
	log := openHostLog(t, "first", "second")
	check(t, log.Close())
	path := log.getSegmentPath(1)
	intact, err := os.ReadFile(path)
	check(t, err)
	findProblem := func(data []byte) string {
		problem, err := checkLines(&segmentFile{ReaderAt: bytes.NewReader(data), size: int64(len(data))})
		check(t, err)
		return problem
	}
	for bit := range 8 * len(intact) {
		damaged := slices.Clone(intact)
		if damaged[bit/8] ^= 1 << (bit % 8); findProblem(damaged) == "" {
			t.Errorf("Check passes %q", damaged)
		}
	}
	for size := slices.Index(intact, '\n') + 2; size < len(intact); size++ {
		// Open terminates a torn line.
		for _, torn := range [][]byte{intact[:size], slices.Concat(intact[:size], []byte("\n"), intact)} {
			if problem := findProblem(torn); problem != "" {
				t.Errorf("Check reports %q for %q", problem, torn)
			}
		}
	}
	check(t, os.WriteFile(path, bytes.Replace(intact, []byte("first"), []byte("girst"), 1), 0o600))
	if problems := listProblems(t); len(problems) != 1 {
		t.Errorf("Check reports %q for a changed action, expected one problem", problems)
	}
}

func TestCheckPassesOnlyTheZerosThatAPowerLossLeaves(t *testing.T) {
	for tail, problemCount := range map[string]int{
		"\x00\x00": 0, `{"time":"20` + "\x00": 0, string(make([]byte, maxUnwrittenBytes+1)): 1, "\x00\x00}": 1,
	} {
		t.Chdir(t.TempDir())
		log := openHostLog(t, "first")
		check(t, log.Close())
		intact, err := os.ReadFile(log.getSegmentPath(1))
		check(t, err)
		check(t, os.WriteFile(log.getSegmentPath(1), append(intact, tail...), 0o600))
		beforeStart := listProblems(t)
		reopened := openHostLog(t, "later")
		if problemCount == 0 {
			expectActions(t, reopened, "first", ActionDamaged, "later")
		}
		check(t, reopened.Close())
		if problems := listProblems(t); len(beforeStart) != problemCount || len(problems) != problemCount {
			t.Errorf("Check reports %q and then %q for the tail %.20q, expected %d", beforeStart, problems, tail, problemCount)
		}
	}
}

func TestLinesAreJSONWithOrWithoutAChecksum(t *testing.T) {
	t.Chdir(t.TempDir())
	log := openHostLog(t)
	check(t, log.Close())
	earlier := `{"time":"2026-01-02T03:04:05Z","principal":"a","remote_address":"b","action":"earlier"}` + "\n"
	check(t, os.WriteFile(log.getSegmentPath(1), []byte(earlier), 0o600))
	expectActions(t, openHostLog(t, "later"), "earlier", "later")
	data, err := os.ReadFile(log.getSegmentPath(1))
	check(t, err)
	var members map[string]any
	if err := json.Unmarshal(data[len(earlier):], &members); err != nil || members["action"] != "later" {
		t.Errorf("line %q decodes to %v, %v", data[len(earlier):], members, err)
	}
}

// hookedFile calls writeAt in place of the next WriteAt.
type hookedFile struct {
	vfs.File
	writeAt func(data []byte, offset int64) (int, error)
}

func (f *hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	writeAt := f.writeAt
	if f.writeAt = nil; writeAt == nil {
		writeAt = f.File.WriteAt
	}
	return writeAt(data, offset)
}

func hookNextWrite(log *Log, writeAt func(file vfs.File, data []byte, offset int64) (int, error)) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	file := log.file
	log.file = &hookedFile{file, func(data []byte, offset int64) (int, error) { return writeAt(file, data, offset) }}
}

func TestShortLineOverwritesAllOfAFailedWrite(t *testing.T) {
	t.Chdir(t.TempDir())
	log := openHostLog(t, "first")
	hookNextWrite(log, func(file vfs.File, data []byte, offset int64) (int, error) {
		_, _ = file.WriteAt(data[:1000], offset)
		return 0, syscall.ENOSPC // as os.File does
	})
	if log.Append(Entry{Action: "refused", IDs: slices.Repeat([]string{"id"}, 1000)}) == nil {
		t.Error("the failed write was not reported")
	}
	appendActions(t, log, "short")
	check(t, log.Close())
	expectActions(t, openHostLog(t), "first", "short")
}

func TestEntriesAfterATruncationAreKept(t *testing.T) {
	for _, isConcurrent := range []bool{false, true} {
		t.Chdir(t.TempDir())
		log := openHostLog(t, "rotated")
		check(t, log.Sync())
		if isConcurrent {
			hookNextWrite(log, func(file vfs.File, data []byte, offset int64) (int, error) {
				_ = os.Truncate(log.getSegmentPath(1), 0) // the actions show a failure
				return file.WriteAt(data, offset)
			})
		} else {
			check(t, os.Truncate(log.getSegmentPath(1), 0))
		}
		appendActions(t, log, "first", "second")
		check(t, log.Sync())
		log.index.stop()
		check(t, log.index.updateFiles(t.Context()))
		expectActions(t, log, "first", "second")
	}
}

func TestCursorSkipsNothingOfAReplacedLog(t *testing.T) {
	for _, segmentBytes := range []int64{defaultSegmentBytes, 1} {
		t.Chdir(t.TempDir())
		log := openHostLog(t)
		log.segmentBytes = segmentBytes
		appendActions(t, log, "old", "old")
		page, err := log.Read(Query{Limit: 10, MaxBytes: 1 << 20})
		check(t, err)
		check(t, log.Close())
		check(t, os.RemoveAll("data"))
		start, err := ParsePosition(page.Next.String())
		check(t, err)
		page, err = openHostLog(t, "new", "new", "new").Read(Query{Start: start, Limit: 10, MaxBytes: 1 << 20})
		check(t, err)
		if len(page.Entries) != 3 || page.Entries[0].Action != "new" {
			t.Errorf("entries after cursor %v are %+v, expected the 3 new ones", start, page.Entries)
		}
	}
}

func TestCursorSkipsNothingAfterARollback(t *testing.T) {
	// The log regrows to less than, as much as and more than it has lost, within one segment and across several.
	for _, segmentBytes := range []int64{defaultSegmentBytes, 300, 1} {
		for newCount := 1; newCount <= 9; newCount++ {
			t.Chdir(t.TempDir())
			check(t, openHostLog(t, "old").Close())
			check(t, os.CopyFS("snapshot", os.DirFS("data")))
			continueLog := func(action string, count int, start Position) *Page {
				log := openHostLog(t)
				log.segmentBytes = segmentBytes
				appendActions(t, log, slices.Repeat([]string{action}, count)...)
				check(t, log.Sync())
				page, err := log.Read(Query{Start: start, Limit: 100, MaxBytes: 1 << 20})
				check(t, errors.Join(err, log.Close()))
				return page
			}
			cursor := continueLog("bad", 6, Position{}).Next
			check(t, errors.Join(os.RemoveAll("data"), os.Rename("snapshot", "data")))
			page := continueLog("new", newCount, cursor)
			if len(page.Entries) != 1+newCount || page.Entries[newCount].Action != "new" {
				t.Errorf("the entries after cursor %v are %+v, expected the old and %d new ones", cursor, page.Entries, newCount)
			}
			if page = continueLog("end", 1, page.Next); len(page.Entries) != 1 {
				t.Errorf("the next page has the entries %+v, expected only the last", page.Entries)
			}
		}
	}
}

func TestNumberingContinuesAfterAllSegmentsAreMovedAway(t *testing.T) {
	t.Chdir(t.TempDir())
	log := openHostLog(t)
	log.index.stop()
	log.segmentBytes = 1
	appendActions(t, log, "shipped", "shipped")
	check(t, errors.Join(log.index.updateFiles(t.Context()), log.Close(), os.RemoveAll("data/api/access")))
	log = openHostLog(t, "new")
	if segment := log.getEnd().Segment; segment < 2 {
		t.Errorf("the new entry is in segment %d, expected a number after the sealed one", segment)
	}
	expectActions(t, log, "new")
}
