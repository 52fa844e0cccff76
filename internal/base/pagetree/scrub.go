package pagetree

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/base/yield"
)

// The pages that one call of Scrub reads. Free pages get more, since they are the ones that can hold a deleted value.
const (
	scrubNodePages = 32
	scrubFreePages = 128
)

var zeroPage [pageBytes]byte

// ZeroFreePages durably overwrites the pages that can hold a deleted value.
func (f *File) ZeroFreePages() error {
	if len(f.retained) > 0 {
		if err := f.writeHeader(f.root); err != nil {
			return err
		}
	}
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	var overwritten []int
	for page := range min(len(f.pages.states), countPages(info.Size())) {
		if f.pages.states[page] == pageUnchecked {
			f.checkFreePage(f.file, page)
		}
		if f.pages.states[page] != pageStale {
			continue
		}
		yield.ToPoller()
		// The file does not grow, so this succeeds on a full disk.
		offset := int64(page) * pageBytes
		if _, err := f.file.WriteAt(zeroPage[:min(pageBytes, info.Size()-offset)], offset); err != nil {
			return err
		}
		overwritten = append(overwritten, page)
	}
	if len(overwritten) == 0 {
		return nil
	}
	// After a failed sync the pages stay stale, because only another write gets them to the disk.
	if err := f.file.SyncData(); err != nil {
		return err
	}
	for _, page := range overwritten {
		f.pages.states[page] = pageZeroed
	}
	return nil
}

// checkFreePage sets the state of a free page from its contents. One that is unreadable is stale.
func (f *File) checkFreePage(file io.ReaderAt, page int) {
	data := make([]byte, pageBytes)
	_, err := file.ReadAt(data, int64(page)*pageBytes)
	f.pages.states[page] = pageStale
	if (err == nil || errors.Is(err, io.EOF)) && bytes.Equal(data, zeroPage[:]) {
		f.pages.states[page] = pageZeroed
	}
}

// scrubProgress is where the next call of Scrub continues.
type scrubProgress struct {
	nextKey  []byte
	nextPage int
	// hasPassedNodes and hasPassedFreePages are set once that part of the current pass has reached its end.
	hasPassedNodes, hasPassedFreePages bool
}

// deviceReader reads whole pages past the page cache, and counts them.
type deviceReader struct {
	direct, cached vfs.File
	pageCount      int
}

func (r *deviceReader) ReadAt(data []byte, offset int64) (int, error) {
	r.pageCount += len(data) / pageBytes
	aligned := vfs.NewAlignedBuffer(len(data))
	count, err := r.direct.ReadAt(aligned, offset)
	if errors.Is(err, syscall.EINVAL) {
		return r.cached.ReadAt(data, offset) // the file system refuses the alignment, which is no damage
	}
	return copy(data, aligned[:count]), err
}

// Scrub reads the next few pages from the device. It returns ErrCorrupt for a damaged header or node, and
// overwrites the free pages that do not hold zeros. It reports whether it has completed a pass over all pages.
func (f *File) Scrub() (isPassComplete bool, _ error) {
	file, err := f.fs.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return false, err
	}
	vfs.BypassPageCache(file)
	device := &deviceReader{direct: file, cached: f.file}
	if err := cmp.Or(f.scrubNodes(device), f.scrubFreePages(device), file.Close()); err != nil {
		return false, err
	}
	if isPassComplete = f.scrub.hasPassedNodes && f.scrub.hasPassedFreePages; isPassComplete {
		f.scrub = scrubProgress{}
	}
	return isPassComplete, nil
}

func (f *File) scrubNodes(device *deviceReader) error {
	if root, err := readHeader(device); err != nil {
		return err
	} else if root != f.root && len(f.retained) == 0 {
		return fmt.Errorf("%w: header names page %d, expected page %d", ErrCorrupt, root.page, f.root.page)
	}
	return newTransaction(device, f.root).run(func(t *Transaction) error {
		for key := range t.Scan(f.scrub.nextKey, false) {
			if device.pageCount > scrubNodePages && !bytes.Equal(key, f.scrub.nextKey) {
				f.scrub.nextKey = bytes.Clone(key)
				return nil
			}
		}
		f.scrub.nextKey, f.scrub.hasPassedNodes = nil, t.err == nil
		return nil
	})
}

func (f *File) scrubFreePages(device *deviceReader) error {
	hasReverted, page := false, f.scrub.nextPage
	for device.pageCount = 0; page < len(f.pages.states) && device.pageCount < scrubFreePages; page++ {
		if f.pages.states[page] == pageZeroed {
			f.checkFreePage(device, page)
			hasReverted = hasReverted || f.pages.states[page] == pageStale
		}
	}
	if f.scrub.nextPage = page; page == len(f.pages.states) {
		f.scrub.nextPage, f.scrub.hasPassedFreePages = 0, true
	}
	// A page that was freed again can have reverted too, and no checksum would show it. So each pass overwrites those.
	if hasReverted || f.scrub.nextPage == 0 {
		return f.ZeroFreePages()
	}
	return nil
}

// Overwrite durably replaces the contents of the file at path by zeros, the header first. The file may be corrupt or
// of any other format, and must not be open.
func Overwrite(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	f := &File{file: file, pages: pageMap{states: make([]pageState, countPages(info.Size()))}}
	return errors.Join(f.ZeroFreePages(), file.Close())
}
