package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/salvora/blocklace/internal/wire"
)

// Each document is one file, written under a temporary name and renamed:
//
//	format version (1 byte) | kind (1 byte) | encoding | CRC-32 of all that precedes (4 bytes)
const (
	formatVersion   = 1
	documentSuffix  = ".document"
	temporarySuffix = ".tmp"
	prefixBytes     = 2
)

func makeFileName(key wire.DocumentKey) string {
	return fmt.Sprintf("%d-%s%s", key.Kind, key.Name, documentSuffix)
}

func loadDocuments(fs vfs.FS, directory string, logger *slog.Logger) ([]wire.Document, error) {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var documents []wire.Document
	for _, name := range names {
		if !strings.HasSuffix(name, documentSuffix) {
			continue
		}
		path := fs.PathJoin(directory, name)
		data, err := readFile(fs, path)
		if err != nil {
			return nil, err
		}
		end := len(data) - crc32.Size
		switch {
		case end < prefixBytes || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]):
			logger.Error("removing a corrupted membership document; neighbors will send it again", "path", path)
			if err := fs.Remove(path); err != nil {
				return nil, err
			}
		case data[0] != formatVersion:
			return nil, fmt.Errorf("%s has format version %d, but this release reads only version %d", path, data[0], formatVersion)
		default:
			documents = append(documents, wire.Document{Kind: wire.DocumentKind(data[1]), Encoding: data[prefixBytes:end]})
		}
	}
	// The previous process may have stopped between a rename and its sync.
	return documents, errors.Join(syncDirectory(fs, directory), syncDirectory(fs, fs.PathDir(directory)))
}

// saveDocuments makes the directory hold next instead of previous.
func saveDocuments(fs vfs.FS, directory string, previous, next *State) error {
	for _, key := range next.keys {
		if previous.holds(key) {
			continue
		}
		data := append([]byte{formatVersion, byte(key.Kind)}, next.encodings[key]...)
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
		if err := replaceFile(fs, fs.PathJoin(directory, makeFileName(key)), data); err != nil {
			return err
		}
	}
	if err := syncDirectory(fs, directory); err != nil {
		return err
	}
	for _, key := range previous.keys {
		if !next.holds(key) {
			if err := fs.Remove(fs.PathJoin(directory, makeFileName(key))); err != nil {
				return err
			}
		}
	}
	return nil
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func replaceFile(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fs.Rename(path+temporarySuffix, path)
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
