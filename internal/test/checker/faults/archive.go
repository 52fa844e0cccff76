package faults

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// zeroRunFlag marks the length of a run that has no data.
const zeroRunFlag = 1 << 31

// writeArchiveData writes the data in a backup without its framing, which can split a secret.
func writeArchiveData(archivePath, outputPath string) error {
	data, err := os.ReadFile(archivePath)
	if err != nil {
		return err
	}
	var joined bytes.Buffer
	for archive := tar.NewReader(bytes.NewReader(data)); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return os.WriteFile(outputPath, joined.Bytes(), 0o600)
		case err == nil && strings.Contains(header.Name, ".part-"):
			err = copyRuns(&joined, archive)
		case err == nil:
			_, err = joined.ReadFrom(archive)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", archivePath, err)
		}
	}
}

// copyRuns copies the runs of a part, each of which follows its 32-bit length, and omits the runs of zeros.
func copyRuns(output io.Writer, part io.Reader) error {
	for {
		var length uint32
		err := binary.Read(part, binary.BigEndian, &length)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && length&zeroRunFlag == 0 {
			_, err = io.CopyN(output, part, int64(length))
		}
		if err != nil {
			return err
		}
	}
}
