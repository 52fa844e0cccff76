package testbed

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/bench/history"
)

// historyEnd is a constant, because block hashes depend on it and machines must agree on them.
var historyEnd = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// generateHistory describes the workload's history in the trial, and writes it
// into the data directories of nodes.
func (b *Testbed) generateHistory(ctx context.Context, nodes []*Node, logger *slog.Logger) error {
	w := b.trial.Workload
	if len(w.History) == 0 {
		return nil
	}
	options := history.Options{Seed: w.NewRandom("history").Uint64(), Roster: b.network.Roster, End: historyEnd}
	options.SyntheticTagCount = w.SyntheticTagCount
	for organization, keys := range b.network.Organizations {
		options.Organizations = append(
			options.Organizations,
			history.Organization{
				Signer:     keys.SigningKey,
				Credential: keys.Credential,
				HasContent: w.Running.Contains(organization),
			},
		)
	}
	var blockCount uint64
	for _, segment := range w.History {
		blockCount += segment.BlockCount
		options.Segments = append(options.Segments, history.Segment{
			Creators: segment.Creators, Weights: segment.Creators.ComputeWeights(segment.Zipf), BlockCount: segment.BlockCount,
			Span: segment.Span.Duration(), DrawPayloadSize: segment.PayloadBytes.Draw,
			ErasedFraction: segment.ErasedFraction, MissingAt: segment.MissingAt, HasFullRanges: segment.HasFullRanges,
			TagCount: segment.TagCount,
		})
	}
	generated, err := history.New(options)
	if err != nil {
		return err
	}
	b.trial.SegmentHeads, b.trial.GetHistoryPayload = generated.GetSegmentHeads(), generated.GetPayload
	b.trial.Sampling.HistoryHeads = b.trial.SegmentHeads[len(w.History)-1]
	hasSimulation := b.options.Placement.hasSimulation(w)
	if len(nodes) == 0 && !hasSimulation {
		return nil
	}
	logger.Info("generating the history", "block_count", blockCount)
	var directories []history.Node
	for _, n := range nodes {
		directories = append(directories, history.Node{
			Organization: n.ID.Organization,
			GraphDirectory: filepath.Join(
				n.DataDirectory,
				datadir.Graph,
			),
			OwnDirectory:       filepath.Join(n.DataDirectory, datadir.Own),
			ReferenceDirectory: filepath.Join(n.DataDirectory, datadir.API, refindex.ReferenceDirectoryName),
		})
	}
	if hasSimulation {
		directories = append(directories, history.Node{
			Organization: w.ListSimulated()[0], GraphDirectory: b.getPath(simulationName, datadir.Graph),
		})
	}
	return generated.Write(ctx, vfs.Default, directories)
}
