package endtoend

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/test/tests3"
)

func (o *organization) setArchive(settings config.Archive) {
	for _, node := range o.Nodes {
		loaded, err := config.Load(node.Config)
		requireNoError(o.t, err)
		loaded.Archive = settings
		requireNoError(o.t, loaded.Write(node.Config))
	}
}

// appendLargeBlocks adds about 2 MiB to the graph, in blocks that reference all of targets.
func (o *organization) appendLargeBlocks(targets []string) (blockCount int) {
	var appends errgroup.Group
	appends.SetLimit(16)
	for blockCount = 0; blockCount*len(targets)*len(block.Hash{}) < 1500<<10; blockCount++ {
		appends.Go(func() error {
			_, err := o.api.Append(newContext(o.t), &lacev1.AppendRequest{Payload: []byte("record"), References: targets})
			return err
		})
	}
	requireNoError(o.t, appends.Wait())
	return blockCount
}

func (o *organization) waitUntilFirstSegmentIsDeleted() {
	for _, node := range o.Nodes {
		waitUntil(o.t, func() error {
			_, floorErr := os.Stat(filepath.Join(node.DataDirectory, "graph", "floor"))
			if _, err := os.Stat(filepath.Join(node.DataDirectory, "graph", "00000001.log")); err == nil {
				return errors.New("the first segment is still local")
			}
			return floorErr
		})
	}
}

func (o *organization) countListedBlocks(nodeIndex int, filter *lacev1.Filter) (count int) {
	for request := (&lacev1.ListBlocksRequest{Filter: filter}); ; {
		page, err := o.nodeAPIs[nodeIndex].ListBlocks(newContext(o.t), request)
		requireNoError(o.t, err)
		if count, request.Cursor = count+len(page.GetBlocks()), page.GetCursor(); !page.GetHasMore() {
			return count
		}
	}
}

// useArchive runs an organization whose first blocks are only in its archive, and a peer that joins late.
func useArchive(t *testing.T, settings config.Archive) *organization {
	organizations := createOrganizations(t, 3)
	o, late := organizations[0], organizations[2]
	settings.LocalMiB = 1
	o.setArchive(settings)
	runLace(t, "config", "check", "--config", o.Nodes[0].Config)
	startAll(organizations...)
	late.stopAll()
	var targets []string
	for range 16 {
		targets = append(targets, organizations[1].appendRecord().String())
	}
	o.waitForBlock(t, targets[len(targets)-1])
	blockCount := o.appendLargeBlocks(targets)
	o.waitUntilFirstSegmentIsDeleted()

	// Without their caches, the nodes read the first blocks from the archive.
	o.stopAll()
	organizations[1].stopAll()
	requireNoError(t, os.RemoveAll(o.Nodes[2].DataDirectory))
	startAll(o, late)
	last, err := o.api.Append(newContext(t), &lacev1.AppendRequest{References: targets[:1]})
	requireNoError(t, err)
	late.waitForBlock(t, last.GetId())
	o.waitForBlock(t, last.GetId())
	for nodeIndex := range o.Nodes {
		if count := o.countListedBlocks(nodeIndex, &lacev1.Filter{References: targets[0]}); count != blockCount+1 {
			t.Errorf("node %d lists %d references, expected %d", nodeIndex, count, blockCount+1)
		}
		if count := o.countListedBlocks(nodeIndex, nil); count <= blockCount+len(targets) {
			t.Errorf("node %d lists %d blocks, expected over %d", nodeIndex, count, blockCount+len(targets))
		}
	}
	o.waitUntilFirstSegmentIsDeleted()

	backupPath := filepath.Join(t.TempDir(), "backup.tar")
	runLace(t, "--profile", o.Profile, "backup", backupPath)
	o.stopAll()
	report := runLaceJSON[core.CheckReport](t, "check", "--config", o.Nodes[0].Config)
	if total := report.ArchivedBlockCount + report.BlockCount; report.ArchivedSegmentCount < 10 ||
		total < uint64(blockCount) {
		t.Errorf("the check reports %+v, expected at least 10 segments and %d blocks", report, blockCount)
	}
	for _, node := range o.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		runLace(t, "restore", backupPath, "--config", node.Config)
	}
	startAll(organizations[1], o)
	o.waitForBlock(t, targets[0])
	late.waitForBlock(t, o.appendRecord().String())
	o.stopAll()
	return o
}

func TestHistoryInASharedDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	o := useArchive(t, config.Archive{Directory: directory})
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if strings.Contains(path, "00000002-") && strings.HasSuffix(path, ".tiles") {
			return os.Truncate(path, 100)
		}
		return err
	}))
	arguments := []string{"check", "--config", o.Nodes[0].Config}
	if output, _, err := tryLace(t, arguments...); err == nil || !strings.Contains(output, "archive segment 00000002") {
		t.Errorf("check prints %q with error %v, expected the damaged segment", output, err)
	}
	runLace(t, append(arguments, "--skip-archive")...)

	o.setArchive(config.Archive{Directory: filepath.Join(directory, "unmounted")})
	requireLaceFails(t, "mount or create the directory", "config", "check", "--config", o.Nodes[0].Config)
	o.setArchive(config.Archive{})
	startAll(o)
	waitUntil(t, func() error {
		if output, _, _ := tryLace(t, "--profile", o.Profile, "status"); !strings.Contains(output, "none is configured") {
			return fmt.Errorf("the status does not report the missing setting:\n%s", output)
		}
		return nil
	})
}

func TestHistoryInAnS3Bucket(t *testing.T) {
	t.Parallel()
	settings := config.Archive{
		URL:           tests3.Start(t) + "/lace",
		AccessKeyFile: writeTemporaryFile(t, "access-key", tests3.Credentials.AccessKey+"\r\n"),
		SecretKeyFile: writeTemporaryFile(t, "secret-key", tests3.Credentials.SecretKey+"\n"),
	}
	o := useArchive(t, settings)
	requireNoError(t, os.WriteFile(settings.SecretKeyFile, []byte("wrong"), 0o600))
	requireLaceFails(t, "SignatureDoesNotMatch", "config", "check", "--config", o.Nodes[0].Config)
}
