package cluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// RecordFileName is the file beside the log that holds what the node has told its siblings.
	RecordFileName = "siblings"
	// recordVersion 1 lacks the certificates.
	recordVersion = 2
)

// ErrCorruptRecord reports a file RecordFileName that fails its checksum.
var ErrCorruptRecord = errors.New("the record of the siblings is corrupt")

// record is the durable state of fencing and pairing. Its file holds a version
// byte, these fields with little-endian numbers, and a CRC-32C. The zero value is
// that of a new disk.
type record struct {
	clusterwire.Identities
	// Promise is the Raft ID of the only sibling that this node works with, or 0.
	Promise uint64
	// Voucher is the Raft ID of a sibling that has given this node its promise, or 0.
	Voucher uint64
	// Certificates prove Identities.Generations.
	Certificates clusterwire.Certificates
}

// addCertificate keeps the latest certificate of a node index.
func (r *record) addCertificate(nodeIndex int, generation uint64, certificate string) {
	if known := r.Generations[nodeIndex]; generation > known || generation == known && r.Certificates[nodeIndex] == "" {
		r.Generations[nodeIndex], r.Certificates[nodeIndex] = generation, certificate
	}
}

// recordNumbers is the part of a record that has a fixed size.
type recordNumbers struct {
	clusterwire.Identities
	Promise, Voucher uint64
}

func (r *record) encode() []byte { return r.encodeVersion(recordVersion) }

func (r *record) encodeVersion(version byte) []byte {
	var c binenc.Codec
	c.Output, _ = binary.Append([]byte{version}, binary.LittleEndian, recordNumbers{r.Identities, r.Promise, r.Voucher})
	if version > 1 {
		r.Certificates.Code(&c)
	}
	return binary.LittleEndian.AppendUint32(c.Output, checksum.Compute(c.Output))
}

func decodeRecord(data []byte) (stored record, isValid bool) {
	var numbers recordNumbers
	size, err := binary.Decode(data[min(len(data), 1):], binary.LittleEndian, &numbers)
	if err != nil || data[0] < 1 || data[0] > recordVersion {
		return stored, false
	}
	stored = record{Identities: numbers.Identities, Promise: numbers.Promise, Voucher: numbers.Voucher}
	if data[0] > 1 {
		stored.Certificates.Code(&binenc.Codec{IsDecoding: true, Input: binenc.NewReader(data[1+size:])})
	}
	return stored, string(stored.encodeVersion(data[0])) == string(data)
}

func readRecord(fileSystem vfs.FS, directory string) (stored record, err error) {
	path := filepath.Join(directory, RecordFileName)
	data, err := durable.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	} else if err != nil {
		return record{}, err
	}
	stored, isValid := decodeRecord(data)
	if !isValid {
		return record{}, fmt.Errorf("%w: %s", ErrCorruptRecord, path)
	}
	return stored, nil
}

// CheckRecord verifies the file RecordFileName in directory, if there is one.
func CheckRecord(fileSystem vfs.FS, directory string) error {
	_, err := readRecord(fileSystem, directory)
	return err
}

// recordFile holds the record. A change takes effect at once, and a message that relies on it waits for isDurable.
type recordFile struct {
	record
	options   *Options
	written   record
	isWriting bool
	// isRewriteDue requests a write of the unchanged record.
	isRewriteDue bool
	// isProbed is set from a sibling's planned stop until the record is durable again.
	isProbed bool
	// durableTick is the last tick at which the record was durable.
	durableTick uint64
	// durableIncarnation is this node's in the file.
	durableIncarnation clusterwire.Incarnation
	// These are set while this process's last completed write had no voucher, or no promise.
	isFileWithoutVoucher, isFileWithoutPromise bool
	onWritten                                  func()
}

// openRecordFile treats a corrupt file as a rollback, which recovery expects of any disk.
func openRecordFile(options *Options) (*recordFile, error) {
	stored, err := readRecord(options.FS, options.Directory)
	if errors.Is(err, ErrCorruptRecord) {
		options.Logger.Warn("the node recovers as if its disk had been rolled back", "error", err)
	} else if err != nil {
		return nil, err
	}
	incarnation := stored.Incarnations[options.Self.NodeIndex]
	return &recordFile{record: stored, options: options, written: stored, durableIncarnation: incarnation}, nil
}

func (f *recordFile) isDurable() bool {
	return !f.isWriting && !f.isRewriteDue && f.record == f.written
}

// getPendingTicks returns for how long the record has not been durable.
func (f *recordFile) getPendingTicks() uint64 { return f.options.Executor.TickCount() - f.durableTick }

// isProbeOverdue reports that the disk has not completed the write that a sibling's planned stop waits for.
func (f *recordFile) isProbeOverdue() bool {
	return f.isProbed && f.getPendingTicks() >= stopProbeTicks
}

// isDurablyWithoutVoucher reports that no crash can bring back a voucher, whatever else is being written.
func (f *recordFile) isDurablyWithoutVoucher() bool {
	return f.isFileWithoutVoucher && f.written.Voucher == raft.None && f.Voucher == raft.None
}

// isDurablyUnpaired reports that no crash can bring back a voucher or a promise.
func (f *recordFile) isDurablyUnpaired() bool {
	return f.isDurablyWithoutVoucher() && f.isFileWithoutPromise &&
		f.written.Promise == raft.None && f.Promise == raft.None
}

func (f *recordFile) startWrite() {
	if f.isDurable() {
		f.durableTick, f.isProbed = f.options.Executor.TickCount(), false
	}
	if f.isWriting || f.isDurable() {
		return
	}
	f.isWriting, f.isRewriteDue = true, false
	f.written = f.record
	data := f.encode()
	f.options.Executor.Offload(func() error {
		return durable.ReplaceFile(f.options.FS, filepath.Join(f.options.Directory, RecordFileName), data)
	}, func() error {
		f.isWriting, f.durableIncarnation = false, f.written.Incarnations[f.options.Self.NodeIndex]
		f.isFileWithoutVoucher, f.isFileWithoutPromise = f.written.Voucher == raft.None, f.written.Promise == raft.None
		f.onWritten()
		return nil
	})
}
