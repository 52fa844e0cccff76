package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/roster"
)

// maxProblemCount bounds a CheckReport.
const maxProblemCount = 1000

// CheckReport is the progress or the result of Check.
type CheckReport struct {
	// SegmentCount and BlockCount count what has been examined.
	SegmentCount                uint32
	BlockCount, TotalBlockCount uint64
	// Problems describes each damaged or invalid segment.
	Problems []string
}

// Check verifies all segments as a Verification does, and both copies of their metadata, on jobCount goroutines.
// It continues past damage, and writes nothing. onProgress may be nil. Its calls do not overlap.
func (r Reader) Check(
	ctx context.Context,
	members *roster.Roster,
	jobCount int,
	onProgress func(CheckReport),
) (report CheckReport, _ error) {
	if last, err := r.LoadState(r.SegmentCount); err == nil {
		report.TotalBlockCount = last.CountBlocks()
	}
	var mu sync.Mutex
	jobs, jobContext := errgroup.WithContext(ctx)
	jobs.SetLimit(jobCount)
	for serial := uint32(1); serial <= r.SegmentCount && jobContext.Err() == nil; serial++ {
		jobs.Go(func() error {
			blockCount, err := r.checkSegment(jobContext, serial, members)
			if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrInvalid) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil && len(report.Problems) < maxProblemCount {
				report.Problems = append(report.Problems, fmt.Sprintf("archive segment %08d: %v", serial, err))
			}
			report.SegmentCount, report.BlockCount = report.SegmentCount+1, report.BlockCount+blockCount
			if onProgress != nil {
				onProgress(report)
			}
			return nil
		})
	}
	err := jobs.Wait()
	slices.Sort(report.Problems)
	if err == nil {
		err = ctx.Err()
	}
	return report, err
}

func (r Reader) checkSegment(ctx context.Context, serial uint32, members *roster.Roster) (blockCount uint64, _ error) {
	v, err := r.startVerification(r, serial, members, members.Verifier())
	if err != nil {
		return 0, err
	}
	for hasMore := true; hasMore && err == nil; {
		if err = ctx.Err(); err == nil {
			hasMore, err = v.Advance()
		}
	}
	if err == nil {
		err = v.compareManifest()
	}
	if err == nil {
		err = r.scrubIndex(serial)
	}
	if err != nil {
		return v.blockCount, err
	}
	parts, err := r.listMetadata(serial)
	if err == nil {
		// Each page and chains part is checked with the segment that has uploaded it.
		err = r.archive.checkCopies(slices.DeleteFunc(parts, func(part Reference) bool { return part.Serial != serial })...)
	}
	return v.blockCount, err
}

// listMetadata returns the parts that a read of a segment needs.
func (r Reader) listMetadata(serial uint32) ([]Reference, error) {
	path, located, err := r.listPath(serial)
	if err != nil {
		return nil, err
	}
	manifest, err := r.LoadManifest(serial)
	if err != nil {
		return nil, err
	}
	return append(path, located.part, manifest.chainsPart), nil
}

// ReadBack reads a segment past the cache, and checks the hashes of its tiles, its index and one copy of
// its metadata.
func (r Reader) ReadBack(serial uint32) error {
	parts, err := r.listMetadata(serial)
	if err != nil {
		return err
	}
	manifest, err := r.LoadManifest(serial)
	if err != nil {
		return err
	}
	readMetadata := func() error {
		return r.archive.runEach(len(parts), func(index int) error {
			_, err := r.archive.readMetadata(parts[index])
			return err
		})
	}
	readTiles := func() (err error) {
		for rest := manifest.Stripes; len(rest) > 0 && err == nil; {
			stripes := CutStripes(rest, SelectAll)
			rest, err = rest[len(stripes):], r.scrubTiles(manifest, stripes)
		}
		return err
	}
	return r.archive.runAll(readMetadata, readTiles, func() error { return r.scrubIndex(serial) })
}

func (r Reader) scrubTiles(manifest *Manifest, stripes []Stripe) error {
	var extents []extent
	for _, tile := range selectTiles(stripes, SelectAll) {
		extents = append(extents, tile.extent)
	}
	return r.archive.readExtents(manifest.Upload, tilesSuffix, extents, func(int, []byte) error { return nil })
}

// ScrubMetadata reads both copies of a segment's metadata, and replaces a damaged one by the other. It reports whether
// it has.
func (r Reader) ScrubMetadata(serial uint32) (isRepaired bool, _ error) {
	parts, err := r.listMetadata(serial)
	if err != nil {
		return false, err
	}
	for _, part := range parts {
		for copyIndex := range copyCount {
			_, err := r.archive.readCopy(part, copyIndex)
			if errors.Is(err, ErrDamaged) {
				var data []byte
				if data, err = r.archive.readCopy(part, copyCount-1-copyIndex); err == nil {
					isRepaired, err = true, r.archive.write(part.Upload, part.getSuffix(copyIndex), data)
				}
			}
			if err != nil {
				return false, err
			}
		}
	}
	return isRepaired, nil
}

// ScrubStripe checks the hashes of a segment's stripe at index, and reports whether there is another. The
// segment's index counts as the last.
func (r Reader) ScrubStripe(serial uint32, index int) (hasMore bool, _ error) {
	manifest, err := r.LoadManifest(serial)
	if err != nil {
		return false, err
	}
	if index >= len(manifest.Stripes) {
		return false, r.scrubIndex(serial)
	}
	err = r.scrubTiles(manifest, manifest.Stripes[index:][:1])
	return err == nil, err
}
