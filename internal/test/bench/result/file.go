package result

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const filePattern = "result-*.json.gz"

// Series is a non-decreasing list of integers. Its JSON form lists the
// differences, which compress to about half the size.
type Series []int64

// MarshalJSON implements json.Marshaler.
func (s Series) MarshalJSON() ([]byte, error) {
	differences := make([]int64, len(s))
	previous := int64(0)
	for i, value := range s {
		differences[i], previous = value-previous, value
	}
	return json.Marshal(differences)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Series) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*[]int64)(s)); err != nil {
		return err
	}
	for i := 1; i < len(*s); i++ {
		(*s)[i] += (*s)[i-1]
	}
	return nil
}

// Save writes the record into directory and returns the file's path.
func (m *Machine) Save(directory string) (string, error) {
	data, err := json.Marshal(m)
	if err != nil {
		return "", fmt.Errorf("encode result: %w", err)
	}
	path := filepath.Join(directory, fmt.Sprintf("result-%d.json.gz", m.Index))
	return path, WriteCompressed(path, data)
}

// WriteCompressed writes data to a gzip file.
func WriteCompressed(path string, data []byte) error {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	_, err := compressor.Write(data)
	if err := errors.Join(err, compressor.Close()); err != nil {
		return fmt.Errorf("compress %s: %w", path, err)
	}
	return os.WriteFile(path, buffer.Bytes(), 0o600)
}

// LoadAll reads the records at or below the given paths.
func LoadAll(roots []string) ([]*Machine, error) {
	var machines []*Machine
	for _, root := range roots {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if isRecord, _ := filepath.Match(filePattern, entry.Name()); !isRecord {
				return nil
			}
			machine, err := load(path)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			machines = append(machines, machine)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("load results: %w", err)
		}
	}
	if len(machines) == 0 {
		return nil, fmt.Errorf("found no file named %s in %q", filePattern, roots)
	}
	return machines, nil
}

func load(path string) (*Machine, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	machine := &Machine{Findings: &Findings{}}
	return machine, json.NewDecoder(decompressor).Decode(machine)
}
