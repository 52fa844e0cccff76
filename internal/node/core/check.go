package core

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

// CheckOptions describes the data directory of a stopped node.
type CheckOptions struct {
	FS        vfs.FS
	Directory string
	// Roster is the roster before the updates that the data directory holds.
	Roster *roster.Roster
	Member block.MemberID
	Logger *slog.Logger
	// OnProgress receives the work done and the total of each stage in turn.
	OnProgress func(stage string, done, total int64)
}

// CheckReport counts what Check verified.
type CheckReport struct {
	UpdateCount    int    `json:"update_count"`
	ProofCount     int    `json:"proof_count"`
	BlockCount     uint64 `json:"block_count"`
	SignatureCount uint64 `json:"signature_count"`
	RecordCount    uint64 `json:"record_count"`
	ErasedCount    uint64 `json:"erased_count"`
	// Problems is empty if the directory is intact.
	Problems []string `json:"problems"`
}

// Check verifies a whole data directory from the genesis on. Opening the block
// store discards an unsynced tail and rebuilds damaged indexes, as a start would.
func Check(ctx context.Context, options CheckOptions) (CheckReport, error) {
	locate := func(name string) string { return filepath.Join(options.Directory, name) }
	report := CheckReport{Problems: []string{}}
	registry, err := membership.Open(membership.Options{
		FS: options.FS, Directory: locate(datadir.Membership), Genesis: options.Roster, Logger: options.Logger,
	})
	if err != nil {
		return report, err
	}
	members := registry.State().Roster
	report.UpdateCount, report.ProofCount = len(members.Updates()), len(registry.State().Proofs)

	store, err := blockstore.Open(blockstore.Options{
		FS: options.FS, Directory: locate(datadir.Graph), NetworkID: members.NetworkID(), Logger: options.Logger,
	})
	if err != nil {
		return report, fmt.Errorf("open block store: %w", err)
	}
	verified, err := blockstore.Check(ctx, store, members, func(progress blockstore.CheckProgress) {
		options.OnProgress("blocks", int64(progress.BlockCount), int64(progress.TotalBlockCount))
	})
	report.BlockCount, report.SignatureCount = verified.BlockCount, verified.RangeCount
	if err != nil {
		report.Problems = append(report.Problems, "graph: "+err.Error())
	}
	if err := errors.Join(store.Close(), ctx.Err()); err != nil {
		return report, err
	}

	own, err := sequencer.Check(
		options.FS,
		locate(datadir.Own),
		members.NetworkID(),
		options.Member,
		func(done, total int64) {
			options.OnProgress("content bytes", done, total)
		},
	)
	report.RecordCount, report.ErasedCount = own.RecordCount, own.ErasedCount
	for _, problem := range own.Problems {
		report.Problems = append(report.Problems, "own chain: "+problem)
	}
	return report, err
}
