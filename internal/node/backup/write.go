package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const accessLogDirectory = datadir.API + "/access"

// graphTimeout bounds the wait for the blocks of a sibling.
const graphTimeout = 3 * time.Second

// Source is a running node.
type Source struct {
	Core          *core.Core
	Self          network.Peer
	FS            vfs.FS
	DataDirectory string
	// CoreCount is the number of cores that the node may use, or 0 for a backup at full speed.
	CoreCount int
}

// Write streams an archive of the node's data to w. The own chain comes first,
// so the graph and the roster updates that follow are no older than it.
func (s Source) Write(ctx context.Context, w io.Writer, includesGraph bool) error {
	ownChain, err := TakeOwnChain(ctx, s.Core.Sequencer)
	if err != nil {
		return fmt.Errorf("back up the own chain: %w", err)
	}
	// No peer could return the graph, and neither a retired key nor a barred member signs the own blocks again.
	isBarred := s.Core.Replica.IsBarred(s.Self.Member)
	if isBarred || len(s.Core.Replica.ListPeers()) == 0 {
		includesGraph = true
		if err := s.awaitWholeGraph(ctx); err != nil {
			return err
		}
	}
	// A restore without the graph has left it empty for good.
	part, status := s.Core.Store.Durable().GetArchivedPart(), s.Core.Sequencer.Status()
	lacksGraph := isBarred && part.IsGraphTruncated(s.Self.Member, status.Head.Sequence, status.ArchiveCheckpoint)
	archive, err := newArchiveWriter(newThrottle(ctx, w, s.CoreCount), Manifest{
		Network: s.Core.Replica.Roster().NetworkID(), Member: s.Self.Member, NodeIndex: s.Self.NodeIndex,
		CreatedAt: time.Now().UTC().Truncate(time.Second), HasGraph: includesGraph && !lacksGraph,
	})
	if err != nil {
		return err
	}
	if err := ownChain.WriteFiles(archive.createOwnFile); err != nil {
		return fmt.Errorf("back up the own chain: %w", err)
	}
	if includesGraph {
		err := s.Core.Store.Backup(ctx, func(name string, data []byte) error {
			return archive.writeFile(path.Join(datadir.Graph, name), data)
		})
		if err != nil {
			return fmt.Errorf("back up the graph: %w", err)
		}
	}
	for _, pattern := range []string{path.Join(datadir.Membership, membership.FileName), accessLogDirectory + "/*"} {
		if err := s.copyFiles(archive, pattern); err != nil {
			return err
		}
	}
	return archive.close()
}

func (a *archiveWriter) createOwnFile(name string, size int64) (io.Writer, error) {
	return &partWriter{archive: a, name: path.Join(datadir.Own, name), size: size}, nil
}

// awaitWholeGraph waits until the node holds every block that its organization has shown.
func (s Source) awaitWholeGraph(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, graphTimeout)
	defer cancel()
	if err := s.Core.Replica.AwaitSiblingFrontier(ctx, func(block.MemberID) bool { return true }); err != nil {
		return fmt.Errorf("the backup needs the whole graph, which no peer would return; wait, or use another node: %w", err)
	}
	return nil
}

// TakeOwnChain waits for sequencer.Sequencer.Backup.
func TakeOwnChain(ctx context.Context, source *sequencer.Sequencer) (*sequencer.Backup, error) {
	var started *sequencer.Backup
	done := make(chan error, 1)
	source.Backup(func(backup *sequencer.Backup, err error) {
		started = backup
		done <- err
	})
	select {
	case err := <-done:
		return started, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// copyFiles archives files that are only ever appended to or replaced as a whole.
func (s Source) copyFiles(archive *archiveWriter, pattern string) error {
	names, err := fs.Glob(os.DirFS(s.DataDirectory), pattern)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(path.Base(name), ".") {
			continue // An operating system or a file server has put it there.
		}
		if info, err := os.Stat(filepath.Join(s.DataDirectory, name)); err == nil && !info.Mode().IsRegular() {
			continue // A log shipper has its directory there, or a volume its lost+found.
		}
		data, err := durable.ReadFile(s.FS, filepath.Join(s.DataDirectory, name))
		if errors.Is(err, fs.ErrNotExist) && !slices.Contains(names, name+accesslog.CompressedSuffix) {
			name += accesslog.CompressedSuffix
			data, err = durable.ReadFile(s.FS, filepath.Join(s.DataDirectory, name))
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue // An operator may move access log segments away.
		}
		if err == nil {
			err = archive.writeFile(name, data)
		}
		if err != nil {
			return fmt.Errorf("back up %s: %w", name, err)
		}
	}
	return nil
}
