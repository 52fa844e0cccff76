package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
)

var (
	testNetwork = block.Hash{1}
	testNode    = network.Peer{Member: block.MemberID{2}, NodeIndex: 1}
	testNames   = []string{"own/log", "graph/00000001.log", "api/access/1.jsonl"}
)

// buildArchive returns an archive whose files each hold "data of NAME".
func buildArchive(t *testing.T, names ...string) []byte {
	var buffer bytes.Buffer
	archive, err := newArchiveWriter(
		&buffer,
		Manifest{Network: testNetwork, Member: testNode.Member, NodeIndex: testNode.NodeIndex},
	)
	for _, name := range names {
		if err == nil {
			err = archive.writeFile(name, []byte("data of "+name))
		}
	}
	if err != nil || archive.close() != nil {
		t.Fatalf("cannot build the archive: %v", err)
	}
	return buffer.Bytes()
}

func keepFiles(_, _ string) error { return nil }

func lockDirectory(t *testing.T) *datadir.Directory {
	directory, err := datadir.Lock(filepath.Join(t.TempDir(), "data"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(directory.Unlock)
	return directory
}

func TestRestoreInstallsFilesOnlyIntoAnEmptyDirectory(t *testing.T) {
	archive := buildArchive(t, testNames...)
	for nodeIndex := range 2 {
		directory, self := lockDirectory(t), network.Peer{Member: testNode.Member, NodeIndex: nodeIndex}
		if err := datadir.MarkBootstrap(directory.Path); err != nil {
			t.Fatal(err)
		}
		_, err := Restore(bytes.NewReader(archive), directory, SecondDirectory{}, testNetwork, self, keepFiles)
		if err != nil || directory.IsBootstrap() || !directory.IsRestored() {
			t.Fatalf(
				"Restore returned %v; bootstrap mark: %t, restored mark: %t",
				err,
				directory.IsBootstrap(),
				directory.IsRestored(),
			)
		}
		for _, name := range testNames {
			data, _ := os.ReadFile(filepath.Join(directory.Path, name))
			if expected := self == testNode || !strings.HasPrefix(name, "api/"); (string(data) == "data of "+name) != expected {
				t.Errorf("node %d: %s holds %q; expected to be restored: %t", nodeIndex, name, data, expected)
			}
		}
		_, err = Restore(bytes.NewReader(archive), directory, SecondDirectory{}, testNetwork, self, keepFiles)
		if err == nil || !strings.Contains(err.Error(), "not empty") {
			t.Errorf("second Restore returned %v", err)
		}
	}
}

func TestRestoreRefusesBadArchivesAndChangesNothing(t *testing.T) {
	intact := buildArchive(t, testNames...)
	replace := func(old, replacement string) []byte {
		return bytes.Replace(intact, []byte(old), []byte(replacement), 1)
	}
	const entryBytes = 1024
	for name, testCase := range map[string]struct {
		archive  []byte
		expected string
	}{
		"empty file":  {nil, "not a backup"},
		"flipped bit": {replace("data of graph", "data of Graph"), `entry "graph/00000001.log" does not match`},
		"truncated":   {intact[:3*entryBytes], "incomplete"},
		"entry removed": {
			append(bytes.Clone(intact[:3*entryBytes]), intact[4*entryBytes:]...), "lists entries that it lacks",
		},
		"later version":    {replace("lace-backup/3", "lace-backup/4"), "lace-backup/4"},
		"another member":   {replace(testNode.Member.String(), block.MemberID{3}.String()), "belongs to member 03"},
		"another network":  {replace(testNetwork.String(), block.Hash{3}.String()), "of network 03"},
		"parent directory": {buildArchive(t, "own/../../outside"), "path is outside"},
		"bootstrap mark":   {buildArchive(t, "BOOTSTRAP"), "path is outside"},
		"missing part":     {buildArchive(t, "own/log.part-2"), `expected entry "own/log.part-1"`},
		"truncated run":    {buildArchive(t, "own/log.part-1"), "run of"},
		"repeated entry":   {buildArchive(t, "own/log", "own/log"), "exists"},
	} {
		directory := lockDirectory(t)
		_, err := Restore(bytes.NewReader(testCase.archive), directory, SecondDirectory{}, testNetwork, testNode, keepFiles)
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, testCase.expected)
		}
		if entries, _ := os.ReadDir(directory.Path); len(entries) != 1 {
			t.Errorf("%s: directory holds %v, expected only the lock", name, entries)
		}
	}
}
