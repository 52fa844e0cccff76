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
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

// CheckOptions describes the data directory of a stopped node.
type CheckOptions struct {
	FS        vfs.FS
	Directory string
	// ArchiveDirectory is blockstore.Options.ArchiveDirectory.
	ArchiveDirectory string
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

// Check verifies a whole data directory from the genesis on, and writes nothing.
func Check(ctx context.Context, options CheckOptions) (CheckReport, error) {
	locate := func(name string) string { return filepath.Join(options.Directory, name) }
	report := CheckReport{Problems: []string{}}
	if _, err := options.FS.Stat(locate(datadir.Staging)); err == nil {
		report.Problems = append(report.Problems, locate(datadir.Staging)+" holds content of an interrupted restore")
	}
	state, problem := membership.Check(membership.Options{
		FS: options.FS, Directory: locate(datadir.Membership), Genesis: options.Roster, Logger: options.Logger,
	})
	if problem != "" {
		report.Problems = append(report.Problems, "membership: "+problem)
	}
	members := state.Roster
	report.UpdateCount, report.ProofCount = len(members.Updates()), len(state.Proofs)

	graph, err := blockstore.Check(ctx, blockstore.Options{
		FS: options.FS, Directory: locate(datadir.Graph), NetworkID: members.NetworkID(),
		ArchiveDirectory: options.ArchiveDirectory,
	}, members, func(progress blockstore.CheckProgress) {
		options.OnProgress("blocks", int64(progress.BlockCount), int64(progress.TotalBlockCount))
	})
	if err != nil {
		return report, fmt.Errorf("check block store: %w", err)
	}
	report.BlockCount, report.SignatureCount = graph.BlockCount, graph.RangeCount
	for _, problem := range graph.Problems {
		report.Problems = append(report.Problems, "graph: "+problem)
	}

	own, err := sequencer.Check(options.FS, locate(datadir.Own), members.NetworkID(), options.Member,
		func(done, total int64) { options.OnProgress("own blocks", done, total) })
	if err != nil {
		return report, err
	}
	err = cluster.CheckRecord(options.FS, locate(datadir.Own))
	if errors.Is(err, cluster.ErrCorruptRecord) {
		own.Problems, err = append(own.Problems, err.Error()), nil
	}
	report.RecordCount, report.ErasedCount = own.RecordCount, own.ErasedCount
	for _, problem := range own.Problems {
		report.Problems = append(report.Problems, "own chain: "+problem)
	}
	return report, err
}
