package datadir

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/network"
)

// locateIndexMark returns the empty file that marks the data directory at path as that of nodeIndex.
func locateIndexMark(path string, nodeIndex int) string {
	return filepath.Join(path, fmt.Sprintf("NODE-INDEX-%d", nodeIndex))
}

// CheckNodeIndex returns an error if a node with another index has used the data directory at path. A certificate
// with a sibling's index would otherwise fence that sibling.
func CheckNodeIndex(path string, nodeIndex int) error {
	for owner := range network.NodeCount {
		mark := locateIndexMark(path, owner)
		if _, err := os.Stat(mark); err == nil && owner != nodeIndex {
			return fmt.Errorf("mesh.certificate names node %d, but data_directory belongs to node %d; issue the certificate "+
				"with --node-index %d or, if this machine is to be node %d, delete %s", nodeIndex, owner, owner, nodeIndex, mark)
		}
	}
	return nil
}

// RecordNodeIndex durably marks the directory for CheckNodeIndex.
func (d *Directory) RecordNodeIndex(nodeIndex int) error {
	mark := locateIndexMark(d.Path, nodeIndex)
	if _, err := os.Stat(mark); err == nil {
		return nil
	}
	return durable.ReplaceFile(vfs.Default, mark, nil)
}
