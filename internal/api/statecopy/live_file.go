package statecopy

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	pageBytes = 4096
	// maxRepeatedPageCount pages, or maxWriteBytes of new ones, are read while the file's writes wait.
	maxRepeatedPageCount = 1024
	// repeatInterval bounds how long a copy keeps what the file has overwritten, such as an erased salt.
	repeatInterval = time.Second
)

// LiveFile is a file that can be exported while WriteAt changes it. An export repeats the pages that were written after
// it has sent them, until none is left. The copy then equals the file at one instant, as after a crash of the process.
type LiveFile struct {
	vfs.File
	// mutex excludes the writes from an export's reads, and guards exports and their contents.
	mutex   sync.Mutex
	exports []*export
}

// export has sent the pages before nextPage, of which those in outdated were written since.
type export struct {
	nextPage int64
	outdated map[int64]struct{}
}

type extent struct {
	offset int64
	data   []byte
}

// WriteAt implements io.WriterAt.
func (f *LiveFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, running := range f.exports {
		for page := offset / pageBytes; page < running.nextPage && page*pageBytes < offset+int64(len(data)); page++ {
			running.outdated[page] = struct{}{}
		}
	}
	return f.File.WriteAt(data, offset)
}

// Export is an Exporter. It fails once the file is closed.
func (f *LiveFile) Export(destination io.WriterAt) error {
	running := &export{outdated: map[int64]struct{}{}}
	f.mutex.Lock()
	f.exports = append(f.exports, running)
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.exports = slices.DeleteFunc(f.exports, func(other *export) bool { return other == running })
	}()
	buffer, repeatAt := make([]byte, maxRepeatedPageCount*pageBytes+maxWriteBytes), time.Now().Add(repeatInterval)
	for isComplete := false; !isComplete; {
		isRepeatDue := time.Now().After(repeatAt)
		extents, hasOutdated, isAtEnd, err := f.readNext(running, buffer, isRepeatDue)
		for i := 0; i < len(extents) && err == nil; i++ {
			_, err = destination.WriteAt(extents[i].data, extents[i].offset)
		}
		if err != nil {
			return err
		}
		if isComplete = isAtEnd && !hasOutdated; isRepeatDue && !hasOutdated {
			repeatAt = time.Now().Add(repeatInterval)
		}
	}
	return nil
}

// readNext reads the next new pages into buffer, and outdated ones if isRepeatDue is set or no new page is left.
func (f *LiveFile) readNext(
	running *export, buffer []byte, isRepeatDue bool,
) (extents []extent, hasOutdated, isAtEnd bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	read := func(page int64, byteCount int) (isShort bool) {
		count, readErr := f.ReadAt(buffer[:byteCount], page*pageBytes)
		if !errors.Is(readErr, io.EOF) {
			err = errors.Join(err, readErr)
		}
		extents, buffer = append(extents, extent{page * pageBytes, buffer[:count]}), buffer[count:]
		return count < byteCount
	}
	isAtEnd = read(running.nextPage, maxWriteBytes)
	running.nextPage += int64(len(extents[0].data) / pageBytes) // An incomplete last page is read again.
	if isAtEnd || isRepeatDue {
		pages := slices.Sorted(maps.Keys(running.outdated))
		for _, page := range pages[:min(len(pages), maxRepeatedPageCount)] {
			delete(running.outdated, page)
			read(page, pageBytes)
		}
	}
	return extents, len(running.outdated) > 0, isAtEnd, err
}
