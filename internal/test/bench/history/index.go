package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// writeReferenceIndexes writes the index of each node of class that has one. They share its files, none of which a node
// changes.
func (h *History) writeReferenceIndexes(ctx context.Context, fileSystem vfs.FS, class []Node) error {
	nodes := slices.DeleteFunc(slices.Clone(class), func(node Node) bool { return node.ReferenceDirectory == "" })
	for i, node := range nodes {
		var err error
		if i == 0 {
			err = h.writeReferenceIndex(ctx, fileSystem, node)
		} else {
			err = cloneDirectory(fileSystem, nodes[0].ReferenceDirectory, node.ReferenceDirectory, linkOrCopyFile)
		}
		if err != nil {
			return fmt.Errorf("write the reference index %s: %w", node.ReferenceDirectory, err)
		}
	}
	return nil
}

// writeReferenceIndex reads the log only if it has tags, since generated blocks have no references.
func (h *History) writeReferenceIndex(ctx context.Context, fileSystem vfs.FS, node Node) (err error) {
	store, err := h.openStore(fileSystem, node)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if !slices.ContainsFunc(h.options.Segments, func(segment Segment) bool { return segment.TagCount > 0 }) {
		return refindex.Create(fileSystem, node.ReferenceDirectory, store.Durable().Frontier(), h.listSyntheticRuns())
	}
	if err := refindex.Create(fileSystem, node.ReferenceDirectory, nil, h.listSyntheticRuns()); err != nil {
		return err
	}
	index := refindex.Open(refindex.Options{
		FS: fileSystem, Directory: node.ReferenceDirectory, View: store.Durable(),
		AppendKeys: refindex.AppendReferenceAndTagKeys, IsOverloaded: func() bool { return false },
		Logger: slog.New(slog.DiscardHandler),
	})
	for err = refindex.ErrBehind; errors.Is(err, refindex.ErrBehind) && ctx.Err() == nil; {
		_, err = index.IndexLog(ctx)
	}
	return errors.Join(err, index.Close())
}

// listSyntheticRuns returns Options.SyntheticTagCount random tags, in files of the sizes that merges would have left.
func (h *History) listSyntheticRuns() (runs []refindex.Run) {
	var creators []block.MemberID
	for _, organization := range h.options.Organizations {
		creators = append(creators, organization.Credential.Member)
	}
	slices.SortFunc(creators, block.MemberID.Compare)
	random := rand.New(rand.NewPCG(h.options.Seed, 0))
	for _, count := range refindex.ListMergedSizes(h.options.SyntheticTagCount) {
		// Each key is drawn from its own interval of the creator's tags, so they are sorted.
		countPerCreator := (count + uint64(len(creators)) - 1) / uint64(len(creators))
		interval := math.MaxInt64 / countPerCreator
		runs = append(runs, refindex.Run{Count: count, GetEntry: func(index uint64) (refindex.Key, block.ID) {
			source := block.ID{Creator: creators[index/countPerCreator], Sequence: 1 + random.Uint64N(1<<21)}
			var tag block.Tag
			binary.BigEndian.PutUint64(tag[:], index%countPerCreator*interval+random.Uint64N(interval))
			return refindex.GetTagKey(source.Creator, &tag), source
		}})
	}
	return runs
}
