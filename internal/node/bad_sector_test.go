package node

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// badSectorFS fails the reads of the first sector of some inodes, until a write replaces that sector.
type badSectorFS struct {
	vfs.FS
	inodes []fs.FileInfo
	areBad [3]atomic.Bool
}

type badSectorFile struct {
	vfs.File
	isBad *atomic.Bool
}

func (f *badSectorFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	opened, err := file.Stat()
	if index := slices.IndexFunc(f.inodes, func(bad fs.FileInfo) bool { return os.SameFile(bad, opened) }); index >= 0 {
		file = badSectorFile{file, &f.areBad[index]}
	}
	return file, err
}

func (f *badSectorFS) Open(name string) (vfs.File, error) { return f.wrapFile(f.FS.Open(name)) }

func (f *badSectorFS) OpenReadWrite(name string) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name))
}

func (f badSectorFile) ReadAt(dst []byte, offset int64) (int, error) {
	if offset < 512 && f.isBad.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(dst, offset)
}

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset == 0 {
		f.isBad.Store(false)
	}
	return f.File.WriteAt(data, offset)
}

func TestNodeOpensAndServesDespiteUnreadableSectors(t *testing.T) {
	organization, configs := createOrganization(t)
	stop := startNode(t, configs[0], nil)
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	api, payload := openClient(t, organization.Profile), []byte("stored before the sectors fail")
	receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{Payload: payload})
	requireNoError(t, err)
	first := openFirstNodeClient(t, organization.Profile)
	blockRequest := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	_, err = first.GetBlock(t.Context(), blockRequest)
	requireNoError(t, err)
	for range 100 { // so that the access log has a second page
		_, err = first.GetContent(t.Context(), &lacev1.GetContentRequest{Id: receipt.GetId()})
		requireNoError(t, err)
	}
	stop()

	faulty := &badSectorFS{FS: vfs.Default}
	for index, name := range []string{"graph/00000001.log", "own/log", "api/access/access-00000001.jsonl"} {
		pinned, err := os.Open(filepath.Join(configs[0].DataDirectory, name)) // so that no new file reuses the inode
		requireNoError(t, err)
		t.Cleanup(func() { pinned.Close() })
		info, err := pinned.Stat()
		requireNoError(t, err)
		faulty.inodes = append(faulty.inodes, info)
		faulty.areBad[index].Store(true)
	}
	startNode(t, configs[0], faulty)
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "200 ok")
	_, err = first.GetBlock(t.Context(), blockRequest)
	requireNoError(t, err)
	content, err := first.GetContent(t.Context(), &lacev1.GetContentRequest{Id: receipt.GetId()})
	if err != nil || !bytes.Equal(content.GetPayload(), payload) {
		t.Errorf("GetContent gives %q and the error %v, expected %q", content.GetPayload(), err, payload)
	}
	logged, err := api.Node(0).ListAccessLog(t.Context(), &lacev1.ListAccessLogRequest{Limit: 1000})
	if count := len(logged.GetEntries()); err != nil || count < 50 || count > 100 {
		t.Errorf("ListAccessLog gives %d entries and the error %v, expected those after the first page", count, err)
	}
	backup, err := api.OpenBackup(t.Context(), 0, false)
	requireNoError(t, err)
	defer backup.Close()
	archive, err := io.ReadAll(backup)
	if count := bytes.Count(archive, []byte(`"action":`)); err != nil || count > 100 {
		t.Errorf("the backup has %d entries of the access log and the error %v, expected the readable ones", count, err)
	}
}
