package process

import (
	"bytes"
	"fmt"
	"os"
)

// GetDiskReadBytes returns the bytes that the kernel has read from disk for the process.
func (p *Process) GetDiskReadBytes() (int64, error) {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", p.GetID()))
	if err != nil {
		return 0, err
	}
	for line := range bytes.Lines(data) {
		if value, isFound := bytes.CutPrefix(line, []byte("read_bytes:")); isFound {
			return parseInteger(bytes.TrimSpace(value)), nil
		}
	}
	return 0, fmt.Errorf("/proc/%d/io lacks read_bytes", p.GetID())
}
