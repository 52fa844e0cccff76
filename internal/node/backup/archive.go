// Package backup writes a running node's data to an archive and restores it.
//
// An archive is a tar file. Its first entry is manifest.json and its last is
// SHA256SUMS, in the format of sha256sum, which covers every other entry and so
// also proves that the archive is complete. The entries between them have their
// paths in the data directory. The own chain's files are in parts that omit the
// zeros of erased content; see sparse.go. An archive holds content but no key.
package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
)

const (
	manifestName     = "manifest.json"
	checksumsName    = "SHA256SUMS"
	maxManifestBytes = 64 << 10
)

// Manifest says whose data an archive holds.
type Manifest struct {
	Format    archiveFormat  `json:"format"`
	Network   block.Hash     `json:"network"`
	Member    block.MemberID `json:"member"`
	NodeIndex int            `json:"node_index"`
	CreatedAt time.Time      `json:"created_at"`
	// HasGraph is false if the block store was left out, to be fetched from peers after a restore, or if the node
	// of a barred member lacks it.
	HasGraph bool `json:"has_graph"`
}

type archiveFormat string

const (
	currentFormat archiveFormat = "lace-backup/3"
	// denseFormat has no parts. The releases with data formats 1 and 2 write it.
	denseFormat archiveFormat = "lace-backup/1"
)

func (f *archiveFormat) UnmarshalText(text []byte) error {
	*f = archiveFormat(text)
	if *f != currentFormat && *f != denseFormat {
		return fmt.Errorf("file has format %.60q, expected %q or %q", text, currentFormat, denseFormat)
	}
	return nil
}

// checksumList builds the text of SHA256SUMS.
type checksumList struct {
	text   []byte
	name   string
	digest hash.Hash
}

// startEntry returns the writer that hashes the entry's data.
func (c *checksumList) startEntry(name string) io.Writer {
	c.finish()
	c.name, c.digest = name, sha256.New()
	return c.digest
}

func (c *checksumList) finish() []byte {
	if c.digest != nil {
		c.text, c.digest = fmt.Appendf(c.text, "%x  %s\n", c.digest.Sum(nil), c.name), nil
	}
	return c.text
}

type archiveWriter struct {
	tar       *tar.Writer
	createdAt time.Time
	checksums checksumList
}

func newArchiveWriter(w io.Writer, manifest Manifest) (*archiveWriter, error) {
	manifest.Format = currentFormat
	data, err := jsonfile.Encode(manifest)
	if err != nil {
		return nil, err
	}
	archive := &archiveWriter{tar: tar.NewWriter(w), createdAt: manifest.CreatedAt}
	return archive, archive.writeFile(manifestName, data)
}

func (a *archiveWriter) createFile(name string, size int64) (io.Writer, error) {
	err := a.tar.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600, ModTime: a.createdAt})
	return io.MultiWriter(a.tar, a.checksums.startEntry(name)), err
}

func (a *archiveWriter) writeFile(name string, data []byte) error {
	w, err := a.createFile(name, int64(len(data)))
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

func (a *archiveWriter) close() error {
	if err := a.writeFile(checksumsName, a.checksums.finish()); err != nil {
		return err
	}
	return a.tar.Close()
}

type archiveReader struct {
	manifest  Manifest
	tar       *tar.Reader
	checksums checksumList
}

func newArchiveReader(r io.Reader) (*archiveReader, error) {
	a := &archiveReader{tar: tar.NewReader(r)}
	if header, err := a.tar.Next(); err != nil || header.Name != manifestName || header.Size > maxManifestBytes {
		return nil, errors.Join(fmt.Errorf("not a backup: expected a tar file that starts with %s", manifestName), err)
	}
	data, err := io.ReadAll(io.TeeReader(a.tar, a.checksums.startEntry(manifestName)))
	if err == nil {
		err = jsonfile.Decode(data, &a.manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", manifestName, err)
	}
	return a, nil
}

// readFiles passes each entry to visit, and fails afterwards if a checksum differs.
func (a *archiveReader) readFiles(visit func(name string, data io.Reader) error) error {
	for {
		header, err := a.tar.Next()
		if err != nil {
			return fmt.Errorf("backup is incomplete: it ends before %s: %w", checksumsName, err)
		}
		if header.Name == checksumsName {
			return a.verifyChecksums()
		}
		data := io.TeeReader(a.tar, a.checksums.startEntry(header.Name))
		err = visit(header.Name, data)
		if err == nil {
			_, err = io.Copy(io.Discard, data)
		}
		if err != nil {
			return fmt.Errorf("backup entry %q: %w", header.Name, err)
		}
	}
}

func (a *archiveReader) verifyChecksums() error {
	computed := a.checksums.finish()
	stored, err := io.ReadAll(io.LimitReader(a.tar, int64(len(computed))+1))
	if err != nil {
		return fmt.Errorf("backup entry %q: %w", checksumsName, err)
	}
	for line := range bytes.Lines(computed) {
		var isMatch bool
		stored, isMatch = bytes.CutPrefix(stored, line)
		if !isMatch {
			return fmt.Errorf(
				"backup is corrupt: entry %q does not match %s",
				bytes.TrimSpace(line[2*sha256.Size:]),
				checksumsName,
			)
		}
	}
	if len(stored) > 0 {
		return fmt.Errorf("backup is incomplete: %s lists entries that it lacks", checksumsName)
	}
	return nil
}

// ReadManifest returns the manifest of the archive at path, and verifies nothing.
func ReadManifest(path string) (Manifest, error) {
	file, err := os.Open(path)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	archive, err := newArchiveReader(file)
	if err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", path, err)
	}
	return archive.manifest, nil
}

// Verify reads an archive and checks that it is complete and intact.
func Verify(r io.Reader) (Manifest, error) {
	archive, err := newArchiveReader(r)
	if err != nil {
		return Manifest{}, err
	}
	return archive.manifest, archive.readFiles(func(string, io.Reader) error { return nil })
}
