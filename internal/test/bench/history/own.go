package history

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// writeOwnChains loads each organization's first node and copies it to the others.
func (h *History) writeOwnChains(ctx context.Context, fileSystem vfs.FS, nodes []Node) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for organization := range h.options.Organizations {
		own := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
			return node.Organization != organization || node.OwnDirectory == ""
		})
		if len(own) == 0 {
			continue
		}
		group.Go(func() error {
			store, err := h.openStore(fileSystem, own[0])
			if err != nil {
				return err
			}
			if err := errors.Join(h.loadOwnChain(ctx, fileSystem, own[0], store.Durable()), store.Close()); err != nil {
				return fmt.Errorf("write the own chain of organization %d: %w", organization, err)
			}
			for _, sibling := range own[1:] {
				if err := cloneDirectory(fileSystem, own[0].OwnDirectory, sibling.OwnDirectory, copyFile); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// loadOwnChain gives the loader the own blocks that the node's store holds.
func (h *History) loadOwnChain(ctx context.Context, fileSystem vfs.FS, node Node, view blockstore.View) (err error) {
	member := h.options.Organizations[node.Organization].Credential.Member
	loader, err := ownchain.NewLoader(fileSystem, node.OwnDirectory, h.options.Roster.NetworkID(), member)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, loader.Close()) }()
	for sequence := uint64(1); sequence <= view.Head(member).Sequence && ctx.Err() == nil; {
		stored, err := view.ReadRangeAt(member, sequence)
		if err != nil {
			return err
		}
		headers, err := stored.Headers()
		if err != nil {
			return err
		}
		for i := range headers {
			record, isErased := h.GetRecord(node.Organization, headers[i].Sequence)
			if err := loader.Add(&headers[i], record, isErased); err != nil {
				return err
			}
		}
		sequence = stored.Last() + 1
	}
	return ctx.Err()
}
