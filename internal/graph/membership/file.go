package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// FileName is the file that holds all documents, dependencies first. It is
// replaced as a whole, so a copy taken at any time is consistent:
//
//	format version (1 byte)
//	for each document: kind (1 byte) | length (varint) | encoding
//	CRC-32 of all that precedes (4 bytes)
const FileName = "documents"

const formatVersion = 1

func (r *Registry) getPath() string { return filepath.Join(r.options.Directory, FileName) }

// load adds the saved documents. It ignores a corrupted file, since every
// neighbor offers its documents again.
func (r *Registry) load() error {
	filesystem, directory := r.options.FS, r.options.Directory
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// The previous process may have stopped between a rename and its sync.
	err := errors.Join(
		durable.SyncDirectory(filesystem, directory),
		durable.SyncDirectory(filesystem, filepath.Dir(directory)),
	)
	if err != nil {
		return err
	}
	if _, err := filesystem.Stat(r.getPath()); !errors.Is(err, fs.ErrNotExist) {
		if err := r.readFile(); !errors.Is(err, errFileCorrupt) {
			return err
		}
		r.options.Logger.Error("the membership documents are corrupted; neighbors will send them again", "path", r.getPath())
	}
	// An empty file lets a check tell damage from a network without documents. The next start repeats a failure.
	_ = r.writeFile(r.latest)
	return nil
}

var errFileCorrupt = errors.New("the file is corrupt")

func (r *Registry) readFile() error {
	data, err := durable.ReadFile(r.options.FS, r.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	end := len(data) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return errFileCorrupt
	}
	if data[0] != formatVersion {
		return fmt.Errorf("format version is %d, but this release reads only version %d", data[0], formatVersion)
	}
	for reader := binenc.NewReader(data[1:end]); len(reader.Rest()) > 0; {
		document := wire.Document{
			Kind:     wire.DocumentKind(reader.ReadUint8("kind")),
			Encoding: reader.ReadPrefixed("encoding", wire.MaxDocumentBytes),
		}
		if err := reader.Err(); err != nil {
			return err
		}
		// Other pinned amendments than at the last start can leave a proof without its root key.
		if err := r.add(&document); err != nil && !IsUndecidable(err) {
			return err
		}
	}
	return nil
}

func (r *Registry) writeFile(state *State) error {
	data := []byte{formatVersion}
	for _, key := range state.keys {
		data = binenc.AppendPrefixed(append(data, byte(key.Kind)), state.encodings[key])
	}
	return durable.ReplaceFile(r.options.FS, r.getPath(), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}
