package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// Node names the directories to write for one node. They must be empty or missing.
type Node struct {
	// Organization indexes Options.Organizations.
	Organization int
	// GraphDirectory receives the block store. All its files are sealed, and are
	// hard links shared with other nodes, or copies where linking fails.
	GraphDirectory string
	// OwnDirectory, unless empty, receives the organization's own chain and
	// content, in files that no other node shares. It requires HasContent.
	OwnDirectory string
	// ReferenceDirectory, unless empty, receives the reference index of a node that
	// has followed the history. Without it the node reads its whole log once.
	ReferenceDirectory string
}

// Write generates the history into the directories of the given nodes.
func (h *History) Write(ctx context.Context, fileSystem vfs.FS, nodes []Node) error {
	for _, node := range nodes {
		if err := h.prepareNode(fileSystem, node); err != nil {
			return err
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	// A class is a set of nodes that hold the same segments so far. Only its first
	// node's directory is written until the class splits or the history ends.
	classes, g := [][]Node{nodes}, h.newGenerator()
	for index := range h.options.Segments {
		holders, others, err := h.splitClasses(fileSystem, classes, index)
		if err == nil {
			err = g.writeSegment(ctx, fileSystem, holders)
		}
		if err != nil {
			return fmt.Errorf("write history segment %d: %w", index, err)
		}
		classes = append(holders, others...)
	}
	for _, class := range classes {
		for _, node := range class[1:] {
			if err := cloneDirectory(fileSystem, class[0].GraphDirectory, node.GraphDirectory, linkOrCopyFile); err != nil {
				return err
			}
		}
	}
	for _, class := range classes {
		if err := h.writeReferenceIndexes(ctx, fileSystem, class); err != nil {
			return err
		}
	}
	return h.writeOwnChains(ctx, fileSystem, nodes)
}

func (h *History) prepareNode(fileSystem vfs.FS, node Node) error {
	if node.Organization < 0 || node.Organization >= len(h.options.Organizations) {
		return fmt.Errorf("organization %d is outside 0 to %d", node.Organization, len(h.options.Organizations)-1)
	}
	if node.OwnDirectory != "" && !h.options.Organizations[node.Organization].HasContent {
		return fmt.Errorf("organization %d has an OwnDirectory but not HasContent", node.Organization)
	}
	if err := fileSystem.MkdirAll(node.GraphDirectory, 0o750); err != nil {
		return fmt.Errorf("create %s: %w", node.GraphDirectory, err)
	}
	if names, err := fileSystem.List(node.GraphDirectory); err != nil || len(names) > 0 {
		return errors.Join(fmt.Errorf("%s must be an empty directory", node.GraphDirectory), err)
	}
	return nil
}

// splitClasses separates the nodes that hold a segment from those that lack it.
func (h *History) splitClasses(fileSystem vfs.FS, classes [][]Node, index int) (holders, others [][]Node, err error) {
	for _, class := range classes {
		var holding, lacking []Node
		for _, node := range class {
			if slices.Contains(h.options.Segments[index].MissingAt, node.Organization) {
				lacking = append(lacking, node)
			} else {
				holding = append(holding, node)
			}
		}
		for _, part := range [][]Node{holding, lacking} {
			if len(part) > 0 && part[0] != class[0] {
				err = errors.Join(err, cloneDirectory(fileSystem, class[0].GraphDirectory, part[0].GraphDirectory, linkOrCopyFile))
			}
		}
		if len(holding) > 0 {
			holders = append(holders, holding)
		}
		if len(lacking) > 0 {
			others = append(others, lacking)
		}
	}
	return holders, others, err
}

func (h *History) openStore(fileSystem vfs.FS, node Node) (*blockstore.Store, error) {
	return blockstore.Open(blockstore.Options{
		FS: fileSystem, Directory: node.GraphDirectory,
		NetworkID: h.options.Roster.NetworkID(), SegmentBytes: h.options.SegmentBytes,
	})
}

func (g *generator) writeSegment(ctx context.Context, fileSystem vfs.FS, classes [][]Node) (err error) {
	var stores []*blockstore.Store
	defer func() {
		for _, store := range stores {
			err = errors.Join(err, store.Close())
		}
	}()
	for _, class := range classes {
		store, err := g.openStore(fileSystem, class[0])
		if err != nil {
			return err
		}
		stores = append(stores, store)
	}
	return g.generateSegment(ctx, stores)
}

// cloneDirectory durably gives target the files of source, recursively.
func cloneDirectory(fileSystem vfs.FS, source, target string, cloneFile func(vfs.FS, string, string) error) error {
	names, err := fileSystem.List(source)
	if err == nil {
		err = fileSystem.MkdirAll(target, 0o750)
	}
	slices.Sort(names)
	for i := 0; i < len(names) && err == nil; i++ {
		from, to := filepath.Join(source, names[i]), filepath.Join(target, names[i])
		if info, statErr := fileSystem.Stat(from); statErr == nil && info.IsDir() {
			err = cloneDirectory(fileSystem, from, to, cloneFile)
		} else {
			err = cloneFile(fileSystem, from, to)
		}
	}
	if err == nil {
		err = durable.SyncDirectory(fileSystem, target)
	}
	if err != nil {
		return fmt.Errorf("clone %s to %s: %w", source, target, err)
	}
	return nil
}

func linkOrCopyFile(fileSystem vfs.FS, source, target string) error {
	if fileSystem.Link(source, target) == nil {
		return nil
	}
	return copyFile(fileSystem, source, target)
}

func copyFile(fileSystem vfs.FS, source, target string) error {
	reader, err := fileSystem.Open(source)
	if err != nil {
		return err
	}
	writer, err := fileSystem.Create(target)
	if err == nil {
		_, err = io.Copy(writer, reader)
		err = errors.Join(err, writer.Sync(), writer.Close())
	}
	return errors.Join(err, reader.Close())
}
