package transport

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/network"
)

// generationRow is one node of another organization. The file has these rows, and then their checksum.
type generationRow struct {
	Member     block.MemberID
	NodeIndex  uint8
	Generation uint64
}

// generationFile keeps Transport.generations across restarts. The cluster stores those of the siblings.
type generationFile struct {
	// mutex is held during a write, and guards stored.
	mutex  sync.Mutex
	stored map[network.Peer]uint64
}

var errCorruptGenerations = errors.New("checksum mismatch")

// loadGenerations starts without the file if that is unreadable, since no link may depend on it. It deletes a corrupt
// one, which a node without peers would never rewrite.
func (t *Transport) loadGenerations() {
	if t.options.GenerationsPath == "" {
		return
	}
	rows, err := readGenerations(t.options.FS, t.options.GenerationsPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if errors.Is(err, errCorruptGenerations) {
			err = errors.Join(err, t.options.FS.Remove(t.options.GenerationsPath))
		}
		t.options.Logger.Warn("the peers' replaced certificates are accepted until their nodes link again",
			"path", t.options.GenerationsPath, "error", err)
	}
	for _, row := range rows {
		t.generations[network.Peer{Member: row.Member, NodeIndex: int(row.NodeIndex)}] = row.Generation
	}
	t.generationFile.stored = maps.Clone(t.generations)
}

// storeGenerations rewrites the file if a generation has changed. After a failure, the next link repeats it.
func (t *Transport) storeGenerations() {
	file := &t.generationFile
	if t.options.GenerationsPath == "" {
		return
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	t.mutex.Lock()
	current := maps.Clone(t.generations)
	t.mutex.Unlock()
	maps.DeleteFunc(current, func(peer network.Peer, _ uint64) bool { return peer.Member == t.options.Self.Member })
	if maps.Equal(current, file.stored) {
		return
	}
	if err := durable.ReplaceFile(t.options.FS, t.options.GenerationsPath, encodeGenerations(current)); err != nil {
		t.options.Logger.Warn("cannot store the peers' latest certificates", "path", t.options.GenerationsPath, "error", err)
		return
	}
	file.stored = current
}

func encodeGenerations(generations map[network.Peer]uint64) (data []byte) {
	for peer, generation := range generations {
		// A row has a fixed size, so this cannot fail.
		data, _ = binary.Append(data, binary.BigEndian, generationRow{peer.Member, uint8(peer.NodeIndex), generation})
	}
	return binary.BigEndian.AppendUint32(data, checksum.Compute(data))
}

// CheckGenerations verifies the file of Options.GenerationsPath. The error for a missing one wraps fs.ErrNotExist.
func CheckGenerations(filesystem vfs.FS, path string) error {
	_, err := readGenerations(filesystem, path)
	return err
}

func readGenerations(filesystem vfs.FS, path string) ([]generationRow, error) {
	data, err := durable.ReadFile(filesystem, path)
	if err != nil {
		return nil, err
	}
	size := len(data) - checksum.Size
	if size <= 0 || binary.BigEndian.Uint32(data[size:]) != checksum.Compute(data[:size]) {
		return nil, errCorruptGenerations
	}
	rows := make([]generationRow, size/binary.Size(generationRow{}))
	_, err = binary.Decode(data[:size], binary.BigEndian, rows)
	return rows, err
}
