package clusterid

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	// FileName is the file beside the own chain's log that holds the Record. A backup has only this one.
	FileName = "cluster"
	// copyName has the same contents, since a log that has lost its ID is copied again as a whole.
	copyName = FileName + ".copy"

	fileVersion = 1
	nodeCount   = 3
	// maxTime leaves room to raise a time.
	maxTime = 1 << 62
)

// ErrCorrupt reports a file that fails its checksum.
var ErrCorrupt = errors.New("the record of the cluster ID is corrupt")

// State is a data directory's relation to the cluster of its Record.
type State int

const (
	// Empty belongs to no cluster, and has no log.
	Empty State = iota
	// Founder has been in the cluster from its founding, and so has lost nothing of it. Its log can be empty.
	Founder
	// Joining has replaced a lost disk, and has yet to copy what that disk had acknowledged.
	Joining
	// Member has recovered a log.
	Member
	// Discarded belongs to a cluster that a later one has replaced, and is about to be moved aside.
	Discarded
	// Damaged has lost its ID, and is about to be emptied. Its siblings hold the same content, so none is kept.
	Damaged
)

// Record is what a data directory says of its cluster. The zero value is that of an empty directory.
type Record struct {
	State State
	ID    ID
	// Nonce, unless it is 0, offers the directory for a new cluster. It is random, and used once.
	Nonce uint64
	// Founders has the Nonce of each node with which the cluster was founded, or 0, by node index.
	Founders [nodeCount]uint64
}

// IsDiscarded reports that the directory must be emptied before a node uses it.
func (r *Record) IsDiscarded() bool { return r.State == Discarded || r.State == Damaged }

// Code reads or writes the record.
func (r *Record) Code(c *binenc.Codec) {
	binenc.CodeNumber(c, &r.State, Damaged, "cluster state")
	c.CodeBounded(&r.ID.Time, maxTime, "cluster time")
	c.CodeInteger(&r.ID.Nonce)
	c.CodeInteger(&r.Nonce)
	for nodeIndex := range r.Founders {
		c.CodeInteger(&r.Founders[nodeIndex])
	}
}

// Encode returns the contents of the file: a version byte, the fields of Code and a CRC-32C.
func (r *Record) Encode() []byte {
	c := binenc.Codec{Output: []byte{fileVersion}}
	r.Code(&c)
	return binary.LittleEndian.AppendUint32(c.Output, checksum.Compute(c.Output))
}

func readFile(fileSystem vfs.FS, path string) (record Record, _ error) {
	data, err := durable.ReadFile(fileSystem, path)
	if err != nil {
		return Record{}, err
	}
	record.Code(&binenc.Codec{IsDecoding: true, Input: binenc.NewReader(data[min(len(data), 1):])})
	if !bytes.Equal(record.Encode(), data) {
		return Record{}, fmt.Errorf("%w: %s", ErrCorrupt, path)
	}
	return record, nil
}

// Read returns the first intact copy in directory. isRedundant reports that the copies agree. Without a copy it returns
// the zero value, and ErrCorrupt if there is only a corrupt one.
func Read(fileSystem vfs.FS, directory string) (record Record, isRedundant bool, errCorrupt error) {
	var intact []Record
	for _, name := range []string{FileName, copyName} {
		switch stored, err := readFile(fileSystem, filepath.Join(directory, name)); {
		case err == nil:
			intact = append(intact, stored)
		case errors.Is(err, ErrCorrupt):
			errCorrupt = err
		case !errors.Is(err, fs.ErrNotExist):
			return Record{}, false, err
		}
	}
	if len(intact) == 0 {
		return Record{}, false, errCorrupt
	}
	return intact[0], len(intact) == 2 && intact[0] == intact[1], nil
}

// Check verifies each copy that directory has.
func Check(fileSystem vfs.FS, directory string) error {
	for _, name := range []string{FileName, copyName} {
		if _, err := readFile(fileSystem, filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Write durably replaces both copies.
func Write(fileSystem vfs.FS, directory string, record Record) error {
	for _, name := range []string{FileName, copyName} {
		if err := durable.ReplaceFile(fileSystem, filepath.Join(directory, name), record.Encode()); err != nil {
			return fmt.Errorf("write the cluster ID: %w", err)
		}
	}
	return nil
}

// Offer makes the stopped node of directory found a new cluster with its siblings. nonce must be random.
func Offer(fileSystem vfs.FS, directory string, nonce uint64) error {
	if _, err := fileSystem.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil // An empty node offers itself.
	}
	record, _, err := Read(fileSystem, directory)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if record.IsDiscarded() { // The operator has moved it back.
		record.State = Member
	}
	record.Nonce = nonce | 1
	return Write(fileSystem, directory, record)
}

// WriteBackupFile adds the file of id, unless that is zero, to a backup.
func WriteBackupFile(id ID, create func(name string, size int64) (io.Writer, error)) error {
	if id == (ID{}) {
		return nil
	}
	data := (&Record{State: Member, ID: id}).Encode()
	file, err := create(FileName, int64(len(data)))
	if err == nil {
		_, err = file.Write(data)
	}
	return err
}
