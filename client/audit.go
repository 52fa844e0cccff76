package client

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/base/jsonfile"
)

// precedingWindow is how many own blocks one search for the record before a period covers.
const precedingWindow = 256

// ExportAudit passes the files of an audit directory to writeFile, the manifest last. They hold the own
// records from the time from until before, with the given parts, and the metadata of the two adjacent records.
func (c *Client) ExportAudit(
	ctx context.Context,
	from, before time.Time,
	parts *lacev1.Parts,
	writeFile func(name string, content []byte) error,
) error {
	manifest := bundle.Manifest{
		From:   from.UTC().Truncate(time.Microsecond),
		Before: before.UTC().Truncate(time.Microsecond),
	}
	if !manifest.From.Before(manifest.Before) {
		return connect.Errorf(
			connect.CodeInvalidArgument,
			"period from %v before %v is empty",
			manifest.From,
			manifest.Before,
		)
	}
	following, err := c.findFirstRecord(ctx, manifest.Before)
	if err != nil {
		return err
	}
	first, err := c.findFirstRecord(ctx, manifest.From)
	if err != nil {
		return err
	}
	preceding, err := c.findRecordBefore(ctx, first)
	if err != nil {
		return err
	}
	metadata := &lacev1.Parts{Metadata: true}
	for _, section := range []struct {
		first, last uint64
		parts       *lacev1.Parts
	}{
		{max(preceding, 1), first.GetSequence() - 1, metadata},
		{first.GetSequence(), following.GetSequence() - 1, parts},
		{following.GetSequence(), following.GetSequence(), metadata},
	} {
		err := c.exportIntervals(ctx, section.first, section.last, section.parts, func(file []byte) error {
			manifest.BundleCount++
			return writeFile(bundle.GetBundleName(manifest.BundleCount), file)
		})
		if err != nil {
			return err
		}
	}
	file, err := jsonfile.Encode(manifest)
	if err != nil {
		return err
	}
	return writeFile(bundle.ManifestName, file)
}

func (c *Client) findFirstRecord(ctx context.Context, from time.Time) (*lacev1.Block, error) {
	request := &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{RecordedFrom: timestamppb.New(from)}, Limit: 1}
	for found, err := range c.List(ctx, request) {
		return found, err
	}
	return nil, connect.Errorf(connect.CodeFailedPrecondition,
		"no own record has a time from %s on, so nothing proves where the period ends; once it is over, append any record",
		from.Format(time.RFC3339))
}

// findRecordBefore returns the sequence of the last own record before a block, or 0.
func (c *Client) findRecordBefore(ctx context.Context, next *lacev1.Block) (sequence uint64, err error) {
	for last := next.GetSequence() - 1; last > 0 && sequence == 0; last -= min(last, precedingWindow) {
		filter := &lacev1.Filter{
			Creators: []string{next.GetCreator()}, OwnRecords: true,
			FirstSequence: last - min(last, precedingWindow) + 1, LastSequence: last,
		}
		for found, err := range c.List(ctx, &lacev1.ListBlocksRequest{Filter: filter}) {
			if err != nil {
				return 0, err
			}
			sequence = found.GetSequence()
		}
	}
	return sequence, nil
}

// exportIntervals covers the sequences from first to last with bundles that stay within the limits of an export.
func (c *Client) exportIntervals(
	ctx context.Context,
	first, last uint64,
	parts *lacev1.Parts,
	write func(file []byte) error,
) error {
	for blockCount := uint64(lacev1.MaxExportBlocks); first <= last; {
		end := min(last, first+blockCount-1)
		file, err := c.ExportBundle(ctx, &lacev1.ExportRequest{FirstSequence: first, LastSequence: end, Parts: parts})
		if err != nil && connect.CodeOf(err) == connect.CodeResourceExhausted && end > first {
			blockCount = (end - first + 1) / 2
			continue
		}
		if err != nil {
			return err
		}
		if err := write(file); err != nil {
			return err
		}
		first = end + 1
	}
	return nil
}
