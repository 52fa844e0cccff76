package core

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/roster"
)

// maxLogLag is how long a node may have stored own blocks whose entries its log lacks.
const maxLogLag = 5 * time.Second

// maxArchiveJobCount bounds the memory and the requests of a check.
const maxArchiveJobCount = 48

// CheckOptions describes the data directory of a stopped node.
type CheckOptions struct {
	FS        vfs.FS
	Directory string
	// Archive may be nil. With SkipsArchive, only the blocks that local ones point to are read there.
	Archive      *archive.Archive
	SkipsArchive bool
	// ArchiveDirectory is blockstore.Options.ArchiveDirectory.
	ArchiveDirectory string
	// CreateTemporary is that of ownchain.Options.
	CreateTemporary func() (vfs.File, error)
	// Roster is the roster before the updates that the data directory holds.
	Roster *roster.Roster
	Member block.MemberID
	Logger *slog.Logger
	// OnProgress receives the work done and the total of each stage in turn.
	OnProgress func(stage string, done, total int64)
}

// CheckReport counts what Check verified.
type CheckReport struct {
	UpdateCount          int    `json:"update_count"`
	ProofCount           int    `json:"proof_count"`
	BlockCount           uint64 `json:"block_count"`
	SignatureCount       uint64 `json:"signature_count"`
	ArchivedSegmentCount uint32 `json:"archived_segment_count,omitempty"`
	ArchivedBlockCount   uint64 `json:"archived_block_count,omitempty"`
	// BackupObjectCount is left to the caller, who verifies the continuous backup.
	BackupObjectCount uint64 `json:"backup_object_count,omitempty"`
	RecordCount       uint64 `json:"record_count"`
	ErasedCount       uint64 `json:"erased_count"`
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
	report.Problems = append(report.Problems, checkPeerFiles(&options)...)
	members := state.Roster
	report.UpdateCount, report.ProofCount = len(members.Updates()), len(state.Proofs)

	storeOptions := blockstore.Options{
		FS: options.FS, Directory: locate(datadir.Graph), NetworkID: members.NetworkID(),
		ArchiveDirectory: options.ArchiveDirectory, Archive: options.Archive,
	}
	graph, err := blockstore.Check(ctx, storeOptions, members, func(progress blockstore.CheckProgress) {
		options.OnProgress("blocks", int64(progress.BlockCount), int64(progress.TotalBlockCount))
	})
	if err != nil {
		return report, fmt.Errorf("check block store: %w", err)
	}
	report.BlockCount, report.SignatureCount = graph.BlockCount, graph.RangeCount
	for _, problem := range graph.Problems {
		report.Problems = append(report.Problems, "graph: "+problem)
	}

	var own ownchain.CheckReport
	// A barred member's graph can hold a fork, or blocks of a stolen key.
	if len(graph.Problems) > 0 || state.IsBarred(options.Member) {
		own, err = checkOwnChain(&options, block.ID{})
	} else {
		err = blockstore.Inspect(storeOptions, func(view blockstore.View) (err error) {
			if own, err = checkOwnChain(&options, view.Head(options.Member)); err != nil {
				return err
			}
			problem, err := compareWithLaterBlocks(&options, view, own.Head)
			if problem != "" {
				own.Problems = append(own.Problems, problem)
			}
			return err
		})
	}
	if err != nil {
		return report, err
	}
	err = cluster.CheckRecord(options.FS, locate(datadir.Own))
	if errors.Is(err, cluster.ErrCorruptRecord) {
		own.Problems, err = append(own.Problems, err.Error()), nil
	}
	if idErr := clusterid.Check(options.FS, locate(datadir.Own)); errors.Is(idErr, clusterid.ErrCorrupt) {
		own.Problems = append(own.Problems, idErr.Error())
	} else {
		err = errors.Join(err, idErr)
	}
	report.RecordCount, report.ErasedCount = own.RecordCount, own.ErasedCount
	for _, problem := range own.Problems {
		report.Problems = append(report.Problems, "own chain: "+problem)
	}
	// The own chain has the later checkpoint, unless its log is damaged.
	checkpoint, _ := archive.DecodeCheckpoint(own.ArchiveCheckpoint)
	if checkpoint.SegmentCount < graph.Floor.SegmentCount {
		checkpoint = graph.Floor
	}
	if options.Archive == nil && graph.Floor.SegmentCount > 0 {
		report.Problems = append(report.Problems, "graph: "+blockstore.ErrNoArchive.Error())
	}
	if err != nil || options.Archive == nil || options.SkipsArchive {
		return report, err
	}
	return report, checkArchive(ctx, &options, options.Archive.NewReader(checkpoint), members, &report)
}

func checkArchive(
	ctx context.Context,
	options *CheckOptions,
	reader archive.Reader,
	members *roster.Roster,
	report *CheckReport,
) error {
	// Each job waits for the store about as long as it computes, and holds about 20 MB.
	jobCount := min(2*runtime.GOMAXPROCS(0), maxArchiveJobCount)
	archived, err := reader.Check(ctx, members, jobCount, func(progress archive.CheckReport) {
		options.OnProgress("archive", int64(progress.BlockCount), int64(progress.TotalBlockCount))
	})
	report.ArchivedSegmentCount, report.ArchivedBlockCount = archived.SegmentCount, archived.BlockCount
	if report.Problems = append(report.Problems, archived.Problems...); err != nil {
		return fmt.Errorf("check the archive: %w", err)
	}
	return nil
}

// checkPeerFiles returns the problems of a node that has stored its peers' certificate generations. Only such a node is
// known to have written its documents: earlier releases and restores leave out an empty file.
func checkPeerFiles(options *CheckOptions) (problems []string) {
	path := filepath.Join(options.Directory, datadir.PeerGenerations)
	if err := transport.CheckGenerations(options.FS, path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		problems = append(problems, path+": "+err.Error())
	}
	path = filepath.Join(options.Directory, datadir.Membership, membership.FileName)
	if _, err := options.FS.Stat(path); err != nil {
		problems = append(problems, "membership: "+err.Error())
	}
	return problems
}

func checkOwnChain(options *CheckOptions, published block.ID) (ownchain.CheckReport, error) {
	directory := filepath.Join(options.Directory, datadir.Own)
	report, err := ownchain.Check(ownchain.Options{
		FS: options.FS, Directory: directory, NetworkID: options.Roster.NetworkID(), Member: options.Member,
		Published: published, CreateTemporary: options.CreateTemporary,
	}, func(done, total int64) { options.OnProgress("own blocks", done, total) })
	logPath := filepath.Join(options.Directory, datadir.OwnLog)
	if _, err := options.FS.Stat(logPath); errors.Is(err, fs.ErrNotExist) {
		report.Problems = append(report.Problems, logPath+" is missing")
	}
	return report, err
}

// compareWithLaterBlocks describes a log that ends at logHead, although the graph has later own blocks.
func compareWithLaterBlocks(options *CheckOptions, view blockstore.View, logHead block.ID) (problem string, _ error) {
	graphHead := view.Head(options.Member)
	if graphHead.Sequence <= logHead.Sequence {
		return "", nil
	}
	first, err := view.ReadRangeAt(options.Member, logHead.Sequence+1)
	if err != nil {
		return "", err
	}
	last, err := view.ReadRangeAt(options.Member, graphHead.Sequence)
	if err != nil {
		return "", err
	}
	if logHead.Sequence > 0 {
		if isHeld, err := view.Contains(logHead); err != nil || !isHeld {
			return fmt.Sprintf("the graph has another block at the sequence of the log's block %s", logHead), err
		}
	}
	// A follower's log can lag its graph a little, and a backup's graph is later than its log. The clock may have
	// gone back between the two.
	getTime := func(stored blockstore.StoredRange) time.Time {
		return slices.MaxFunc(stored.Times.List(stored.Count), time.Time.Compare)
	}
	isLag := logHead.Sequence > 0 && getTime(last).Sub(getTime(first)).Abs() <= maxLogLag
	if isLag || (datadir.Marks{FS: options.FS, Path: options.Directory}).IsRestored() {
		return "", nil
	}
	return fmt.Sprintf("the log lacks the graph's own blocks %d to %d", logHead.Sequence+1, graphHead.Sequence), nil
}
