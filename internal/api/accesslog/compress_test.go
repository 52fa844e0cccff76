package accesslog

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

const compressedEntryCount = 16_000

func formatTestID(index int) string {
	return fmt.Sprintf("0123456789abcdef:%d:%x", index, sha256.Sum256([]byte(strconv.Itoa(index))))
}

// writeCompressedLog returns a disk that was short of space during compressedEntryCount reads of distinct blocks.
func writeCompressedLog(t *testing.T) (_ *simdisk.Disk, actions []string) {
	disk := simdisk.New(0)
	options := newOptions(disk.FS())
	options.IsShortOfSpace = func() bool { return true }
	log, err := Open(options)
	check(t, err)
	log.index.stop() // The test runs the updates.
	for index := range compressedEntryCount {
		actions = append(actions, strconv.Itoa(index))
		check(t, log.Append(Entry{
			Time: time.Now(), Principal: "application", RemoteAddress: "192.0.2.1:40000", Action: actions[index],
			IDs: []string{formatTestID(index)},
		}))
	}
	before, err := log.Read(Query{Limit: 10, MaxBytes: 1 << 20})
	check(t, err)
	check(t, log.index.updateFiles(t.Context()))
	after, err := log.Read(Query{Start: before.Next, Limit: 1, MaxBytes: 1 << 20})
	if check(t, err); after.Entries[0].Action != "10" {
		t.Errorf("a cursor from before the compression continues at entry %s, expected 10", after.Entries[0].Action)
	}
	if found := readActions(t, log, formatTestID(7)); !slices.Equal(found, []string{"7"}) {
		t.Errorf("a search finds the entries %v, expected only 7", found)
	}
	check(t, log.Close())
	disk.PowerLoss()
	return disk, actions
}

func readAllActions(t *testing.T, log *Log) (actions []string) {
	page, err := log.Read(Query{Limit: 2 * compressedEntryCount, MaxBytes: 1 << 30})
	check(t, err)
	for _, entry := range page.Entries {
		actions = append(actions, entry.Action)
	}
	return actions
}

func TestLogOnAFullDiskIsCompressedAndKeepsEveryEntry(t *testing.T) {
	disk, expected := writeCompressedLog(t)
	compressedCount := 0
	for _, path := range disk.ListFiles() {
		info, err := disk.FS().Stat(path)
		check(t, err)
		if strings.HasSuffix(path, CompressedSuffix) && info.Size() < shortSegmentBytes/3 {
			compressedCount++
		} else if !strings.HasSuffix(path, ".jsonl") || info.Size() > 2*shortSegmentBytes {
			t.Errorf("the full disk holds %s, of %d bytes", path, info.Size())
		}
	}
	problems, err := Check(newOptions(disk.FS()))
	if check(t, err); compressedCount < 3 || len(problems) > 0 {
		t.Errorf("%d segments are compressed, expected at least 3. Check reports %v", compressedCount, problems)
	}
	if actions := readAllActions(t, openLog(t, disk)); !slices.Equal(actions, expected) {
		t.Errorf("the log has %d entries, expected the %d that were appended", len(actions), len(expected))
	}
}

func TestCompressedSegmentIsNotHiddenByANewOne(t *testing.T) {
	disk, _ := writeCompressedLog(t)
	for _, path := range disk.ListFiles() {
		if strings.HasSuffix(path, ".jsonl") {
			disk.DeleteFile(path)
		}
	}
	log := openLog(t, disk)
	check(t, log.Append(Entry{Action: "last"}))
	if actions := readAllActions(t, log); len(actions) < 3*shortSegmentBytes/256 || actions[len(actions)-1] != "last" {
		t.Errorf("the log has %d entries, expected those of all compressed segments and the new one", len(actions))
	}
}

func TestLargeSegmentThatAnOperatorHasCompressedCountsAsMovedAway(t *testing.T) {
	disk := simdisk.New(0)
	log := openLog(t, disk)
	line, err := encodeLine(Entry{Action: "old"})
	check(t, errors.Join(err, log.Close()))
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(bytes.Repeat(line, 2*maxCompressibleBytes/len(line)))
	check(t, errors.Join(err, writer.Close()))
	check(t, durable.ReplaceFile(disk.FS(), log.getSegmentPath(1)+CompressedSuffix, compressed.Bytes()))
	disk.DeleteFile(log.getSegmentPath(1))
	log = openLog(t, disk)
	check(t, log.Append(Entry{Action: "new"}))
	problems, err := Check(newOptions(disk.FS()))
	if actions := readAllActions(t, log); err != nil || len(problems) > 0 || !slices.Equal(actions, []string{"new"}) {
		t.Errorf(
			"Check reports %v and %v, and the log has %d entries; expected only the new one",
			problems,
			err,
			len(actions),
		)
	}
}

func TestDamageToACompressedSegmentIsReportedAndSparesTheOthers(t *testing.T) {
	disk, expected := writeCompressedLog(t)
	disk.ZeroRange("data/api/access/access-00000001.jsonl.gz", 8192, 4096)
	if problems, err := Check(newOptions(disk.FS())); err != nil || len(problems) != 1 {
		t.Errorf("Check reports %v and %v, expected one problem", problems, err)
	}
	actions := readAllActions(t, openLog(t, disk))
	const intactCount = compressedEntryCount / 2
	if actions[0] != "0" || !slices.Contains(actions, ActionDamaged) ||
		!slices.Equal(actions[len(actions)-intactCount:], expected[len(expected)-intactCount:]) {
		t.Error("expected the first entries, the damage, and the entries of the later segments")
	}
}
