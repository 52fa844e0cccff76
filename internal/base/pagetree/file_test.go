package pagetree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

const (
	testPath    = "tree"
	sectorBytes = 512
	// markerBytes is the length of the random start of a value, by which a test finds it on the disk.
	markerBytes = 16
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openFile(t *testing.T, fs vfs.FS, path string) *File {
	t.Helper()
	f, err := Open(fs, path)
	requireNoError(t, err)
	requireNoError(t, durable.SyncDirectory(fs, filepath.Dir(path)))
	t.Cleanup(func() { f.Close() })
	return f
}

// model is the expected content of a tree. Its keys are long, so that a few hundred need three levels.
type model struct {
	random *rand.Rand
	values map[string]string
	// markers has those of all values that were ever put.
	markers []string
}

func newModel(seed uint64) *model {
	return &model{random: rand.New(rand.NewPCG(seed, 0)), values: map[string]string{}}
}

func (m *model) drawKey() []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 200), m.random.Uint32N(500))
}

// update runs a transaction of changeCount changes, and returns its content. The model keeps that only on success.
func (m *model) update(f *File, changeCount, deletionPercent int) (attempted map[string]string, err error) {
	attempted = maps.Clone(m.values)
	err = f.Update(func(tx *Transaction) error {
		for range changeCount {
			key := m.drawKey()
			if m.random.IntN(100) < deletionPercent {
				tx.Delete(key)
				delete(attempted, string(key))
				continue
			}
			value := make([]byte, markerBytes+m.random.IntN(300)+9000*(m.random.IntN(100)/99))
			for i := range value {
				value[i] = byte(m.random.Uint32())
			}
			tx.Put(key, value)
			attempted[string(key)], m.markers = string(value), append(m.markers, string(value[:markerBytes]))
		}
		if scanned := collectValues(tx); !maps.Equal(scanned, attempted) {
			return fmt.Errorf("transaction has %d keys, expected %d, or other values", len(scanned), len(attempted))
		}
		return nil
	})
	if err == nil {
		m.values = attempted
	}
	return attempted, err
}

// hasDeletedValue reports whether the disk holds a value that the model lacks, now or after a power loss.
func (m *model) hasDeletedValue(disk *simdisk.Disk) bool {
	isCurrent := map[string]bool{}
	for _, value := range m.values {
		isCurrent[value[:markerBytes]] = true
	}
	return slices.ContainsFunc(m.markers, func(marker string) bool {
		return !isCurrent[marker] && len(disk.FindBytes([]byte(marker))) > 0
	})
}

func collectValues(tx *Transaction) map[string]string {
	values := map[string]string{}
	for key, value := range tx.Scan(nil, false) {
		values[string(key)] = string(value)
	}
	return values
}

func readValues(f *File) (values map[string]string, err error) {
	err = f.View(func(tx *Transaction) error {
		values = collectValues(tx)
		return nil
	})
	return values, err
}

func readImage(t *testing.T, fs vfs.FS, path string) []byte {
	image, err := durable.ReadFile(fs, path)
	requireNoError(t, err)
	return image
}

func completeScrubPass(f *File) (err error) {
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = f.Scrub()
	}
	return err
}

// decodeImage reads a file by the layout in the comments, with none of the package's code. It checks that no two
// nodes share a page, that all leaves have one depth, and that a branch has the first key of each child.
func decodeImage(t *testing.T, image []byte) (values map[string]string, isUsed map[int]bool, rootHeight int) {
	values, isUsed = map[string]string{}, map[int]bool{0: true}
	table, order := crc32.MakeTable(crc32.Castagnoli), binary.BigEndian
	var lastKey []byte
	var visit func(encodedPointer []byte) (firstKey []byte, height int)
	visit = func(encodedPointer []byte) (firstKey []byte, height int) {
		first, count := int(order.Uint32(encodedPointer)), int(order.Uint32(encodedPointer[4:]))
		data := image[first*4096:][:count*4096]
		for page := first; page < first+count; page++ {
			if isUsed[page] || crc32.Checksum(data, table) != order.Uint32(encodedPointer[8:]) {
				t.Fatalf("page %d is used twice or fails its checksum", page)
			}
			isUsed[page] = true
		}
		buffer := bytes.NewBuffer(data[1:])
		readLength := func() int {
			length, err := binary.ReadUvarint(buffer)
			requireNoError(t, err)
			return int(length)
		}
		for index := range readLength() {
			key := buffer.Next(readLength())
			value := buffer.Next(readLength())
			if index == 0 {
				firstKey = key
			}
			if data[0] > 0 {
				if childKey, childHeight := visit(value); !bytes.Equal(childKey, key) || childHeight != int(data[0])-1 {
					t.Fatalf("entry %d of page %d does not match its child", index, first)
				}
			} else if bytes.Compare(lastKey, key) >= 0 {
				t.Fatalf("entry %d of page %d is out of order", index, first)
			} else {
				values[string(key)], lastKey = string(value), key
			}
		}
		return firstKey, int(data[0])
	}
	if order.Uint32(image[12:]) > 0 {
		_, rootHeight = visit(image[8:20])
	}
	return values, isUsed, rootHeight
}

func TestTreeEqualsItsModel(t *testing.T) {
	maxHeight := 0
	for seed := range uint64(10) {
		m, disk := newModel(seed), simdisk.New(seed)
		f := openFile(t, disk.FS(), testPath)
		for round := range 16 {
			changeCount, deletionPercent := 1+m.random.IntN(1<<m.random.IntN(11)), 25
			if round == 8 {
				changeCount, deletionPercent = 2000+8000*int(seed%2), 100
			}
			_, err := m.update(f, changeCount, deletionPercent)
			requireNoError(t, err)
			if m.random.IntN(3) == 0 {
				disk.DropUnsynced()
				f = openFile(t, disk.FS(), testPath)
			}
			m.compareScans(t, f)
			requireNoError(t, f.ZeroFreePages())
			image := readImage(t, disk.FS(), testPath)
			decoded, isUsed, height := decodeImage(t, image)
			if maxHeight = max(maxHeight, height); !maps.Equal(decoded, m.values) {
				t.Fatalf("seed %d, round %d: the file differs from the model", seed, round)
			}
			for page := range len(image) / pageBytes {
				isZero := bytes.Equal(image[page*pageBytes:][:pageBytes], zeroPage[:])
				if isUsed[page] != (f.pages.states[page] == pageUsed) || !isUsed[page] && !isZero {
					t.Fatalf("seed %d, round %d: page %d is leaked, or free and not zero", seed, round, page)
				}
			}
		}
	}
	if maxHeight < 2 {
		t.Errorf("the highest tree has height %d, expected at least 2", maxHeight)
	}
}

// compareScans checks Get and both orders of Scan from a random key.
func (m *model) compareScans(t *testing.T, f *File) {
	start := m.drawKey()
	requireNoError(t, f.View(func(tx *Transaction) error {
		for _, isDescending := range []bool{false, true} {
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(m.values)), func(key string) bool {
				return key != string(start) && (key > string(start)) == isDescending
			})
			if isDescending {
				slices.Reverse(expected)
			}
			var keys []string
			for key := range tx.Scan(start, isDescending) {
				keys = append(keys, string(key))
			}
			if !slices.Equal(keys, expected) || string(tx.Get(start)) != m.values[string(start)] {
				return fmt.Errorf("scan yields %d keys, expected %d, or Get differs", len(keys), len(expected))
			}
		}
		return nil
	}))
}

// runUpdates runs transactions and overwrites, and calls afterStep with the content that each has attempted.
func (m *model) runUpdates(f *File, afterStep func(attempted map[string]string, err error) bool) {
	for _, changeCount := range []int{60, 3, 20, 1} {
		if !afterStep(m.update(f, changeCount, 30)) || !afterStep(m.values, f.ZeroFreePages()) {
			return
		}
	}
}

func TestCrashAtEveryWriteKeepsEachCompletedTransaction(t *testing.T) {
	for seed := range uint64(8) {
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
			m, disk, remainingCount := newModel(seed/2), simdisk.New(seed<<16+uint64(crashIndex)), 0
			crash := []func(){disk.PowerLoss, disk.Kill}[seed%2]
			f := openFile(t, hookfs.Wrap(disk.FS(), func(operation hookfs.Operation, _ string) error {
				if operation != hookfs.Read {
					if remainingCount--; remainingCount == 0 {
						crash()
					}
				}
				return nil
			}), testPath)
			completed, inProgress := m.values, m.values
			remainingCount = crashIndex
			m.runUpdates(f, func(attempted map[string]string, _ error) bool {
				if inProgress, hasCrashed = attempted, remainingCount <= 0; !hasCrashed {
					completed = attempted
				}
				return !hasCrashed
			})
			// The second round finds what the first has kept, although it has overwritten the free pages.
			for range 2 {
				f = openFile(t, disk.FS(), testPath)
				var err error
				if m.values, err = readValues(f); err != nil || !maps.Equal(m.values, completed) &&
					!maps.Equal(m.values, inProgress) {
					t.Fatalf("seed %d, crash at write %d: the content is that of no transaction: %v", seed, crashIndex, err)
				}
				completed, inProgress = m.values, m.values
				requireNoError(t, f.ZeroFreePages())
				if m.hasDeletedValue(disk) {
					t.Fatalf("seed %d, crash at write %d: a deleted value remains", seed, crashIndex)
				}
				disk.PowerLoss()
			}
		}
	}
}

func TestFileStaysUsableAfterEveryFailedWrite(t *testing.T) {
	errInjected := errors.New("injected failure")
	for failureIndex, hasFailed := 1, true; hasFailed; failureIndex++ {
		m, disk, remainingCount := newModel(1), simdisk.New(uint64(failureIndex)), 0
		f := openFile(t, hookfs.Wrap(disk.FS(), func(operation hookfs.Operation, _ string) error {
			if operation == hookfs.Read {
				return nil
			}
			if remainingCount--; remainingCount == 0 && operation == hookfs.Write {
				return errInjected
			}
			if operation == hookfs.Sync {
				disk.SetNextSyncFailing(remainingCount == 0)
			}
			return nil
		}), testPath)
		remainingCount, hasFailed = failureIndex, false
		m.runUpdates(f, func(_ map[string]string, err error) bool {
			if err != nil && hasFailed {
				t.Fatalf("failure of write %d: a later step fails too: %v", failureIndex, err)
			}
			hasFailed = hasFailed || err != nil
			m.compareScans(t, f)
			return true
		})
		requireNoError(t, f.ZeroFreePages())
		disk.DropUnsynced()
		values, err := readValues(openFile(t, disk.FS(), testPath))
		if err != nil || !maps.Equal(values, m.values) || m.hasDeletedValue(disk) {
			t.Fatalf("failure of write %d: the content differs, or a deleted value remains: %v", failureIndex, err)
		}
		if hasFailed != (remainingCount <= 0) {
			t.Fatalf("failure of write %d is not reported", failureIndex)
		}
	}
}

func TestFullDiskKeepsReadsAndOverwrites(t *testing.T) {
	m, disk := newModel(1), simdisk.New(1)
	f := openFile(t, disk.FS(), testPath)
	_, err := m.update(f, 50, 0)
	requireNoError(t, err)
	disk.SetFull(true)
	if _, err := m.update(f, 300, 0); err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected a full disk", err)
	}
	m.compareScans(t, f)
	requireNoError(t, errors.Join(f.ZeroFreePages(), completeScrubPass(f)))
	if m.hasDeletedValue(disk) {
		t.Error("a value of the failed transaction remains")
	}
	disk.SetFull(false)
	_, err = m.update(f, 300, 0)
	requireNoError(t, err)
	m.compareScans(t, f)
}

// writeImage replaces the contents of the file, also for those who have it open.
func writeImage(t *testing.T, disk *simdisk.Disk, image []byte) {
	file, err := disk.FS().OpenReadWrite(testPath)
	requireNoError(t, err)
	disk.TruncateFile(testPath, 0)
	_, err = file.WriteAt(image, 0)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func TestDamageToEverySectorIsDetectedOrHarmless(t *testing.T) {
	m, disk := newModel(1), simdisk.New(1)
	f := openFile(t, disk.FS(), testPath)
	versions, images := []map[string]string{{}}, [][]byte{}
	for _, changeCount := range []int{50, 10, 3, 1} {
		_, err := m.update(f, changeCount, 30)
		requireNoError(t, err)
		versions, images = append(versions, m.values), append(images, readImage(t, disk.FS(), testPath))
	}
	requireNoError(t, f.ZeroFreePages())
	intact := readImage(t, disk.FS(), testPath)
	for offset := 0; offset < len(intact); offset += sectorBytes {
		older := append(slices.Clip(images[m.random.IntN(len(images)-1)]), make([]byte, len(intact))...)
		for name, damage := range map[string]func(image []byte) []byte{
			"flipped bit":     func(image []byte) []byte { image[offset+offset/sectorBytes%headerBytes] ^= 4; return image },
			"zeroed sector":   func(image []byte) []byte { clear(image[offset:][:sectorBytes]); return image },
			"reverted sector": func(image []byte) []byte { copy(image[offset:][:sectorBytes], older[offset:]); return image },
			"reverted start":  func(image []byte) []byte { copy(image[:offset], older); return image },
			"truncation":      func(image []byte) []byte { return image[:offset] },
		} {
			writeImage(t, disk, intact)
			f = openFile(t, disk.FS(), testPath)
			requireNoError(t, f.ZeroFreePages())
			damaged := damage(bytes.Clone(intact))
			writeImage(t, disk, damaged)
			if values, err := readValues(f); !errors.Is(err, ErrCorrupt) && (err != nil || !maps.Equal(values, m.values)) {
				t.Fatalf("%s at %d: the open file returns other content: %v", name, offset, err)
			}
			if err := completeScrubPass(f); !errors.Is(err, ErrCorrupt) && (err != nil || m.hasDeletedValue(disk)) {
				t.Fatalf("%s at %d: a deleted value outlasts the scrub: %v", name, offset, err)
			}
			writeImage(t, disk, damaged)
			var values map[string]string
			reopened, err := Open(disk.FS(), testPath)
			if err == nil {
				values, err = readValues(reopened)
			}
			isVersion := slices.ContainsFunc(versions, func(v map[string]string) bool { return maps.Equal(v, values) })
			if !errors.Is(err, ErrCorrupt) && (err != nil || !isVersion) {
				t.Fatalf("%s at %d: Open yields the content of no transaction: %v", name, offset, err)
			}
		}
	}
}

func TestScrubFindsDamageInEachNodeOfTheHostFile(t *testing.T) {
	m, path := newModel(1), filepath.Join(t.TempDir(), testPath)
	f := openFile(t, vfs.Default, path)
	_, err := m.update(f, 1000, 0)
	requireNoError(t, errors.Join(err, completeScrubPass(f)))
	intact := readImage(t, vfs.Default, path)
	if len(intact) < 2*scrubNodePages*pageBytes {
		t.Fatalf("the file has %d bytes, expected more than two steps of a scrub", len(intact))
	}
	for offset := 2*pageBytes - 1; offset < len(intact); offset += pageBytes {
		for _, flip := range []byte{1, 0} {
			_, err := f.file.WriteAt([]byte{intact[offset] ^ flip}, int64(offset))
			requireNoError(t, err)
			if err := completeScrubPass(f); errors.Is(err, ErrCorrupt) != (flip != 0) {
				t.Fatalf("with byte %d changed by %d, the scrub returns %v", offset, flip, err)
			}
		}
	}
}

func TestScrubOverwritesAValueThatReturnsToAReusedPage(t *testing.T) {
	disk, secret := simdisk.New(1), []byte("an erased salt")
	f := openFile(t, disk.FS(), testPath)
	putValue := func(value []byte) {
		requireNoError(t, f.Update(func(tx *Transaction) error { tx.Put([]byte("key"), value); return nil }))
	}
	putValue(secret)
	image := readImage(t, disk.FS(), testPath)
	page := bytes.Index(image, secret) / pageBytes
	putValue([]byte("second"))
	requireNoError(t, f.ZeroFreePages())
	putValue([]byte("third"))
	putValue([]byte("fourth"))
	if state := f.pages.states[page]; state != pageStale {
		t.Fatalf("page %d has state %d, expected it to be reused and freed", page, state)
	}
	_, err := f.file.WriteAt(image[page*pageBytes:][:pageBytes], int64(page)*pageBytes)
	requireNoError(t, errors.Join(err, completeScrubPass(f)))
	if paths := disk.FindBytes(secret); len(paths) > 0 {
		t.Errorf("%v has the deleted value after a pass of the scrub", paths)
	}
}

func TestOverwriteLeavesNoValue(t *testing.T) {
	m, disk := newModel(1), simdisk.New(1)
	_, err := m.update(openFile(t, disk.FS(), testPath), 100, 0)
	requireNoError(t, err)
	disk.ZeroRange(testPath, 0, sectorBytes)
	requireNoError(t, Overwrite(disk.FS(), testPath))
	if clear(m.values); m.hasDeletedValue(disk) {
		t.Error("a value remains")
	}
}

func TestReadersSeeWholeTransactions(t *testing.T) {
	const keyCount, transactionCount = 40, 200
	f := openFile(t, simdisk.New(1).FS(), testPath)
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 3 {
		readers.Go(func() {
			for range transactionCount {
				values, err := readValues(f)
				distinct := slices.Compact(slices.Sorted(maps.Values(values)))
				if err != nil || len(distinct) > 1 || len(values)%keyCount != 0 {
					t.Errorf("a reader sees %d keys from %d transactions: %v", len(values), len(distinct), err)
				}
			}
		})
	}
	for round := range transactionCount {
		requireNoError(t, f.Update(func(tx *Transaction) error {
			for key := range byte(keyCount) {
				tx.Put([]byte{key}, bytes.Repeat([]byte{byte(round)}, 500))
			}
			return nil
		}))
		requireNoError(t, f.ZeroFreePages())
	}
}
