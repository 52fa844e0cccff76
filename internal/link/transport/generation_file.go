package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"sync"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/network"
)

// generationsHeader begins the file. A row for each node of another organization follows, and then a checksum. A row
// is the member ID, the node index in one byte, the big-endian generation, and the certificate with its length. An
// earlier format has neither the header nor certificates.
const generationsHeader = "lace-peer-generations/2\n"

// storedCertificate is the latest certificate of a node. Its encoding is empty if an earlier format lacked it.
type storedCertificate struct {
	generation uint64
	encoding   string
}

// generationFile keeps Transport.generations and Transport.certificates across restarts. The cluster stores those of
// the siblings.
type generationFile struct {
	// mutex is held during a write, and guards stored.
	mutex  sync.Mutex
	stored map[network.Peer]storedCertificate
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
	for peer, row := range rows {
		t.generations[peer], t.certificates[peer] = row.generation, []byte(row.encoding)
	}
	t.generationFile.stored = rows
}

// storeGenerations rewrites the file if a certificate has changed. After a failure, the next link repeats it.
func (t *Transport) storeGenerations() {
	file := &t.generationFile
	if t.options.GenerationsPath == "" {
		return
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	current := map[network.Peer]storedCertificate{}
	t.mutex.Lock()
	for peer, generation := range t.generations {
		if peer.Member != t.options.Self.Member {
			current[peer] = storedCertificate{generation, string(t.certificates[peer])}
		}
	}
	t.mutex.Unlock()
	if maps.Equal(current, file.stored) {
		return
	}
	if err := durable.ReplaceFile(t.options.FS, t.options.GenerationsPath, encodeGenerations(current)); err != nil {
		t.options.Logger.Warn("cannot store the peers' latest certificates", "path", t.options.GenerationsPath, "error", err)
		return
	}
	file.stored = current
}

func encodeGenerations(rows map[network.Peer]storedCertificate) []byte {
	data := []byte(generationsHeader)
	for peer, row := range rows {
		data = append(append(data, peer.Member[:]...), byte(peer.NodeIndex))
		data = binary.BigEndian.AppendUint64(data, row.generation)
		data = append(binary.AppendUvarint(data, uint64(len(row.encoding))), row.encoding...)
	}
	return binary.BigEndian.AppendUint32(data, checksum.Compute(data))
}

// CheckGenerations verifies the file of Options.GenerationsPath. The error for a missing one wraps fs.ErrNotExist.
func CheckGenerations(filesystem vfs.FS, path string) error {
	_, err := readGenerations(filesystem, path)
	return err
}

func readGenerations(filesystem vfs.FS, path string) (map[network.Peer]storedCertificate, error) {
	data, err := durable.ReadFile(filesystem, path)
	if err != nil {
		return nil, err
	}
	size := len(data) - checksum.Size
	if size <= 0 || binary.BigEndian.Uint32(data[size:]) != checksum.Compute(data[:size]) {
		return nil, errCorruptGenerations
	}
	data, hasCertificates := bytes.CutPrefix(data[:size], []byte(generationsHeader))
	rows := map[network.Peer]storedCertificate{}
	for input := binenc.NewReader(data); len(input.Rest()) > 0; {
		var peer network.Peer
		input.ReadInto("member ID", peer.Member[:])
		peer.NodeIndex = int(input.ReadUint8("node index"))
		row := storedCertificate{generation: input.ReadUint64("generation")}
		if hasCertificates {
			row.encoding = string(input.ReadPrefixed("certificate", len(data)))
		}
		if err := input.Err(); err != nil {
			return nil, err
		}
		rows[peer] = row
	}
	return rows, nil
}
