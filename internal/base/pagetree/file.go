// Package pagetree is a copy-on-write B+tree in one file, for data that can be rebuilt. Each pointer holds the checksum
// of its node, and an open file keeps the root pointer in memory. So a read returns what was written, or ErrCorrupt.
// After damage or a crash, Open can also yield the state of an earlier transaction, but never a mixture of two.
//
// The file consists of pages of 4 KiB. Page 0 starts with the header, and node.go has the layout of the others:
//
//	header: magic 8 | root pointer 12 | CRC-32C of both 4
package pagetree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	pageBytes   = 4096
	magic       = "lacept\x00\x01"
	headerBytes = len(magic) + pointerBytes + checksum.Size
)

// ErrCorrupt reports a part of the file that is unreadable or differs from what was written.
var ErrCorrupt = errors.New("file is corrupt")

// File allows concurrent calls of View. Its other methods belong to one goroutine.
type File struct {
	fs   vfs.FS
	path string
	file vfs.File

	// mutex excludes readers while root changes, so that none reads a freed page.
	mutex sync.RWMutex
	root  pointer

	pages pageMap
	// retained has the nodes of the transactions whose header failed to be written, and so may be on the disk.
	retained []pointer
	scrub    scrubProgress
}

// Open opens or creates the file at path. It reads the branch nodes to find the free pages.
func Open(fs vfs.FS, path string) (*File, error) {
	file, err := fs.OpenReadWrite(path)
	if err != nil {
		return nil, err
	}
	f := &File{fs: fs, path: path, file: file}
	if err := f.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), file.Close())
	}
	return f, nil
}

func (f *File) load() error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	f.pages = newPageMap(countPages(info.Size()))
	if info.Size() > 0 {
		if f.root, err = readHeader(f.file); err != nil {
			return err
		}
		root, err := readNode(f.file, f.root)
		if err == nil {
			err = f.markSubtree(f.root, root)
		}
		if err != nil {
			return err
		}
	}
	// The header that was read need not be durable, and an earlier one names pages that now count as free.
	return f.writeHeader(f.root)
}

func (f *File) markSubtree(at pointer, parent *node) error {
	f.pages.set(at, pageUsed)
	for i := 0; parent.height > 0 && i < len(parent.entries); i++ {
		child, childAt := new(node), decodePointer(parent.entries[i].value)
		var err error
		if parent.height > 1 {
			child, err = readNode(f.file, childAt)
		}
		if err == nil {
			err = f.markSubtree(childAt, child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func encodeHeader(root pointer) []byte {
	data := append([]byte(magic), root.encode()...)
	return binary.BigEndian.AppendUint32(data, checksum.Compute(data))
}

func readHeader(file io.ReaderAt) (pointer, error) {
	page := make([]byte, pageBytes)
	if _, err := file.ReadAt(page, 0); err != nil {
		return pointer{}, fmt.Errorf("%w: header: %w", ErrCorrupt, err)
	}
	root := decodePointer(page[len(magic):])
	if !bytes.Equal(page[:headerBytes], encodeHeader(root)) {
		return pointer{}, fmt.Errorf("%w: header is invalid", ErrCorrupt)
	}
	return root, nil
}

// writeHeader durably selects root, whose nodes are durable.
func (f *File) writeHeader(root pointer) error {
	if _, err := f.file.WriteAt(padToPages(encodeHeader(root)), 0); err != nil {
		return err
	}
	if err := f.file.SyncData(); err != nil {
		return err
	}
	f.pages.setAll(f.retained, pageStale)
	f.retained = nil
	return nil
}

// View runs a transaction whose changes are discarded. A read error fails it, whatever access returns.
func (f *File) View(access func(*Transaction) error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return newTransaction(f.file, f.root).run(access)
}

// Update runs a transaction and stores its changes durably. If it fails, the open file keeps its state and stays
// usable, but a later Open may find the changes.
func (f *File) Update(access func(*Transaction) error) error {
	t := newTransaction(f.file, f.root)
	if err := t.run(access); err != nil || !t.root.child.isChanged {
		return err
	}
	writer := treeWriter{file: f.file, pages: &f.pages}
	root, err := writer.writeTree(t.root)
	if err == nil {
		err = f.file.SyncData()
	}
	if err != nil {
		f.pages.setAll(writer.written, pageUnchecked)
		return err
	}
	if err := f.writeHeader(root); err != nil {
		f.retained = append(f.retained, writer.written...)
		return err
	}
	f.mutex.Lock()
	f.root = root
	f.mutex.Unlock()
	f.pages.setAll(writer.replaced, pageStale)
	return nil
}

// Close closes the file. Every transaction is already durable.
func (f *File) Close() error { return f.file.Close() }
