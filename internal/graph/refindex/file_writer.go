package refindex

import (
	"bufio"
	"errors"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/base/yield"
)

// syncStepPages (1 MiB) bounds the unsynced part of a file, whose fsync delays those of the logs.
const syncStepPages = 256

// pageWriter appends pages to a new file.
type pageWriter struct {
	file      vfs.File
	buffer    *bufio.Writer
	pageCount int
}

func (d directory) createPageWriter(name string) (*pageWriter, error) {
	file, err := d.fs.Create(d.getPath(name))
	if err != nil {
		return nil, err
	}
	return &pageWriter{file: file, buffer: bufio.NewWriterSize(file, 64<<10)}, nil
}

func (w *pageWriter) writePage(page []byte) error {
	yield.ToPoller()
	_, err := w.buffer.Write(page)
	if w.pageCount++; err == nil && w.pageCount%syncStepPages == 0 {
		return w.sync()
	}
	return err
}

func (w *pageWriter) sync() error { return errors.Join(w.buffer.Flush(), w.file.Sync()) }

// entrySource yields sorted entries, each of which is valid until the next, and then nil.
type entrySource interface{ readNext() (*entry, error) }

// fileWriter writes a sortedFile and its summary in steps.
type fileWriter struct {
	created *sortedFile
	source  entrySource
	page    pageEncoder
	output  *pageWriter
	summary *summaryWriter
}

func (d directory) createFileWriter(first, end uint64, source entrySource) (_ *fileWriter, err error) {
	created := &sortedFile{directory: d, first: first, end: end}
	w := &fileWriter{created: created, source: source, page: pageEncoder{firstOrdinal: first}}
	if w.output, err = d.createPageWriter(created.getName()); err != nil {
		return nil, err
	}
	created.file = w.output.file
	if w.summary, err = createSummaryWriter(created); err != nil {
		return nil, errors.Join(err, created.remove())
	}
	created.summary = w.summary.summary
	return w, nil
}

// writeEntries writes up to entryCount entries. Once isComplete is set, the file's entries are durable.
func (w *fileWriter) writeEntries(entryCount int) (isComplete bool, _ error) {
	for range entryCount {
		next, err := w.source.readNext()
		if err != nil {
			return false, err
		}
		if next == nil {
			err = errors.Join(w.writePage(true), w.summary.finish(), w.output.sync())
			return err == nil, err
		}
		for !w.page.add(next) {
			if err := w.writePage(false); err != nil {
				return false, err
			}
		}
		if err := w.summary.add(next, w.output.pageCount); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (w *fileWriter) writePage(isLast bool) error {
	return w.output.writePage(w.page.finish(isLast, w.created.getChecksumSeed(w.output.pageCount)))
}
