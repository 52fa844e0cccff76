package core

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/roster"
)

// RemoveUnwitnessedBlocks removes from the graph of a backup, unpacked in directory, the own blocks that may never
// have left the organization. An earlier restore can have signed their sequences again, and a node would show them to
// its peers at once. They return from the peers, or from the own chain's log once its end is confirmed. If the
// member has been barred since, they return from the file datadir.Unwitnessed.
// archiveDirectory, unless it is empty, has the logs of older segments.
func RemoveUnwitnessedBlocks(directory, archiveDirectory string, genesis *roster.Roster, self block.MemberID) error {
	fileSystem, logger := vfs.Default, slog.New(slog.DiscardHandler)
	state, _ := membership.Check(membership.Options{
		FS: fileSystem, Directory: filepath.Join(directory, datadir.Membership), Genesis: genesis, Logger: logger,
	})
	mayBePeer := func(member *roster.Member) bool { return member.ID != self && !state.IsBarred(member.ID) }
	if state.IsBarred(self) || !slices.ContainsFunc(state.Roster.Members(), mayBePeer) {
		return nil // The blocks could return from no peer.
	}
	source := filepath.Join(directory, datadir.Graph)
	target := source + ".new"
	options := blockstore.Options{
		FS: fileSystem, Directory: source, ArchiveDirectory: archiveDirectory, NetworkID: genesis.NetworkID(), Logger: logger,
	}
	var omitted []byte
	omittedCount, err := blockstore.CopyWithoutUnwitnessed(options, target, self, func(signed *block.Range) {
		omitted = signed.AppendEncoding(omitted)
	})
	if err == nil && omittedCount > 0 {
		err = errors.Join(
			durable.ReplaceFile(fileSystem, filepath.Join(directory, datadir.Unwitnessed), omitted),
			fileSystem.RemoveAll(source), fileSystem.Rename(target, source),
		)
	}
	if err := errors.Join(err, fileSystem.RemoveAll(target)); err != nil {
		return fmt.Errorf("remove the unwitnessed own blocks from the graph: %w", err)
	}
	return nil
}

// returnUnwitnessedBlocks gives the graph of a barred member what RemoveUnwitnessedBlocks has removed. Such a member
// neither links to peers nor signs, so the blocks return in no other way, and it shows them to no other member.
func returnUnwitnessedBlocks(options *Options, graph *replica.Replica, logger *slog.Logger) {
	encodings, err := durable.ReadFile(options.FS, filepath.Join(options.Directory, datadir.Unwitnessed))
	if err == nil {
		graph.AddOwnRanges(encodings)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the own blocks that the restore has left out", "error", err)
	}
}
