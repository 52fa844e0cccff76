package backup

import (
	"bytes"
	"errors"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const segmentCount = 10

// backUpSegments returns a backup of segments with one block of each member. The first member's are witnessed up to
// witnessedCount.
func backUpSegments(t *testing.T, members *testnetwork.Network, witnessedCount int) []byte {
	own, other := members.Members[0].NewChain(), members.Members[1].NewChain()
	store := testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), NetworkID: members.ID, Directory: "g"}),
	)
	var err error
	for count := 1; count <= segmentCount; count++ {
		group := []*block.HashedRange{own.Extend(1), other.Extend(1, own.IDAt(uint64(min(count, witnessedCount))))}
		err = errors.Join(err, store.AppendAndSeal(group, time.Unix(1, 0)), store.Sync())
	}
	var buffer bytes.Buffer
	archive := testnetwork.Must(newArchiveWriter(&buffer, Manifest{Network: members.ID, Member: members.Members[0].ID}))
	err = errors.Join(err, store.Backup(t.Context(), func(name string, data []byte) error {
		return archive.writeFile(path.Join(datadir.Graph, name), data)
	}), archive.close())
	if err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func TestRestoreUnpacksOlderSegmentsIntoTheSecondDirectory(t *testing.T) {
	members := testnetwork.New(1, 2)
	self := network.Peer{Member: members.Members[0].ID}
	for _, scenario := range []struct {
		witnessedCount, localLogCount int
		localBytes                    int64
	}{{segmentCount, 1, 0}, {segmentCount, 3, 1200}, {segmentCount, segmentCount, 1 << 30}, {5, 2, 0}} {
		directory, saved := lockDirectory(t), backUpSegments(t, members, scenario.witnessedCount)
		second := SecondDirectory{Path: t.TempDir(), LocalBytes: scenario.localBytes}
		earlierPath := filepath.Join(second.Path, "00000001.log")
		if err := os.WriteFile(earlierPath, []byte("earlier"), 0o600); err != nil {
			t.Fatal(err)
		}
		restore := func(data []byte) error {
			_, err := Restore(
				bytes.NewReader(data),
				directory,
				second,
				members.ID,
				self,
				func(staging, secondStaging string) error {
					return core.RemoveUnwitnessedBlocks(staging, secondStaging, members.Roster, self.Member)
				},
			)
			return err
		}
		err := restore(saved[:len(saved)*3/4])
		earlier, _ := os.ReadFile(earlierPath)
		if entries, _ := os.ReadDir(second.Path); err == nil || len(entries) != 1 || string(earlier) != "earlier" {
			t.Errorf("a truncated backup gave %v and left %v, expected an error and no change", err, entries)
		}

		if err := restore(saved); err != nil {
			t.Fatal(err)
		}
		// The first segment stays local, since another node may be using the file of its number.
		if earlier, _ := os.ReadFile(earlierPath); string(earlier) != "earlier" {
			t.Errorf("%+v: the restore has replaced %s", scenario, earlierPath)
		}
		graph := filepath.Join(directory.Path, datadir.Graph)
		if logs, _ := filepath.Glob(filepath.Join(graph, "*.log")); len(logs) != scenario.localLogCount {
			t.Errorf("%+v: the local logs are %v", scenario, logs)
		}
		options := blockstore.Options{FS: vfs.Default, Directory: graph, ArchiveDirectory: second.Path, NetworkID: members.ID}
		report := testnetwork.Must(blockstore.Check(t.Context(), options, members.Roster, nil))
		if len(report.Problems) > 0 || report.BlockCount != uint64(segmentCount+scenario.witnessedCount) {
			t.Errorf("%+v: the restored graph has the report %+v", scenario, report)
		}
	}
}

func TestRestoreCopiesNoSegmentThatTheSecondDirectoryHas(t *testing.T) {
	members := testnetwork.New(1, 2)
	second, self := SecondDirectory{Path: t.TempDir()}, network.Peer{Member: members.Members[0].ID}
	saved, logPath := backUpSegments(t, members, segmentCount), filepath.Join(second.Path, "00000001.log")
	var infos [2]os.FileInfo
	for index := range infos {
		testnetwork.Must(Restore(bytes.NewReader(saved), lockDirectory(t), second, members.ID, self, keepFiles))
		infos[index] = testnetwork.Must(os.Stat(logPath))
	}
	if !os.SameFile(infos[0], infos[1]) {
		t.Errorf("the second restore has written %s again", logPath)
	}
	if _, err := os.Stat(filepath.Join(second.Path, datadir.Staging)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the staging directory has the error %v, expected that it is removed", err)
	}
}

func TestRestoreRefusesASecondDirectoryThatIsNotMounted(t *testing.T) {
	members := testnetwork.New(1, 2)
	second := SecondDirectory{Path: filepath.Join(t.TempDir(), "absent", "node")}
	saved, self := backUpSegments(t, members, segmentCount), network.Peer{Member: members.Members[0].ID}
	_, err := Restore(bytes.NewReader(saved), lockDirectory(t), second, members.ID, self, keepFiles)
	if !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Restore returned %v, expected that %s is missing", err, second.Path)
	}
}
