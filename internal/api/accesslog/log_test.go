package accesslog

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func newOptions(fileSystem vfs.FS) Options {
	return Options{
		FS: fileSystem, Directory: "data/api/access", IndexDirectory: "data/api/index", Logger: slog.New(slog.DiscardHandler),
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t *testing.T, disk *simdisk.Disk) *Log {
	t.Helper()
	log, err := Open(newOptions(disk.FS()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return log
}

func readActions(t *testing.T, log *Log, ids string) []string {
	t.Helper()
	var actions []string
	for cursor, hasMore := "", true; hasMore; {
		start, err := ParsePosition(cursor)
		if err != nil {
			t.Fatal(err)
		}
		page, err := log.Read(Query{Start: start, IDs: strings.Fields(ids), Limit: 3, MaxBytes: 1 << 20})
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
	log := openLog(t, simdisk.New(0))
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
	selected := []string{expected[0], expected[1], expected[7], expected[19]}
	if actions := readActions(t, log, "block-19 block-07 block-01 block-00"); !slices.Equal(actions, selected) {
		t.Errorf("actions for four blocks = %q, expected %q", actions, selected)
	}
}

func TestTornLineIsReportedAndLaterEntriesSurvive(t *testing.T) {
	disk := simdisk.New(0)
	log := openLog(t, disk)
	for _, action := range []string{"first", "torn"} {
		if err := log.Append(Entry{Action: action}); err != nil {
			t.Fatal(err)
		}
	}
	log.Close()
	disk.TruncateFile(log.getSegmentPath(1), int(log.end.Offset-5))
	log = openLog(t, disk)
	if err := log.Append(Entry{Action: "last"}); err != nil {
		t.Fatal(err)
	}
	expected := []string{"first", ActionDamaged, "last"}
	if actions := readActions(t, log, ""); !slices.Equal(actions, expected) {
		t.Errorf("actions = %q, expected %q", actions, expected)
	}
	if actions := readActions(t, log, formatID(1)); !slices.Equal(actions, expected[1:2]) {
		t.Errorf("a search returns %q, expected the torn line", actions)
	}
}

func TestEntriesSurviveAFailedSyncAndAPowerLoss(t *testing.T) {
	disk := simdisk.New(0)
	check(t, disk.FS().MkdirAll("data", 0o700))
	check(t, durable.SyncDirectory(disk.FS(), "."))
	log := openLog(t, disk)
	check(t, log.Append(Entry{Action: "before"}))
	disk.SetNextSyncFailing(true)
	if log.Sync() == nil {
		t.Fatal("the failed fsync was not reported")
	}
	disk.SetNextSyncFailing(true)
	if log.Append(Entry{Action: "refused"}) == nil {
		t.Error("an entry was accepted while the disk fails")
	}
	check(t, log.Append(Entry{Action: "after"}))
	check(t, log.Sync())
	disk.DropUnsynced()
	if actions := readActions(t, openLog(t, disk), ""); !slices.Equal(actions, []string{"before", "after"}) {
		t.Errorf("actions = %q, expected both accepted entries", actions)
	}
}

func TestEntriesAfterTheDeletionOfTheLastSegmentAreKept(t *testing.T) {
	t.Chdir(t.TempDir())
	log, err := Open(newOptions(vfs.Default))
	check(t, err)
	defer log.Close()
	for _, deleted := range []string{log.getSegmentPath(1), "data/api"} {
		check(t, log.Append(Entry{Action: "deleted"}))
		check(t, log.Sync())
		check(t, os.RemoveAll(deleted))
		check(t, log.Append(Entry{Action: "first"}))
		check(t, log.Sync())
		check(t, log.Append(Entry{Action: "second"}))
		if actions := readActions(t, log, ""); !slices.Equal(actions, []string{"first", "second"}) {
			t.Errorf("actions = %q, expected the entries after the deletion of %s", actions, deleted)
		}
	}
}

func formatID(number int) string { return fmt.Sprintf("0123456789abcdef:%d:%064x", number, number) }

func TestSearchReadsLittleAndSurvivesADamagedIndex(t *testing.T) {
	const entryCount, period = 20_000, 5000
	disk := simdisk.New(0)
	log := openLog(t, disk)
	log.segmentBytes = 1 << 20
	for number := range entryCount {
		check(t, log.Append(Entry{Action: fmt.Sprint(number), IDs: []string{"frequent", formatID(number % period)}}))
	}
	log.index.stop()
	search := func() (readBytes int64) {
		before := disk.GetReadBytes()
		expected := []string{"7", "5007", "10007", "15007"}
		if actions := readActions(t, log, formatID(7)); !slices.Equal(actions, expected) {
			t.Errorf("actions = %q, expected %q", actions, expected)
		}
		return disk.GetReadBytes() - before
	}
	for _, damage := range []func(){
		func() {},
		func() { disk.ZeroRange(log.index.getPath(1), 0, tableBytes) },
		func() { disk.TruncateFile(log.index.getPath(1), tableBytes) },
		func() { disk.SwapFiles(log.index.getPath(1), log.index.getPath(2)) },
		func() { disk.DeleteFile(log.index.getPath(2)) },
	} {
		damage()
		search()
		if readBytes := search(); readBytes > 16<<10 {
			t.Errorf("a repeated search read %d bytes of a log of 3 MiB", readBytes)
		}
	}
}

func TestSearchReportsDamageThatMayHideItsID(t *testing.T) {
	for _, isIndexed := range []bool{false, true} {
		for _, damagedNumber := range []int{1, 2, 4} { // in a sealed segment, at its end, and in the last one
			disk := simdisk.New(0)
			log := openLog(t, disk)
			log.index.stop()
			var start, end Position
			for number := range 6 {
				before := log.getEnd()
				check(t, log.Append(Entry{Action: "read", IDs: []string{formatID(number)}}))
				if number == 0 {
					log.segmentBytes = 3 * log.getEnd().Offset
				} else if number == damagedNumber {
					start, end = before, log.getEnd()
				}
			}
			if isIndexed {
				readActions(t, log, formatID(damagedNumber))
			}
			disk.ZeroRange(log.getSegmentPath(end.Segment), int(start.Offset), int(end.Offset-start.Offset))
			if actions := readActions(t, log, formatID(damagedNumber)); !slices.Equal(actions, []string{ActionDamaged}) {
				t.Errorf("line %d, indexed %t: actions = %q, expected one damaged line", damagedNumber, isIndexed, actions)
			}
		}
	}
}

func TestIndexOfAnEarlierVersionIsRebuilt(t *testing.T) {
	for _, isUpdated := range []bool{false, true} {
		disk := simdisk.New(0)
		log := openLog(t, disk)
		log.index.stop()
		check(t, log.Append(Entry{Action: "read", IDs: []string{formatID(0)}}))
		log.segmentBytes = log.getEnd().Offset
		check(t, log.Append(Entry{Action: "read", IDs: []string{formatID(1)}}))
		disk.ZeroRange(log.getSegmentPath(1), 0, int(log.segmentBytes))
		// Version 1 gave that segment no posting.
		var outdated []byte
		for bucket := range bucketCount {
			seed := checksum.Compute(fmt.Append(nil, 1, log.segmentBytes, bucket))
			outdated = binary.BigEndian.AppendUint32(append(outdated, make([]byte, 8)...), checksum.ComputeSeeded(seed, nil))
		}
		check(t, durable.ReplaceFile(disk.FS(), log.index.getPath(1), outdated))
		if isUpdated {
			check(t, log.index.updateFiles(t.Context()))
			if data, _ := durable.ReadFile(disk.FS(), log.index.getPath(1)); slices.Equal(data, outdated) {
				t.Error("the updater has kept the index of version 1")
			}
		}
		if actions := readActions(t, log, formatID(0)); !slices.Equal(actions, []string{ActionDamaged}) {
			t.Errorf("updated %t: actions = %q, expected one damaged line", isUpdated, actions)
		}
	}
}

func BenchmarkSearch(b *testing.B) {
	for _, entryCount := range []int{300_000, 3_000_000} {
		b.Run(fmt.Sprint(entryCount, " entries"), func(b *testing.B) {
			options := newOptions(vfs.Default)
			b.Chdir(b.TempDir())
			log, err := Open(options)
			check(b, err)
			defer log.Close()
			for number := range entryCount {
				check(b, log.Append(Entry{Principal: "application", Action: "read", IDs: []string{formatID(number)}}))
			}
			query := Query{IDs: []string{formatID(7)}, Limit: 10, MaxBytes: 1 << 20}
			_, err = log.Read(query)
			check(b, err)
			for b.Loop() {
				_, err := log.Read(query)
				check(b, err)
			}
		})
	}
}
