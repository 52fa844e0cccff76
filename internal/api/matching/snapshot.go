package matching

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/roster"
)

const (
	snapshotName    = "snapshot"
	snapshotVersion = 1
	// minSaveInterval bounds the part of the log that a start searches again. A large snapshot adds a second for each
	// savedBytesPerSecond.
	minSaveInterval     = 10 * time.Second
	savedBytesPerSecond = 256 << 10
)

var errSnapshotCorrupt = errors.New("the checksum of the inbox's snapshot is wrong")

func (p chainPositions) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(p)))
	for _, member := range slices.SortedFunc(maps.Keys(p), block.MemberID.Compare) {
		dst = binary.AppendUvarint(append(dst, member[:]...), p[member])
	}
	return dst
}

func readMemberID(reader *binenc.Reader) (member block.MemberID) {
	reader.ReadInto("member", member[:])
	return member
}

func readPositions(reader *binenc.Reader) chainPositions {
	positions := chainPositions{}
	for range reader.ReadCount("member count", roster.MaxMembers<<8, len(block.MemberID{})) {
		member := readMemberID(reader)
		positions[member] = reader.ReadUvarint("sequence", 0, block.MaxSequence)
	}
	return positions
}

// encode returns the file of a state that has searched any block. The file holds no key but public ones.
func (s *searchState) encode() []byte {
	data := []byte{snapshotVersion}
	for _, value := range []uint64{s.history.clusterTime, s.history.lastLostSequence, s.keySequence} {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	data = chainPositions(s.table.droppedCounts).appendEncoding(s.searched.appendEncoding(data))
	data = binary.AppendUvarint(data, uint64(len(s.directory.members)))
	for id, member := range s.directory.members {
		data = binary.AppendUvarint(append(data, id[:]...), uint64(len(member.keys)))
		for i := range member.keys {
			data = append(binary.AppendUvarint(data, member.keys[i].sequence), member.keys[i].public[:]...)
		}
	}
	for _, entry := range s.table.listAll() {
		data = binary.BigEndian.AppendUint64(data, entry.ID.Sequence)
		data = binary.BigEndian.AppendUint64(data, uint64(entry.ExposedAt.UnixNano()))
		for _, field := range entry.listArrays() {
			data = append(data, field...)
		}
	}
	return binary.BigEndian.AppendUint32(data, checksum.Compute(data))
}

func (e *Entry) listArrays() [7][]byte {
	return [...][]byte{
		e.ID.Creator[:], e.ID.Hash[:], e.Label.Kind[:], e.Label.Reference[:], e.commitment[:], e.tags[0][:], e.tags[1][:],
	}
}

// decode fills an empty state from the result of readSnapshot.
func (s *searchState) decode(data []byte) error {
	reader := binenc.NewReader(data)
	reader.ReadUvarint("version", snapshotVersion, snapshotVersion)
	s.history = chainHistory{reader.ReadUint64("cluster time"), reader.ReadUint64("last lost sequence")}
	s.keySequence, s.searched = reader.ReadUint64("key sequence"), readPositions(&reader)
	s.table.droppedCounts = readPositions(&reader)
	for range reader.ReadCount("member count", len(data), len(block.MemberID{})) {
		member := readMemberID(&reader)
		for range reader.ReadCount("key count", maxPublishedKeys, len(block.Tag{})) {
			var public block.Tag
			sequence := reader.ReadUvarint("sequence", 1, block.MaxSequence)
			reader.ReadInto("public key", public[:])
			s.directory.addKey(member, sequence, public)
		}
	}
	for reader.Err() == nil && len(reader.Rest()) > 0 {
		entry := new(Entry)
		entry.ID.Sequence, entry.ExposedAt = reader.ReadUint64("sequence"), time.Unix(0, int64(reader.ReadUint64("time")))
		for _, field := range entry.listArrays() {
			reader.ReadInto("entry", field)
		}
		s.table.add(entry)
	}
	return reader.Finish()
}

// readSnapshot returns the file without its checksum.
func readSnapshot(fileSystem vfs.FS, directory string) ([]byte, error) {
	data, err := durable.ReadFile(fileSystem, filepath.Join(directory, snapshotName))
	if err != nil {
		return nil, err
	}
	return stripChecksum(data)
}

func stripChecksum(data []byte) ([]byte, error) {
	size := len(data) - checksum.Size
	if size < 0 || binary.BigEndian.Uint32(data[size:]) != checksum.Compute(data[:size]) {
		return nil, errSnapshotCorrupt
	}
	return data[:size], nil
}

// CheckSnapshot verifies the checksum in the Options.Directory of a stopped node. A missing file passes.
func CheckSnapshot(fileSystem vfs.FS, directory string) error {
	if _, err := readSnapshot(fileSystem, directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// loadSnapshot returns an empty state unless the file is intact.
func (f *follower) loadSnapshot() searchState {
	loaded := f.newState(chainHistory{})
	data, err := readSnapshot(f.options.FS, f.options.Directory)
	if err == nil {
		if err = loaded.decode(data); err == nil {
			return loaded
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		f.options.Logger.Warn("rebuilding the inbox from the log", "cause", err)
	}
	return f.newState(chainHistory{})
}

// saveSnapshot replaces the file if that is due, or with isFinal if it is outdated. It belongs to one goroutine.
func (s *Service) saveSnapshot(isFinal bool) error {
	var data []byte
	s.mutex.Lock()
	f := &s.follower
	isDue := f.hasChanged && (isFinal || time.Now().After(f.nextSave))
	if isDue {
		if f.searched != nil {
			data = f.encode()
		}
		f.hasChanged = false
		f.nextSave = time.Now().Add(minSaveInterval + time.Duration(len(data)/savedBytesPerSecond)*time.Second)
	}
	s.mutex.Unlock()
	fileSystem, directory := s.options.FS, s.options.Directory
	switch {
	case !isDue:
		return nil
	case data == nil:
		return fileSystem.RemoveAll(directory)
	case !s.options.Space.TrySpend(diskspace.Indexes, int64(len(data))):
		return diskspace.ErrExhausted
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return durable.ReplaceFile(fileSystem, filepath.Join(directory, snapshotName), data)
}
